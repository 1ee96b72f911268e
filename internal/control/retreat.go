package control

import (
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/cluster"
)

// With adjudicators in every site a commit takes two or three round trips between sites, and a fault makes those
// longer just when clients have fewer nodes to send to. A busy application's pools then run out of connections, and
// its backlog grows for as long as the fault lasts. So under spread a busy cluster retreats to one adjudicator
// for that time, at which a commit takes one round trip.

// noteCommits remembers when the cluster was last busy, since it commits nothing during the pause that a fault begins with.
func (p *placement) noteCommits(view *cluster.View, now time.Duration) {
	commits := 0
	for i := range view.Peers {
		if view.Peers[i].Alive {
			commits += view.Peers[i].Status.Figures.Commits
		}
	}
	if commits >= busyCommits {
		p.busyUntil = now + busyMemory
	}
	if commits >= heavyCommits {
		p.loadedUntil = now + busyMemory
	}
}

// retreats reports whether a cluster that wants its adjudicators spread is to have only one for now.
func (p *planner) retreats() bool {
	if !p.wants.Spread || p.now >= p.busyUntil {
		return false
	}
	fault := p.fault()
	if len(p.epoch.Logs) == 1 {
		// A slow machine may look well just because it has lost its roles.
		onProbation := p.epoch.Fled && p.now < p.began+congestionMemory
		return fault != "" || onProbation || slices.ContainsFunc(p.next.Members, p.recovers)
	}
	if fault == "" || !p.free {
		return false
	}
	p.because("%s, and one adjudicator is faster meanwhile", fault)
	return true
}

// fault names a node or a link that is out of order, or returns "".
func (p *planner) fault() string {
	for _, old := range leaders(p.epoch) {
		if !p.view.Running(old) {
			return p.ailment(old)
		}
	}
	for _, m := range p.next.Members {
		if peer := p.view.Peer(m.ID); !m.Abandoned && (p.grade(m.ID) < healthy || peer.Site == p.leaving) {
			return p.ailment(peer.Process)
		}
	}
	return p.badLink()
}

// badLink names a link between sites that is gone around, or returns "".
func (p *planner) badLink() string {
	for i, a := range p.sites {
		for _, b := range p.sites[:i] {
			if p.goneAround(a, b) {
				return fmt.Sprintf("the link between %s and %s is out of order", b, a)
			}
		}
	}
	return ""
}

// recovers reports whether a member has yet to show that it is well again. All its links must be, since a
// lossy one is found out by one pair of nodes after another.
func (p *planner) recovers(m cluster.Member) bool {
	peer := p.view.Peer(m.ID)
	switch {
	case m.Abandoned:
		return false
	case peer.Congested || p.now < p.avoided[m.Site]:
		return true
	case slices.ContainsFunc(peer.Status.Links, func(l cluster.Link) bool { return !l.Direct || l.Detour }):
		return true
	}
	return p.now < p.detector.peer(m.ID).wellSince+briefSettleTime
}

// goneAround reports whether no node of one site sends to the other directly, or none of the other to it.
func (p *planner) goneAround(a, b cluster.Site) bool {
	sends := func(from, to cluster.Site) bool {
		return slices.ContainsFunc(p.view.Peers, func(peer cluster.Peer) bool {
			return peer.Alive && peer.Site == from && slices.ContainsFunc(peer.Status.Links, func(l cluster.Link) bool {
				return p.next.SiteOf(l.Node) == to && l.Direct && !l.Detour
			})
		})
	}
	return !sends(a, b) || !sends(b, a)
}

// refuges returns those of the nodes to which the cluster may retreat: if it can, those of sites that have lost none. The others
// have less capacity, and their adjudicator might have to borrow rows for its reruns.
func (p *planner) refuges(nodes []cluster.Process) []cluster.Process {
	whole := slices.DeleteFunc(slices.Clone(nodes), func(node cluster.Process) bool {
		return slices.ContainsFunc(p.next.Members, func(m cluster.Member) bool {
			return m.Site == p.next.SiteOf(node.Node) && !m.Stores.Empty() && p.grade(m.ID) < fenced
		})
	})
	if len(whole) == 0 {
		whole = nodes
	}
	switch old := leaders(p.epoch); {
	case len(old) != 1 || !slices.Contains(nodes, old[0]):
	case !slices.Contains(whole, old[0]):
		p.because("the site of %s lacks a store", old[0].Node)
	case p.badLink() == "":
		return old // A move to a somewhat better site is not worth a pause, for the time that a retreat lasts.
	}
	return whole
}
