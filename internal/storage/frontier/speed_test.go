package frontier

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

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
	var room, value [128]byte
	number := func(dst []byte, n uint64, size int) []byte {
		return binary.BigEndian.AppendUint64(append(dst, byte(0xf0+size)), n<<(64-8*size))[:len(dst)+1+size]
	}
	m := &commitlog.Feed{After: f.through, Through: f.through.Add(feedEvery), Raw: true}
	out, c := wire.Encoder(make([]byte, 0, 128*faresInAFeed)), commitlog.Commit{Format: wire.Format11, Wrote: true, Reruns: 1, Answer: value[:12]}
	for n := range faresInAFeed {
		f.fares++
		card, account, gateway := number(room[:0], f.random.Uint64N(60e6), 4), number(room[16:16], f.random.Uint64N(2000), 2), f.random.Uint64N(9)
		c.Timestamp, c.Origin, c.Request = m.After+clock.Timestamp(n+1), cluster.Boot(1+gateway), f.fares/9
		c.Start = c.Timestamp.Add(-time.Duration(f.random.IntN(60e6)))
		c.Writes = append(c.Writes[:0],
			keys.Write{Op: keys.Update, Key: keys.Append(room[32:32], cards, card), Value: value[:9+f.random.IntN(2)], Changed: keys.Column(1)},
			keys.Write{Op: keys.Insert, Key: number(keys.Append(room[64:64], entries, card), gateway<<40+f.fares, 6), Value: value[:20+f.random.IntN(2)]},
			keys.Write{Op: keys.Update, Key: keys.Append(room[96:96], accounts, account), Value: value[:6], Changed: keys.Column(1)})
		c.Fields(&out)
	}
	m.Commits = out.Buffer()
	f.through = m.Through
	return m
}

// BenchmarkFeeds gives one node the feeds of peak, and has it keep two thirds of the buckets. Its figures are the CPU of a
// commit: to apply it, to write it with its layer, and to merge it, which includes the collector.
func BenchmarkFeeds(b *testing.B) {
	defer poison.Set(false)()
	engine, err := store.OpenEngine(vfs.Default, b.TempDir(), 512<<20, slog.New(slog.DiscardHandler))
	if err != nil {
		b.Fatal(err)
	}
	defer engine.Close()
	engine.SetFormat(wire.Format12)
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
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began, last := processTime(), threadTime()
	lap := func(sum *time.Duration) {
		now := threadTime()
		*sum, last = *sum+now-last, now
	}
	var turns []time.Duration
	for b.Loop() {
		m := feeds.next()
		env.Time += feedEvery
		lap(&making)
		f.receive(f.sources[0], "", m)
		f.advance()
		turns = append(turns, threadTime()-last)
		lap(&applying)
		s.Tend(&cluster.View{})
		env.Settle()
		env.Take()
		lap(&writing)
	}
	for last := began; processTime()-last > 20*time.Millisecond; time.Sleep(time.Second) {
		last = processTime()
	}
	slices.Sort(turns)
	b.ReportMetric(float64(turns[len(turns)*9995/10000].Microseconds()), "µs/slow-turn")
	b.ReportMetric(float64(applying)/float64(feeds.fares), "ns/applied")
	b.ReportMetric(float64(writing)/float64(feeds.fares), "ns/written")
	b.ReportMetric(float64(processTime()-began-making-applying-writing)/float64(feeds.fares), "ns/merged")
}

func processTime() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }
func threadTime() time.Duration  { return readClock(unix.CLOCK_THREAD_CPUTIME_ID) }

func readClock(id int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(id, &now) // It fails only for a bad argument.
	return time.Duration(now.Nano())
}
