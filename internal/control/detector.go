package control

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

const (
	pingEvery = 100 * time.Millisecond
	// A peer that has not been heard for quietAfter is avoided, and a relay is tried. After deadAfter
	// it is given up. The gap is time enough for a relayed ping to arrive.
	quietAfter = 350 * time.Millisecond
	deadAfter  = 750 * time.Millisecond
	// If nobody else hears it either, there is no relay to wait for.
	unheardAfter = 550 * time.Millisecond
	// A peer whose machine refuses connections is given up after goneAfter.
	goneAfter = 250 * time.Millisecond
	// If this core has not run for so long, the silence was its own.
	ownPause = 300 * time.Millisecond
	// An echo older than this says too little about the link as it is.
	maxHeld = time.Second
	// A ping that took longer sat out a cut. It would make the peer's clock seem seconds off.
	maxTrip = 8 * time.Second
	// Messages go through the third site if that saves detourGain. Less is not worth its bandwidth, or the reordering at each change.
	detourGain = 100 * time.Millisecond
	// A link that has lost a run of pings is gone around until it has lost none for steadyAfter.
	steadyAfter = time.Second
	// farRoundTrip is more than any healthy link takes.
	farRoundTrip = time.Second
)

// failureDetector tells from pings who is within reach, and by which way. standby.go has its quicker watch over a lone adjudicator.
type failureDetector struct {
	*common
	peers map[cluster.NodeID]*peer
	pings pingSchedule
	// nearestSite is the least round trip to a peer at another site.
	nearestSite time.Duration
	// hearsay has the nodes that any peer hears. It is nil until the making of a view has needed it.
	hearsay map[cluster.NodeID]bool
	// described saves describe an allocation.
	described []cluster.Peer
	// looked is when the view was last made, and ran when the core last ran.
	looked, ran time.Duration
	// inTouchSince is since when the node has been running, and hearing another site.
	inTouchSince time.Duration
	// starvedUntil is until when a pause of this node's own may be what makes its links seem to falter.
	starvedUntil time.Duration
	// ownGaps are the times for which the core has not run, and stalls the periods in which it was held up.
	ownGaps delays
	stalls  stalls
	// starved and served are the periods in which the process lacked processors, and in which it had plenty.
	starved, served periods

	// home has the voters of a lone adjudicator's site.
	home  []cluster.Process
	beats beats
	// confirmed says that another voter has not heard the adjudicator either, in this revision.
	confirmed bool
}

// peer is what has been heard from another member.
type peer struct {
	// boot is that of its process, and displaced that of the one before.
	boot, displaced cluster.Boot
	// namesake is when a ping under its name was first ignored, or 0.
	namesake time.Duration
	// last is its newest ping, by any route.
	last ping
	// heard is when a ping last arrived by any route.
	heard time.Duration
	// Its silence counts from silent, and that of the direct link from direct. Each is when the last ping came that way, or later if that announced a rest.
	silent, direct time.Duration
	pace           pace
	debt           debt
	// refused is when its machine last refused a connection.
	refused time.Duration
	// echo is the mono of the last direct ping, and echoAt when that arrived.
	echo, echoAt time.Duration
	clock        clock.Remote
	// echoed is when the last of our direct pings left that it has said it heard.
	echoed time.Duration
	// missedUs is when it last said, by a relay, that it hears us by no other way.
	missedUs time.Duration
	// rtt is the last round trip measured over the direct link.
	rtt time.Duration
	// latest are the last two. They show that a link has become slow seconds before rtt, which is the least of many, does.
	latest [2]time.Duration

	alive bool
	since time.Duration
	// wellSince is since when it has been alive, caught up and without a fault.
	wellSince time.Duration
	// diskTrouble is for how much of about the last diskMemory its disk has been slow, or in doubt, and diskTroubled when it last was.
	diskTrouble, diskTroubled time.Duration
	// announced paces the revisions that answer its pings, and reminded those that it is sent while it is silent.
	announced, reminded actor.Every
}

func (d *failureDetector) peer(id cluster.NodeID) *peer {
	p := d.peers[id]
	if p == nil {
		p = &peer{last: ping{status: &cluster.Status{}}, since: d.env.Now()}
		d.peers[id] = p
	}
	return p
}

// isNamesake reports whether a ping is from a second process under a member's name, such as a machine that has been replaced and is switched
// on. Only the one at the member's address hears this node. So one that does not, and is known to be the earlier, never displaces one that is heard.
func (d *failureDetector) isNamesake(from cluster.Process, m *ping, now time.Duration) bool {
	p := d.peer(from.Node)
	if p.boot == from.Boot || !p.heardWithin(deadAfter, now) {
		return false
	}
	if _, linked := m.status.Link(d.board.Self.Node); linked || m.echoBoot == d.board.Self.Boot {
		return false
	}
	behind := m.status.Revision != 0 && m.status.Revision < p.last.status.Revision
	if !behind && from.Boot != p.displaced {
		return false
	}
	// A node that has restarted on an old disk looks the same until our next ping has reached it.
	if p.namesake = cmp.Or(p.namesake, now); now > p.namesake+maxTrip && d.complain.Due(now, complainEvery) {
		d.env.Logger().Error("two processes have one node's name; stop the one that is not at that member's address", "peer", from.Node)
	}
	return true
}

// hear notes a ping, and returns its sender.
func (d *failureDetector) hear(from cluster.Process, m *ping, direct bool, now time.Duration) *peer {
	p := d.peer(from.Node)
	if p.boot != from.Boot {
		*p = peer{boot: from.Boot, displaced: p.boot, last: *m, rtt: p.rtt, since: now, wellSince: now, pace: pace{sparse: p.pace.sparse}}
	}
	p.heard = now
	d.hearBeat(from, now)
	rest := p.hearPace(m, direct, d.board.Self.Boot, now)
	if p.silent = max(p.silent, now); m.mono >= p.last.mono {
		whole := m.wholeStatus(p.last.status)
		p.last, p.silent, p.direct = *m, now+rest, min(p.direct, now+rest)
		p.last.status = whole
	}
	if us, known := m.status.Link(d.board.Self.Node); known && !us.Direct && !direct {
		p.missedUs = now
	}
	if direct {
		p.direct, p.echo, p.echoAt = now+rest, m.mono, now
		if m.echoBoot == d.board.Self.Boot {
			p.echoed = max(p.echoed, m.echo)
		}
		if rtt := now - m.echo - m.held; m.echoBoot == d.board.Self.Boot && m.held < maxHeld && rtt < maxTrip {
			p.clock.Add(now, max(rtt, time.Microsecond), m.mono)
			p.latest = [2]time.Duration{rtt, p.latest[0]}
		}
	}
	return p
}

// noticePause reports whether the core has not run for long, and keeps that time from counting against any peer.
func (d *failureDetector) noticePause(now time.Duration) (paused bool) {
	gap := now - d.ran
	if d.ran = now; gap > starvedAfter {
		d.starvedUntil = now + starveMemory
	}
	d.stalls.noteGap(gap, now)
	if gap < falseAlarm {
		d.ownGaps.note(gap, now)
	}
	if gap > ownPause {
		d.excuse(gap)
	} else if gap > stallGap {
		d.excuse(gap - wakeEvery)
	}
	if gap > max(ownPause, deadAfter-2*pingEvery) {
		d.inTouchSince = now
	}
	return gap > ownPause
}

// excuse makes up for a time in which this node was not listening, so that it does not wake up
// from a pause believing that everyone else is dead.
func (d *failureDetector) excuse(gap time.Duration) {
	for _, p := range d.peers {
		now := d.env.Now()
		if p.heard > p.refused { // A refusal is no silence.
			p.heard, p.silent = min(p.heard+gap, now), max(p.silent, min(p.silent+gap, now))
		}
		if p.direct != 0 {
			p.direct = max(p.direct, min(p.direct+gap, now))
		}
		if p.echoed != 0 {
			p.echoed = min(p.echoed+gap, now)
		}
	}
}

func (p *peer) heardWithin(d, now time.Duration) bool {
	return p.heard != 0 && now < p.silent+d && !p.gone(now)
}

// gone reports whether the process that was last heard has surely ended.
func (p *peer) gone(now time.Duration) bool { return p.refused > p.heard && now >= p.heard+goneAfter }

// unheard reports whether a peer has been silent for unheardAfter, and another confirms that, and
// none denies it.
func (d *failureDetector) unheard(id cluster.NodeID, now time.Duration) bool {
	if d.peer(id).heardWithin(unheardAfter, now) {
		return false
	}
	confirmed := false
	for i := range d.epoch.Members {
		if witness := d.peers[d.epoch.Members[i].ID]; witness != nil && !witness.pace.sparse && witness.heardWithin(quietAfter, now) {
			// Word that rests on sparse pings may be most of a second old.
			if link, hears := witness.hears(id, now); hears && !link.Sparse {
				return false
			} else if !hears {
				confirmed = true
			}
		}
	}
	return confirmed
}

// hears reports whether the peer has lately said that it hears a node over the direct link.
func (p *peer) hears(id cluster.NodeID, now time.Duration) (cluster.Link, bool) {
	link, ok := p.last.status.Link(id)
	return link, ok && link.Direct && p.heardWithin(quietAfter, now)
}

// missesUs reports whether our direct pings are being lost, or lately were. On a link that loses nearly all, what the peer
// says is no guide: one stray ping says for quietAfter that it hears us, and may itself have been nearly as long in coming.
func (p *peer) missesUs(now time.Duration) bool {
	overdue := p.echoed != 0 && now > max(p.echoed, p.pace.echoDue)+max(p.rtt, p.latest[0])+quietAfter
	return overdue || p.missedUs != 0 && now < p.missedUs+steadyAfter
}

// links returns how this node hears the others.
func (d *failureDetector) links(now time.Duration) []cluster.Link {
	d.surveyPeers(now)
	links := make([]cluster.Link, 0, len(d.epoch.Members))
	for i := range d.epoch.Members {
		id := d.epoch.Members[i].ID
		if p := d.peers[id]; p != nil && p.heardWithin(deadAfter, now) {
			link := cluster.Link{Node: id, Direct: p.direct != 0 && now < p.direct+quietAfter, Delivery: d.delivery(id), Sparse: p.pace.sparse}
			if estimate, ok := p.clock.Estimate(now); ok {
				p.rtt, link.RTT = estimate.RTT, estimate.RTT
			}
			if link.Direct || link.Lossy {
				via, _ := d.detour(id, now)
				link.Detour = via != ""
			}
			links = append(links, link)
		}
	}
	return links
}

func (d *failureDetector) delivery(to cluster.NodeID) cluster.Delivery {
	return (*d.board.Deliveries.Load())[to]
}

// describe returns this node's beliefs about the others, nearest first, after an empty place for itself.
func (d *failureDetector) describe(wall clock.Timestamp, now time.Duration) []cluster.Peer {
	self := d.board.Self.Node
	d.described = d.described[:0]
	for i := range d.epoch.Members {
		member := &d.epoch.Members[i]
		if member.ID == self {
			continue
		}
		p := d.peer(member.ID)
		described := cluster.Peer{
			Process: cluster.Process{Node: member.ID, Boot: p.boot}, Site: member.Site, Second: member.Second,
			Quiet: !p.heardWithin(quietAfter, now), RTT: p.rtt, Status: p.last.status,
		}
		if _, direct := p.hears(self, now); direct {
			described.Via, described.RTT = d.detour(member.ID, now)
		} else {
			described.Via, described.RTT = d.bypass(member.ID, now)
		}
		if offset, _, ok := p.wallOffset(wall, now); ok {
			described.Offset = offset
		}
		_, mutual := p.last.status.Link(self)
		// A node whose clock is not yet set can take no role, and so does not count.
		alive := mutual && p.heardWithin(deadAfter, now) && !d.unheard(member.ID, now) && p.last.steady != 0 && described.RTT != 0
		if alive != p.alive {
			p.alive, p.since = alive, now
			news := "lost touch with a node"
			if alive {
				news = "in touch with a node"
			}
			d.env.Logger().Info(news, "peer", member.ID)
		}
		described.Alive, described.Since = p.alive, p.since
		d.described = append(d.described, described)
	}
	site := d.epoch.SiteOf(self)
	distance := func(p *cluster.Peer) time.Duration {
		if p.Site == site && p.Via == "" {
			return 0
		}
		return cmp.Or(p.RTT, time.Hour)
	}
	// A Peer is too large to be swapped many times.
	order := make([]*cluster.Peer, len(d.described))
	for i := range order {
		order[i] = &d.described[i]
	}
	slices.SortStableFunc(order, func(a, b *cluster.Peer) int { return cmp.Compare(distance(a), distance(b)) })
	peers := make([]cluster.Peer, 1+len(order))
	for i, peer := range order {
		peers[1+i] = *peer
	}
	return peers
}
