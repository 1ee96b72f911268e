package reservation

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/clock"
)

func (b *bench) enqueue(r *Request) *Request {
	b.Enqueue(r, b.now)
	b.serve()
	return r
}

// A turn has been kept for the slow client, and the fail-fast one waits for that.
func TestSlowRetryDoesNotWaitForThoseWhoWaitForIt(t *testing.T) {
	b := newBench(t, time.Second)
	kept := b.request(forWriting(1))
	b.enqueue(&Request{Client: Client{Ticket: 2}, FailFast: true, Locks: kept.Locks})
	if retry := b.enqueue(&Request{Client: kept.Client, Slow: true, Locks: kept.Locks}); retry.State() != Granted {
		t.Errorf("the retry is %v", retry.State())
	}
}

// The slow wait for the fail-fast, who wait for older ones, who wait for the slow.
func TestMixedLinesAreServed(t *testing.T) {
	const rows = 4
	for seed := range uint64(20) {
		random, b := rand.New(rand.NewPCG(seed, 0)), newBench(t, 50*time.Millisecond)
		var requests []*Request
		for ticket := range uint64(200) {
			kind := random.IntN(3)
			locks := []lock.Lock{forWriting(random.IntN(rows)), forReading(random.IntN(rows), rows)}
			requests = append(requests, b.enqueue(&Request{
				Client: Client{Ticket: ticket + 1}, Age: clock.Timestamp(1 + random.IntN(1000)),
				Slow: kind == 0, FailFast: kind == 1, Locks: locks[:1+random.IntN(2)],
			}))
			b.commit(random.IntN(rows))
			b.step()
		}
		for range 5 * time.Minute / tick {
			b.step()
		}
		for _, r := range requests {
			if _, served := b.grantedAt[r]; !served {
				t.Fatalf("with seed %d, a request is still %v", seed, r.State())
			}
		}
	}
}

// Each would keep its writes in the adjudicator's memory for as long as the lease has to run, which can be minutes.
func TestReservationForgetsThoseWhoGiveUp(t *testing.T) {
	b := newBench(t, time.Second)
	kept := b.request(forWriting(1))
	for range 3 {
		b.commit(1)
		b.Release(b.request(forWriting(1)).Client, b.now)
	}
	b.Done(b.commits[0], false, b.now)
	b.Done(b.commits[2], false, b.now)
	if len(kept.waiters) != 1 || kept.waiters[0] != b.commits[1] {
		t.Errorf("it has %d waiters, of whom one still waits", len(kept.waiters))
	}
}
