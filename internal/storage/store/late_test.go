package store

import (
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

func TestWhichCopyIsRead(t *testing.T) {
	const first, second, far = "east-2", "east-3", "west-1"
	for name, c := range map[string]struct {
		change     func(first, second *cluster.Peer)
		late, want cluster.NodeID
	}{
		"both are well":                {func(_, _ *cluster.Peer) {}, "", first},
		"the first is late":            {func(_, _ *cluster.Peer) {}, first, second},
		"the first is ending a replay": {func(a, _ *cluster.Peer) { a.Status.Ready = false }, "", second},
		"the last is ending a replay":  {func(a, b *cluster.Peer) { a.Status.Ready, b.Alive = false, false }, "", first},
		"the last is late":             {func(a, _ *cluster.Peer) { a.Alive = false }, second, second},
		"the last is sluggish":         {func(a, b *cluster.Peer) { a.Alive, b.Sluggish = false, true }, second, far},
		"both are lost":                {func(a, b *cluster.Peer) { a.Alive, b.Alive = false, false }, "", far},
	} {
		peers := []cluster.Peer{eastern("east-1", keys.Set{}, keys.Set{}), eastern(first, keys.All, keys.Set{}), eastern(second, keys.All, keys.All), eastern(far, keys.All, keys.Set{})}
		peers[3].Site = "west"
		c.change(&peers[1], &peers[2])
		if got := holder(cluster.NewBoard(peers[0].Process, nil), &cluster.View{Peers: peers}, 0, 0, nil, c.late); got.Node != c.want {
			t.Errorf("%s: %s is read, want %s", name, got.Node, c.want)
		}
	}
}

func eastern(node cluster.NodeID, complete, second keys.Set) cluster.Peer {
	status := &cluster.Status{Ready: true, Store: cluster.StoreStatus{Complete: complete}}
	return cluster.Peer{Process: cluster.Process{Node: node}, Site: "east", Alive: true, Second: second, Status: status}
}

// A key may be on its way out to a store in the very step in which that is found to be late.
func TestNothingIsSentToAStoreOnceItIsLate(t *testing.T) {
	r, self := newRig(t), cluster.Process{Node: "east-1"}
	board := cluster.NewBoard(self, clock.System())
	board.View.Store(&cluster.View{Epoch: &cluster.Epoch{}, Peers: []cluster.Peer{
		eastern(self.Node, keys.Set{}, keys.Set{}), eastern("east-2", keys.All, keys.Set{}), eastern("east-3", keys.All, keys.All),
	}})
	client := NewClient(r.env, board, actor.Gateway)
	r.env.Time += patrolEvery
	client.Flush(r.env.Time)
	client.Handle(cluster.Process{Node: "east-3"}, &getReply{id: client.probedStore("east-3").unanswered[0].id})

	r.env.Time += 2 * overdueAfter
	client.Start(&Read{Rows: []recent.Row{{Key: keys.Key{1, 0, 0, 0, 20}}}, Deadline: r.env.Time + time.Minute})
	client.Flush(r.env.Time)
	if client.Late() != "east-2" || len(client.sent) != 1 || client.sent[0].to != "east-3" {
		t.Errorf("%q is late, and the key went to %s; want east-2, and east-3", client.Late(), client.sent[0].to)
	}
}

func TestNodeIsSparedOnlyForAnotherOfItsSiteThatIsWell(t *testing.T) {
	const self, other = "east-1", "east-2"
	for name, c := range map[string]struct {
		change func(other *cluster.Peer)
		want   cluster.NodeID
	}{
		"the other is well":            {func(*cluster.Peer) {}, other},
		"the other is lost":            {func(p *cluster.Peer) { p.Alive = false }, self},
		"the other is quiet":           {func(p *cluster.Peer) { p.Quiet = true }, self},
		"the other is ending a replay": {func(p *cluster.Peer) { p.Status.Ready = false }, self},
		"the other is at another site": {func(p *cluster.Peer) { p.Site = "west" }, self},
	} {
		peers := []cluster.Peer{eastern(self, keys.All, keys.Set{}), eastern(other, keys.All, keys.All)}
		c.change(&peers[1])
		client := &Client{board: cluster.NewBoard(peers[0].Process, nil)}
		if got := client.holderFor(&cluster.View{Peers: peers}, 0, &piece{read: &Read{Spare: self}}); got.Node != c.want {
			t.Errorf("%s: %s is read, want %s", name, got.Node, c.want)
		}
	}
}
