package lsm

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestSmallRangesGiveTheirRoomBackAndSpareOtherTables(t *testing.T) {
	testSweep(t, 150, 0)
	testSweep(t, 100, 1) // The last table that these holes reach has just one, which is less than leastWaste.
}

// testSweep deletes holes of so many rows. The room of all must come back, but for those that are spared.
func testSweep(t *testing.T, hole, spared int) {
	const rows, size, stripe = 40_000, 500, 1000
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
	deleted := rows / 2 / stripe * hole
	if freed := before - db.current.runs[0].fileSize; freed < int64(deleted-spared*hole)*size {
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

// nearlyFullFS has less than merges usually leave.
type nearlyFullFS struct{ vfs.FS }

func (nearlyFullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30 / lastRoomPart / 2}, nil
}

func TestDeletedRangesGiveTheirRoomBackToAFullDisk(t *testing.T) {
	const rows = 10_000
	db := mustOpen(t, testOptions(t, nearlyFullFS{vfs.NewMem()}))
	put(t, db, make([]byte, 500), rows, same)
	must(t, db.Flush())
	before, b := db.current.runs[0].fileSize, db.NewBatch()
	for n := 0; n < rows; n += 1000 {
		b.DeleteRange(numbered(n), numbered(n+900))
	}
	must(t, b.Commit())
	for range 100 {
		db.stepInline()
	}
	if after := db.current.runs[0].fileSize; after > before/2 {
		t.Errorf("%d bytes of %d are left", after, before)
	}
	must(t, db.Close())
}

// crampedFS has no room while it is told so.
type crampedFS struct {
	vfs.FS
	full bool
}

func (fs *crampedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if fs.full {
		return vfs.DiskUsage{TotalBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}, nil
}

// While a sweep writes a table, a batch deletes more of its run, or the disk fills. Between its steps the power fails.
func TestSweepsNeitherLoseNorBringBackRows(t *testing.T) {
	const rows, leastDisturbed = 600, 5
	for seed := range uint64(4) {
		var db *DB
		luck, disk, now, flushed := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem(), content{}, content{}
		change := func(writes, hole int) {
			b, from := db.NewBatch(), luck.IntN(rows-hole+1)
			b.DeleteRange(numbered(from), numbered(from+hole))
			for n := range hole {
				delete(now, string(numbered(from+n)))
			}
			for range writes {
				if key, value := numbered(luck.IntN(rows)), fmt.Sprintf("%*d", writeBytes/50, luck.Uint32()); luck.IntN(4) == 0 {
					b.Delete(key)
					delete(now, string(key))
				} else {
					b.Set(key, []byte(value))
					now[string(key)] = value
				}
			}
			must(t, b.Commit())
		}
		fs, armed, disturbed := new(crampedFS), false, 0
		fs.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpCreate || !armed || len(db.merges) != 1 || !db.merges[0].sweeps() {
				return nil
			}
			armed, disturbed = false, disturbed+1
			if fs.full = luck.IntN(4) == 0; !fs.full {
				db.Inline = false // The batch must not take a step of the sweep itself.
				defer func() { db.workers.Wait(); db.Inline = true }()
				change(0, []int{rows, 30, 30, 60, 60, 60, 300, 0, 0, 0}[luck.IntN(10)])
			}
			return nil
		}))
		o := testOptions(t, fs)
		o.TableBytes = 2 * writeBytes // A table that is smaller than writeBytes gets no file until a flush.
		db = mustOpen(t, o)
		for round := range uint64(60) {
			change(luck.IntN(2*rows>>luck.IntN(5)), 100)
			armed = true
			change(0, 100)
			if fs.full, armed = false, false; luck.IntN(3) == 0 {
				must(t, db.Flush())
				flushed = maps.Clone(now)
			}
			// A crash draws in the order of a map, so it must not share the load's generator.
			crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(seed, round+1))}
			crashed := mustOpen(t, testOptions(t, disk.CrashClone(crash)))
			for db, want := range map[*DB]content{db: now, crashed: flushed} {
				if all, err := readAll(db); err != nil || !maps.Equal(all, want) {
					t.Fatalf("seed %d: found %d rows (%v), which are not the %d that were left", seed, len(all), err, len(want))
				}
			}
			must(t, crashed.Close())
		}
		if must(t, db.Close()); disturbed < leastDisturbed {
			t.Errorf("seed %d: only %d sweeps were disturbed", seed, disturbed)
		}
	}
}
