// Package backup copies a database at one timestamp into a file, keeps an archive of the commits that follow, and
// loads the two into a cluster.
//
// A backup holds the stored keys and values, and the catalog as it is stored. So it has every table,
// index, function, role and grant without knowing what they are, and a restore runs no SQL. Keys name
// buckets and not nodes, so the new cluster may have any size.
//
// Server is a node's end: dump.go, tail.go, load.go, loadtable.go and marks.go. The rest runs in the operator's
// commands, so a node needs no key, and no way to reach the files.
package backup

import (
	"io"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// A format must rise with any change to its frames, or to how keys, rows or the catalog are stored. An earlier
// release would silently leave out what it does not know.
var (
	backupFile  = fileKind{"backup", 1, 5, 6}
	archiveFile = fileKind{"archive", 1, 1, 2}
)

// firstWithHistory is the first format of a backup that can be rolled forward.
const firstWithHistory = 5

// ownTables are those of the database's own tables that a backup holds.
var ownTables = []keys.Table{keys.NameTable, keys.SeriesTable, keys.CounterTable, keys.GenerationTable}

func isBackedUp(table keys.Table) bool {
	return table >= keys.FirstUserTable || slices.Contains(ownTables, table)
}

type header struct {
	// format is that of the file, which its first line gives.
	format int
	// id is random, and lets an unfinished restore be told from one of another backup.
	id      uint64
	cluster string
	// taken is the snapshot's timestamp. Before firstWithHistory it was only near that, and history is 0.
	taken   clock.Timestamp
	history History
	// epoch is that of taken.
	epoch   epochID
	catalog []byte
}

type batch struct{ rows []row }

type row struct {
	key   keys.Key
	value []byte
}

func (h *header) Fields(c *wire.Codec) {
	wire.Fixed(c, &h.id)
	wire.String(c, &h.cluster)
	wire.Fixed(c, &h.taken)
	wire.Bytes(c, &h.catalog)
	if h.format >= firstWithHistory {
		wire.Fixed(c, &h.history)
	}
	if h.format > backupFile.untied {
		wire.Fixed(c, &h.epoch)
	}
}

func (b *batch) Fields(c *wire.Codec) {
	wire.Slice(c, &b.rows)
	c.Require(len(b.rows) > 0)
}

func (r *row) Fields(c *wire.Codec) {
	wire.Bytes(c, &r.key)
	wire.Bytes(c, &r.value)
	c.Require(r.value != nil && len(r.key) >= keys.HeaderLen && isBackedUp(r.key.Table()))
}

// read hands each batch of a backup to visit, which may keep it. It returns the header only if the
// backup is whole, and as it was written.
func read(r io.Reader, visit func(*batch) error) (*header, error) {
	h := new(header)
	err := readFrames(r, backupFile, func(format int, fields []byte) error {
		h.format = format
		return wire.Decode(fields, h)
	}, func(fields []byte) error {
		b := new(batch)
		if err := wire.Decode(fields, b); err != nil {
			return err
		}
		return visit(b)
	})
	if err != nil {
		return nil, err
	}
	return h, nil
}

const (
	// A batch is also one transaction of a restore.
	batchRows  = 4096
	batchBytes = 1 << 20
)

// batcher gathers rows into batches for visit, which may keep them. It copies the rows, since each might keep a whole frame in memory.
type batcher struct {
	visit func(*batch) error
	rows  []row
	data  []byte
}

func (b *batcher) add(key keys.Key, value []byte) error {
	if len(b.data)+len(key)+len(value) > batchBytes || len(b.rows) == batchRows {
		if err := b.flush(); err != nil {
			return err
		}
	}
	b.data = append(append(b.data, key...), value...)
	copied := b.data[len(b.data)-len(key)-len(value):]
	b.rows = append(b.rows, row{copied[:len(key)], copied[len(key):]})
	return nil
}

func (b *batcher) flush() error {
	if len(b.rows) == 0 {
		return nil
	}
	full := &batch{b.rows}
	b.rows, b.data = make([]row, 0, len(b.rows)), make([]byte, 0, min(len(b.data), batchBytes))
	return b.visit(full)
}
