package store

import (
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/actor/actortest"
)

func putRow(t *testing.T, engine Engine) {
	batch := engine.NewBatch()
	batch.Set([]byte("key"), []byte("value"))
	if err := batch.Commit(); err != nil {
		t.Fatal(err)
	}
}

// diskWithStore puts a closed store on the disk. If filled is set it has one row.
func diskWithStore(t *testing.T, fs vfs.FS, filled bool) vfs.FS {
	engine := openTestEngine(t, fs, 1<<20)
	if filled {
		putRow(t, engine)
	}
	if err := errors.Join(engine.Flush(), engine.Close()); err != nil {
		t.Fatal(err)
	}
	return fs
}

func expectRow(t *testing.T, fs vfs.FS, dir string) {
	t.Helper()
	engine, err := OpenEngine(fs, dir, 1<<20, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	snapshot := engine.Snapshot()
	value, err := snapshot.Get([]byte("key"))
	if string(value) != "value" {
		t.Errorf("%s has %q (%v) for its row", dir, value, err)
	}
	if err := errors.Join(snapshot.Close(), engine.Close()); err != nil {
		t.Fatal(err)
	}
}

// Each write and sync that opening takes is failed in turn, alone.
func TestFailedWriteAtOpeningIsNotDamage(t *testing.T) {
	writes := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpRename, errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo}
	refused := 0
	for doomed := int32(1); ; doomed++ {
		fs := diskWithStore(t, vfs.NewMem(), true)
		var seen atomic.Int32
		failing := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slices.Contains(writes, op.Kind) && seen.Add(1) == doomed {
				return syscall.EIO
			}
			return nil
		}))
		engine, err := OpenEngine(failing, "store", 1<<20, slog.New(slog.DiscardHandler))
		if err == nil {
			engine.Close()
		} else if refused++; errors.Is(err, ErrDamaged) {
			t.Fatalf("when write %d fails: %v", doomed, err)
		}
		if seen.Load() < doomed {
			break
		}
		expectRow(t, fs, "store")
	}
	if refused == 0 {
		t.Fatal("no failed write kept the store from opening")
	}
}

type crashingEnv struct {
	actor.Env
	crash error
}

func (e *crashingEnv) Crash(err error) { e.crash = err }

// A small table is written by the flush. A large one has been, and is opened again to be synced.
func TestFailedFlushEndsTheProcessAndKeepsTheStore(t *testing.T) {
	for _, rowSize := range []int{1, 1 << 20} {
		failFlush(t, rowSize)
	}
}

func failFlush(t *testing.T, rowSize int) {
	fs := diskWithStore(t, vfs.NewMem(), true)
	var failed atomic.Bool
	failing := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && isTable(op.Path) && !failed.Swap(true) {
			return syscall.EIO
		}
		return nil
	}))
	engine, err := OpenEngine(failing, "store", 1<<20, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	env := &crashingEnv{Env: actortest.NewEnv(t)}
	s, err := Open(env, engine, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	batch := engine.NewBatch()
	batch.Set([]byte("other"), make([]byte, rowSize))
	if err := batch.Commit(); err != nil {
		t.Fatal(err)
	}
	// The kernel may have dropped the pages, so a sync that succeeds later proves nothing.
	for range 2 {
		if err := engine.Flush(); !errors.Is(err, errWriteFailed) {
			t.Fatalf("after a sync has failed, a flush gives %v", err)
		}
	}
	if givenUp := s.Mend(); givenUp || env.crash == nil || errors.Is(env.crash, ErrDamaged) {
		t.Errorf("the store was given up: %v; the process ended with %v", givenUp, env.crash)
	}
	s.Close()
	if err := engine.Close(); err != nil {
		t.Fatal(err)
	}
	expectRow(t, fs, "store")
}

func TestEmptyStoreDoesNotReplaceOneThatWasSetAside(t *testing.T) {
	fs := vfs.NewMem()
	for _, filled := range []bool{true, false} {
		if err := SetAside(diskWithStore(t, fs, filled), "store"); err != nil {
			t.Fatal(err)
		}
		if _, err := fs.Stat("store"); err == nil {
			t.Fatal("the store is still in its place")
		}
	}
	expectRow(t, fs, "store.damaged")
}

// Only a store whose rows have all gone into its replacement may be removed.
func TestSecondDamageKeepsTheFirstStore(t *testing.T) {
	fs := vfs.NewMem()
	for range 2 {
		if err := SetAside(diskWithStore(t, fs, true), "store"); err != nil {
			t.Fatal(err)
		}
	}
	engine := openTestEngine(t, diskWithStore(t, fs, true), 1<<20)
	for range 3 {
		next, err := engine.BeginReplacement()
		if err != nil {
			t.Fatal(err)
		}
		putRow(t, next)
		if err := engine.Replace(); err != nil {
			t.Fatal(err)
		}
	}
	if err := engine.Close(); err != nil {
		t.Fatal(err)
	}
	want := []string{"store", "store.damaged", "store.damaged.2", "store.damaged.3"}
	if names, _ := fs.List(""); !slices.Equal(slices.Sorted(slices.Values(names)), want) {
		t.Errorf("the disk has %q", names)
	}
	for _, dir := range want {
		expectRow(t, fs, dir)
	}
}

// Whatever the error, a flush that keeps failing ends, and is not damage.
func TestFlushThatKeepsFailingIsReported(t *testing.T) {
	for _, failure := range []error{syscall.EIO, syscall.EROFS, syscall.ESTALE} {
		var failing atomic.Bool
		engine, err := OpenEngine(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && failing.Load() {
				return failure
			}
			return nil
		})), "store", 1<<20, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		putRow(t, engine)
		failing.Store(true)
		if err := engine.Flush(); !errors.Is(err, errWriteFailed) || !errors.Is(engine.Damage(), errWriteFailed) {
			t.Errorf("with %v, the flush gave %v and the engine reports %v", failure, err, engine.Damage())
		}
		engine.Close()
	}
}

// A table is opened only when it is first read, which is for the checkpoint.
func TestTableThatMayNotBeReadIsNotDamage(t *testing.T) {
	mem := vfs.NewMem()
	engine := openTestEngine(t, mem, 1<<20)
	batch := engine.NewBatch()
	batch.Set(checkpointKey, (&checkpoint{at: 1}).encode())
	if err := errors.Join(batch.Commit(), engine.Flush(), engine.Close()); err != nil {
		t.Fatal(err)
	}
	fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && isTable(op.Path) {
			return syscall.EACCES
		}
		return nil
	}))
	engine, err := OpenEngine(fs, "store", 1<<20, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	if _, err := Open(actortest.NewEnv(t), engine, time.Hour); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("the store would be set aside, or used: %v", err)
	}
}
