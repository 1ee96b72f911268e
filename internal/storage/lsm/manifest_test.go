package lsm

import (
	"slices"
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
