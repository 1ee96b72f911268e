package lsm

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestFiltersSpareAbsentKeysAfterARestart(t *testing.T) {
	const rows = 20_000
	fs := &meteredFS{FS: vfs.NewMem()}
	o := testOptions(t, fs)
	o.CacheBytes = 256 << 10
	db := mustOpen(t, o)
	put(t, db, make([]byte, 200), rows, func(n int) int { return 2 * n })
	must(t, db.Flush(), db.Close())
	db = mustOpen(t, o)
	s, passed := db.Snapshot(), 0
	for _, n := range rand.New(rand.NewPCG(1, 2)).Perm(2 * rows) {
		before := fs.read.Load()
		value, err := s.Get(numbered(n))
		if must(t, err); (value == nil) != (n%2 == 1) {
			t.Fatalf("key %d has %d bytes", n, len(value))
		}
		if value == nil && fs.read.Load() > before {
			passed++
		}
	}
	if must(t, s.Close(), db.Close()); passed > rows/40 {
		t.Errorf("%d gets of %d absent keys have read the disk", passed, rows)
	}
}

// partsFS counts the parts in which files are handed to the disk before they are synced.
type partsFS struct {
	vfs.FS
	parts int
}

type partsFile struct {
	vfs.File
	fs *partsFS
}

func (fs *partsFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	return partsFile{f, fs}, err
}

func (f partsFile) SyncTo(int64) (bool, error) {
	f.fs.parts++
	return false, nil
}

func TestFlushGivesTheDiskSmallParts(t *testing.T) {
	const parts = 8
	fs := &partsFS{FS: vfs.NewMem()}
	db := mustOpen(t, testOptions(t, fs))
	put(t, db, make([]byte, parts*eagerBytes), 1, same)
	if must(t, db.Flush(), db.Close()); fs.parts != parts {
		t.Errorf("the disk got %d parts, want %d", fs.parts, parts)
	}
}
