package adjudicator

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/storage/commitlog"
)

// When ranges are split, merged or moved, a key's last writes may be in any of the last epoch's logs, and so may a request
// that is carried over. So an adjudicator begins with the tails of them all. Its own node posts those that it has, and it
// asks the site's other nodes for the rest. One that it cannot get only costs time: what was on its way then starts again.

// succession is an adjudicator's wait for tails.
type succession struct {
	// next is an epoch that names this process and has yet to begin here, or nil.
	next *cluster.Epoch
	// tails has one for each of the last epoch's logs that the own node has answered for. They may come before next.
	tails []awaitedTail
	// deadline is when next begins with what there is.
	deadline time.Duration
}

type awaitedTail struct {
	*commitlog.Tail
	// asked are the nodes that have been asked for a longer one. pending says that the last has yet to answer.
	asked   []cluster.NodeID
	pending bool
}

// learn takes up a new epoch.
func (a *Adjudicator) learn(epoch *cluster.Epoch) {
	if !epoch.Inherits() || !epoch.Adjudicates(a.board.Self) {
		a.next = nil
		a.begin(epoch, nil)
		return
	}
	a.term, a.next, a.deadline = nil, epoch, a.env.Now()+tailTimeout
	a.awaitTails()
}

func (a *Adjudicator) takeTail(from cluster.Process, m *commitlog.Tail) {
	i := slices.IndexFunc(a.tails, func(t awaitedTail) bool { return t.Name == m.Name })
	switch {
	case i >= 0:
		if a.tails[i].pending = false; m.After < a.tails[i].After {
			a.tails[i].Tail = m
		}
	case from == a.board.Self:
		a.tails = append(a.tails, awaitedTail{Tail: m})
	}
	a.awaitTails()
}

// awaitTails begins the next epoch if there is nothing more to wait for. Otherwise it returns how long it may yet wait.
func (a *Adjudicator) awaitTails() time.Duration {
	epoch := a.next
	if epoch == nil {
		return 0
	}
	a.tails = slices.DeleteFunc(a.tails, func(t awaitedTail) bool { return t.Name.Epoch+1 < epoch.Number })
	var tails []*commitlog.Tail
	pending := false
	for i := range a.tails {
		if t := &a.tails[i]; t.Name.Epoch+1 == epoch.Number {
			a.askForTail(t)
			tails, pending = append(tails, t.Tail), pending || t.pending
		}
	}
	if len(tails) < len(epoch.Last().Holders) {
		return tailTimeout // The own node's are sure to come.
	}
	if left := a.deadline - a.env.Now(); pending && left > 0 {
		return left
	}
	a.next, a.tails = nil, slices.DeleteFunc(a.tails, func(t awaitedTail) bool { return t.Name.Epoch < epoch.Number })
	a.begin(epoch, tails)
	return 0
}

// askForTail asks the next holder in this site, if the tail is empty.
func (a *Adjudicator) askForTail(t *awaitedTail) {
	epoch, view := a.next, a.board.View.Load()
	if t.pending || t.After < epoch.Start {
		return
	}
	for _, node := range view.Nearest(epoch.Last().Holders[t.Name.Log]) {
		peer := view.Peer(node)
		neighbour := peer.Site == view.Self().Site && node != a.board.Self.Node
		if neighbour && !peer.Quiet && !slices.Contains(t.asked, node) {
			t.asked, t.pending = append(t.asked, node), true
			a.env.Send(node, actor.CommitLog, &commitlog.AskTail{Name: t.Name, Cut: epoch.Start})
			return
		}
	}
}
