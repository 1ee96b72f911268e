package store

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/keys"
)

func TestReclaimerDoesNotRestForTheTimeThatItHasWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := gaugedFS{vfs.NewMem(), new(atomic.Uint64), make(chan struct{}, 10_000)}
		fs.free.Store(1 << 20)
		engine, err := OpenEngine(fs, "store", 1<<20, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		defer engine.Close()
		overwrite := func(size int) {
			batch := engine.NewBatch()
			batch.Set(keys.Append(nil, keys.FirstUserTable, []byte{1}), bytes.Repeat([]byte{1}, size))
			if err := errors.Join(batch.Commit(), engine.Flush()); err != nil {
				t.Fatal(err)
			}
		}
		takesOver := func(limit int64) bool {
			return slices.ContainsFunc(engine.(*diskEngine).db.Sizes(), func(size int64) bool { return size > limit })
		}
		overwrite(1_000_000)
		overwrite(300_000)
		engine.SetShortOfRoom(true)
		if time.Sleep(50 * time.Second); !takesOver(310_000) {
			t.Fatal("the first pass has not waited")
		}
		fs.free.Store(1 << 29)
		if time.Sleep(time.Second); takesOver(310_000) {
			t.Fatal("the first pass has not ended")
		}
		overwrite(100)
		if time.Sleep(10 * time.Second); takesOver(10_000) {
			t.Error("the next pass has not come within 10 s")
		}
	})
}
