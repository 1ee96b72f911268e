package control

import (
	"iter"
	"maps"
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
)

// Every commit enters and leaves an adjudicator's site. If that site's links carry less than the commits need, all sites
// wait, although pings get through and the other two have a good link between them. Such a site is congested. Its members
// of the council stand aside, it is given no adjudicator, and it loses those that it has once commits fall behind.
//
// Each node judges that for itself. What it remembers only keeps adjudicators from going to a site, and never takes
// them from one. So two proposers that remember differently do not move them back and forth.

// congestionWatch is what this node has seen of the links between sites.
type congestionWatch struct {
	heard    map[siteLink]linkPairs
	surveyed actor.Every
	// faltered says when each link was last seen to lose or hold up packets, if that was within falterMemory.
	faltered map[siteLink]time.Duration
	// congested is the site that has looked congested since congestedSince, or "".
	congested      cluster.Site
	congestedSince time.Duration
	// avoided says until when each site is avoided, for having held commits up.
	avoided map[cluster.Site]time.Duration
}

// siteLink is the link between two sites, in both directions.
type siteLink [2]cluster.Site

func linkOf(a, b cluster.Site) siteLink { return siteLink{min(a, b), max(a, b)} }

// findCongested marks the nodes of a site whose two links falter, while the third link is heard to work.
func (p *placement) findCongested(view *cluster.View, now time.Duration) {
	maps.DeleteFunc(p.faltered, func(_ siteLink, at time.Duration) bool { return now >= at+falterMemory })
	if len(p.faltered) == 0 && !anyPairFalters(view) {
		p.congested = ""
		return
	}
	// A node without a role only has to remember, in case it is given one.
	if p.detector.hasRole() || p.surveyed.Due(now, congestedAfter) {
		p.heard = pairsByLink(view)
		for link, pairs := range p.heard {
			if pairs.falter() {
				p.faltered[link] = now
			}
		}
	}
	falters := func(a, b cluster.Site) bool {
		_, lately := p.faltered[linkOf(a, b)]
		return lately
	}
	var congested cluster.Site
	sites := p.epoch.Sites()
	for i, site := range sites {
		a, b := sites[(i+1)%len(sites)], sites[(i+2)%len(sites)]
		if _, thirdWorks := p.heard[linkOf(a, b)]; thirdWorks && falters(site, a) && falters(site, b) && !falters(a, b) {
			congested = site
		}
	}
	if congested != p.congested {
		p.congested, p.congestedSince = congested, now
	}
	if congested == "" || now < p.congestedSince+congestedAfter {
		return
	}
	for i := range view.Peers {
		view.Peers[i].Congested = view.Peers[i].Site == congested
	}
	// Without its adjudicators the site needs less of its links, and may look well although they are as narrow as ever.
	if p.commitsLag(view) && hasNarrowLink(view, congested) {
		p.avoided[congested] = now + congestionMemory
	}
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

// pairFalters reports whether a pair is congested, takes seconds, or misses pings. A link that is far too narrow delivers
// so little that its senders take seconds to learn of it.
func pairFalters(l *cluster.Link) bool { return l.Congested() || l.RTT >= farRoundTrip || !l.Direct }

// tellingLinks yields the links of live nodes that carry enough pings to be judged.
func tellingLinks(view *cluster.View) iter.Seq2[*cluster.Peer, *cluster.Link] {
	return func(yield func(*cluster.Peer, *cluster.Link) bool) {
		for i := range view.Peers {
			peer := &view.Peers[i]
			for j := range peer.Status.Links {
				if l := &peer.Status.Links[j]; peer.Alive && !l.Sparse && !yield(peer, l) {
					return
				}
			}
		}
	}
}

func anyPairFalters(view *cluster.View) bool {
	for _, l := range tellingLinks(view) {
		if pairFalters(l) {
			return true
		}
	}
	return false
}

func pairsByLink(view *cluster.View) map[siteLink]linkPairs {
	byLink, siteOf, missed := map[siteLink]linkPairs{}, view.Epoch.SitesByNode(), map[cluster.NodeID]bool{}
	for peer, l := range tellingLinks(view) {
		// If a node's pings do not reach a neighbour either, no link between sites is to blame.
		if !l.Direct && siteOf[l.Node] == peer.Site {
			missed[l.Node] = true
		}
	}
	for peer, l := range tellingLinks(view) {
		site := siteOf[l.Node]
		if site == peer.Site || !l.Direct && missed[l.Node] {
			continue
		}
		link := linkOf(peer.Site, site)
		pairs, pair := byLink[link], nodePair{peer.Node, l.Node}
		if pairFalters(l) {
			pairs.faltering = append(pairs.faltering, pair)
		} else {
			pairs.well = append(pairs.well, pair)
		}
		byLink[link] = pairs
	}
	return byLink
}

func hasNarrowLink(view *cluster.View, site cluster.Site) bool {
	return slices.ContainsFunc(view.Peers, func(peer cluster.Peer) bool {
		return peer.Alive && slices.ContainsFunc(peer.Status.Links, func(l cluster.Link) bool {
			return l.Congested() && (peer.Site == site || view.Epoch.SiteOf(l.Node) == site)
		})
	})
}

// commitsLag reports whether every frontier is far behind, and no disk, processor or large entry explains that.
func (p *placement) commitsLag(view *cluster.View) bool {
	now := p.board.Clock.Now()
	keepsUp := func(peer cluster.Peer) bool { return peer.Alive && now.Sub(peer.Status.Store.Frontier) < congestedLag }
	busy := func(peer cluster.Peer) bool {
		return peer.Alive && (peer.Status.Load.Delay > busyDelay || peer.Status.Starved || peer.Status.Shipping)
	}
	syncs := func(voter cluster.Process) bool { return !view.Peer(voter.Node).Status.SlowDisk }
	waitsForDisk := func(l cluster.Log) bool { return !p.epoch.Quorum(l.Voters).Commits(syncs) }
	return !slices.ContainsFunc(view.Peers, keepsUp) && !slices.ContainsFunc(view.Peers, busy) && !slices.ContainsFunc(p.epoch.Logs, waitsForDisk)
}

// siteToLeave returns a site whose links hold commits up, or "". Pings to it come and go, so once the logs are
// being sealed for its sake, it is left whatever is heard from it.
func (c *Control) siteToLeave(view *cluster.View) cluster.Site {
	if c.proposer.sealing != nil && c.proposer.sealing.leaves != "" {
		return c.proposer.sealing.leaves
	}
	if i := slices.IndexFunc(view.Peers, func(p cluster.Peer) bool { return p.Congested }); i >= 0 && c.placement.commitsLag(view) {
		return view.Peers[i].Site
	}
	return ""
}

// uncongested leaves out the nodes that would hold commits up as adjudicators. If that is all of them, every link may be
// narrow, and moving on would only cost pauses.
func (p *planner) uncongested(nodes []cluster.Process) []cluster.Process {
	leaving := p.leaving
	adjudicates := func(site cluster.Site) bool { return len(p.in(site, leaders(p.epoch))) > 0 }
	free := slices.DeleteFunc(slices.Clone(nodes), func(node cluster.Process) bool {
		peer := p.view.Peer(node.Node)
		return peer.Site == leaving || !adjudicates(peer.Site) && (peer.Congested || p.now < p.avoided[peer.Site])
	})
	if len(free) > 0 {
		return free
	}
	if staying := p.in(leaving, nodes); len(staying) > 0 {
		return staying
	}
	return nodes
}
