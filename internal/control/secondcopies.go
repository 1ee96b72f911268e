package control

import (
	"slices"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

const (
	// Rows that a site reads from another are copied after coverAfter, or repair_after if that is less. It allows for a restart.
	coverAfter = 30 * time.Second
	// A site that has given up its second copies for lack of room waits crampedFor. Its nodes may share a disk, and each
	// then sees room for its own copies as soon as those of the others are gone.
	crampedFor = time.Hour
)

// wantsSecondCopies reports whether the settings ask a site to have each row twice. Under "home" the copies stay in the
// site that has them, since the adjudicators mostly come back before a copy would have ended.
func (p *planner) wantsSecondCopies(site cluster.Site) bool {
	if p.wants.SecondCopies != "home" || p.wants.Spread {
		return p.wants.SecondCopies == "everywhere"
	}
	doubled := slices.DeleteFunc(p.next.Sites(), func(s cluster.Site) bool { return !p.epoch.Doubled(s) })
	if len(doubled) == 1 {
		return site == doubled[0]
	}
	isHome := site == p.next.SiteOf(p.next.Logs[0].Adjudicator().Node)
	return isHome && (p.epoch.Doubled(site) || p.epoch.Number == 0 || p.now > p.began+min(coverAfter, p.wants.RepairAfter))
}

// hasRoomForSecondCopies reports whether a site's holders can take what they lack of two copies. A site that has
// one copy begins the second only if all of them serve, and have a quarter more room than that.
func (p *planner) hasRoomForSecondCopies(site cluster.Site, holders []*cluster.Member) bool {
	begins := p.epoch.Number > 0 && !p.epoch.Doubled(site)
	if len(holders) < 2 || begins && p.now < p.crampedUntil[site] {
		return false
	}
	share, each := 2*keys.Buckets/len(holders), p.view.BucketBytes()
	for _, m := range holders {
		peer := p.view.Peer(m.ID)
		room, needs := peer.Status.Room.Stored+peer.Status.Room.Free, each*int64(share)
		// Shares differ by a bucket for each holder, where they do not divide evenly.
		grows := peer.Status.Store.Complete.Len()+len(holders) < share
		switch {
		case begins && (!peer.Alive || !peer.Status.Ready || room < needs+needs/4):
			return false
		case peer.Alive && peer.Status.Room.Total > 0 && grows && room < needs:
			p.crampedUntil[site] = p.now + crampedFor
			p.because("%s has no room for second copies", m.ID)
			return false
		}
	}
	return true
}

// placeSecondCopies spreads each holder's buckets evenly over the others, so that all share its load if it is lost. It copies
// as little as it can: a node that returns gets the rows that it still has, and the others keep their former second copies.
func (p *planner) placeSecondCopies(holders []*cluster.Member, former map[cluster.NodeID]keys.Set) {
	// A bucket that was a second copy twice was being covered, and the node that did so should not be the one to keep it.
	var once, twice keys.Set
	for _, m := range holders {
		twice, once = twice.Union(once.Intersect(former[m.ID])), once.Union(former[m.ID])
	}
	// choices has for each holder the buckets that it would take, from the most to the least gladly.
	choices := make([][5]keys.Set, len(holders))
	for i, m := range holders {
		had, has := former[m.ID], p.view.Peer(m.ID).Status.Store.Complete
		if choices[i] = [...]keys.Set{{}, had.Intersect(has), has, had, keys.All}; had.Empty() {
			choices[i][0] = has
		}
	}
	for _, first := range holders {
		free, share := first.Stores, (first.Stores.Len()+len(holders)-2)/(len(holders)-1)
		for choice := range choices[0] {
			for i, m := range holders {
				if wanted := free.Intersect(choices[i][choice]); m != first && !wanted.Empty() {
					gained := pick(wanted, once.Without(twice), share-m.Second.Intersect(first.Stores).Len())
					m.Second, free = m.Second.Union(gained), free.Without(gained)
				}
			}
		}
	}
}

// coverAbsentRows gives a further copy of each bucket whose holders are all away to a node that is there. The absent
// nodes keep their shares, and the further copies go once one of them has caught up.
func (p *planner) coverAbsentRows(holders []*cluster.Member, former map[cluster.NodeID]keys.Set) {
	var present []*cluster.Member
	lacking, unserved := keys.All, keys.All
	for _, m := range holders {
		peer := p.view.Peer(m.ID)
		if p.absence(m) < coverAfter {
			lacking = lacking.Without(m.Stores).Without(m.Second)
		}
		if peer.Alive && peer.Status.Ready {
			unserved = unserved.Without(m.Stores).Without(m.Second)
		}
		if peer.Alive {
			present = append(present, m)
		}
	}
	for _, m := range present {
		kept := former[m.ID].Intersect(unserved)
		m.Second, lacking = m.Second.Union(kept.Without(m.Stores)), lacking.Without(kept)
	}
	for i, m := range present {
		if gained := pick(lacking, keys.Set{}, (lacking.Len()+len(present)-1-i)/(len(present)-i)); !gained.Empty() {
			m.Second, lacking = m.Second.Union(gained), lacking.Without(gained)
			p.because("site %s copies the rows that only its absent nodes have", m.Site)
		}
	}
}
