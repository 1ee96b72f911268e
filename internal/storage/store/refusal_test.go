package store

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/base/actor/actortest"
)

// A fault that lasts may make the process start over, but only a read that the disk fails has the store replaced.
func TestErrorOfTheMachineIsNotDamage(t *testing.T) {
	for name, c := range map[string]struct {
		op               errorfs.OpKind
		err              error
		crashes, damages bool
	}{
		"statfs":        {op: errorfs.OpGetDiskUsage, err: syscall.EIO},
		"no memory":     {op: errorfs.OpFileReadAt, err: syscall.ENOMEM, crashes: true},
		"a remote disk": {op: errorfs.OpFileReadAt, err: syscall.ETIMEDOUT, crashes: true},
		"a bad sector":  {op: errorfs.OpFileReadAt, err: syscall.EIO, damages: true},
	} {
		t.Run(name, func(t *testing.T) {
			var failing, failed atomic.Bool
			engine, err := OpenEngine(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind != c.op || !failing.Load() {
					return nil
				}
				failed.Store(true)
				return c.err
			})), "store", 1<<20, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			defer engine.Close()
			inner := actortest.NewEnv(t)
			env := &crashingEnv{Env: inner}
			s, err := Open(env, engine, time.Hour)
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			failing.Store(true)
			batch := engine.NewBatch()
			batch.Set([]byte("key"), make([]byte, 1<<20))
			if err := errors.Join(batch.Commit(), engine.Flush()); err != nil {
				t.Fatal(err)
			}
			if c.op == errorfs.OpGetDiskUsage {
				if _, err := engine.(*diskEngine).db.Compact(t.Context()); err != nil {
					t.Fatal("the merge has failed")
				}
			}
			s.fail(readAll(engine))
			if damages := s.Mend(); !failed.Load() || damages != c.damages || (env.crash != nil) != c.crashes {
				t.Errorf("the fault was met: %v; the store is replaced: %v; the process ends with %v", failed.Load(), damages, env.crash)
			}
			inner.Settle()
		})
	}
}

func readAll(engine Engine) error {
	snapshot := engine.Snapshot()
	defer snapshot.Close()
	it, err := snapshot.Iterate(nil, nil)
	if err != nil {
		return err
	}
	for ok := it.First(); ok; ok = it.Next() {
	}
	return errors.Join(it.Error(), it.Close())
}
