package control

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/cluster"
	"tidewater/internal/keys"
)

const (
	// A node is given an adjudicator that others could have only after it has been well this long.
	// If the epoch ends in any case, briefSettleTime will do, which saves a second pause soon after.
	settleTime, briefSettleTime = 5 * time.Second, time.Second
	// A site that has been away this long loses its votes, so that the other two can get over a
	// restart without it. Until then it keeps them, so that it can stand in for either at once,
	// unless its voter is known to have ended: a new process could not.
	demoteAfter = 6 * time.Second
	// A busy cluster first works off the fail-over's backlog, and gets a second for each backlogRate
	// commits a second, up to maxBacklog.
	backlogRate, maxBacklog = 10_000, 14 * time.Second
	// The adjudicators move to a site that has been better by moveGain, summed over the sites' waits,
	// for moveAfter.
	moveGain  = 15 * time.Millisecond
	moveAfter = 2 * time.Second
	// A change that can wait does so until the epoch is this old, or one client would sit out both pauses.
	leastLife = 1500 * time.Millisecond
)

// grade is how fit a node is for a role.
type grade int

const (
	absent grade = iota
	// An impaired node has a slow disk or a stuck core, or is on its way out.
	impaired
	// A fenced node can vote, but should not stamp.
	fenced
	healthy
	// A settled node has been healthy and caught up for a while.
	settled
)

// planner works out the placement that is best now. It keeps whatever is good enough from the
// current epoch, so the plan differs from that epoch only if there is a reason to change.
type planner struct {
	*Control
	view *cluster.View
	now  time.Duration
	next *cluster.Epoch
	// sites are those with a node alive, and voting also those that were lost only lately.
	sites, voting []cluster.Site
	// trips caches directTrip.
	trips map[[2]cluster.Site]time.Duration
	// free says that a change need not be urgent: the epoch ends in any case, or has had its leastLife.
	free bool
	// reason is the first difference found.
	reason string
}

// plan returns the next epoch's placement and why it differs, or nil if there can be none. ending
// says that the epoch ends in any case, so that a gain need not be waited for.
func (c *Control) plan(view *cluster.View, now time.Duration, ending bool) (*cluster.Epoch, string) {
	p := &planner{
		Control: c, view: view, now: now, trips: map[[2]cluster.Site]time.Duration{},
		next: &cluster.Epoch{Members: slices.Clone(c.epoch.Members)}, free: ending || now >= c.began+leastLife,
	}
	if c.epoch.Number == 0 {
		p.because("the cluster was founded")
	}
	p.grantWishes()
	for _, site := range p.next.Sites() {
		if len(p.nodes(site, impaired)) > 0 {
			p.sites, p.voting = append(p.sites, site), append(p.voting, site)
		} else if voter, votes := p.voterIn(site, p.oldVoters(0)); votes && now < p.lostSince(site)+demoteAfter+p.backlog() && !c.peer(voter.Node).gone(now) {
			p.voting = append(p.voting, site)
		} else if votes {
			p.because("site %s is gone, and loses its vote", site)
		}
	}
	if len(p.sites) < 2 || !p.mayFound(view) {
		return nil, ""
	}
	p.placeLogs(p.adjudicators(ending))
	p.gatherTables()
	p.placeCouncil()
	for _, site := range p.sites {
		p.placeStores(site)
	}
	return p.next, p.reason
}

func (p *planner) because(format string, args ...any) {
	if p.reason == "" {
		p.reason = fmt.Sprintf(format, args...)
	}
}

func (p *planner) grade(id cluster.NodeID) grade {
	peer, member := p.view.Peer(id), p.next.Member(id)
	switch status := peer.Status; {
	case !peer.Alive || member == nil:
		return absent
	case status.SlowDisk, status.Stuck, status.Draining, member.Leaving:
		return impaired
	case status.Fenced:
		return fenced
	case status.Ready && p.now >= p.peer(id).wellSince+settleTime:
		return settled
	}
	return healthy
}

// ailment says what is wrong with a process that has to give up a role.
func (p *planner) ailment(process cluster.Process) string {
	peer, what := p.view.Peer(process.Node), "is being drained"
	switch {
	case !peer.Alive:
		what = "is out of reach"
	case peer.Boot != process.Boot:
		what = "has restarted"
	case peer.Status.SlowDisk:
		what = "has a slow or full disk"
	case peer.Status.Stuck:
		what = "is stuck"
	case peer.Status.Fenced:
		what = "has a wrong clock"
	}
	return fmt.Sprintf("%s %s", process.Node, what)
}

// nodes returns a site's nodes of at least a grade, best first, and among equals those with fewer
// clients by a factor. So a node that is given no clients gets the roles. The site "" is all of them.
func (p *planner) nodes(site cluster.Site, least grade) []cluster.Process {
	var nodes []cluster.Process
	for i := range p.next.Members {
		if m := &p.next.Members[i]; (m.Site == site || site == "") && p.grade(m.ID) >= least {
			nodes = append(nodes, p.view.Peer(m.ID).Process)
		}
	}
	slices.SortStableFunc(nodes, func(a, b cluster.Process) int {
		return cmp.Or(cmp.Compare(p.grade(b.Node), p.grade(a.Node)), cmp.Compare(p.clients(a), p.clients(b)))
	})
	return nodes
}

// clients returns the magnitude of a node's connections.
func (p *planner) clients(node cluster.Process) int {
	return bits.Len(uint(p.view.Peer(node.Node).Status.Figures.Connections / 100))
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

// backlog returns how long the cluster is given to work off what has piled up in a fail-over.
func (p *planner) backlog() time.Duration {
	commits := 0
	for _, peer := range p.view.Peers {
		commits += peer.Status.Figures.Commits // A lost node's last figure stands for its clients, who have moved.
	}
	return min(time.Duration(commits/backlogRate)*time.Second, maxBacklog)
}

func (p *planner) lostSince(site cluster.Site) (since time.Duration) {
	for _, peer := range p.view.Peers {
		if peer.Site == site {
			since = max(since, peer.Since)
		}
	}
	return since
}

func (p *planner) oldVoters(log int) []cluster.Process {
	if len(p.epoch.Logs) == 0 {
		return nil
	}
	return p.epoch.Logs[min(log, len(p.epoch.Logs)-1)].Voters
}

func (p *planner) voterIn(site cluster.Site, voters []cluster.Process) (cluster.Process, bool) {
	i := slices.IndexFunc(voters, func(v cluster.Process) bool { return p.epoch.SiteOf(v.Node) == site })
	if i < 0 {
		return cluster.Process{}, false
	}
	return voters[i], true
}

// adjudicators chooses the processes that lead logs.
func (p *planner) adjudicators(ending bool) []cluster.Process {
	fit, count := p.fit("", healthy), keys.Buckets
	if p.settings.Placement != "spread" {
		fit, count = p.fit(p.home(fit, ending), healthy), max(p.settings.Adjudicators, 1)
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
		least, chosen = p.grade(fit[0].Node), append(chosen, p.freest(fit))
		p.because("%s can adjudicate", chosen[0].Node)
	} else if !p.free {
		fit = nil
	}
	for _, node := range fit {
		well := p.grade(node.Node) >= least || ending && p.now >= p.peer(node.Node).wellSince+briefSettleTime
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

// home chooses the site for the adjudicators, among those of the fit nodes: the one at which the
// sites' commits wait least in all. On a triangle that is the site opposite the longest link, and
// there every site pays just its own floor.
func (p *planner) home(fit []cluster.Process, ending bool) cluster.Site {
	var current, best, bestSettled cluster.Site
	for _, node := range fit {
		site := p.next.SiteOf(node.Node)
		if len(p.epoch.Logs) > 0 && site == p.epoch.SiteOf(p.epoch.Logs[0].Adjudicator().Node) {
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
		return cmp.Or(bestSettled, best)
	}
	if bestSettled == "" || p.cost(bestSettled) >= p.cost(current)-moveGain {
		p.betterSince = 0
		return current
	}
	if p.betterSince = cmp.Or(p.betterSince, p.now); !ending && p.now < p.betterSince+moveAfter {
		return current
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
	return total + nearest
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
	for _, peer := range p.view.Peers {
		for _, link := range peer.Status.Links {
			if peer.Alive && link.Direct && link.RTT != 0 && link.RTT < least &&
				(peer.Site == a && p.next.SiteOf(link.Node) == b || peer.Site == b && p.next.SiteOf(link.Node) == a) {
				least = link.RTT
			}
		}
	}
	p.trips[pair] = least
	return least
}

// placeLogs gives each adjudicator an equal range of buckets, and a voter in each other site.
func (p *planner) placeLogs(adjudicators []cluster.Process) {
	load := map[cluster.NodeID]int{}
	for _, leader := range adjudicators {
		load[leader.Node]++
	}
	for i, leader := range adjudicators {
		log := cluster.Log{Voters: []cluster.Process{leader}}
		for b := i * keys.Buckets / len(adjudicators); b < (i+1)*keys.Buckets/len(adjudicators); b++ {
			log.Buckets.Add(keys.Bucket(b))
		}
		same := slices.IndexFunc(p.epoch.Logs, func(l cluster.Log) bool { return l.Adjudicator() == leader })
		for _, site := range p.voting {
			if site == p.next.SiteOf(leader.Node) {
				continue
			}
			old, had := p.voterIn(site, p.oldVoters(max(same, 0)))
			fit := p.fit(site, fenced)
			if len(fit) > 0 && (same < 0 || !slices.Contains(fit, old)) {
				if had {
					p.because("%s", p.ailment(old))
				}
				p.because("site %s is back", site)
				old = slices.MinFunc(fit, func(a, b cluster.Process) int { return cmp.Compare(load[a.Node], load[b.Node]) })
			}
			if old.Node != "" {
				log.Voters = append(log.Voters, old)
				load[old.Node]++
			}
		}
		p.next.Logs = append(p.next.Logs, log)
	}
}

// placeCouncil seats one node of each site, or two of each if only two sites vote, so that it
// survives the loss of any node. It prefers nodes that do not adjudicate, and puts the adjudicators'
// site first: then the loss of an adjudicator needs no election.
func (p *planner) placeCouncil() {
	seats := 1
	if len(p.voting) == 2 && len(p.nodes(p.voting[0], fenced)) > 1 && len(p.nodes(p.voting[1], fenced)) > 1 {
		seats = 2
	}
	home, sites := p.next.SiteOf(p.next.Logs[p.next.Home].Adjudicator().Node), slices.Clone(p.voting)
	distance := func(site cluster.Site) time.Duration {
		if site == home {
			return 0
		}
		return p.roundTrip(home, site)
	}
	slices.SortStableFunc(sites, func(a, b cluster.Site) int { return cmp.Compare(distance(a), distance(b)) })
	preference := func(node cluster.Process) int {
		n := 0
		if !slices.Contains(p.epoch.Council, node) {
			n++
		}
		if p.reason != "" && slices.ContainsFunc(p.next.Logs, func(l cluster.Log) bool { return l.Adjudicator() == node }) {
			n += 2
		}
		return n
	}
	for _, site := range sites {
		fit := p.fit(site, fenced)
		if old, had := p.voterIn(site, p.epoch.Council); len(fit) == 0 && had {
			fit = append(fit, old)
		}
		slices.SortStableFunc(fit, func(a, b cluster.Process) int { return cmp.Compare(preference(a), preference(b)) })
		p.next.Council = append(p.next.Council, fit[:min(seats, len(fit))]...)
	}
	for _, old := range p.epoch.Council {
		if !slices.Contains(p.next.Council, old) {
			p.because("%s", p.ailment(old))
		}
	}
	if len(p.next.Council) > len(p.epoch.Council) {
		p.because("the council can have more members")
	}
}
