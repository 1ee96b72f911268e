package control

import (
	"testing"

	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/cluster"
)

func controlAt(t *testing.T, epoch *cluster.Epoch) (*Control, *actortest.Env) {
	env, board := actortest.NewEnv(t), cluster.NewBoard(cluster.Process{Node: "west", Boot: 1}, nil)
	board.View.Store(&cluster.View{Epoch: epoch, Peers: make([]cluster.Peer, 1)})
	return newControl(&common{env: env, board: board, epoch: epoch}, nil), env
}

func withEast(revision cluster.Revision, leaving bool) *cluster.Epoch {
	return &cluster.Epoch{Revision: revision, Members: []cluster.Member{{ID: "west"}, {ID: "east", Leaving: leaving}}}
}

// Revision 6 begins a removal, and 7 takes it back. The node never gets the request for that.
func TestRemovalThatWasTakenBackIsForgotten(t *testing.T) {
	for what, c := range map[string]struct{ before, after []*cluster.Epoch }{
		"it hears of both revisions": {nil, []*cluster.Epoch{withEast(6, true), withEast(7, false)}},
		"it hears only of the last":  {nil, []*cluster.Epoch{withEast(7, false)}},
		"the request comes late":     {[]*cluster.Epoch{withEast(6, true), withEast(7, false)}, nil},
	} {
		control, _ := controlAt(t, withEast(5, false))
		adopt := func(revisions []*cluster.Epoch) {
			for _, next := range revisions {
				control.placement.dropOvertakenChanges(next)
				control.epoch = next
			}
		}
		adopt(c.before)
		control.placement.takeChange(cluster.Process{Node: "east"}, &MembershipChange{Kind: Remove, Member: cluster.Member{ID: "east"}, follows: 5})
		if adopt(c.after); len(control.placement.changes) > 0 {
			t.Errorf("if %s, it would propose the removal again", what)
		}
	}
}

// The old machine of east hears nobody. Its revision is earlier, or, if it has only moved, the same.
func TestMachineThatWasReplacedDoesNotDisplaceItsSuccessor(t *testing.T) {
	for revision, allowed := range map[cluster.Revision]int{3: 0, 5: 1} {
		c, env := controlAt(t, withEast(5, false))
		good, old, displaced := cluster.Process{Node: "east", Boot: 3}, cluster.Process{Node: "east", Boot: 5}, 0
		for range 20 {
			env.Time += pingEvery
			c.receivePing(good, &ping{mono: env.Time, echoBoot: 1, status: &cluster.Status{Revision: 5}}, true)
			c.receivePing(old, &ping{mono: env.Time, status: &cluster.Status{Revision: revision}}, true)
			if c.detector.peer("east").boot != good.Boot {
				displaced++
			}
		}
		if displaced != allowed {
			t.Errorf("with revision %d it takes the name %d times", revision, displaced)
		}
		c.receivePing(old, &ping{mono: env.Time, echoBoot: 1, status: &cluster.Status{Revision: revision}}, true)
		if c.detector.peer("east").boot != old.Boot {
			t.Errorf("with revision %d it is ignored even at the member's address", revision)
		}
	}
}
