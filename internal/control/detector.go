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
	ping  actor.Every
	// looked is when the view was last made, and ran when the core last ran.
	looked, ran time.Duration
	// inTouchSince is since when the node has been running, and hearing another site.
	inTouchSince time.Duration
	// starvedUntil is until when a pause of this node's own may be what makes its links seem to falter.
	starvedUntil time.Duration
	// ownGaps are the times for which the core has not run, and stalls the periods in which it was held up.
	ownGaps delays
	stalls  stalls

	// home has the voters of a lone adjudicator's site.
	home  []cluster.Process
	beats beats
	// confirmed says that another voter has not heard the adjudicator either, in this revision.
	confirmed bool
}

// peer is what has been heard from another member.
type peer struct {
	boot cluster.Boot
	// last is its newest ping, by any route.
	last ping
	// heard is when a ping last arrived by any route, and direct over the direct link.
	heard, direct time.Duration
	// accusedSince is since when its neighbours have found it late, and clearSince since when they have not. One is 0.
	accusedSince, clearSince time.Duration
	sluggish                 bool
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
	// diskTrustedFrom is when its disk will have been quick for long enough to take over from a slow one.
	diskTrustedFrom time.Duration
	announced       actor.Every
}

func (d *failureDetector) peer(id cluster.NodeID) *peer {
	p := d.peers[id]
	if p == nil {
		p = &peer{last: ping{status: &cluster.Status{}}, since: d.env.Now()}
		d.peers[id] = p
	}
	return p
}

// hear notes a ping, and returns its sender.
func (d *failureDetector) hear(from cluster.Process, m *ping, direct bool, now time.Duration) *peer {
	p := d.peer(from.Node)
	if p.boot != from.Boot {
		*p = peer{boot: from.Boot, last: *m, rtt: p.rtt, since: now, wellSince: now}
	}
	p.heard = now
	d.hearBeat(from, now)
	if m.mono >= p.last.mono {
		p.last = *m
	}
	if us, known := m.status.Link(d.board.Self.Node); known && !us.Direct && !direct {
		p.missedUs = now
	}
	if direct {
		p.direct, p.echo, p.echoAt = now, m.mono, now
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

func (d *failureDetector) sendPings(view *cluster.View, clocks clock.Source, now time.Duration) {
	if !d.ping.Due(now, pingEvery-lookEvery/4) {
		return
	}
	base := ping{mono: now, wall: clocks.Wall(), steady: d.board.Clock.Now(), status: view.Self().Status}
	for _, other := range view.Peers[1:] {
		p, m := d.peer(other.Node), base
		if p.echoAt != 0 {
			m.echo, m.held, m.echoBoot = p.echo, now-p.echoAt, p.boot
		}
		d.env.Send(other.Node, actor.Control, &m)
		if other.Via != "" {
			d.env.Send(other.Node, actor.Control, &relayedPing{base})
		}
	}
}

// noticePause reports whether the core has not run for long, and keeps that time from counting against any peer.
func (d *failureDetector) noticePause(now time.Duration) (paused bool) {
	gap := now - d.ran
	if d.ran = now; gap > starvedAfter {
		d.starvedUntil = now + starveMemory
	}
	d.stalls.note(gap > stallGap, gap > hiccupGap, now)
	if gap < falseAlarm {
		d.ownGaps.note(gap, now)
	}
	if gap > ownPause {
		d.excuse(gap)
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
		if p.heard != 0 {
			p.heard = min(p.heard+gap, now)
		}
		if p.direct != 0 {
			p.direct = min(p.direct+gap, now)
		}
		if p.echoed != 0 {
			p.echoed = min(p.echoed+gap, now)
		}
	}
}

func (p *peer) heardWithin(d, now time.Duration) bool {
	return p.heard != 0 && now < p.heard+d && !p.gone(now)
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
		if witness := d.peers[d.epoch.Members[i].ID]; witness != nil && witness.heardWithin(quietAfter, now) {
			if _, hears := witness.hears(id, now); hears {
				return false
			}
			confirmed = true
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
	overdue := p.echoed != 0 && now > p.echoed+max(p.rtt, p.latest[0])+quietAfter
	return overdue || p.missedUs != 0 && now < p.missedUs+steadyAfter
}

// links returns how this node hears the others.
func (d *failureDetector) links(now time.Duration) []cluster.Link {
	links := make([]cluster.Link, 0, len(d.epoch.Members))
	for i := range d.epoch.Members {
		id := d.epoch.Members[i].ID
		if p := d.peers[id]; p != nil && p.heardWithin(deadAfter, now) {
			link := cluster.Link{Node: id, Direct: p.direct != 0 && now < p.direct+quietAfter, Delivery: d.delivery(id)}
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
	peers := make([]cluster.Peer, 1, len(d.epoch.Members)+1)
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
		peers = append(peers, described)
	}
	site := d.epoch.SiteOf(self)
	distance := func(p cluster.Peer) time.Duration {
		if p.Site == site && p.Via == "" {
			return 0
		}
		return cmp.Or(p.RTT, time.Hour)
	}
	slices.SortStableFunc(peers[1:], func(a, b cluster.Peer) int { return cmp.Compare(distance(a), distance(b)) })
	return peers
}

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
	for i := range d.epoch.Members {
		id := d.epoch.Members[i].ID
		if p := d.peers[id]; p != nil && d.avoidsLink(id, to) {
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
	if lossy || direct > detourGain {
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
	for i := range d.epoch.Members {
		id := d.epoch.Members[i].ID
		p := d.peers[id]
		if p == nil || id == to || aroundLink && !d.avoidsLink(id, to) {
			continue
		}
		_, first := p.hears(d.board.Self.Node, now)
		link, second := target.hears(id, now)
		if !target.heardWithin(quietAfter, now) {
			link, second = p.hears(to, now) // We cannot tell whom it hears, so guess that links work both ways.
		}
		// Among relays that are about as good, keep to the first, since a change reorders messages.
		if total := p.rtt + link.RTT; first && second && p.rtt != 0 && link.RTT != 0 && (via == "" || total < rtt-10*time.Millisecond) {
			via, rtt = id, total
		}
	}
	if via == "" {
		return "", target.rtt
	}
	return via, rtt
}

// avoidsLink reports whether a relay leads around a bad link. One at either end's site would use that same link.
func (d *failureDetector) avoidsLink(via, to cluster.NodeID) bool {
	site := d.epoch.SiteOf(via)
	if site == d.epoch.SiteOf(d.board.Self.Node) || site == d.epoch.SiteOf(to) {
		return false
	}
	onward, _ := d.peer(via).last.status.Link(to)
	return !d.delivery(via).Lossy && !onward.Lossy
}
