package store

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/recent"
)

func TestStoreThatWasSetAsideTellsHowFarItGot(t *testing.T) {
	const dir = "data/store"
	fs, logger := vfs.NewMem(), slog.New(slog.DiscardHandler)
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	engine, err := OpenEngine(fs, dir, 1<<20, logger)
	must(err)
	for _, at := range []clock.Timestamp{10, 20} {
		p, batch := checkpoint{at: at, owner: cluster.Owner{Cluster: 7, Generation: 2}}, engine.NewBatch()
		batch.Set(checkpointKey, p.encode())
		batch.Set(spareCheckpointKey, p.encode())
		must(errors.Join(batch.Commit(), engine.Flush()))
	}
	must(engine.Close())
	if got := ReadRemnant(fs, dir); got != (cluster.Remnant{}) {
		t.Errorf("a store in its place counts: %+v", got)
	}
	names, err := fs.List(dir)
	must(err)
	for _, name := range names {
		if !isTable(name) {
			must(fs.Remove(fs.PathJoin(dir, name)))
		}
	}
	if _, err := OpenEngine(fs, dir, 1<<20, logger); !errors.Is(err, ErrDamaged) {
		t.Fatalf("it opens with %v", err)
	}
	must(SetAside(fs, dir))
	if got, want := ReadRemnant(fs, dir), (cluster.Remnant{Frontier: 20, Cluster: 7, Generation: 2}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	for _, name := range names {
		f, err := fs.Create(fs.PathJoin(dir+asideSuffix, name), vfs.WriteCategoryUnspecified)
		must(err)
		_, err = f.Write([]byte(strings.Repeat("garbage", 100)))
		must(errors.Join(err, f.Close()))
	}
	if got := ReadRemnant(fs, dir); got != (cluster.Remnant{}) {
		t.Errorf("garbage tells %+v", got)
	}
}

func TestRowsOfAStoreThatWasSetAsideTellMoreThanItsCheckpoints(t *testing.T) {
	const dir = "data/store"
	fs := vfs.NewMem()
	engine, err := OpenEngine(fs, dir, 1<<20, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	p, batch := checkpoint{at: 10, owner: cluster.Owner{Cluster: 7, Generation: 2}}, engine.NewBatch()
	batch.Set(checkpointKey, p.encode())
	batch.Set(spareCheckpointKey, p.encode())
	batch.Set(testKey(1), appendValue(nil, recent.Row{Version: 25, Value: []byte{1}}))
	batch.Set(testKey(2), appendValue(nil, recent.Row{Version: 30}))
	if err := errors.Join(batch.Commit(), engine.Flush(), engine.Close(), SetAside(fs, dir)); err != nil {
		t.Fatal(err)
	}
	for start := range 2 {
		if got, want := ReadRemnant(fs, dir), (cluster.Remnant{Frontier: 30, Cluster: 7, Generation: 2}); got != want {
			t.Errorf("start %d: got %+v, want %+v", start, got, want)
		}
	}
}
