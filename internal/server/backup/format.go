// Package backup copies a database at one timestamp into a file, keeps an archive of the commits that follow, and loads
// both into a new cluster, up to any point in time.
//
// A backup holds the stored keys and values, and the catalog as it is stored. So it has every table,
// index, function, role and grant without knowing what they are, and a restore runs no SQL. Keys name
// buckets and not nodes, so the new cluster may have any size.
//
//	                 node        operator's command
//	backup           dump.go     client.go
//	archive          tail.go     archiver.go, with archive.go for its folder
//	restore          load.go     client.go, with rollforward.go
package backup

import (
	"errors"
	"io"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// A format must rise with any change to its frames, or to how keys, rows or the catalog are stored.
var (
	// Format 1 lacks the origin.
	backupFile  = fileKind{name: "backup", oldest: 1, format: 2}
	archiveFile = fileKind{name: "archive", oldest: 1, format: 1}
)

// ownTables are those of the database's own tables that a backup holds.
var ownTables = []keys.Table{keys.NameTable, keys.GenerationTable, keys.CounterTable}

type header struct {
	// id is random, and lets an unfinished restore be told from one of another backup.
	id      uint64
	cluster string
	// taken is the snapshot, exactly so if there is an origin.
	taken   clock.Timestamp
	catalog []byte
	// origin is the Server's, or 0.
	origin uint64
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
	if !c.Decoding() || c.More() {
		wire.Fixed(c, &h.origin)
	}
}

func (b *batch) Fields(c *wire.Codec) { wire.Slice(c, &b.rows) }

func (r *row) Fields(c *wire.Codec) {
	wire.Bytes(c, &r.key)
	wire.Bytes(c, &r.value)
	c.Require(r.value != nil && len(r.key) >= keys.HeaderLen && (r.key.Table() >= keys.FirstUserTable || slices.Contains(ownTables, r.key.Table())))
}

// read hands each batch of a backup to visit, which may keep it. It returns the header only if the
// backup is whole, and as it was written.
func read(r io.Reader, visit func(*batch) error) (*header, error) {
	h := new(header)
	err := readFrames(r, backupFile, h, func(b *batch) error {
		if len(b.rows) == 0 {
			return errors.New("it is damaged: a batch is empty")
		}
		return visit(b)
	})
	if err != nil {
		return nil, err
	}
	return h, nil
}

// A batch is also one transaction of a restore.
const (
	batchRows  = 4096
	batchBytes = 1 << 20
)

// batcher gathers rows into batches, which visit may keep.
type batcher struct {
	visit func(*batch) error
	rows  []row
	bytes int
}

func (b *batcher) add(r row) error {
	size := len(r.key) + len(r.value)
	if b.bytes+size > batchBytes || len(b.rows) == batchRows {
		if err := b.flush(); err != nil {
			return err
		}
	}
	b.rows, b.bytes = append(b.rows, r), b.bytes+size
	return nil
}

func (b *batcher) flush() error {
	if len(b.rows) == 0 {
		return nil
	}
	full := &batch{b.rows}
	b.rows, b.bytes = make([]row, 0, len(b.rows)), 0
	return b.visit(full)
}
