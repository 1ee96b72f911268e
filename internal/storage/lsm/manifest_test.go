package lsm

import (
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestOpeningFreesADiskThatUnflushedTablesFill(t *testing.T) {
	disk := vfs.NewMem()
	o := testOptions(t, disk)
	db := mustOpen(t, o)
	put(t, db, make([]byte, 500), 10_000, same)
	left := vfs.NewMem()
	_, err := vfs.Clone(disk, left, o.Dir, o.Dir)
	must(t, err)
	must(t, db.Close())
	isFull := func() bool {
		names, err := left.List(o.Dir)
		must(t, err)
		return slices.ContainsFunc(names, IsTable)
	}
	if !isFull() {
		t.Fatal("no table was written")
	}
	o.FS = errorfs.Wrap(left, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && isFull() {
			return syscall.ENOSPC
		}
		return nil
	}))
	must(t, mustOpen(t, o).Close())
}

// unsyncedFS counts the tables that are open and unsynced, and those that were closed so.
type unsyncedFS struct {
	vfs.FS
	open, closed *atomic.Int64
}

type unsyncedFile struct {
	vfs.File
	fs     unsyncedFS
	synced bool
}

func (fs unsyncedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	fs.open.Add(1)
	return &unsyncedFile{File: f, fs: fs}, err
}

func (f *unsyncedFile) Sync() error {
	f.synced = true
	return f.File.Sync()
}

func (f *unsyncedFile) Close() error {
	if f.fs.open.Add(-1); !f.synced {
		f.fs.closed.Add(1)
	}
	return f.File.Close()
}

// Linux forgets that a write has failed once it drops the file's inode, which it may do whenever nobody has that open.
func TestTableStaysOpenUntilItIsSynced(t *testing.T) {
	fs := unsyncedFS{vfs.NewMem(), new(atomic.Int64), new(atomic.Int64)}
	o := testOptions(t, fs)
	o.TableBytes = 2 * writeBytes
	db := mustOpen(t, o)
	db.files.maxUnsynced = 2
	put(t, db, make([]byte, 500), 10_000, same)
	if open := fs.open.Load(); open != 2 {
		t.Errorf("%d tables are open, where there is room for two", open)
	}
	must(t, db.Flush())
	if open, closed := fs.open.Load(), fs.closed.Load(); open != 0 || closed != 0 {
		t.Errorf("after a flush %d tables are open, and %d were closed without a sync", open, closed)
	}
	put(t, db, make([]byte, 500), 10_000, same)
	if must(t, db.Close()); fs.open.Load() != 0 {
		t.Errorf("%d tables outlast their store", fs.open.Load())
	}
}
