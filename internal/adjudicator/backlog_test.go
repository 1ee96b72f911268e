package adjudicator

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
)

func TestBacklogIsReadInShortTurnsAndInOrder(t *testing.T) {
	const sent, turn = 200, 16
	b := newBench(t)
	b.TurnRecords = turn
	for n := range sent {
		b.send(ownRow(n))
	}
	for decided := 0; decided < sent; decided = len(b.order) {
		b.env.Time += time.Millisecond
		wait := b.Flush()
		switch left, delay := len(b.order) < sent, b.Counters.Delay.Load(); {
		case len(b.order) != min(decided+turn, sent):
			t.Fatalf("a turn went from %d requests to %d", decided, len(b.order))
		case left != (wait == 0) || left != (delay > 0):
			t.Fatalf("after %d requests it rests for %v, and tells of a delay of %v", len(b.order), wait, time.Duration(delay))
		}
	}
	if !slices.IsSorted(b.order) {
		t.Errorf("they were decided in the order %v", b.order)
	}
}

// successor returns the second epoch of the bench's adjudicator.
func (b *bench) successor(cut clock.Timestamp) *cluster.Epoch {
	next := *b.board.View.Load().Epoch
	next.Number, next.Start, next.Past = 2, cut, []cluster.Past{{Number: 1, Cut: cut, Holders: [][]cluster.NodeID{{"a"}}}}
	return &next
}

// sendAhead sends a copy of a request that was submitted in the first epoch, at a frontier.
func (b *bench) sendAhead(sent clock.Timestamp) {
	n := len(b.sent)
	b.sent = append(b.sent, []Access{ownRow(n)})
	m := &Ahead{Epoch: 1, Until: cluster.Never, Sent: sent, Format: b.board.View.Load().Epoch.ActiveFormat()}
	out := m.Format.Encoder(nil)
	r := Request{ID: uint64(n), Ticket: uint64(n), Age: sent, Checked: sent, Timeout: time.Second, Aborted: true, Accesses: b.sent[n], Program: []byte{byte(n)}}
	r.Fields(&out)
	m.Requests = out.Buffer()
	b.Handle(b.gateway, m)
}

func TestSuccessorTakesTheOldestRequestsFirst(t *testing.T) {
	b := newBench(t)
	for _, sent := range []clock.Timestamp{700, 800, 500, 600} {
		b.sendAhead(sent)
	}
	b.Handle(b.board.Self, &commitlog.Tail{Epoch: 2, After: 100, Cut: 1000})
	b.Handle(b.board.Self, b.successor(1000))
	if b.Flush(); !slices.Equal(b.order, []int{2, 3, 0, 1}) {
		t.Errorf("they were decided in the order %v", b.order)
	}
}

// The request has committed between the cut that this node proposed and the one that the council decided.
func TestR6TailOfAnotherCutIsNotInherited(t *testing.T) {
	b := newBench(t)
	b.sendAhead(500)
	b.sendAhead(500)
	b.Handle(b.board.Self, &commitlog.Tail{Epoch: 2, After: 100, Cut: 1000})
	b.Handle(b.board.Self, b.successor(2000))
	b.Flush()

	out := wire.Encoder(commitlog.NewEntry(0))
	commit := commitlog.Commit{Origin: b.gateway.Boot, Request: 0, Start: 1499, Timestamp: 1500}
	commit.Fields(&out)
	entry := commitlog.Entry(out.Buffer())
	entry.Close(2000)
	b.Handle(b.board.Self, &commitlog.Tail{Epoch: 2, After: 100, Cut: 2000, Entries: []commitlog.Entry{entry}})
	if b.Flush(); !slices.Equal(b.order, []int{1}) {
		t.Errorf("the successor ran the requests %v, of which 0 had committed", b.order)
	}
}

func TestStandbyKeepsOnlySoManyCalls(t *testing.T) {
	b, calls := newBench(t), make([]byte, maxAheadBytes/4)
	for range 10 {
		b.Handle(b.gateway, &Ahead{Epoch: 1, Until: cluster.Never, Calls: calls})
	}
	if len(b.ahead) != 4 {
		t.Errorf("it keeps %d quarters of its bound", len(b.ahead))
	}
}

// The gateway's word has come in time, but behind more requests than can be read before its lease has run out.
func TestLockThatIsReassertedBehindABacklogIsKept(t *testing.T) {
	const sent = 100
	b := newBench(t)
	b.TurnRecords, b.term.epoch.Members = 1, []cluster.Member{{ID: b.gateway.Node}, {ID: "c"}}
	for n := range sent {
		b.send(ownRow(n))
	}
	holder, stream := cluster.Process{Node: "c", Boot: 3}, transport.Stream{Out: wire.Encoder(nil)}
	view := b.board.View.Load()
	view.Peers = append(view.Peers, cluster.Peer{Process: holder, Alive: true, Status: &cluster.Status{}})
	Lock(&stream, &LockRequest{ID: 1, Ticket: 1, Kind: Reassert, Explicit: true, Locks: []lock.Lock{lock.ForWrite(keys.Write{Op: keys.Delete, Key: keys.Append(nil, keys.FirstUserTable+1, []byte{1})})}})
	b.Handle(holder, &transport.Packet{Epoch: 1, From: actor.Gateway, To: b.board.Self.Boot, Data: stream.Out.Buffer()})
	for b.term.backlog.len() > 0 {
		b.env.Time += 2 * LockLease / sent
		b.Flush()
	}
	if !slices.ContainsFunc(b.term.queue.Of(reservation.Client{Gateway: holder.Boot, Ticket: 1}), isGrantedLock) {
		t.Error("the client has lost its lock")
	}
	if !b.term.locksKnown {
		t.Error("all nodes have been heard, and requests for locks are still held back")
	}
}
