package control

import (
	"slices"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// placeStores gives each of a site's buckets to one of its nodes, or to two.
func (p *planner) placeStores(site cluster.Site) {
	seconds := map[cluster.NodeID]keys.Set{}
	for i := range p.next.Members {
		if m := &p.next.Members[i]; m.Site == site {
			seconds[m.ID] = m.Second
			m.Stores, m.Second = m.Stores.Without(m.Second), keys.Set{}
		}
	}
	holders := p.placeFirstCopies(site)
	if p.wantsSecondCopies(site) && p.hasRoomForSecondCopies(site, holders) {
		p.placeSecondCopies(holders, seconds)
	}
	p.coverAbsentRows(holders, seconds)
	for i := range p.next.Members {
		if m := &p.next.Members[i]; m.Site == site {
			if m.Stores = m.Stores.Union(m.Second); m.Second != seconds[m.ID] {
				p.because("site %s changes its second copies", site)
			}
		}
	}
}

// absence returns for how long a member has been away. Time in which its whole site was does not count against the slower nodes.
func (p *planner) absence(m *cluster.Member) time.Duration {
	absent, back := p.view.Peer(m.ID), p.now
	if absent.Alive {
		return 0
	}
	for _, peer := range p.view.Peers {
		if peer.Site == m.Site && peer.Alive {
			back = min(back, peer.Since)
		}
	}
	return p.now - max(absent.Since, back)
}

// placeFirstCopies shares a site's buckets evenly among its nodes, moves as few as it can, and returns the
// nodes. One that is away keeps its share for a while, since most come back sooner than a copy would take.
func (p *planner) placeFirstCopies(site cluster.Site) []*cluster.Member {
	var holders, others []*cluster.Member
	for i := range p.next.Members {
		m := &p.next.Members[i]
		peer := p.view.Peer(m.ID)
		awaited := !m.Stores.Empty() && p.absence(m) < p.wants.RepairAfter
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
