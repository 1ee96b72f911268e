package control

import (
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// With one site away, every commit must cross the narrow link, wherever it is decided.
func TestNoSiteIsChokedWhileAnotherIsAway(t *testing.T) {
	westHears := []cluster.Link{{Node: "east", Direct: true, Delivery: cluster.Delivery{Narrow: true}}, {Node: "central"}}
	for want, eastHears := range map[cluster.Site][]cluster.Link{"west": {{Node: "central", Direct: true}}, "": nil} {
		view := &cluster.View{
			Epoch: &cluster.Epoch{Members: []cluster.Member{{ID: "east", Site: "east"}, {ID: "central", Site: "central"}, {ID: "west", Site: "west"}}},
			Peers: []cluster.Peer{
				{Process: cluster.Process{Node: "east"}, Site: "east", Alive: true, Status: &cluster.Status{Links: eastHears}},
				{Process: cluster.Process{Node: "west"}, Site: "west", Alive: true, Status: &cluster.Status{Links: westHears}},
			},
		}
		c := &Control{epoch: view.Epoch, board: cluster.NewBlackboard(cluster.Process{Node: "east"}, clock.System())}
		c.board.Clock.Set(clock.Timestamp(time.Hour))
		if c.watchChoke(view, time.Minute); c.choking != want {
			t.Errorf("while east hears %v, %q looks choked, want %q", eastHears, c.choking, want)
		}
	}
}

// The choked site misses most of the council. Only a stall shows that it is needed.
func TestChokedSiteLeavesItToTheOthersWhileCommitsGoOn(t *testing.T) {
	self := cluster.Process{Node: "central"}
	epoch := &cluster.Epoch{Members: []cluster.Member{{ID: self.Node, Site: "central"}}, Council: []cluster.Process{self}, Choked: "central"}
	c := &Control{epoch: epoch, board: cluster.NewBlackboard(self, clock.System())}
	c.board.View.Store(&cluster.View{Epoch: epoch, Peers: []cluster.Peer{{Process: self, Site: "central", Status: new(cluster.Status)}}})
	c.moved = time.Minute
	if !c.behindChoke("central", c.moved+time.Second) || c.behindChoke("central", c.moved+2*time.Second) {
		t.Error("it must stand back a second after a frontier has moved, and no longer after two")
	}
}
