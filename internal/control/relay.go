package control

import (
	"iter"
	"time"

	"tidewater/internal/base/cluster"
)

// bypass is relay for a peer that the direct link does not reach. It prefers the third site, unless that is slow. A neighbour
// of either end is nearer, but may be behind the same bad link, and only have had a stray ping.
func (d *failureDetector) bypass(to cluster.NodeID, now time.Duration) (via cluster.NodeID, rtt time.Duration) {
	if d.isFar(to) {
		if via, rtt := d.relay(to, true, now); via != "" && rtt < farRoundTrip || d.delivery(to).Lossy {
			return via, rtt
		}
	}
	if via, rtt = d.relay(to, false, now); via == "" && d.isFar(to) {
		return d.unmeasuredRelay(to, now)
	}
	return via, rtt
}

// unmeasuredRelay is the last resort. A link that is down one way has no round trip, but still carries messages the other way.
func (d *failureDetector) unmeasuredRelay(to cluster.NodeID, now time.Duration) (via cluster.NodeID, rtt time.Duration) {
	target := d.peer(to)
	if target.rtt == 0 || !target.alive && now < target.since+deadAfter {
		return "", target.rtt // Its links may only be new.
	}
	for id, p := range d.relays(to, true) {
		_, first := p.hears(d.board.Self.Node, now)
		_, second := target.hears(id, now)
		switch {
		case first && second:
			return id, p.rtt + target.rtt
		case second && via == "" && !p.heardWithin(quietAfter, now):
			// We cannot tell whether it hears us. In a ring of cuts it could say so only by a relay, for which it has as little to go by.
			via, rtt = id, p.rtt
		}
	}
	return via, rtt + target.rtt
}

func (d *failureDetector) isFar(node cluster.NodeID) bool {
	return d.epoch.SiteOf(node) != d.epoch.SiteOf(d.board.Self.Node)
}

// detour is relay for a peer that the direct link reaches. It returns a relay only if that link is lossy, or far slower.
func (d *failureDetector) detour(to cluster.NodeID, now time.Duration) (via cluster.NodeID, rtt time.Duration) {
	p := d.peer(to)
	direct, lossy := p.rtt, d.delivery(to).Lossy
	if !lossy && d.isFar(to) && p.missesUs(now) {
		// It may be only its answers that are lost, so a slow way round is not worth it.
		if via, rtt := d.relay(to, true, now); via != "" && rtt < farRoundTrip {
			return via, rtt
		}
	}
	if latest := min(p.latest[0], p.latest[1]); latest > direct+4*detourGain {
		direct = latest // No queue that pings meet is so long.
	}
	// The few round trips of a sparse pair may all have met a busy machine.
	if lossy || direct > d.nearestSite+detourGain && (!p.pace.sparse || direct > 4*detourGain) {
		if via, rtt := d.relay(to, true, now); lossy || rtt < direct-detourGain {
			return via, rtt
		}
	}
	return "", p.rtt
}

// relay returns the best node through which to reach one that does not hear us well, and the round
// trip by that way. If there is none, it returns the direct link's. aroundLink says that the trouble
// is the link between the two sites.
func (d *failureDetector) relay(to cluster.NodeID, aroundLink bool, now time.Duration) (via cluster.NodeID, rtt time.Duration) {
	target := d.peer(to)
	if !target.heardWithin(quietAfter, now) && !d.heardByAny(to, now) {
		return "", target.rtt
	}
	for id, p := range d.relays(to, aroundLink) {
		if via != "" && p.pace.sparse && !d.peer(via).pace.sparse {
			break
		}
		link, second := target.hears(id, now)
		if !target.heardWithin(quietAfter, now) {
			link, second = p.hears(to, now) // We cannot tell whom it hears, so guess that links work both ways.
		}
		if !second {
			continue
		}
		_, first := p.hears(d.board.Self.Node, now)
		// Among relays that are about as good, keep to the first, since a change reorders messages.
		if total := p.rtt + link.RTT; first && p.rtt != 0 && link.RTT != 0 && (via == "" || total < rtt-10*time.Millisecond) {
			via, rtt = id, total
		}
	}
	if via == "" {
		return "", target.rtt
	}
	return via, rtt
}

// relays yields the peers through which a node might be reached. Those that are pinged sparsely come last, since their loss
// would be noticed late. To go aroundLink they must be in the third site: one at either end's would use that same link.
func (d *failureDetector) relays(to cluster.NodeID, aroundLink bool) iter.Seq2[cluster.NodeID, *peer] {
	return func(yield func(cluster.NodeID, *peer) bool) {
		here, there := d.epoch.SiteOf(d.board.Self.Node), d.epoch.SiteOf(to)
		for _, sparse := range [...]bool{false, true} {
			for i := range d.epoch.Members {
				m := &d.epoch.Members[i]
				if m.ID == to || aroundLink && (m.Site == here || m.Site == there) {
					continue
				}
				p := d.peers[m.ID]
				if p == nil || p.pace.sparse != sparse {
					continue
				}
				if aroundLink {
					if onward, _ := p.last.status.Link(to); onward.Lossy || d.delivery(m.ID).Lossy {
						continue
					}
				}
				if !yield(m.ID, p) {
					return
				}
			}
		}
	}
}

// heardByAny reports whether some peer hears a node. While a site is lost, that spares a search of all relays for each of its nodes.
func (d *failureDetector) heardByAny(id cluster.NodeID, now time.Duration) bool {
	if d.hearsay == nil {
		d.hearsay = make(map[cluster.NodeID]bool, len(d.peers))
		for _, p := range d.peers {
			for i, links := 0, p.last.status.Links; i < len(links) && p.heardWithin(quietAfter, now); i++ {
				if links[i].Direct {
					d.hearsay[links[i].Node] = true
				}
			}
		}
	}
	return d.hearsay[id]
}
