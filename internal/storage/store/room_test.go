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

// gaugedFS says that as much is free as a test likes, and signals each look at that.
type gaugedFS struct {
	vfs.FS
	free  *atomic.Uint64
	looks chan struct{}
}

func (fs gaugedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	fs.looks <- struct{}{}
	return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: fs.free.Load()}, nil
}

func TestCompactionLeavesTheLastRoomAndGoesOnLater(t *testing.T) {
	fs := gaugedFS{vfs.NewMem(), new(atomic.Uint64), make(chan struct{}, 1000)}
	fs.free.Store(1 << 20)
	engine, err := OpenEngine(fs, "store", 1<<20, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	for _, size := range []int{1_000_000, 300_000} {
		batch := engine.NewBatch()
		batch.Set(testKey(1), bytes.Repeat([]byte{1}, size))
		if err := errors.Join(batch.Commit(), engine.Flush()); err != nil {
			t.Fatal(err)
		}
	}
	db, ended := engine.(*diskEngine).db, make(chan error, 1)
	go func() {
		_, err := db.Compact(context.Background())
		ended <- err
	}()
	for range 3 {
		select {
		case <-fs.looks:
		case err := <-ended:
			t.Fatalf("on a full disk the compaction has ended, with %v", err)
		}
	}
	fs.free.Store(1 << 29)
	if err := errors.Join(<-ended, engine.Damage()); err != nil {
		t.Fatal(err)
	}
	if sizes := db.Sizes(); len(sizes) != 1 || sizes[0] > 310_000 {
		t.Errorf("the shorter row takes %d bytes", sizes)
	}
}
