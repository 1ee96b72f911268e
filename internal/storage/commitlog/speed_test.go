package commitlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
)

// timedRun is one voter's copy of a log, on a real disk.
type timedRun struct {
	*run
	env   *actortest.Env
	entry Entry
}

func newTimedRun(b *testing.B, entryBytes int) *timedRun {
	env, disk := actortest.NewEnv(b), Disk{FS: vfs.Default, Dir: b.TempDir(), SegmentBytes: 32 << 20}
	if _, err := load(env, disk); err != nil {
		b.Fatal(err)
	}
	r := &timedRun{run: &run{env: env, disk: disk, name: Name{Epoch: 1}, first: firstIndex}, env: env}
	r.entry = append(NewEntry(0), make([]byte, entryBytes)...)
	return r
}

// add appends an entry, and returns when it is synced.
func (r *timedRun) add() {
	entry := slices.Clone(r.entry) // The run keeps it.
	entry.Close(clock.Timestamp(r.next()))
	r.append([]Entry{entry}, 0, func() {})
	r.env.Settle()
}

// BenchmarkLog times a voter's files, for one entry. The voters' protocol is timed with real traffic, by
// BenchmarkAdjudicatorsMachine in package node.
func BenchmarkLog(b *testing.B) {
	for _, size := range []int{256, 32 << 10, 1 << 20} {
		b.Run(fmt.Sprint("append/bytes=", size), func(b *testing.B) {
			r := newTimedRun(b, size)
			for b.SetBytes(int64(size)); b.Loop(); {
				if r.add(); len(r.segments) > 2 {
					r.trimOldest()
				}
			}
		})
	}
	const size, entries = 32 << 10, 2000
	r := newTimedRun(b, size)
	for range entries {
		r.add()
	}
	b.Run("read", func(b *testing.B) {
		random := rand.New(rand.NewPCG(1, 2))
		for b.SetBytes(size); b.Loop(); {
			index := firstIndex + random.Uint64N(entries)
			if got := r.read(index, index+1, 0); len(got) != 1 || got[0].Closed() != clock.Timestamp(index) {
				b.Fatalf("entry %d reads wrongly", index)
			}
		}
	})
	b.Run("restart", func(b *testing.B) {
		for b.SetBytes(size * entries); b.Loop(); {
			if logs, err := load(r.env, r.disk); err != nil || len(logs) != 1 || logs[0].head().next() != r.next() {
				b.Fatalf("a restart found %d logs, or not all entries (%v)", len(logs), err)
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*entries), "ns/op")
	})
}
