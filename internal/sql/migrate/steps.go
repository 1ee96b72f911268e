// Package migrate brings what an earlier release has stored up to the cluster's format. All knowledge of old
// data belongs here or in a record's Fields method, and none in the code that keeps commits safe.
package migrate

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/plan"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/txn"
)

// step is one migration, and has one of its four functions. Each must be safe to repeat.
type step struct {
	// to is the first format whose data does not need it.
	to   wire.Format
	name string

	// files converts a node's data folder. It runs at every start, before the logs and the store are opened, since any one
	// file may have been put back from an old disk. So it goes by the format that each file names. A crash at any point
	// must leave files that it can finish.
	files func(fs vfs.FS, dir string) error

	// fields converts a catalog in place, straight after it is decoded. It needs no planner, so the commands that read backups run it too.
	fields func(*catalog.Catalog)

	// definitions converts a catalog in place, after its fields and before it is used. Each node does so as it reads an old
	// catalog, from its store or from a backup, so the result must depend on nothing else.
	definitions func(*plan.Schema)

	// rows converts rows in an ordinary transaction, which also raises Catalog.RowFormat and so aborts all that rely on the old
	// one. Clients are served before it commits, so until then the rows' readers go by that field. It runs after a restore too.
	rows func(txn.Tx, *catalog.Catalog) error

	// concerns, if not nil, rules out catalogs that the step would leave as they are. Their transactions need not be aborted.
	concerns func(*catalog.Catalog) bool
}

// steps are run in this order, which is that of their formats. A change of what an expression gives needs none: see distrust.go.
var steps = []step{
	{to: wire.Format4, name: "put all in one database and schema", fields: addNamespaces},
	{to: wire.Format8, name: "bind stored texts to their functions", definitions: rebind},
	{to: wire.Format9, name: "keep the default collation in tables' expressions", definitions: keepDefaultCollation},
	{to: wire.Format9, name: "give the watermark two slots", files: commitlog.MigrateWatermark},
	{to: wire.Format10, name: "name functions' numeric zones", fields: nameNumericZones, concerns: hasNumericZone},
	{to: wire.Format11, name: "keep the fields that texts select from aliased rows", definitions: keepSelectedFields, concerns: editsOnlyObjects},
}
