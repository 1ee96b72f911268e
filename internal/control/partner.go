package control

import (
	"slices"
	"time"

	"tidewater/internal/base/cluster"
)

// In a site of two nodes there is no third to say which of them is slow. The other sites stand in for it: a node
// that has a longer round trip to its partner than to one of those is not itself to blame.

// partner returns the only other member of a node's site, or "" if there are more or none.
func (d *failureDetector) partner(node cluster.NodeID) (partner cluster.NodeID) {
	site := d.epoch.SiteOf(node)
	for i := range d.epoch.Members {
		if m := &d.epoch.Members[i]; m.Site == site && m.ID != node {
			if partner != "" {
				return ""
			}
			partner = m.ID
		}
	}
	return partner
}

// accuses returns the node of this site that this one finds slow, or "". The gateway compares its neighbours
// with each other. If it has only one, that is slow once it is much farther away than another site.
func (d *failureDetector) accuses(now time.Duration) cluster.NodeID {
	partner := d.partner(d.board.Self.Node)
	if partner == "" {
		return *d.board.Accuses.Load()
	}
	p := d.peer(partner)
	trip := min(p.latest[0], p.latest[1])
	nearer := func(m cluster.Member) bool {
		far := d.peers[m.ID]
		if far == nil || m.ID == partner || far.latest[1] == 0 {
			return false
		}
		// A link that has just become slow shows that at first by its silence.
		return max(far.latest[0], far.latest[1], now-far.direct)+detourGain < trip
	}
	if p.heardWithin(quietAfter, now) && slices.ContainsFunc(d.epoch.Members, nearer) {
		return partner
	}
	return ""
}
