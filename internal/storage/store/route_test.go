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

func TestKeysShareAMessageWhereOneNodeHasThemAll(t *testing.T) {
	var first, second keys.Set
	for bucket := range keys.Buckets {
		[]*keys.Set{&first, &second}[bucket%2].Add(keys.Bucket(bucket))
	}
	for name, c := range map[string]struct {
		change   func(asked *cluster.Peer)
		messages int
	}{
		"both copies are well":   {func(*cluster.Peer) {}, 1},
		"one lacks its second":   {func(p *cluster.Peer) { p.Status.Store.Complete = first }, 2},
		"one is at another site": {func(p *cluster.Peer) { p.Site = "west" }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			r, self := newRig(t), cluster.Process{Node: "east-1"}
			peer := func(node cluster.NodeID, complete, secondCopies keys.Set) cluster.Peer {
				status := &cluster.Status{Store: cluster.StoreStatus{Complete: complete}}
				return cluster.Peer{Process: cluster.Process{Node: node}, Site: "east", Alive: true, Second: secondCopies, Status: status}
			}
			// The first key is of the first copy at east-3, and so begins a message to that.
			peers := []cluster.Peer{peer(self.Node, keys.Set{}, keys.Set{}), peer("east-2", second, keys.Set{}), peer("east-3", keys.All, second)}
			c.change(&peers[2])
			board := cluster.NewBlackboard(self, clock.System())
			board.View.Store(&cluster.View{Epoch: &cluster.Epoch{}, Peers: peers})
			client := NewClient(r.env, board, actor.Gateway)
			for bucket := range byte(10) {
				client.Start(&Read{Rows: []recent.Row{{Key: keys.Key{bucket, 0, 0, 0, 20}}}, Deadline: r.env.Time + time.Minute})
			}
			if len(client.filling) != c.messages {
				t.Errorf("the keys go in %d messages, want %d", len(client.filling), c.messages)
			}
		})
	}
}

// A key may be on its way out to a store in the very step in which that is found to be late.
func TestNothingIsSentToAStoreOnceItIsLate(t *testing.T) {
	r, self := newRig(t), cluster.Process{Node: "east-1"}
	peer := func(node cluster.NodeID, complete, second keys.Set) cluster.Peer {
		status := &cluster.Status{Store: cluster.StoreStatus{Complete: complete}}
		return cluster.Peer{Process: cluster.Process{Node: node}, Site: "east", Alive: true, Second: second, Status: status}
	}
	board := cluster.NewBlackboard(self, clock.System())
	board.View.Store(&cluster.View{Epoch: &cluster.Epoch{}, Peers: []cluster.Peer{
		peer(self.Node, keys.Set{}, keys.Set{}), peer("east-2", keys.All, keys.Set{}), peer("east-3", keys.All, keys.All),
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
