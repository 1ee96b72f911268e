package control

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// siteChangeLife is short, since the node that took a request has checked it against the cluster as that was then.
const siteChangeLife = 3 * time.Second

// SiteChange is an operator's request for the next SitePlan. Any node takes one, posted to its control. It is granted only as the
// successor of the plan in force, so a request that comes late, or races with another, undoes nothing.
type SiteChange struct{ cluster.SitePlan }

// pendingSites is the latest SiteChange that the node has had.
type pendingSites struct {
	plan  cluster.SitePlan
	until time.Duration
}

func (p *placement) takeSiteChange(from cluster.Process, m *SiteChange) {
	if m.Version > p.epoch.SitePlan.Version {
		p.pendingSites = pendingSites{m.SitePlan, p.env.Now() + siteChangeLife}
		p.passOn(from, m)
	}
}

// passOn sends a request that was made at this node to all others, since any of them may be in a council before it is granted.
func (p *placement) passOn(from cluster.Process, request wire.Value) {
	for _, member := range p.epoch.Members {
		if from == p.board.Self && member.ID != from.Node {
			p.env.Send(member.ID, actor.Control, request)
		}
	}
}

func (p *planner) grantSiteChange() {
	p.next.SitePlan = p.epoch.SitePlan
	if asked := p.pendingSites; p.now < asked.until && asked.plan.Version == p.epoch.SitePlan.Version+1 {
		p.next.SitePlan = asked.plan
		p.because("an operator has changed which site is drained or preferred")
	}
}

// undrained is for spread adjudicators. It leaves out the nodes of the drained site, unless no other is among the nodes. While the epoch is young,
// it keeps the adjudicators, since their hand-off can wait.
func (p *planner) undrained(nodes []cluster.Process) []cluster.Process {
	others := slices.DeleteFunc(slices.Clone(nodes), func(node cluster.Process) bool {
		return p.next.SitePlan.Drains(p.next.SiteOf(node.Node)) && (p.free || !slices.Contains(leaders(p.epoch), node))
	})
	if len(others) == 0 {
		return nodes
	}
	return others
}

// handicap is what the plan adds to the cost of a home. As a cost, it moves the adjudicator as a faster site would: with a
// standby there first. It outweighs any distance, and counts only among the sites that are fit.
func (p *planner) handicap(home cluster.Site) time.Duration {
	const weight = unlinked / 4
	switch home {
	case p.next.SitePlan.Drained:
		return weight
	case p.next.SitePlan.Preferred:
		return -weight
	}
	return 0
}
