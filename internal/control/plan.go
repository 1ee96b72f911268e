package control

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// grade is how fit a node is for a role.
type grade int

const (
	absent grade = iota
	// An impaired node has a slow disk or a stuck core, or is on its way out.
	impaired
	// A sluggish node works, but more slowly than its neighbours.
	sluggish
	// A fenced node can vote, but should not stamp.
	fenced
	healthy
	// A settled node has been healthy and caught up for a while.
	settled
)

// scope says how much a plan may change.
type scope uint8

const (
	// keepLogs leaves the adjudicators as they are.
	keepLogs scope = iota
	// asNeeded moves them if that is worth a pause.
	asNeeded
	// endEpoch takes the pause for granted, so that no gain need be waited for.
	endEpoch
)

// change is a planned revision.
type change struct {
	// next is nil if too little of the cluster is left for any.
	next *cluster.Epoch
	// reason is the first way in which it differs from the present one, or "".
	reason string
	// ends says that it needs new logs.
	ends bool
}

func (c change) orBecause(reason string) change {
	if c.next != nil && c.reason == "" {
		c.reason = reason
	}
	return c
}

// planner works out the placement that is best now. It keeps whatever is good enough from the
// current revision, so the plan differs from that only if there is a reason to change.
type planner struct {
	*placement
	// wall is the wall clock, and adopted when this node learned of the revision.
	wall    clock.Timestamp
	adopted time.Duration
	// leaving is the site whose links hold commits up, or "".
	leaving cluster.Site

	view  *cluster.View
	now   time.Duration
	scope scope
	next  *cluster.Epoch
	wants cluster.Settings
	// sites are those with a node alive, and voting also those that were lost only lately.
	sites, voting []cluster.Site
	siteOf        map[cluster.NodeID]cluster.Site
	// trips caches directTrip.
	trips map[[2]cluster.Site]time.Duration
	// free says that a hand-off need not be urgent: the epoch ends in any case, or has had its leastLife.
	free bool
	// better is a site to which the adjudicator is about to move, or "".
	better cluster.Site
	// reason is the first difference found.
	reason string
}

// plan returns the next placement.
func (c *Control) plan(view *cluster.View, now time.Duration, scope scope) change {
	p := &planner{
		placement: c.placement, wall: c.clocks.wall, adopted: c.proposer.adopted, leaving: c.siteToLeave(view),
		view: view, now: now, scope: scope, wants: view.Settings(), trips: map[[2]cluster.Site]time.Duration{},
		next: &cluster.Epoch{Generation: c.epoch.Generation, Forks: c.epoch.Forks, Members: slices.Clone(c.epoch.Members)},
		free: scope == endEpoch || now >= c.placement.began+leastLife,
	}
	if c.epoch.Number == 0 {
		p.because("the cluster was founded")
	}
	p.grantChanges()
	p.siteOf = p.next.SitesByNode()
	p.grantSiteChange()
	for _, site := range p.next.Sites() {
		if len(p.nodes(site, impaired)) > 0 {
			p.sites, p.voting = append(p.sites, site), append(p.voting, site)
		} else if p.keepsVote(site) {
			p.voting = append(p.voting, site)
		}
	}
	if len(p.sites) < 2 || !c.mayFound(view) || c.hasLeftovers(view) {
		return change{}
	}
	rises := p.chooseFormat()
	if scope == keepLogs {
		p.placeLogs(leaders(c.epoch))
		p.next.Gathered, p.next.Home = c.epoch.Gathered, c.epoch.Home
	} else {
		p.placeLogs(p.adjudicators(scope == endEpoch))
		p.gatherTables()
	}
	ends := scope == endEpoch || rises || !slices.Equal(leaders(c.epoch), leaders(p.next)) || !slices.Equal(c.epoch.Gathered, p.next.Gathered)
	if !ends {
		p.next.Home = c.epoch.Home
	}
	p.placeStandby()
	p.placeCouncil()
	for _, site := range p.sites {
		p.placeStores(site)
	}
	p.recordSettings()
	return change{p.next, p.reason, ends}
}

// leaders returns an epoch's adjudicators.
func leaders(epoch *cluster.Epoch) (adjudicators []cluster.Process) {
	for i := range epoch.Logs {
		adjudicators = append(adjudicators, epoch.Logs[i].Adjudicator())
	}
	return adjudicators
}

func (p *planner) because(format string, args ...any) {
	if p.reason == "" {
		p.reason = fmt.Sprintf(format, args...)
	}
}

func (p *planner) grade(id cluster.NodeID) grade {
	peer, member := p.view.Peer(id), p.next.Member(id)
	switch status := peer.Status; {
	case !peer.Alive || peer.Twin || member == nil || member.Abandoned:
		return absent
	case p.detector.confirmed && p.scope != keepLogs && p.detector.lost(peer):
		return absent
	case peer.Outpaced, status.Stuck, status.Draining, member.Leaving:
		return impaired
	case p.sluggish(peer):
		return sluggish
	case status.Fenced:
		return fenced
	case status.Ready && p.now >= p.detector.peer(id).wellSince+settleTime:
		return settled
	}
	return healthy
}

// sluggish reports whether a node should give up its roles for being slow. An adjudicator that was chosen
// in place of such a one must first have been well for a time. If it never is, then what slows the machine is
// the role, and moving it again would only cost another pause. So it is with any successor that works off a heavy backlog.
func (p *planner) sluggish(peer *cluster.Peer) bool {
	if !peer.Sluggish || !slices.Contains(leaders(p.epoch), peer.Process) {
		return peer.Sluggish
	}
	return (p.proven || !p.epoch.Fled) && !p.hasBacklog(p.now)
}

// ailment says what is wrong with a process that has to give up a role.
func (p *planner) ailment(process cluster.Process) string {
	peer, what := p.view.Peer(process.Node), "is being drained"
	switch {
	case !peer.Alive || p.detector.lost(peer):
		what = "is out of reach"
	case peer.Boot != process.Boot:
		what = "has restarted"
	case peer.Outpaced:
		what = "has a slow or full disk"
	case peer.Status.Stuck:
		what = "is stuck"
	case peer.Status.Fenced:
		what = "has a wrong clock"
	case peer.Site == p.leaving:
		what = "is behind links that are too narrow or too slow"
	case peer.Sluggish:
		what = "is slower than its neighbours"
	}
	return fmt.Sprintf("%s %s", process.Node, what)
}

// nodes returns a site's nodes of at least a grade, best first, and among equals those with fewer
// clients by a factor. So a node that is given no clients gets the roles. The site "" is all of them.
func (p *planner) nodes(site cluster.Site, least grade) []cluster.Process {
	type candidate struct {
		process cluster.Process
		grade   grade
		clients int
	}
	candidates := make([]candidate, 0, 16)
	for i := range p.next.Members {
		m := &p.next.Members[i]
		if m.Site != site && site != "" {
			continue
		}
		if grade, process := p.grade(m.ID), p.view.Peer(m.ID).Process; grade >= least {
			candidates = append(candidates, candidate{process, grade, p.clients(process)})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.grade, a.grade), cmp.Compare(a.clients, b.clients))
	})
	nodes := make([]cluster.Process, len(candidates))
	for i, c := range candidates {
		nodes[i] = c.process
	}
	return nodes
}

// clients returns the magnitude of a node's connections.
func (p *planner) clients(node cluster.Process) int {
	return bits.Len(uint(p.view.Peer(node.Node).Status.Figures.Connections / 100))
}

// successor returns an heir if one is among the nodes, since gateways send those their requests. Otherwise
// it prefers a voter, which has the end of the log.
func (p *planner) successor(nodes []cluster.Process) cluster.Process {
	if standby, elsewhere := p.epoch.Heirs(); slices.Contains(nodes, standby) {
		return standby
	} else if slices.Contains(nodes, elsewhere) {
		return elsewhere
	}
	voters := slices.DeleteFunc(slices.Clone(p.oldVoters(0)), func(v cluster.Process) bool { return !slices.Contains(nodes, v) })
	if len(voters) > 0 && p.clients(p.freest(voters)) <= p.clients(p.freest(nodes)) {
		return p.freest(voters)
	}
	return p.freest(nodes)
}

// placeStandby names the voter that is to take over from a lone adjudicator.
func (p *planner) placeStandby() {
	if len(p.next.Logs) != 1 {
		return
	}
	log := &p.next.Logs[0]
	site := cmp.Or(p.better, p.next.SiteOf(log.Adjudicator().Node))
	fit := p.nodes(site, healthy)
	if i := slices.IndexFunc(log.Voters[1:], func(v cluster.Process) bool { return slices.Contains(fit, v) }); i >= 0 {
		p.next.Standby = log.Voters[1+i]
	}
	if p.next.Standby != p.epoch.Standby {
		p.because("the standby is now %s", cmp.Or(p.next.Standby.Node, "nobody"))
	}
}

// freest returns the first of the nodes, or one that has fewer clients and is not behind it. Grades cannot
// tell that in a fail-over, when all fall behind the clock and some have not said so yet.
func (p *planner) freest(nodes []cluster.Process) cluster.Process {
	frontier := func(node cluster.Process) clock.Timestamp { return p.view.Peer(node.Node).Status.Store.Frontier }
	best := nodes[0]
	for _, node := range nodes {
		if p.clients(node) < p.clients(best) && frontier(nodes[0]).Sub(frontier(node)) < caughtUp {
			best = node
		}
	}
	return best
}

// fit returns a site's nodes that are good enough for a role, or else the best that it has.
func (p *planner) fit(site cluster.Site, enough grade) []cluster.Process {
	nodes := p.nodes(site, impaired)
	if len(nodes) == 0 {
		return nil
	}
	return p.nodes(site, min(enough, p.grade(nodes[0].Node)))
}

// adjudicators chooses the processes that lead logs.
func (p *planner) adjudicators(ending bool) []cluster.Process {
	fit, count := p.uncongested(p.fit("", healthy)), keys.Buckets
	p.next.Fled = slices.ContainsFunc(leaders(p.epoch), func(old cluster.Process) bool { return p.grade(old.Node) == sluggish })
	p.next.FailOver = p.next.Fled || slices.ContainsFunc(leaders(p.epoch), func(old cluster.Process) bool {
		return p.grade(old.Node) == absent || p.view.Peer(old.Node).Status.Stuck
	})
	if !p.wants.Spread {
		fit, count = p.fit(p.home(fit, ending), healthy), max(p.wants.Adjudicators, 1)
	} else if p.retreats() {
		fit, count = p.fit(p.home(p.refuges(fit), ending), healthy), 1
	} else {
		fit = p.undrained(fit)
	}
	if p.needsSlowDisks() {
		count = 1 // Each log costs its voters syncs, and a commit waits for all of them.
	}
	var chosen []cluster.Process
	for i := range p.epoch.Logs {
		if old := p.epoch.Logs[i].Adjudicator(); !slices.Contains(fit, old) {
			p.because("%s", p.ailment(old))
		} else if len(chosen) < count {
			chosen = append(chosen, old)
		}
	}
	// When there is no other choice, the best nodes serve before they have settled.
	least := settled
	if len(chosen) == 0 {
		least, chosen = p.grade(fit[0].Node), append(chosen, p.successor(fit))
		p.because("%s can adjudicate", chosen[0].Node)
	} else if !p.free {
		fit = nil
	}
	for _, node := range fit {
		well := p.grade(node.Node) >= least || ending && p.now >= p.detector.peer(node.Node).wellSince+briefSettleTime
		if len(chosen) < count && well && !slices.Contains(chosen, node) {
			chosen = append(chosen, node)
			p.because("%s can adjudicate", node.Node)
		}
	}
	if len(chosen) < len(p.epoch.Logs) {
		p.because("fewer adjudicators are wanted")
	}
	return chosen
}

// needsSlowDisks reports whether fewer than two sites have a node with a good disk.
func (p *planner) needsSlowDisks() bool {
	return len(slices.DeleteFunc(slices.Clone(p.sites), p.hasOnlySlowDisks)) < 2
}

// hasOnlySlowDisks reports whether a site is within reach, and all its disks there are slow or full.
func (p *planner) hasOnlySlowDisks(site cluster.Site) bool {
	nodes := p.nodes(site, impaired)
	return len(nodes) > 0 && !slices.ContainsFunc(nodes, func(node cluster.Process) bool { return !p.view.Peer(node.Node).Status.SlowDisk })
}

// home chooses the site for the adjudicators, among those of the fit nodes: the one at which the
// sites' commits wait least in all. On a triangle that is the site opposite the longest link, and
// there every site pays just its own floor.
func (p *planner) home(fit []cluster.Process, ending bool) cluster.Site {
	if site, only := p.rowsAreOnlyAt(fit); only {
		return site
	}
	var current, best, bestSettled cluster.Site
	for _, node := range fit {
		site := p.next.SiteOf(node.Node)
		if len(p.epoch.Logs) > 0 && len(p.in(site, leaders(p.epoch))) == len(p.epoch.Logs) {
			current = site
		}
		if best == "" || p.cost(site) < p.cost(best)-moveGain {
			best = site
		}
		if p.grade(node.Node) == settled && (bestSettled == "" || p.cost(site) < p.cost(bestSettled)-moveGain) {
			bestSettled = site
		}
	}
	if current == "" {
		chosen := cmp.Or(bestSettled, best)
		// The heir has the requests that were on their way, and is warm. Only a site that is clearly better is worth more.
		_, heir := p.epoch.Heirs()
		if site := p.next.SiteOf(heir.Node); slices.Contains(fit, heir) && p.cost(chosen) >= p.cost(site)-moveGain {
			return site
		}
		return chosen
	}
	// A site that has just come back is waited for, if it will be better still.
	if bestSettled == "" || p.cost(bestSettled) >= p.cost(current)-moveGain || !ending && p.cost(best) < p.cost(bestSettled)-moveGain {
		p.betterSince, p.coldSince = 0, 0
		return current
	}
	if p.awaitsWarmth(bestSettled) {
		// The nearest site has an heir in any case, so the standby can stay here. Another is warmed only by having the standby.
		if p.betterSince = 0; !ending && p.sitesFrom(current)[1] != bestSettled {
			p.better = bestSettled
		}
		return current
	}
	hasStandby := p.epoch.SiteOf(p.epoch.Standby.Node) == bestSettled
	if p.betterSince = cmp.Or(p.betterSince, p.now); !ending && !hasStandby && p.now < p.betterSince+moveAfter/2 {
		return current
	}
	// A standby there will have the requests on their way, and end the epoch a message sooner than one here.
	prepared := p.now >= p.betterSince+moveAfter || hasStandby && p.now >= p.adopted+moveAfter/4
	if !ending && !prepared {
		p.better = bestSettled
		return current
	}
	if p.handicap(bestSettled) < p.handicap(current) {
		p.because("an operator wants the adjudicators away from %s", current)
	}
	p.because("commits are faster with the adjudicators at %s", bestSettled)
	return bestSettled
}

// cost returns the sum of the sites' waits for a commit, with the adjudicators at home.
func (p *planner) cost(home cluster.Site) (total time.Duration) {
	nearest := time.Hour
	for _, site := range p.sites {
		if site != home {
			rtt := p.roundTrip(home, site)
			total, nearest = total+rtt, min(nearest, rtt)
		}
	}
	return total + nearest + p.handicap(home)
}

// roundTrip returns the least that any node has measured between two sites. If their link is cut,
// it is the way through the third.
func (p *planner) roundTrip(a, b cluster.Site) time.Duration {
	least := p.directTrip(a, b)
	for _, third := range p.sites {
		if third != a && third != b && least == unlinked {
			least = p.directTrip(a, third) + p.directTrip(third, b)
		}
	}
	return least
}

// unlinked is the round trip of two sites that have no direct link.
const unlinked = time.Minute

func (p *planner) directTrip(a, b cluster.Site) time.Duration {
	pair := [2]cluster.Site{min(a, b), max(a, b)}
	if rtt, known := p.trips[pair]; known {
		return rtt
	}
	least := unlinked
	for peer, link := range tellingLinks(p.view) {
		if link.Usable() && link.RTT < least && (peer.Site == a && p.siteOf[link.Node] == b || peer.Site == b && p.siteOf[link.Node] == a) {
			least = link.RTT
		}
	}
	p.trips[pair] = least
	return least
}
