package store

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// gaugedFS says that as much is free as a test likes, and signals each file of a compaction.
type gaugedFS struct {
	vfs.FS
	free    *atomic.Uint64
	outputs chan string
}

func (fs gaugedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: fs.free.Load()}, nil
}

func (fs gaugedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionWrites {
		fs.outputs <- name
	}
	return fs.FS.Create(name, category)
}

func TestCompactionLeavesTheLastRoomAndGoesOnLater(t *testing.T) {
	fs := gaugedFS{vfs.NewMem(), new(atomic.Uint64), make(chan string, 1000)}
	fs.free.Store(1 << 20)
	engine, err := OpenPebble(fs, "store", 1<<20, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	for _, size := range []int{100_000, 1} {
		batch := engine.NewBatch()
		batch.Set(testKey(1), bytes.Repeat([]byte{1}, size))
		if err := errors.Join(batch.Commit(), engine.Flush()); err != nil {
			t.Fatal(err)
		}
	}
	db, ended := engine.(*pebbleEngine).db, make(chan error, 1)
	go func() { ended <- compactAll(context.Background(), db, 1<<20) }()
	for range 2 {
		select {
		case <-fs.outputs:
		case err := <-ended:
			t.Fatalf("on a full disk the compaction has ended, with %v", err)
		}
	}
	fs.free.Store(1 << 29)
	if err := errors.Join(<-ended, engine.Damage()); err != nil {
		t.Fatal(err)
	}
	if size, err := db.EstimateDiskUsage([]byte{0}, spareCheckpointKey); err != nil || size > 10_000 {
		t.Errorf("one short row takes %d bytes (%v)", size, err)
	}
}
