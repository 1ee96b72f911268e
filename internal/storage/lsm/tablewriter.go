package lsm

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/wire"
)

// writeBytes is how much goes to a file at once. A table that is smaller stays in memory until a Flush.
const writeBytes = 256 << 10

// eagerBytes is how much an eager writer hands to the disk at once.
const eagerBytes = 1 << 20

// MergeWrites is the category under which merges create their files.
const MergeWrites vfs.DiskWriteCategory = "merge"

// tableWriter makes one table after another.
type tableWriter struct {
	db       *DB
	category vfs.DiskWriteCategory
	// beforeWrite, if not nil, may delay or refuse each write of so many bytes.
	beforeWrite func(bytes int) error
	// eager has the disk begin at once. Else a sync would find gigabytes waiting, and the commit log behind them.
	eager bool
	// lasting says that its tables are of a run that is worth a census. To learn where a table's keys lie takes milliseconds, however few they are.
	lasting bool
	// err is the first error, after which all is ignored.
	err error

	// table is nil until it has an entry. Its size includes out, which has yet to go to the file.
	table *table
	first []byte
	// counting says that it is to have censuses.
	counting bool
	file     vfs.File
	out      []byte

	groups      []group
	censuses    censuses
	rows, index blockWriter
	// blocks and hashes are those of the open group.
	blocks  int
	hashes  []uint64
	scratch []byte
}

func (db *DB) newTableWriter(category vfs.DiskWriteCategory) *tableWriter {
	return &tableWriter{db: db, category: category, rows: blockWriter{restartEvery: 16, last: make([]byte, 0, keyRoom)}, index: blockWriter{restartEvery: 4}}
}

// full reports whether the table should be finished before the next entry.
func (w *tableWriter) full() bool {
	return w.table != nil && w.table.size+int64(len(w.rows.data)) >= w.db.TableBytes || w.err != nil
}

// add takes an entry whose key is above the last, with which it has common bytes in common.
func (w *tableWriter) add(e *entry, common int) {
	const overhead = 32
	if w.table == nil {
		w.table, w.first = &table{files: w.db.files, number: w.db.lastTable.Add(1)}, bytes.Clone(e.key)
		w.counting = w.lasting && w.db.Censuses != nil && w.db.Censuses.Load()
	} else if len(w.rows.data)+len(w.rows.restarts)+len(e.key)+len(e.value)+overhead > blockBytes {
		// Invariant: a block that is larger than blockBytes has a single entry.
		if w.endBlock(); w.blocks == groupBlocks {
			w.endGroup()
		}
	}
	if prefix := int(e.prefix); prefix != 0 && prefix < len(e.key) && (common < prefix || len(w.hashes) == 0) {
		w.hashes = append(w.hashes, hashOf(e.key[:prefix]))
	}
	w.hashes = append(w.hashes, hashOf(e.key))
	if w.counting {
		w.censuses.add(e)
	}
	if w.rows.add(e, common); e.value == nil {
		w.table.mayHaveDeletions = true
	}
}

func (w *tableWriter) endBlock() {
	w.scratch = appendBlockPlace(w.scratch[:0], w.blocks, w.put(w.rows.finish()))
	w.index.add(&entry{key: w.rows.last, value: w.scratch}, commonPrefix(w.index.last, w.rows.last))
	w.blocks++
}

func (w *tableWriter) endGroup() {
	w.scratch = makeFilter(w.scratch, w.hashes)
	filter := w.put(w.scratch)
	w.groups = append(w.groups, group{last: bytes.Clone(w.rows.last), filter: part{place: filter}, index: part{place: w.put(w.index.finish())}})
	w.blocks, w.hashes = 0, w.hashes[:0]
}

func (w *tableWriter) put(data []byte) place {
	p := place{w.table.size, int64(len(data) + checksumSize)}
	w.out, w.table.size = le.AppendUint32(append(w.out, data...), checksum(data, w.table.number, p.offset)), p.end()
	if len(w.out) >= writeBytes {
		w.write()
	}
	return p
}

func (w *tableWriter) write() {
	if w.err == nil && w.beforeWrite != nil {
		w.err = w.beforeWrite(len(w.out))
	}
	if w.err == nil && w.file == nil {
		w.file, w.err = w.db.FS.Create(w.table.path(), w.category)
	}
	if w.err == nil {
		_, w.err = w.file.Write(w.out)
	}
	if w.err == nil && w.eager && w.table.size%eagerBytes < int64(len(w.out)) {
		_, w.err = w.file.SyncTo(w.table.size - w.table.size%eagerBytes)
	}
	w.out = w.out[:0]
}

// finish returns all of the table, which must have an entry.
func (w *tableWriter) finish() (slice, error) {
	w.endBlock()
	w.endGroup()
	if w.counting {
		w.put(w.censuses.finish())
	}
	t, p := w.table, w.put(wire.Append(nil, &summary{groups: w.groups}))
	w.out, t.size = le.AppendUint32(w.out, uint32(p.size)), t.size+footerSize
	if w.file == nil {
		t.content = bytes.Clone(w.out)
	} else {
		if w.write(); w.err == nil {
			w.err = w.db.files.keepUnsynced(t, w.file)
		} else {
			w.err = errors.Join(w.err, w.file.Close())
		}
	}
	err := w.err
	w.table, w.file, w.out, w.groups, w.err = nil, nil, w.out[:0], nil, nil
	if err != nil {
		w.db.files.discard(t)
		return slice{}, err
	}
	return slice{t, w.first, append(bytes.Clone(w.rows.last), 0), t.size}, nil
}
