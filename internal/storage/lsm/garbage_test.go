package lsm

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRemovedRowsGiveTheirRoomBack(t *testing.T) {
	const rows, size, tombstone = 20_000, 500, 9
	for _, c := range []struct {
		name      string
		every     int
		remove    func(b *Batch, key []byte)
		idle      int
		comesBack bool
	}{
		{"half, at once", 2, (*Batch).Delete, 0, true},
		{"half, by tombstones", 2, func(b *Batch, key []byte) { b.Set(key, make([]byte, tombstone)) }, 0, true},
		{"a tenth, not while it may go on", 10, (*Batch).Delete, settledAfter / 2, false},
		{"a tenth, once it has ended", 10, (*Batch).Delete, settledAfter, true},
		{"too little to be worth it", 100, (*Batch).Delete, 2 * settledAfter, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			options := testOptions(t, vfs.NewMem())
			options.TombstoneBytes = tombstone
			db := mustOpen(t, options)
			put(t, db, make([]byte, size), rows, same)
			before, b := db.Sizes()[0], db.NewBatch()
			for n := 0; n < rows; n += c.every {
				c.remove(b, numbered(n))
			}
			if must(t, b.Commit()); c.idle > 0 { // The estimate must outlast a restart.
				must(t, db.Flush())
				must(t, db.Close())
				db = mustOpen(t, options)
			}
			for range c.idle {
				must(t, db.NewBatch().Commit())
			}
			for len(db.merges) > 0 {
				db.stepInline()
			}
			freed := before
			for _, size := range db.Sizes() {
				freed -= size
			}
			if freed >= int64(rows/c.every*(size-2*tombstone)) != c.comesBack {
				t.Errorf("%d bytes of %d have come back", freed, before)
			}
			must(t, db.Close())
		})
	}
}
