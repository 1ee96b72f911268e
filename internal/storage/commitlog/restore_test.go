package commitlog

import (
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/config"
	"tidewater/internal/transport"
)

const pastEntryBytes = 32 << 10

// withHistory returns three sites, of which the last is emptied and has yet to fetch an ended log of so many bytes.
func withHistory(t *testing.T, bytes int) (v *voters, emptied *node) {
	v = newVoters(t, 32<<20, "e1", "c1", "w1")
	v.trip = func(_, to cluster.NodeID, _ int) time.Duration { return 0 }
	entries := make([]Entry, bytes/pastEntryBytes)
	for i := range entries {
		entries[i] = make(Entry, pastEntryBytes)
		entries[i].Close(clock.Timestamp(i + 1))
	}
	cut := clock.Timestamp(len(entries))
	next := &cluster.Epoch{Number: 2, Revision: 2, Start: cut, Members: v.epoch.Members}
	next.Logs = []cluster.Log{{Voters: []cluster.Process{{Node: "e2"}}}}
	next.Past = []cluster.Past{{Number: 1, Cut: cut, Holders: [][]cluster.NodeID{{"e1", "c1", "w1"}}}}
	for _, n := range v.nodes {
		if n != v.nodes[2] {
			n.log().head().append(entries, 0, func() {})
			n.Settle()
		}
		view := n.board.View.Load()
		view.Epoch, view.Self().Status.Ready = next, true
		n.Handle(n.board.Self, next)
	}
	return v, v.nodes[2]
}

// expectHistoryWithin fails unless the node says in that time that it has all, and then has.
func (n *node) expectHistoryWithin(t *testing.T, limit time.Duration) {
	t.Helper()
	for end := n.all.now + limit; n.board.HistoryWhole.Load() == 0; n.all.run(step, 0) {
		if n.all.now > end {
			t.Fatalf("after %v it has %d MiB", limit, n.size()>>20)
		}
	}
	got, want := n.replica(Name{Epoch: 1}), n.all.nodes[0].replica(Name{Epoch: 1})
	if len(got.runs) != 1 || got.head().first != firstIndex || got.next() != want.next() {
		t.Fatalf("it has %d runs, the last from entry %d to %d", len(got.runs), got.head().first, got.next()-1)
	}
	for index := uint64(firstIndex); index < want.next(); index++ {
		if entry := got.read(index, index+1, 0); len(entry) != 1 || entry[0].Closed() != clock.Timestamp(index) {
			t.Fatalf("entry %d is wrong", index)
		}
	}
}

// A part of a full history has its part of the minute, over the lab's longest round trip.
func TestHistoryIsFetchedWithinAMinute(t *testing.T) {
	v, emptied := withHistory(t, config.Defaults().HistoryMiB<<20/32)
	v.trip = func(_, _ cluster.NodeID, _ int) time.Duration { return 76 * time.Millisecond }
	emptied.expectHistoryWithin(t, time.Minute/32)
}

// One holder's answers never arrive, although it is alive.
func TestSilentHolderDoesNotHoldUpHistory(t *testing.T) {
	v, emptied := withHistory(t, 16<<20)
	v.trip = func(from, _ cluster.NodeID, _ int) time.Duration {
		if from == "e1" {
			return 0
		}
		return 76 * time.Millisecond
	}
	emptied.expectHistoryWithin(t, 5*time.Second)
}

func TestHistoryCrossesACongestedLinkAPieceAtATime(t *testing.T) {
	v, emptied := withHistory(t, 8<<20)
	for _, holder := range []cluster.NodeID{"e1", "c1"} {
		emptied.board.View.Load().Peer(holder).Status.Links = []cluster.Link{{Node: "w1", Delivery: cluster.Delivery{Narrow: true}}}
	}
	var arrives time.Duration
	v.trip = func(_, _ cluster.NodeID, bytes int) time.Duration {
		if bytes > 0 {
			if v.now < arrives {
				t.Fatal("two pieces are on their way")
			}
			arrives = v.now + 40*time.Millisecond
		}
		return 40 * time.Millisecond
	}
	emptied.expectHistoryWithin(t, 10*time.Second)
}

// A piece with a large commit gives way to the commits of the present, and arrives in fits and starts.
func TestPieceThatStandsStillIsNotAskedForAgain(t *testing.T) {
	v, emptied := withHistory(t, pastEntryBytes)
	sent := 0
	v.trip = func(_, _ cluster.NodeID, bytes int) time.Duration {
		if bytes == 0 {
			return step
		}
		sent++
		return 20 * time.Second
	}
	v.run(100*time.Millisecond, 0)
	for range 4 {
		emptied.Handle(emptied.board.Self, &transport.Trickling{Node: "e1"})
		v.run(5*time.Second, 0)
	}
	if emptied.expectHistoryWithin(t, 2*time.Second); sent != 1 {
		t.Errorf("it was sent %d times", sent)
	}
}
