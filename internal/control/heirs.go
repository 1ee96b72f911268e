package control

import (
	"cmp"
	"slices"

	"tidewater/internal/base/cluster"
)

// A table of rows takes minutes to fill, and an adjudicator without one cannot carry a heavy load. So the heir's
// place goes to the node that has the rows, and a move that can wait does so until they are there.

// A lead of less than leastLead pages is made up in a fraction of a second, and is not worth a revision.
const leastLead = 32

func (p *planner) warmth(node cluster.Process) cluster.Warmth {
	if !p.view.Running(node) {
		return cluster.Warmth{}
	}
	return p.view.Peer(node.Node).Status.Warmth
}

// favourWarmest reorders a site's candidates for the vote, of which the one at index heir would be its heir. A settled node that has
// clearly more rows takes that place. If its table is behind, it first gets the last vote, by which it catches up.
func (p *planner) favourWarmest(ranked []cluster.Process, heir int) {
	pages := p.warmth(ranked[heir]).Pages
	from, most := heir, pages+pages/4+leastLead
	for i := heir + 1; i < len(ranked); i++ {
		if pages := p.warmth(ranked[i]).Pages; pages > most && p.grade(ranked[i].Node) == settled {
			from, most = i, pages
		}
	}
	warmest, to := ranked[from], heir
	if p.warmth(warmest).State == cluster.TableBehind {
		to = fullSite - 1
	}
	if to < from {
		copy(ranked[to+1:], ranked[to:from])
		ranked[to] = warmest
		p.because("%s has the most rows in memory", warmest.Node)
	}
}

// awaitsWarmth reports whether the adjudicator should not yet move to a better site, because that could not carry the load.
func (p *planner) awaitsWarmth(site cluster.Site) bool {
	if !p.isLoaded(p.now) || len(p.epoch.Logs) != 1 {
		return false
	}
	standby, elsewhere := p.epoch.Heirs()
	warm := slices.ContainsFunc(p.in(site, []cluster.Process{standby, elsewhere}), func(heir cluster.Process) bool {
		return p.warmth(heir).State == cluster.TableWarm
	})
	catchingUp := slices.ContainsFunc(p.view.Peers, func(peer cluster.Peer) bool {
		return peer.Site == site && !peer.Status.Ready && p.grade(peer.Node) >= healthy
	})
	if warm && !catchingUp {
		return false
	}
	p.coldSince = cmp.Or(p.coldSince, p.now)
	return p.now < p.coldSince+LongestWarming
}
