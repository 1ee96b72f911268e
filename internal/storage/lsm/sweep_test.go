package lsm

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestSmallRangesGiveTheirRoomBackAndSpareOtherTables(t *testing.T) {
	const rows, size, stripe, hole = 40_000, 500, 1000, 100
	fs := &meteredFS{FS: vfs.NewMem()}
	db := mustOpen(t, testOptions(t, fs))
	put(t, db, make([]byte, size), rows, same)
	must(t, db.Flush())
	before, b := fs.written.Load(), db.NewBatch()
	for n := 0; n < rows/2; n += stripe {
		b.DeleteRange(numbered(n), numbered(n+hole))
	}
	b.DeleteRange(numbered(rows-3000), numbered(rows-2980)) // too little to be worth a table's rewriting
	for must(t, b.Commit()); len(db.merges) > 0; {
		db.stepInline()
	}
	must(t, db.Flush())
	const deleted = rows / 2 / stripe * hole
	if freed := before - db.current.runs[0].fileSize; freed < deleted*size-leastWaste { // The last table that they reach has just one.
		t.Errorf("%d bytes have come back, of %d that were deleted", freed, deleted*size)
	}
	if rewritten := fs.written.Load() - before; rewritten > before/2 {
		t.Errorf("%d bytes of %d were rewritten", rewritten, before)
	}
	if all, err := readAll(db); len(all) != rows-deleted-20 {
		t.Errorf("%d rows are left (%v)", len(all), err)
	}
	must(t, db.Close())
}
