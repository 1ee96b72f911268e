package control

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

const fullSite = cluster.FullSite

// keepsVote reports whether a site that has no node alive should still have its voters.
func (p *planner) keepsVote(site cluster.Site) bool {
	voters := p.in(site, p.oldVoters(0))
	if len(voters) == 0 {
		return false
	}
	due := p.lostSince(site) + p.grace(voters)
	return p.now < due || p.needsBack(site, due) || p.lossSpreads()
}

// grace returns for how long the voters of a site that is away keep their places, while all is well with the rest.
func (p *planner) grace(voters []cluster.Process) time.Duration {
	mayRun := func(v cluster.Process) bool {
		return !p.detector.peer(v.Node).gone(p.now) && !p.next.Member(v.Node).Abandoned
	}
	switch {
	case !cluster.Majority(voters, mayRun):
		return 0
	case p.unfitVoters() >= 2:
		return 0 // The council is about to shrink. With seats for this site, one restart would then need it back.
	case len(p.epoch.Council) == fullSite*len(p.epoch.Sites()):
		return demoteAfter
	}
	return demoteSoonAfter
}

// needsBack reports whether a site that is due to lose its votes may be the only one that can join another in a decision. That is so
// while all disks of the third are slow, since they may be full. Without its votes, it could not help when it returned.
//
// A full disk is not noticed at once, and a proposal cannot be taken back. So it also waits for news of the
// other disks from after the loss, and for the verdict on any that is in doubt.
func (p *planner) needsBack(site cluster.Site, due time.Duration) bool {
	mayReturn := func(m cluster.Member) bool { return m.Site == site && !m.Abandoned }
	unproven := func(peer cluster.Peer) bool {
		newsIsOld := p.now < p.lostSince(site)+diskNews+min(peer.RTT, farRoundTrip)/2
		return peer.Alive && (newsIsOld || peer.Status.DiskInDoubt && p.now < due+diskVerdict)
	}
	if !slices.ContainsFunc(p.next.Members, mayReturn) {
		return false
	}
	return slices.ContainsFunc(p.next.Sites(), p.hasOnlySlowDisks) || slices.ContainsFunc(p.view.Peers, unproven)
}

// unfitVoters counts the voters that ail or are away, and that cannot be replaced, in the sites of three that are within reach.
func (p *planner) unfitVoters() (n int) {
	for _, site := range p.next.Sites() {
		if len(p.in(site, p.oldVoters(0))) == fullSite && len(p.nodes(site, impaired)) > 0 {
			n += max(fullSite-len(p.nodes(site, sluggish)), 0)
		}
	}
	return n
}

func (p *planner) lostSince(site cluster.Site) (since time.Duration) {
	for _, peer := range p.view.Peers {
		if peer.Site == site && peer.Alive {
			return p.now
		} else if peer.Site == site {
			since = max(since, peer.Since)
		}
	}
	return since
}

func (p *planner) oldVoters(log int) []cluster.Process {
	if len(p.epoch.Logs) == 0 {
		return nil
	}
	return p.epoch.Logs[log].Voters
}

// in returns those of the processes that are in a site.
func (p *planner) in(site cluster.Site, processes []cluster.Process) []cluster.Process {
	return slices.DeleteFunc(slices.Clone(processes), func(v cluster.Process) bool { return p.next.SiteOf(v.Node) != site })
}

// sitesFrom returns the voting sites, by their distance from one of them.
func (p *planner) sitesFrom(home cluster.Site) []cluster.Site {
	distance := func(site cluster.Site) time.Duration {
		if site == home {
			return 0
		}
		return p.roundTrip(home, site)
	}
	return slices.SortedStableFunc(slices.Values(p.voting), func(a, b cluster.Site) int { return cmp.Compare(distance(a), distance(b)) })
}

// placeLogs gives each adjudicator an equal range of buckets, and voters in each site.
func (p *planner) placeLogs(adjudicators []cluster.Process) {
	load := map[cluster.NodeID]int{}
	for _, leader := range adjudicators {
		load[leader.Node]++
	}
	for i, leader := range adjudicators {
		var log cluster.Log
		for b := i * keys.Buckets / len(adjudicators); b < (i+1)*keys.Buckets/len(adjudicators); b++ {
			log.Buckets.Add(keys.Bucket(b))
		}
		same := slices.IndexFunc(p.epoch.Logs, func(l cluster.Log) bool { return l.Adjudicator() == leader })
		home := p.next.SiteOf(leader.Node)
		for _, site := range appendNew([]cluster.Site{home}, p.voting...) {
			old := p.in(site, p.oldVoters(max(same, 0)))
			if site == home {
				old = appendNew([]cluster.Process{leader}, old...)
			} else if same < 0 && len(adjudicators) > 1 && slices.Contains(p.sites, site) {
				old = nil
			}
			voters := p.chooseVoters(site, old, site == home, len(adjudicators) == 1, load)
			for _, voter := range voters[:min(len(voters), 2)] {
				load[voter.Node]++
			}
			log.Voters = append(log.Voters, voters...)
		}
		if same >= 0 {
			p.explain(p.epoch.Logs[same].Voters, log.Voters)
			if was := &p.epoch.Logs[same]; len(was.Former) > 0 && p.settled(was, p.view) {
				p.because("the new voters have taken over")
			}
		}
		log.Holders = log.Nodes()
		p.next.Logs = append(p.next.Logs, log)
	}
}

// chooseVoters returns a site's voters, with those that are fit for a lane first. It keeps the old ones
// where it can. leads says that the first of them is the adjudicator, who stays, and lone that there is no other adjudicator.
func (p *planner) chooseVoters(site cluster.Site, old []cluster.Process, leads, lone bool, load map[cluster.NodeID]int) []cluster.Process {
	fit := p.fit(site, sluggish+1)
	if len(fit) == 0 || len(fit) == 1 && len(old) == fullSite && (p.mayBeGoing(site) && (!leads || p.lostTogether(site)) || p.lossSpreads()) {
		return old
	}
	slices.SortStableFunc(fit, func(a, b cluster.Process) int { return cmp.Compare(load[a.Node], load[b.Node]) })
	var ranked []cluster.Process
	if leads {
		ranked = old[:1:1]
	}
	ranked = appendNew(ranked, slices.DeleteFunc(slices.Clone(old), func(v cluster.Process) bool { return !slices.Contains(fit, v) })...)
	ranked = appendNew(ranked, fit...)
	ranked = appendNew(ranked, p.nodes(site, sluggish)...)
	if len(ranked) < fullSite-1 {
		return ranked
	}
	// A third that is down or ailing keeps its place if there is no other. It may be back soon, and with it the
	// two that work could each be outvoted. With one voter, the loss of that one would stop the site.
	ranked = appendNew(ranked, p.nodes(site, impaired)...)
	for _, voter := range old {
		if !slices.ContainsFunc(ranked, func(v cluster.Process) bool { return v.Node == voter.Node }) {
			ranked = append(ranked, voter)
		}
	}
	ranked = slices.DeleteFunc(ranked, func(v cluster.Process) bool {
		m := p.next.Member(v.Node)
		return (m.Leaving || m.Abandoned) && v != ranked[0]
	})
	if len(ranked) < fullSite {
		return ranked[:1]
	}
	if lone && leads {
		p.favourWarmest(ranked, 1)
	} else if lone {
		p.favourWarmest(ranked, 0)
	}
	return ranked[:fullSite]
}

// mayBeGoing reports whether a site has only just lost a node, while the other two can commit without it. Its nodes are given up one
// after another. If the last were made its only voter, the site would lose its vote soon, and could not stand in for another on its return.
func (p *planner) mayBeGoing(site cluster.Site) bool {
	justLost := func(peer cluster.Peer) bool { return peer.Site == site && !peer.Alive && p.now < peer.Since+newsSpread }
	return len(p.sites) > 2 && slices.ContainsFunc(p.view.Peers, justLost)
}

// lostTogether reports whether two nodes of a site were lost one straight after the other. That may be the start of a loss that
// spreads, and news of the next takes longer to come from another site.
func (p *planner) lostTogether(site cluster.Site) bool {
	losses := 0
	for i := range p.view.Peers {
		if peer := &p.view.Peers[i]; peer.Site == site && !peer.Alive && p.now < peer.Since+2*newsSpread {
			losses++
		}
	}
	return losses > 1
}

// lossSpreads reports whether one site has only just lost a node, and one of another site is following it. The power may be failing everywhere.
// A smaller quorum would then be of no use, and one that is so much as proposed binds the nodes after their restart, when it needs more of them.
//
// It holds for all sites or for none, since a council that shrinks must not keep seats for a site that is away.
func (p *planner) lossSpreads() bool {
	return slices.ContainsFunc(p.view.Peers, func(first cluster.Peer) bool {
		return !first.Alive && p.now < first.Since+maxNews && slices.ContainsFunc(p.view.Peers, func(next cluster.Peer) bool {
			return next.Site != first.Site && next.Quiet && (next.Alive || p.now < next.Since+newsSpread)
		})
	})
}

// explain gives the reason for a change in a list of processes, if there is any.
func (p *planner) explain(old, planned []cluster.Process) {
	for _, process := range old {
		site := p.epoch.SiteOf(process.Node)
		if !slices.Contains(p.voting, site) {
			p.because("site %s is gone, and loses its vote", site)
		} else if slices.Index(planned, process) != slices.Index(old, process) && !slices.Contains(p.fit(site, sluggish+1), process) {
			p.because("%s", p.ailment(process))
		}
	}
	for _, process := range planned {
		if site := p.next.SiteOf(process.Node); len(p.in(site, old)) == 0 {
			p.because("site %s is back", site)
		} else if !slices.Contains(old, process) {
			p.because("%s can vote", process.Node)
		}
	}
}

// placeCouncil seats the voters of the first log, and in the adjudicator's place another node if there is
// one. The standby comes first, and else the adjudicator's site: then a takeover needs no election.
func (p *planner) placeCouncil() {
	log := &p.next.Logs[p.next.Home]
	var candidates [][]cluster.Process
	var voters []int
	for _, site := range p.sitesFrom(p.next.SiteOf(cmp.Or(p.next.Standby.Node, log.Adjudicator().Node))) {
		own := p.in(site, log.Voters)
		candidates, voters = append(candidates, p.rankSeats(site, own, log.Adjudicator())), append(voters, len(own))
	}
	for _, seats := range seatings(voters) {
		var council []cluster.Process
		for i, ranked := range candidates {
			council = append(council, ranked[:min(seats[i], len(ranked))]...)
		}
		total := 0
		for _, n := range seats {
			total += n
		}
		works := func(member cluster.Process) bool { return p.view.Running(member) && p.grade(member.Node) > impaired }
		if p.next.Council = council; len(council) == total && p.next.Decides(works) {
			break
		}
	}
	if !sameProcesses(p.epoch.Council, p.next.Council) {
		p.explain(p.epoch.Council, p.next.Council)
		p.because("the council has other members")
	} else if first := p.next.Council[0]; first != p.epoch.Council[0] {
		p.because("%s leads the council", first.Node)
	}
}

// seatings returns the ways to seat sites that have so many voters, best first. In each, every majority
// spans two sites, and of three sites any two have a majority.
func seatings(voters []int) [][]int {
	full := 0
	for _, n := range voters {
		full += n / fullSite
	}
	var ways [][]int
	if full >= 2 {
		ways = append(ways, voters)
	}
	if len(voters) == 2 {
		ways = append(ways, []int{2, 2})
	}
	return append(ways, slices.Repeat([]int{1}, len(voters)))
}

// rankSeats returns a site's nodes in the order in which they get seats.
func (p *planner) rankSeats(site cluster.Site, voters []cluster.Process, adjudicator cluster.Process) []cluster.Process {
	fit := p.fit(site, sluggish+1)
	preferred := slices.Concat([]cluster.Process{p.next.Standby}, voters, p.in(site, p.epoch.Council), fit)
	preferred = slices.DeleteFunc(preferred, func(v cluster.Process) bool { return v == adjudicator || !slices.Contains(fit, v) })
	ranked := appendNew(nil, preferred...)
	for _, process := range slices.Concat(fit, voters) {
		if !slices.ContainsFunc(ranked, func(v cluster.Process) bool { return v.Node == process.Node }) {
			ranked = append(ranked, process)
		}
	}
	return ranked
}
