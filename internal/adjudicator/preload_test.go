package adjudicator

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

// BenchmarkLargeCommit times the deciding of 100,000 rows that have come ahead.
func BenchmarkLargeCommit(t *testing.B) {
	b := newBench(t)
	for n := range uint64(t.N) {
		t.StopTimer()
		accesses := make([]Access, 100_000)
		for i := range accesses {
			key := keys.Append(nil, keys.FirstUserTable, fmt.Appendf(nil, "%d-%d-xxxxxxxx", n, i))
			key[0] = byte(i)
			accesses[i] = Access{Key: key, Op: keys.Insert, New: []byte("value")}
		}
		id := transport.PreloadID{Origin: b.gateway, Number: n + 1}
		b.Handle(b.gateway, &transport.Preload{ID: id, Data: EncodeAccesses(accesses, 0)})
		b.env.Settle()
		stream := transport.Stream{Out: wire.Encoder(nil)}
		Submit(&stream, &Request{ID: n, Preload: id, Checked: b.term.last})
		t.StartTimer()
		b.Handle(b.gateway, &transport.Packet{Epoch: 1, From: actor.Gateway, To: b.board.Self.Boot, Seq: n, Data: stream.Out.Buffer()})
		for b.env.Time += time.Second; len(b.term.prechecking) > 0; {
			b.Flush()
		}
		b.env.Take()
	}
	if got := b.Counters.Commits.Load(); got != uint64(t.N) {
		t.Fatalf("%d of %d committed", got, t.N)
	}
}

// A key that has passed its slice is written before the last slice is done.
func TestWriteBetweenTheSlicesOfACheckConflicts(t *testing.T) {
	for name, c := range map[string]struct {
		rival   int
		commits uint64
	}{"the first key": {0, 1}, "the last key": {999, 1}, "another key": {1000, 2}} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			insert := func(i int) Access {
				return Access{Key: keys.Append(nil, keys.FirstUserTable, fmt.Append(nil, i)), Op: keys.Insert, New: []byte{1}}
			}
			var accesses []Access
			for i := range 1000 {
				accesses = append(accesses, insert(i))
			}
			var seq uint64
			submit := func(r *Request) {
				stream := transport.Stream{Out: wire.Encoder(nil)}
				Submit(&stream, r)
				b.Handle(b.gateway, &transport.Packet{Epoch: 1, From: actor.Gateway, To: b.board.Self.Boot, Seq: seq, Data: stream.Out.Buffer()})
				b.Flush()
				seq++
			}
			id, start := transport.PreloadID{Origin: b.gateway, Number: 1}, b.term.last
			b.Handle(b.gateway, &transport.Preload{ID: id, Data: EncodeAccesses(accesses, 0)})
			b.env.Settle()
			submit(&Request{ID: 0, Preload: id, Checked: start})
			submit(&Request{ID: 1, Accesses: []Access{insert(c.rival)}, Checked: start})
			if b.Counters.Commits.Load() != 1 || len(b.term.prechecking) != 1 {
				t.Fatal("the small request waited for the large one")
			}
			for len(b.term.prechecking) > 0 {
				b.Flush()
			}
			if got := b.Counters.Commits.Load(); got != c.commits {
				t.Fatalf("%d have committed, and not %d", got, c.commits)
			}
			submit(&Request{ID: 2, Accesses: []Access{insert(500)}, Checked: start})
			if lost := b.Counters.Commits.Load() == c.commits; lost != (c.commits == 2) {
				t.Errorf("a later writer of one of its keys lost: %v", lost)
			}
		})
	}
}
