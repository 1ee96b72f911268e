package control

import (
	"slices"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// placeStores gives each of a site's buckets to one of its nodes, or to two.
func (p *planner) placeStores(site cluster.Site) {
	seconds := map[cluster.NodeID]keys.Set{}
	doubled := false
	for i := range p.next.Members {
		if m := &p.next.Members[i]; m.Site == site {
			seconds[m.ID], doubled = m.Second, doubled || !m.Second.Empty()
			m.Stores, m.Second = m.Stores.Without(m.Second), keys.Set{}
		}
	}
	holders := p.placeFirstCopies(site)
	if p.wantsSecondCopies(site, doubled) {
		p.placeSecondCopies(holders, seconds)
	}
	for i := range p.next.Members {
		if m := &p.next.Members[i]; m.Site == site {
			if m.Stores = m.Stores.Union(m.Second); m.Second != seconds[m.ID] {
				p.because("site %s changes its second copies", site)
			}
		}
	}
}

// wantsSecondCopies reports whether a site should have each row twice. The adjudicators' site should: others
// hand it their transactions when they lack a store, and it has nobody to hand them to. A site that is home only
// during a short fault is spared the copying.
func (p *planner) wantsSecondCopies(site cluster.Site, has bool) bool {
	if p.wants.SecondCopies != "home" || p.wants.Spread {
		return p.wants.SecondCopies == "everywhere"
	}
	if site == p.next.SiteOf(p.next.Logs[0].Adjudicator().Node) {
		return has || p.epoch.Number == 0 || p.now > p.began+p.wants.RepairAfter
	}
	return has && p.now < p.began+keepCopiesFor
}

// placeSecondCopies spreads each holder's buckets evenly over the others, so that all share its load if
// it is lost. It keeps those of the former second copies that it can.
func (p *planner) placeSecondCopies(holders []*cluster.Member, former map[cluster.NodeID]keys.Set) {
	for _, first := range holders {
		others := slices.DeleteFunc(slices.Clone(holders), func(m *cluster.Member) bool { return m == first })
		free, share := first.Stores, (first.Stores.Len()+len(others)-1)/max(len(others), 1)
		for _, m := range others {
			kept := pick(former[m.ID].Intersect(free), keys.Set{}, share)
			m.Second, free = m.Second.Union(kept), free.Without(kept)
		}
		for _, m := range others {
			gained := pick(free, p.view.Peer(m.ID).Status.Store.Complete, share-m.Second.Intersect(first.Stores).Len())
			m.Second, free = m.Second.Union(gained), free.Without(gained)
		}
	}
}

// placeFirstCopies shares a site's buckets evenly among its nodes, moves as few as it can, and returns the
// nodes. One that is away keeps its share for a while, since most come back sooner than a copy would take.
func (p *planner) placeFirstCopies(site cluster.Site) []*cluster.Member {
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
		awaited := !m.Stores.Empty() && p.now < max(peer.Since, back)+p.wants.RepairAfter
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
			return nil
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
	return holders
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
