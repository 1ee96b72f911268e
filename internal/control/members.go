package control

import (
	"slices"

	"tidewater/internal/cluster"
	"tidewater/internal/keys"
)

// grantWishes changes the membership as operators have asked, as far as that is safe by now.
func (p *planner) grantWishes() {
	for _, w := range p.wishes {
		member := p.next.Member(w.Member.ID)
		switch {
		case w.Change == Add && member == nil && slices.Contains(p.next.Sites(), w.Member.Site):
			w.Member.Stores, w.Member.Leaving = keys.Set{}, false
			p.next.Members = append(p.next.Members, w.Member)
			p.because("%s was added", w.Member.ID)
		case member == nil:
		case w.Change == Add && member.Leaving:
			member.Leaving = false
			p.because("%s is to stay", member.ID)
		case w.Change != Add && !member.Leaving && HasStayingMate(p.view, p.next.Members, member):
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
	return w.Change == Add && !member.Leaving || w.Change == Drain && member.Leaving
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
	if member := epoch.Member(id); member == nil || !member.Leaving || !member.Stores.Empty() || slices.ContainsFunc(epoch.Council, is) ||
		slices.ContainsFunc(epoch.Logs, func(l cluster.Log) bool { return slices.ContainsFunc(l.Voters, is) }) {
		return false
	}
	for _, past := range slices.Backward(epoch.Past) {
		// Until stores have flushed them, a log's commits are in two sites only if it keeps its holders.
		if slices.Contains(slices.Concat(past.Holders...), id) {
			if view.Flushed() < past.Cut {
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

// placeStores shares a site's buckets evenly among its nodes, and moves as few as it can. A node
// that is away keeps its share for a while, since most come back sooner than a copy would take.
func (p *planner) placeStores(site cluster.Site) {
	// Time in which the whole site was away does not count against its slower nodes.
	back := p.now
	for _, peer := range p.view.Peers {
		if peer.Site == site && peer.Alive {
			back = min(back, peer.Since)
		}
	}
	var holders, others []*cluster.Member
	for i := range p.next.Members {
		m := &p.next.Members[i]
		peer := p.view.Peer(m.ID)
		awaited := !m.Stores.Empty() && p.now < max(peer.Since, back)+p.settings.RepairAfter
		// A node that has no share gets one only once it has shown that it stays.
		ready := peer.Alive && (!m.Stores.Empty() || p.epoch.Number == 0 || p.grade(m.ID) == settled)
		if m.Site == site && !m.Leaving && (ready || awaited) {
			holders = append(holders, m)
		} else if m.Site == site {
			others = append(others, m)
		}
	}
	if len(holders) == 0 {
		// Every node that had a share is gone, so there is no waiting for the others to settle.
		for _, m := range others {
			if p.view.Peer(m.ID).Alive && !m.Leaving {
				holders = append(holders, m)
			}
		}
		if len(holders) == 0 {
			return
		}
	}
	for _, m := range others {
		if !m.Stores.Empty() && !slices.Contains(holders, m) {
			m.Stores = keys.Set{}
			p.because("the other nodes of its site take over the rows of %s", m.ID)
		}
	}
	// Those that have the most get the larger shares, where the buckets do not divide evenly.
	slices.SortStableFunc(holders, func(a, b *cluster.Member) int { return b.Stores.Len() - a.Stores.Len() })
	share := func(i int) int { return (keys.Buckets + len(holders) - 1 - i) / len(holders) }
	free := keys.All
	for i, m := range holders {
		// A bucket that a short node still has from before is the cheapest to give up.
		m.Stores = pick(m.Stores, m.Stores.Without(p.keptByShort(holders, share)), share(i))
		free = free.Without(m.Stores)
	}
	for i, m := range holders {
		if gained := pick(free, p.view.Peer(m.ID).Status.Store.Complete, share(i)-m.Stores.Len()); !gained.Empty() {
			m.Stores, free = m.Stores.Union(gained), free.Without(gained)
			p.because("%s takes a share of its site's rows", m.ID)
		}
	}
}

// keptByShort returns the buckets whose rows are still on holders that are short of their share.
func (p *planner) keptByShort(holders []*cluster.Member, share func(int) int) (kept keys.Set) {
	for i, m := range holders {
		if m.Stores.Len() < share(i) {
			kept = kept.Union(p.view.Peer(m.ID).Status.Store.Complete)
		}
	}
	return kept
}

// pick returns up to n of the buckets, the preferred ones first.
func pick(buckets, preferred keys.Set, n int) (picked keys.Set) {
	if buckets.Len() <= n {
		return buckets
	}
	for _, from := range [...]keys.Set{buckets.Intersect(preferred), buckets.Without(preferred)} {
		for bucket := range from.Each() {
			if picked.Len() < n {
				picked.Add(bucket)
			}
		}
	}
	return picked
}
