package control

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/cluster"
)

// Every commit enters and leaves the adjudicators' site. If that site's links carry less than the commits need, all
// sites wait, although pings get through and the other two have a good link between them. Such a site is choked. The
// epoch names it, so that no later proposer moves the adjudicators back. It names one at most. If the next home looks
// choked too, all links may be narrow, and moving on would only cost pauses. So that is rarely tried, unless the named site
// has recovered in between.

// chokeWatch is what a member of the council has seen of that in this epoch.
type chokeWatch struct {
	// faltered says when each link was last seen to lose or hold up packets.
	faltered map[siteLink]time.Duration
	// heard has the links over which some nodes hear each other.
	heard map[siteLink]linkPairs
	// choking is the site that has looked choked since chokingSince, or "".
	choking      cluster.Site
	chokingSince time.Duration
	// recovered says that the links of the site that the epoch names have been well for chokeRecovery.
	recovered bool
}

// siteLink is the link between two sites, in both directions.
type siteLink [2]cluster.Site

func linkOf(a, b cluster.Site) siteLink { return siteLink{min(a, b), max(a, b)} }

func (c *Control) watchChoke(view *cluster.View, now time.Duration) {
	if c.faltered == nil {
		c.faltered = map[siteLink]time.Duration{}
	}
	c.heard = pairsByLink(view)
	for link, pairs := range c.heard {
		if pairs.falter() {
			c.faltered[link] = now
		}
	}
	c.recovered = c.recovered || now > c.lastFaltered(c.epoch.Choked)+chokeRecovery
	if site := c.looksChoked(view, now); site != c.choking {
		c.choking, c.chokingSince = site, now
	}
}

// lastFaltered returns when a link of a site last faltered, or else when the epoch began.
func (c *Control) lastFaltered(site cluster.Site) time.Duration {
	last := c.began
	for _, other := range c.epoch.Sites() {
		last = max(last, c.faltered[linkOf(site, other)])
	}
	return last
}

// linkPairs are the pairs of nodes that hear each other across a link.
type linkPairs struct{ faltering, well []nodePair }

type nodePair [2]cluster.NodeID

// falter reports whether some do, and no one machine explains that: one that is in all of those, and in not every other.
// To wait for most would add a second, since pairs that send only pings are slow to notice.
func (l linkPairs) falter() bool {
	explains := func(node cluster.NodeID) bool {
		without := func(pair nodePair) bool { return pair[0] != node && pair[1] != node }
		return !slices.ContainsFunc(l.faltering, without) && slices.ContainsFunc(l.well, without)
	}
	return len(l.faltering) > 0 && !slices.ContainsFunc(l.faltering[0][:], explains)
}

// pairsByLink counts a pair as faltering if it is congested, or misses pings. A link that is far too narrow delivers
// so little that its senders take seconds to learn of it.
func pairsByLink(view *cluster.View) map[siteLink]linkPairs {
	byLink := map[siteLink]linkPairs{}
	for _, peer := range view.Peers {
		for _, l := range peer.Status.Links {
			link := linkOf(peer.Site, view.Epoch.SiteOf(l.Node))
			if !peer.Alive || link[0] == link[1] || !l.Direct && missedAtItsSite(view, l.Node) {
				continue
			}
			pairs, pair := byLink[link], nodePair{peer.Node, l.Node}
			if l.Congested() || !l.Direct {
				pairs.faltering = append(pairs.faltering, pair)
			} else {
				pairs.well = append(pairs.well, pair)
			}
			byLink[link] = pairs
		}
	}
	return byLink
}

// missedAtItsSite reports whether a node's pings do not reach a neighbour either, which no link between sites can explain.
func missedAtItsSite(view *cluster.View, node cluster.NodeID) bool {
	site := view.Epoch.SiteOf(node)
	return slices.ContainsFunc(view.Peers, func(peer cluster.Peer) bool {
		if !peer.Alive || peer.Site != site {
			return false
		}
		link, known := peer.Status.Link(node)
		return known && !link.Direct
	})
}

// looksChoked returns the site whose links falter while the third is well, if commits are falling behind everywhere.
func (c *Control) looksChoked(view *cluster.View, now time.Duration) cluster.Site {
	justMoved := c.epoch.Choked != "" && !c.recovered && now < c.began+chokeMemory
	if justMoved || c.board.Clock.Now().Sub(c.highest) < chokedLag || c.machinesExplainLag(view) {
		return ""
	}
	falters := func(a, b cluster.Site) bool {
		at, ever := c.faltered[linkOf(a, b)]
		return ever && now < at+falterMemory
	}
	sites := c.epoch.Sites()
	for i, site := range sites {
		a, b := sites[(i+1)%len(sites)], sites[(i+2)%len(sites)]
		_, thirdWorks := c.heard[linkOf(a, b)]
		if falters(site, a) && falters(site, b) && thirdWorks && !falters(a, b) {
			return site
		}
	}
	return ""
}

// machinesExplainLag reports whether commits must wait for a slow disk, or a node is short of processor time, which delays packets too.
func (c *Control) machinesExplainLag(view *cluster.View) bool {
	syncs := func(voter cluster.Process) bool { return !view.Peer(voter.Node).Status.SlowDisk }
	waitsForDisk := func(l cluster.Log) bool { return !c.epoch.Quorum(l.Voters).Commits(syncs) }
	busy := func(p cluster.Peer) bool { return p.Alive && p.Status.Load.Delay > busyDelay }
	return slices.ContainsFunc(c.epoch.Logs, waitsForDisk) || slices.ContainsFunc(view.Peers, busy)
}

// behindChoke reports whether a site's members of the council should leave it to the others, for as long as those
// are a majority. They hear too little to judge anybody, and would be slow to act. They may not hear that majority
// either, so it is enough for them to know that commits go on.
func (c *Control) behindChoke(site cluster.Site, now time.Duration) bool {
	if site != c.epoch.Choked && site != c.choking {
		return false
	}
	if self := c.epoch.SiteOf(c.board.Self.Node); site == self && site == c.epoch.Choked && now < c.moved+chokedNews {
		return true
	}
	view := c.board.View.Load()
	return cluster.Majority(c.epoch.Council, func(p cluster.Process) bool {
		peer := view.Peer(p.Node)
		return peer.Site != site && IsSeated(view, p)
	})
}

// passOnLog has a member behind a choke stand for election, if it has refused a candidate with a shorter log, and the
// others may be unable to win without its vote. It proposes nothing. Once it has led, they have its log, and can win.
func (c *Control) passOnLog(view *cluster.View, now time.Duration) {
	s, self := c.council, view.Self()
	stands := func(p cluster.Process) bool {
		peer := view.Peer(p.Node)
		return peer.Site != self.Site && IsSeated(view, p) && !peer.Status.SlowDisk
	}
	if s.urged && !s.standsAside(view, self) && !cluster.Majority(s.members, stands) {
		_, roundTrip := c.stagger(view)
		c.seekLead(now, roundTrip)
	}
}

// siteToLeave returns a site that the next epoch's adjudicators should avoid, or "". Pings to a choked site come and
// go, so once the logs are being sealed for its sake, it is left whatever is heard from it.
func (c *Control) siteToLeave(now time.Duration) cluster.Site {
	switch {
	case c.sealing != nil && c.sealing.leaves != "":
		return c.sealing.leaves
	case now >= c.chokingSince+chokedAfter:
		return c.choking
	}
	return ""
}

// noteChoked names the choked site in the next revision. The log is still sent there, which shows when its links have recovered.
func (p *planner) noteChoked() {
	if p.scope != keepLogs {
		p.avoided = p.siteToLeave(p.now)
	}
	// A site that fell silent may be far too narrow. If its links are then found well, it was only out of reach.
	memory := chokeMemory
	if p.epoch.FailOver {
		memory = settleTime
	}
	switch p.next.Choked = p.epoch.Choked; {
	case p.avoided != "" && len(p.nodes(p.avoided, impaired)) > 0:
		p.next.Choked = p.avoided
	case p.next.Choked != "" && p.now > p.began+memory && !hasNarrowLink(p.view, p.next.Choked):
		p.because("the links of site %s have recovered", p.next.Choked)
		p.next.Choked = ""
	}
	p.avoided = cmp.Or(p.avoided, p.next.Choked)
}

// unchoked leaves out the nodes of the site that is being left, and then those of the one that is choked, unless no
// others remain. Adjudicators that went there would have to move again at once.
func (p *planner) unchoked(nodes []cluster.Process) []cluster.Process {
	for _, site := range [...]cluster.Site{p.avoided, p.next.Choked} {
		if free := slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Process) bool { return p.next.SiteOf(n.Node) == site }); len(free) > 0 {
			nodes = free
		}
	}
	return nodes
}

func hasNarrowLink(view *cluster.View, site cluster.Site) bool {
	return slices.ContainsFunc(view.Peers, func(peer cluster.Peer) bool {
		return peer.Alive && slices.ContainsFunc(peer.Status.Links, func(l cluster.Link) bool {
			return l.Congested() && (peer.Site == site || view.Epoch.SiteOf(l.Node) == site)
		})
	})
}
