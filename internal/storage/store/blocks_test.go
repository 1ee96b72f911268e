package store

import (
	"bytes"
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

func TestOnlyADamagedBlockFailsARead(t *testing.T) {
	r := quietRig(t)
	for n := range 3 {
		r.commit(time.Second, &cluster.View{}, keys.Write{Key: testKey(n), Value: bytes.Repeat([]byte("wide"), largeBlock)})
	}
	r.flush()
	path := "store/" + liveTables(r.writer.engine.(*pebbleEngine).db)[0]
	f, err := checkingFS{r.fs}.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	table, err := readTable(f)
	if err != nil {
		t.Fatal(err)
	}
	defer table.Close()
	layout, err := table.Layout()
	if err != nil {
		t.Fatal(err)
	}
	wide := layout.Data[1].Handle
	start, length := int64(wide.Offset), int64(wide.Length+block.TrailerLen)
	for _, read := range [][2]int64{{start, length}, {start, length - 1}, {start + 1, length - 1}, {0, start + length}} {
		if _, err := f.ReadAt(make([]byte, read[1]), read[0]); err != nil {
			t.Errorf("reading %d sound bytes at %d: %v", read[1], read[0], err)
		}
	}
	r.harm(func(data []byte) []byte { return bytes.ReplaceAll(data, []byte("wide"), []byte("WIDE")) })
	if _, err := f.ReadAt(make([]byte, length), start); !pebble.IsCorruptionError(err) {
		t.Errorf("reading a damaged block: %v", err)
	}
}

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
			engine, err := OpenPebble(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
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
			putRow(t, engine)
			if err := engine.Flush(); err != nil {
				t.Fatal(err)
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
