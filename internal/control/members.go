package control

import (
	"slices"
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/cluster"
	"tidewater/internal/keys"
)

// A Wish that has not been granted within wishLife is forgotten.
const wishLife = 30 * time.Second

// wish is a Wish that is being kept until the council grants it.
type wish struct {
	Wish
	until time.Duration
}

// takeWish keeps a wish for a while, in place of any other about that node. One that was made here
// is passed on to all, since any of them may be in a council before it is granted.
func (c *Control) takeWish(from cluster.Process, m *Wish) {
	c.wishes = slices.DeleteFunc(c.wishes, func(w wish) bool { return w.Member.ID == m.Member.ID })
	c.wishes = append(c.wishes, wish{*m, c.env.Now() + wishLife})
	for i := 0; from == c.board.Self && i < len(c.epoch.Members); i++ {
		if id := c.epoch.Members[i].ID; id != from.Node {
			c.env.Send(id, actor.Control, m)
		}
	}
}

// grantWishes changes the membership as operators have asked, as far as that is safe by now.
func (p *planner) grantWishes() {
	for i := range p.next.Members {
		if m := &p.next.Members[i]; m.Abandoned && p.view.Peer(m.ID).Alive && p.view.Peer(m.ID).Status.Generation >= m.Generation {
			m.Abandoned = false
			p.because("%s has been wiped, and is back", m.ID)
		}
	}
	for _, w := range p.wishes {
		member := p.next.Member(w.Member.ID)
		switch {
		case w.Change == Add && member == nil && slices.Contains(p.next.Sites(), w.Member.Site):
			w.Member.Stores, w.Member.Second, w.Member.Leaving = keys.Set{}, keys.Set{}, false
			w.Member.Generation = p.epoch.Generation
			p.next.Members = append(p.next.Members, w.Member)
			p.because("%s was added", w.Member.ID)
		case member == nil:
		case w.Change == Abandon && !member.Abandoned:
			p.next.Generation = p.epoch.Generation + 1
			member.Abandoned, member.Generation = true, p.next.Generation
			p.because("an operator has abandoned %s", member.ID)
		case w.Change == Add && member.Leaving:
			member.Leaving = false
			p.because("%s is to stay", member.ID)
		case (w.Change == Drain || w.Change == Remove) && !member.Leaving && HasStayingMate(p.view, p.next.Members, member):
			member.Leaving = true
			p.because("%s is being drained", member.ID)
		case w.Change == Remove && member.Leaving && Drained(p.view, member.ID):
			p.next.Members = slices.DeleteFunc(p.next.Members, func(m cluster.Member) bool { return m.ID == w.Member.ID })
			p.because("%s was removed", w.Member.ID)
		}
	}
}

// granted reports whether an epoch has what a wish asks for. The wish must then be dropped, or a node
// that missed the operator's next one would undo that.
func (w wish) granted(epoch *cluster.Epoch) bool {
	member := epoch.Member(w.Member.ID)
	if member == nil {
		return w.Change != Add
	}
	switch w.Change {
	case Add:
		return !member.Leaving
	case Drain:
		return member.Leaving
	case Abandon:
		return member.Abandoned
	}
	return false
}

// HasStayingMate reports whether another of the members could take over from one that leaves.
func HasStayingMate(view *cluster.View, members []cluster.Member, member *cluster.Member) bool {
	return slices.ContainsFunc(members, func(m cluster.Member) bool {
		return m.Site == member.Site && m.ID != member.ID && !m.Leaving && view.Peer(m.ID).Alive
	})
}

// Drained reports whether a member has no role, and its site has all rows on disk without it.
func Drained(view *cluster.View, id cluster.NodeID) bool {
	epoch := view.Epoch
	is := func(p cluster.Process) bool { return p.Node == id }
	if member := epoch.Member(id); member == nil || !member.Leaving || !member.Stores.Empty() || epoch.Names(is) {
		return false
	}
	for _, past := range slices.Backward(append(slices.Clip(epoch.Past), epoch.Current())) {
		// Until stores have flushed them, a log's commits are in two sites only if it keeps its holders.
		if slices.Contains(slices.Concat(past.Holders...), id) {
			if view.Flushed() < min(past.Cut, epoch.Checkpoint) {
				return false
			}
			break
		}
	}
	var held keys.Set
	for _, peer := range view.Peers {
		if peer.Node != id && peer.Alive && peer.Site == epoch.SiteOf(id) {
			held = held.Union(peer.Status.Store.Durable)
		}
	}
	return held == keys.All
}
