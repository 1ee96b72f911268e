package commitlog

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

const step = 4 * time.Millisecond

// voters are those of one log, on a network that knows the size of a message, as the simulator's does not.
// Each is named by its site's letter and a digit, and the first leads.
type voters struct {
	epoch *cluster.Epoch
	nodes []*node
	now   time.Duration
	// trip returns how long a message takes, or 0 if it is lost. bytes are those of the entries in it.
	trip     func(from, to cluster.NodeID, bytes int) time.Duration
	arrivals map[time.Duration][]func()
}

type node struct {
	*actortest.Env
	*Logs
	all *voters
}

func newVoters(t *testing.T, segmentBytes int64, names ...cluster.NodeID) *voters {
	v := &voters{epoch: &cluster.Epoch{Number: 1, Revision: 1, Logs: make([]cluster.Log, 1)}, arrivals: map[time.Duration][]func(){}}
	var peers []cluster.Peer
	for _, name := range names {
		peer := cluster.Peer{Process: cluster.Process{Node: name, Boot: 1}, Site: cluster.Site(name[:1]), Alive: true, Status: new(cluster.Status)}
		peers, v.epoch.Members = append(peers, peer), append(v.epoch.Members, cluster.Member{ID: name, Site: peer.Site})
		v.epoch.Logs[0].Voters = append(v.epoch.Logs[0].Voters, peer.Process)
	}
	for i, self := range peers {
		n, board := &node{Env: actortest.NewEnv(t), all: v}, cluster.NewBoard(self.Process, nil)
		board.View.Store(&cluster.View{Epoch: v.epoch, Peers: slices.Concat(peers[i:], peers[:i])})
		var err error
		if n.Logs, err = Open(n, board, Disk{FS: vfs.NewMem(), Dir: "log", SegmentBytes: segmentBytes}, Retention{time.Hour, 1 << 40}); err != nil {
			t.Fatal(err)
		} else if err := n.Begin(); err != nil {
			t.Fatal(err)
		}
		n.Handle(self.Process, v.epoch)
		v.nodes = append(v.nodes, n)
	}
	return v
}

func (n *node) Send(to cluster.NodeID, _ actor.Part, message wire.Value) {
	var entries []Entry
	switch m := message.(type) {
	case *push:
		entries = m.entries
	case *fetched:
		entries = m.entries
	case *pastEntries:
		entries = m.entries
	}
	v, bytes := n.all, 0
	for _, entry := range entries {
		bytes += len(entry)
	}
	if took := v.trip(n.board.Self.Node, to, bytes); took > 0 {
		receiver := v.nodes[slices.IndexFunc(v.nodes, func(other *node) bool { return other.board.Self.Node == to })]
		at := v.now + max(took.Truncate(step), step)
		v.arrivals[at] = append(v.arrivals[at], func() { receiver.Handle(n.board.Self, message) })
	}
}

func (n *node) log() *replica { return n.current[0] }

// add has the leader make an entry, which closes its own index.
func (v *voters) add(bytes int) {
	leader, entry := v.nodes[0], append(NewEntry(bytes), make([]byte, bytes)...)
	entry.Close(clock.Timestamp(leader.log().next()))
	leader.Handle(leader.board.Self, &Append{Name: Name{Epoch: 1}, Entry: entry})
}

// run goes on for a while, with an entry of so many bytes in each step unless that is 0.
func (v *voters) run(length time.Duration, bytes int) {
	for end := v.now + length; v.now < end; {
		v.now += step
		if bytes > 0 {
			v.add(bytes)
		}
		for _, n := range v.nodes {
			n.Time += step
		}
		for _, arrive := range v.arrivals[v.now] {
			arrive()
		}
		delete(v.arrivals, v.now)
		for _, n := range v.nodes {
			n.Flush()
			n.Settle()
			n.Flush()
		}
	}
}

func (v *voters) expectAllEven(t *testing.T) {
	t.Helper()
	leader := v.nodes[0].log()
	for _, n := range v.nodes {
		if r := n.log(); r.next() != leader.next() || r.durable != leader.synced() {
			t.Errorf("of %d entries %s has %d, and knows %d to be durable", leader.next()-1, n.board.Self.Node, r.next()-1, r.durable)
		}
	}
}

// A slow link has seconds of answers on their way when a gap is found. Each used to have the whole
// window sent again, which stopped the leader for half a second.
func TestAGapOnASlowLinkIsRepairedOnce(t *testing.T) {
	const (
		delay, faultAt      = 2 * time.Second, 5 * time.Second
		entries, entryBytes = 4000, 4 << 10
	)
	for name, trip := range map[string]func(sent time.Duration) time.Duration{
		"some are overtaken": func(sent time.Duration) time.Duration {
			if sent > faultAt && sent < faultAt+100*time.Millisecond {
				return delay + 70*time.Millisecond
			}
			return delay
		},
		"some are lost, and then the repair": func(sent time.Duration) time.Duration {
			if sent > faultAt && (sent-faultAt)%(2*delay) < 100*time.Millisecond && sent < faultAt+3*delay {
				return 0
			}
			return delay
		},
	} {
		t.Run(name, func(t *testing.T) {
			v, total, sentAt := newVoters(t, 1<<20, "c1", "w1", "e1"), 0, map[time.Duration]int{}
			v.trip = func(from, to cluster.NodeID, bytes int) time.Duration {
				switch {
				case to == "w1":
					total, sentAt[v.now] = total+bytes, sentAt[v.now]+bytes
					return trip(v.now)
				case from == "w1":
					return delay
				}
				return step
			}
			v.run(entries*step, entryBytes)
			v.run(time.Minute-v.now, 0)
			v.expectAllEven(t)
			if passes := uint32(v.nodes[0].log().voter.lanes[0].pass); passes > 2 {
				t.Errorf("the leader went back %d times, want 2 at most", passes)
			}
			burst := 0
			for _, bytes := range sentAt {
				burst = max(burst, bytes)
			}
			if log := entries * entryBytes; total > log*3/2 || burst > 256<<10 {
				t.Errorf("for a log of %d bytes %d were sent, and %d at once", log, total, burst)
			}
		})
	}
}

// A leader's file is damaged under it, while a follower is further behind than its memory reaches.
func TestLeaderOutlivesDamageToItsOwnLog(t *testing.T) {
	v, cut := newVoters(t, 1<<30, "c1", "e1", "w1"), true
	v.trip = func(_, to cluster.NodeID, _ int) time.Duration {
		if cut && to == "w1" {
			return 0
		}
		return step
	}
	v.run(2*cachedEntries*step, 10)
	leader := v.nodes[0]
	rewrite(t, leader.disk.FS, leader.log().head().segments[0].path, func(data []byte) []byte { return make([]byte, len(data)) })
	cut = false
	v.run(time.Second, 10)
	if behind := leader.log().next() - v.nodes[2].log().next(); behind > 2 {
		t.Errorf("west is %d entries behind", behind)
	}
	v.run(time.Second, 0)
	v.expectAllEven(t)
}

// A large entry takes seconds to cross, small messages overtake it, and the log stops and is sealed meanwhile.
func TestLargeEntryGoesToEachSiteOnce(t *testing.T) {
	const size, crossing = 10 << 20, 8 * time.Second
	v, copies := newVoters(t, 1<<30, "c1", "c2", "c3", "e1", "e2", "e3", "w1", "w2", "w3"), 0
	v.trip = func(from, to cluster.NodeID, bytes int) time.Duration {
		switch {
		case from[0] == to[0]:
			return step
		case bytes >= size:
			copies++
			return crossing
		}
		return 10 * step
	}
	v.run(time.Second, 10)
	v.add(size)
	v.run(2*time.Second, 10)
	v.run(2*time.Second, 0)
	for range 30 {
		for _, n := range v.nodes[3:] {
			n.Handle(n.board.Self, &Seal{Name: Name{Epoch: 1}, Revision: 1, Proposer: "c2", CopyFrom: "c3"})
		}
		v.run(150*time.Millisecond, 0)
	}
	v.run(time.Second, 0)
	for _, n := range v.nodes {
		if n.log().next() != v.nodes[0].log().next() {
			t.Errorf("%s lacks entries", n.board.Self.Node)
		}
	}
	if copies != 2 {
		t.Errorf("it was sent across %d times, want once for each other site", copies)
	}
}

func TestLargeEntryThatIsLostIsSentAgain(t *testing.T) {
	const size = 3 << 20
	v, lost := newVoters(t, 1<<30, "c1", "c2", "c3", "e1", "e2", "e3"), 0
	v.trip = func(from, to cluster.NodeID, bytes int) time.Duration {
		if from[0] != to[0] && bytes >= size && lost < 2 {
			lost++
			return 0
		}
		return step
	}
	v.add(size)
	v.run(3*transit(size)+time.Second, 10)
	v.run(time.Second, 0)
	v.expectAllEven(t)
}

// The transport hauls a large entry for a while, and then loses it with its connection.
func TestLargeEntryIsSentAgainOnceNoLinkHaulsIt(t *testing.T) {
	const size = 30 << 20
	v, copies := newVoters(t, 1<<30, "c1", "c2", "c3", "e1"), 0
	haul := func(hauling bool) {
		status := v.nodes[1].board.View.Load().Self().Status
		status.Links = []cluster.Link{{Node: "e1", Direct: true, Delivery: cluster.Delivery{Hauling: hauling}}}
	}
	v.trip = func(from, to cluster.NodeID, bytes int) time.Duration {
		if from[0] != to[0] && bytes >= size {
			if copies++; copies == 1 {
				return 0
			}
		}
		return step
	}
	haul(true)
	v.add(size)
	if v.run(5*time.Second, 10); copies != 1 {
		t.Fatalf("it was sent across %d times while it was on its way", copies)
	}
	haul(false)
	v.run(2*time.Second, 0)
	v.expectAllEven(t)
}

// The leader has restarted, and its disk makes the cut lie above a large entry for which the others at home never voted.
func TestLargeEntryAboveAllVotesIsCopiedForTheCut(t *testing.T) {
	v := newVoters(t, 1<<30, "c1", "c2", "c3", "e1", "e2", "e3")
	v.trip = func(_, _ cluster.NodeID, _ int) time.Duration { return step }
	v.run(time.Second, 10)
	v.add(3 << 20)
	v.nodes[0].Flush()
	v.nodes[0].Handle(cluster.Process{}, &Seal{Name: Name{Epoch: 1}, Revision: 1, Proposer: "c2"})
	for _, n := range v.nodes[1:3] {
		n.Handle(cluster.Process{}, &Seal{Name: Name{Epoch: 1}, Revision: 1, Proposer: "c2"})
	}
	v.run(100*time.Millisecond, 0)
	east := v.nodes[3]
	east.Handle(cluster.Process{}, &Seal{Name: Name{Epoch: 1}, Revision: 1, Proposer: "c2", CopyFrom: "c2"})
	if v.run(time.Second, 0); east.log().synced() != v.nodes[0].log().synced() {
		t.Error("east has no copy")
	}
}

func TestLogsLeaveASmallDiskItsReserve(t *testing.T) {
	const total, history, written = 64 << 20, 1 << 40, 24 << 20
	v := newVoters(t, 32<<20, "c1", "e1")
	v.trip = func(_, _ cluster.NodeID, _ int) time.Duration { return step }
	small, roomy := v.nodes[0], v.nodes[1]
	for _, peer := range small.board.View.Load().Peers {
		peer.Status.Store = cluster.StoreStatus{Durable: keys.All, Flushed: cluster.Never}
	}
	space := cluster.MeasureSpace(total, total/4, total*3/4, history)
	small.board.Space.Store(&space)
	v.run(written/(64<<10)*step, 64<<10)
	v.run(2*trimEvery, 0)
	if size := small.size(); size > space.Reserve/4 {
		t.Errorf("the logs take %d KiB of a reserve of %d", size>>10, space.Reserve>>10)
	}
	if size := roomy.size(); size < written {
		t.Errorf("a disk with room has kept only %d KiB", size>>10)
	}
}

func TestTrimmedLogsAreWantedBackOnlyOnceTheyFit(t *testing.T) {
	const total, history, written = 128 << 20, 1 << 40, 24 << 20
	v := newVoters(t, 1<<20, "c1", "e1")
	v.trip = func(_, _ cluster.NodeID, _ int) time.Duration { return step }
	small := v.nodes[0]
	view := small.board.View.Load()
	for _, peer := range view.Peers {
		peer.Status.Store = cluster.StoreStatus{Durable: keys.All, Flushed: cluster.Never}
	}
	v.run(written/(64<<10)*step, 64<<10)
	showSpare := func(spare int64) {
		space, room := cluster.MeasureSpace(total, total/4+spare, 0, history), cluster.MeasureRoom(total, total/4+spare, 0, history)
		small.board.Space.Store(&space)
		small.board.Room.Store(&room)
		view.Self().Status.Space, view.Self().Status.Room = space, room
		v.run(2*trimEvery, 0)
	}
	before := small.size()
	showSpare(0)
	freed, trimmed := before-small.size(), small.restoring.trimmed
	if freed < written/2 {
		t.Fatalf("a disk at its reserve has trimmed only %d KiB", freed>>10)
	}
	if showSpare(freed); small.restoring.trimmed < trimmed {
		t.Error("it wants the logs back, with only the room that it got by trimming them")
	}
	if showSpare(2 * freed); small.restoring.trimmed != 0 {
		t.Error("it has room for the logs, and does not want them back")
	}
}
