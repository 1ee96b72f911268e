package store

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestSnapshotsKeepTheirContentAcrossFlushes(t *testing.T) {
	engine := openTestEngine(t, vfs.NewMem(), 1<<20)
	const keyCount = 100
	key := func(i int) []byte { return fmt.Appendf(nil, "%03d", i) }
	random, model := rand.New(rand.NewPCG(1, 2)), map[int]string{}
	var snapshots []Snapshot
	var wanted []map[int]string
	for step := range 300 {
		batch, i := engine.NewBatch(), random.IntN(keyCount)
		switch n := random.IntN(20); {
		case n == 0:
			batch.DeleteRange(key(i), key(i+10))
			maps.DeleteFunc(model, func(j int, _ string) bool { return i <= j && j < i+10 })
		case n < 6:
			batch.Delete(key(i))
			delete(model, i)
		default:
			model[i] = fmt.Sprint(step)
			batch.Set(key(i), []byte(model[i]))
		}
		// A flush may come between the filling of a batch and its commit.
		if random.IntN(15) == 0 {
			if err := engine.Flush(); err != nil {
				t.Fatal(err)
			}
		}
		if err := batch.Commit(); err != nil {
			t.Fatal(err)
		}
		snapshots, wanted = append(snapshots, engine.Snapshot()), append(wanted, maps.Clone(model))
		for i := range keyCount {
			// The newest is read before later writes have marked its keys as changed.
			for _, s := range []int{step, step / 2} {
				if got, err := snapshots[s].Get(key(i)); err != nil || string(got) != wanted[s][i] {
					t.Fatalf("after step %d, snapshot %d has %q (%v) for key %d, want %q", step, s, got, err, i, wanted[s][i])
				}
			}
		}
	}
	for _, s := range snapshots {
		s.Close()
	}
	if err := engine.Close(); err != nil {
		t.Fatalf("closing: %v", err)
	}
}

// Readers fill the cache while a writer changes the same rows, and the cache is so small that it turns over.
func TestCachedRowsAreThoseOfTheSnapshot(t *testing.T) {
	const keyCount, rounds = 3000, 150
	engine := openTestEngine(t, vfs.NewMem(), 128<<10)
	key := func(i int) []byte { return fmt.Appendf(nil, "%04d", i) }
	// Round r writes the keys that are r modulo 10. Values differ in length, and some are deletions.
	want := func(i, round int) []byte {
		last := round - (round+10-i%10)%10
		if last < 0 || (i+last)%7 == 0 {
			return nil
		}
		return fmt.Appendf(nil, "%d-%d", i, last*last)
	}
	var readers sync.WaitGroup
	for round := range rounds {
		batch := engine.NewBatch()
		for i := round % 10; i < keyCount; i += 10 {
			if value := want(i, round); value == nil {
				batch.Delete(key(i))
			} else {
				batch.Set(key(i), value)
			}
		}
		if err := batch.Commit(); err != nil {
			t.Fatal(err)
		}
		if round%3 == 0 {
			if err := engine.Flush(); err != nil {
				t.Fatal(err)
			}
		}
		snapshot := engine.Snapshot()
		readers.Go(func() {
			defer snapshot.Close()
			for n := range 2 * keyCount {
				i := n * 7 % keyCount / (1 + n%2*9) // Half go to a tenth of the keys.
				if got, err := snapshot.Get(key(i)); err != nil || !bytes.Equal(got, want(i, round)) {
					t.Errorf("after round %d, key %d has %q (%v), want %q", round, i, got, err, want(i, round))
					return
				}
			}
		})
		if round%4 == 0 {
			readers.Wait()
		}
	}
	readers.Wait()
	if err := engine.Close(); err != nil {
		t.Fatal(err)
	}
}

func openTestEngine(t *testing.T, fs vfs.FS, cacheBytes int64) Engine {
	engine, err := OpenEngine(fs, "store", cacheBytes, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := engine.Damage(); err != nil {
			t.Error(err)
		}
	})
	return engine
}
