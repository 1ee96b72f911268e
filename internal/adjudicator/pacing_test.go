package adjudicator

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

// A rerun on a catalog of catalogBytes takes rerunTakes.
const (
	catalogBytes = 100_000
	rerunTakes   = catalogBytes * 60 * time.Nanosecond
)

var (
	catalogKey = keys.Append(nil, keys.CatalogTable, []byte{1})
	rowKey     = keys.Append(nil, keys.FirstUserTable, []byte{1})
)

// bench is a lone adjudicator and one gateway, all of whose requests have to be run again.
type bench struct {
	*Adjudicator
	env     *actortest.Env
	gateway cluster.Process
	// sent has what each request reads, by its number. It writes the first of those keys.
	sent [][]Access
	// order has the number of each rerun's request, and times its time.
	order []int
	times []time.Duration
}

func newBench(t *testing.T) *bench {
	self := cluster.Process{Node: "a", Boot: 1}
	b := &bench{env: actortest.NewEnv(t), gateway: cluster.Process{Node: "b", Boot: 2}}
	epoch := &cluster.Epoch{Number: 1, Logs: []cluster.Log{{Buckets: keys.All, Voters: []cluster.Process{self}}}}
	board := cluster.NewBoard(self, clock.System())
	board.View.Store(&cluster.View{Epoch: epoch, Peers: []cluster.Peer{{Process: self, Status: &cluster.Status{}}}})
	b.Adjudicator = New(b.env, board, Reruns{Run: func(source Source, program []byte, _ Allowance) Result {
		b.order, b.times = append(b.order, int(program[0])), append(b.times, b.env.Time)
		accesses := b.sent[program[0]]
		for _, a := range accesses {
			source.Get(a.Key)
		}
		return Result{Writes: []keys.Write{{Op: keys.Update, Key: accesses[0].Key, Value: accesses[0].New}}}
	}})
	b.Handle(self, epoch)
	return b
}

func rewrite(key keys.Key, size int) Access {
	value := make([]byte, size)
	return Access{Key: key, Seen: true, Old: value, Op: keys.Update, New: value}
}

// submit sends a request, and reports whether it has committed at once.
func (b *bench) submit(accesses ...Access) bool {
	n, before := len(b.sent), b.Counters.Commits.Load()
	b.send(accesses...)
	b.Flush()
	return b.Counters.Commits.Load() > before && b.order[len(b.order)-1] == n
}

func (b *bench) send(accesses ...Access) {
	n := len(b.sent)
	b.sent = append(b.sent, accesses)
	stream := transport.Stream{Out: wire.Encoder(nil)}
	Submit(&stream, &Request{
		ID: uint64(n), Ticket: uint64(n), Age: clock.Timestamp(b.env.Time), Timeout: 7 * time.Second,
		Aborted: true, Accesses: accesses, Program: []byte{byte(n)},
	})
	b.Handle(b.gateway, &transport.Packet{Epoch: 1, From: actor.Gateway, To: b.board.Self.Boot, Seq: uint64(n), Data: stream.Out.Buffer()})
}

func (b *bench) runFor(d time.Duration) {
	for range d / time.Millisecond {
		b.env.Time += time.Millisecond
		b.Flush()
		b.env.Take()
	}
}

// Changes arrive four times as fast as they may be run, and at every phase of the sweep.
func TestCrowdOfSchemaChangesHasAQuarterOfTheTimeInOrder(t *testing.T) {
	const crowd, allowance = 60, 100 * time.Millisecond
	b := newBench(t)
	for range crowd {
		b.submit(rewrite(catalogKey, catalogBytes))
		b.runFor(rerunTakes + time.Millisecond)
	}
	b.runFor(crowd * 4 * rerunTakes)
	if b.Counters.Commits.Load() != crowd || len(b.order) != crowd || !slices.IsSorted(b.order) {
		t.Fatalf("%d of %d changes committed, and they were run in the order %v", b.Counters.Commits.Load(), crowd, b.order)
	}
	for last := range b.times {
		for first := range last {
			took, fair := b.times[last]-b.times[first], time.Duration(last-first)*4*rerunTakes
			if (took - fair).Abs() > allowance {
				t.Fatalf("reruns %d and %d were %v apart, where a quarter of the time gives %v", first, last, took, fair)
			}
		}
	}
}

func TestOnlySchemaChangesWaitForTheDebt(t *testing.T) {
	b := newBench(t)
	if !b.submit(rewrite(catalogKey, 10*catalogBytes)) {
		t.Fatal("the first change had to wait")
	}
	if b.submit(rewrite(catalogKey, 10*catalogBytes)) {
		t.Fatal("the second change did not wait")
	}
	for range 3 {
		if !b.submit(rewrite(rowKey, 10*catalogBytes)) {
			t.Fatal("an ordinary transaction had to wait")
		}
	}
	b.runFor(100 * rerunTakes)
	if !b.submit(rewrite(catalogKey, catalogBytes)) {
		t.Fatal("a change had to wait, although the two before it had been paid for")
	}
}

// Its first rerun reads a key that was not checked, and so it needs a second.
func TestSchemaChangeDoesNotWaitForItsOwnDebt(t *testing.T) {
	b := newBench(t)
	if !b.submit(rewrite(catalogKey, 10*catalogBytes), Access{Key: rowKey, Seen: true, Unchecked: true}) || len(b.order) != 2 {
		t.Fatalf("the change was run %d times, and %d committed", len(b.order), b.Counters.Commits.Load())
	}
}
