package frontier

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/poison"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/store"
)

// fareFeeds makes the feeds of 150,000 fares a second from nine gateways, in the sizes that they have.
type fareFeeds struct {
	random  *rand.Rand
	through clock.Timestamp
	fares   uint64
}

const faresInAFeed, feedEvery = 600, 4 * time.Millisecond

func (f *fareFeeds) next() *commitlog.Feed {
	const cards, entries, accounts = keys.FirstUserTable, keys.FirstUserTable + 1, keys.FirstUserTable + 2
	number := func(n uint64, size int) []byte {
		return append([]byte{byte(0xf0 + size)}, binary.BigEndian.AppendUint64(nil, n)[8-size:]...)
	}
	m := &commitlog.Feed{After: f.through, Through: f.through.Add(feedEvery), Raw: true}
	var value [32]byte
	for n := range faresInAFeed {
		f.fares++
		at, card, gateway := m.After+clock.Timestamp(n+1), number(f.random.Uint64N(60e6), 4), f.random.Uint64N(9)
		m.Commits = wire.Append(m.Commits, &commitlog.Commit{
			Format: wire.Format11, Timestamp: at, Start: at.Add(-time.Duration(f.random.IntN(60e6))), Wrote: true,
			Origin: cluster.Boot(1 + gateway), Request: f.fares / 9, Reruns: 1, Answer: value[:12],
			Writes: []keys.Write{
				{Op: keys.Update, Key: keys.Append(nil, cards, card), Value: value[:9+f.random.IntN(2)], Changed: keys.Column(1)},
				{Op: keys.Insert, Key: append(keys.Append(nil, entries, card), number(gateway<<40+f.fares, 6)...), Value: value[:20+f.random.IntN(2)]},
				{Op: keys.Update, Key: keys.Append(nil, accounts, number(f.random.Uint64N(2000), 2)), Value: value[:6], Changed: keys.Column(1)},
			},
		})
	}
	f.through = m.Through
	return m
}

// BenchmarkFeeds gives one node the feeds of peak, and has it keep two thirds of the buckets. Its figures are the CPU of a
// commit: to apply it, to write it with its layer, and to merge it.
func BenchmarkFeeds(b *testing.B) {
	defer poison.Set(false)()
	engine, err := store.OpenEngine(vfs.Default, b.TempDir(), 512<<20, slog.New(slog.DiscardHandler))
	if err != nil {
		b.Fatal(err)
	}
	defer engine.Close()
	env := actortest.NewEnv(b)
	s, err := store.Open(env, engine, time.Hour)
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	var held keys.Set
	for bucket := range keys.Buckets * 2 / 3 {
		held.Add(keys.Bucket(bucket))
	}
	s.Hold(held)
	env.Settle()
	board := &cluster.Board{Self: cluster.Process{Boot: 1}, Clock: clock.NewSteady(clock.System())}
	f := NewFollower(env, board, s, nil, nil)
	f.following.Cut, f.sources = cluster.Never-1, []*source{{}}

	feeds := fareFeeds{random: rand.New(rand.NewPCG(1, 2))}
	var making, applying, writing time.Duration
	began, last := processTime(), time.Now()
	lap := func(sum *time.Duration) {
		now := time.Now()
		*sum, last = *sum+now.Sub(last), now
	}
	for b.Loop() {
		m := feeds.next()
		env.Time += feedEvery
		lap(&making)
		f.receive(f.sources[0], "", m)
		f.advance()
		lap(&applying)
		s.Tend(&cluster.View{})
		env.Settle()
		env.Take()
		lap(&writing)
	}
	for last := began; processTime()-last > 20*time.Millisecond; time.Sleep(time.Second) {
		last = processTime()
	}
	b.ReportMetric(float64(applying)/float64(feeds.fares), "ns/applied")
	b.ReportMetric(float64(writing)/float64(feeds.fares), "ns/written")
	b.ReportMetric(float64(processTime()-began-making-applying-writing)/float64(feeds.fares), "ns/merged")
}

func processTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
