package node

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/txn"
)

// freshNode returns a node that has a new snapshot, and says this of itself.
func freshNode(t *testing.T, status *cluster.Status) (*node, *cluster.Board) {
	self := cluster.Process{Node: "west", Boot: 1}
	board := cluster.NewBoard(self, clock.System())
	board.Clock.Set(clock.System().Wall())
	board.View.Store(&cluster.View{
		Epoch: &cluster.Epoch{Members: []cluster.Member{{ID: self.Node}}},
		Peers: []cluster.Peer{{Process: self, Status: status}},
	})
	gateway := txn.NewGateway(actortest.NewEnv(t), board, nil, nil, txn.NewParker)
	n := new(node)
	n.current.Store(&process{alive: t.Context(), machinery: &machinery{board: board}, Cores: &Cores{Gateway: gateway}})
	board.Store.Store(&cluster.StoreStatus{Frontier: board.Clock.Now()})
	return n, board
}

// Control allows a frontier to lag by a round trip, which on a congested link is more than the gateway bears.
func TestNodeIsNotReadyWhileItCannotCommit(t *testing.T) {
	n, board := freshNode(t, &cluster.Status{Ready: true})
	if why := n.unready(); why != "" {
		t.Errorf("with a new snapshot it is %q", why)
	}
	for want, fault := range map[string]*atomic.Bool{"stuck": &board.Stuck, "blocked": &board.Blocked} {
		if fault.Store(true); !strings.HasPrefix(n.unready(), want) {
			t.Errorf("when it is %s it is %q", want, n.unready())
		}
		fault.Store(false)
	}
	board.Store.Store(&cluster.StoreStatus{Frontier: board.Clock.Now().Add(-7 * time.Second)})
	if why := n.unready(); !strings.HasPrefix(why, "catching up") {
		t.Errorf("with a snapshot that is 7 s old it is %q", why)
	}
}

func TestNodeStaysReadyInAPauseOfTheWholeCluster(t *testing.T) {
	self := cluster.Process{Node: "west", Boot: 1}
	board := cluster.NewBoard(self, clock.System())
	board.Clock.Set(clock.System().Wall())
	other := new(cluster.Status)
	board.View.Store(&cluster.View{
		Epoch: &cluster.Epoch{Members: []cluster.Member{{ID: self.Node}}},
		Peers: []cluster.Peer{{Process: self, Status: new(cluster.Status)}, {Alive: true, Status: other}},
	})
	gateway := txn.NewGateway(actortest.NewEnv(t), board, nil, nil, txn.NewParker)
	var n node
	n.current.Store(&process{alive: t.Context(), machinery: &machinery{board: board}, Cores: &Cores{Gateway: gateway}})
	for _, c := range []struct {
		lag, othersLag time.Duration
		ready          bool
	}{{1100 * time.Millisecond, 1100 * time.Millisecond, true}, {1100 * time.Millisecond, 0, false}, {4 * time.Second, 4 * time.Second, false}} {
		now := board.Clock.Now()
		board.Store.Store(&cluster.StoreStatus{Frontier: now.Add(-c.lag)})
		other.Store.Frontier = now.Add(-c.othersLag)
		if why := n.unready(); (why == "") != c.ready {
			t.Errorf("when it lags by %v and another by %v it is %q", c.lag, c.othersLag, why)
		}
	}
}

func TestNodeWithASlowDiskIsNotReady(t *testing.T) {
	n, board := freshNode(t, &cluster.Status{Ready: true, SlowDisk: true})
	view, other := board.View.Load(), &cluster.Status{Ready: true}
	view.Peers = append(view.Peers, cluster.Peer{Alive: true, Status: other})
	if why := n.unready(); why != "" {
		t.Errorf("no other disk is clearly better, and it is %s", why)
	}
	view.Self().Outpaced, view.DiskSlowFor = true, 3*time.Second
	if why := n.unready(); why != "" {
		t.Errorf("its disk has had a bad second, and it is %s", why)
	}
	if view.DiskSlowFor = 6 * time.Second; n.unready() == "" {
		t.Error("it has lost its roles for its disk, and is ready")
	}
	if other.SlowDisk = true; n.unready() != "" {
		t.Error("all disks are full, and a load balancer is left with no node")
	}
}

func TestFewGoodDisksDoNotGetAllClients(t *testing.T) {
	for _, c := range []struct {
		nodes, good int
		ready       bool
	}{{3, 1, true}, {3, 2, false}, {9, 1, true}, {9, 4, true}, {9, 5, false}} {
		n, board := freshNode(t, &cluster.Status{Ready: true, SlowDisk: true})
		view := board.View.Load()
		for i := range c.nodes - 1 {
			view.Peers = append(view.Peers, cluster.Peer{Alive: true, Status: &cluster.Status{Ready: true, SlowDisk: i >= c.good}})
		}
		view.Self().Outpaced, view.DiskSlowFor = true, time.Minute
		if why := n.unready(); (why == "") != c.ready {
			t.Errorf("%d of %d disks are good, and a node with a slow one says %q", c.good, c.nodes, why)
		}
	}
}

func TestSlowDiskStaysReadyIfTheGoodOneIsNot(t *testing.T) {
	for name, withdraw := range map[string]func(*cluster.View){
		"in a drained site": func(v *cluster.View) { v.Epoch.SitePlan.Drained = "east" },
		"leaving":           func(v *cluster.View) { v.Epoch.Members[1].Leaving = true },
		"stopping":          func(v *cluster.View) { v.Peers[1].Status.Draining = true },
		"sluggish":          func(v *cluster.View) { v.Peers[1].Sluggish = true },
	} {
		n, board := freshNode(t, &cluster.Status{Ready: true, SlowDisk: true})
		view := board.View.Load()
		view.Epoch.Members = append(view.Epoch.Members, cluster.Member{ID: "east-1", Site: "east"})
		view.Peers = append(view.Peers, cluster.Peer{Process: cluster.Process{Node: "east-1"}, Site: "east", Alive: true, Status: &cluster.Status{Ready: true}})
		view.Self().Outpaced, view.DiskSlowFor = true, time.Minute
		if withdraw(view); strings.HasPrefix(n.unready(), "slow") {
			t.Errorf("the only node with a good disk is %s, and a load balancer is left with none", name)
		}
	}
}
