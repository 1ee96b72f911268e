package control

import (
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
)

// Two nodes ping each other every pingEvery if they share a site, or if either has a role. No commit waits for any other pair, and
// no decision rests on one. Such a pair is sparse: while nothing about it changes, each end rests between its pings.
//
// A ping announces the rest that follows it, and the receiver's time-outs begin when that is over. So the two ends need not agree
// on who has a role.

const (
	// sparsePingEvery is under maxHeld, so that each ping still measures a round trip.
	sparsePingEvery = 8 * pingEvery
	restLength      = sparsePingEvery - pingEvery
	// A wall clock that moves by clockStep against the monotonic one has been set.
	clockStep = 5 * time.Millisecond
)

// pingSchedule is what this node has told all others, and when.
type pingSchedule struct {
	round    actor.Every
	headline headline
	// wallAtZero is the wall clock less the monotonic one, when all were last told of it at once.
	wallAtZero clock.Timestamp
	links      linkNews
	// roles has the nodes that have one in rolesOf.
	roles   map[cluster.NodeID]bool
	rolesOf *cluster.Epoch
}

// headline is the part of a status that others route by. A change of it ends every rest.
type headline struct {
	revision                                          cluster.Revision
	ready, fenced, slowDisk, stuck, draining, closing bool
	complete                                          keys.Set
}

// pace is how this node and one peer ping each other.
type pace struct {
	sparse bool
	// contact is how the pair stood in the last round.
	contact contact
	// restsUntil is when this node's rest ends.
	restsUntil time.Duration
	// Because of either end's rests, no ping need be echoed that left before echoDue.
	echoDue time.Duration
	// acknowledged is when the ping left that the peer's last direct one has echoed, or 0.
	acknowledged time.Duration
	relist       actor.Every
}

// contact is what two nodes must tell each other promptly, so as to meet, or to find a way around a cut.
type contact struct {
	alive bool
	via   cluster.NodeID
	// These are for this end and for the other.
	direct, measured [2]bool
}

// surveyPeers begins the making of a view. It notes which pairs are sparse, and how near the other sites are.
func (d *failureDetector) surveyPeers(now time.Duration) {
	s, self := &d.pings, d.board.Self.Node
	if s.rolesOf != d.epoch {
		s.roles, s.rolesOf = map[cluster.NodeID]bool{}, d.epoch
		for _, m := range d.epoch.Members {
			s.roles[m.ID] = d.epoch.Names(func(p cluster.Process) bool { return p.Node == m.ID })
		}
	}
	d.nearestSite, d.hearsay = maxTrip, nil
	site, hasRole := d.epoch.SiteOf(self), d.hasRole()
	// heard is when each other site was last heard, in a pair that is not sparse.
	heard := map[cluster.Site]time.Duration{}
	for i := range d.epoch.Members {
		m := &d.epoch.Members[i]
		if m.Site == site {
			continue
		}
		p := d.peer(m.ID)
		if p.rtt != 0 {
			d.nearestSite = min(d.nearestSite, p.rtt)
		}
		if p.pace.sparse = !hasRole && !s.roles[m.ID]; !p.pace.sparse {
			// A rest ends when the peer learns of the role. The time-outs leave time for that, unless its link is very slow.
			woken := now + max(p.rtt-(quietAfter-2*pingEvery), 0)
			p.endRest(woken)
			p.pace.echoDue, heard[m.Site] = min(p.pace.echoDue, woken+pingEvery), max(heard[m.Site], p.heard)
		}
	}
	// If all who ping often have fallen silent in a site, it may be lost, or this node cut off. The rests that had begun there
	// then excuse nothing. A peer that lives is told that it is missed, and answers at once.
	for i := range d.epoch.Members {
		m := &d.epoch.Members[i]
		if last := heard[m.Site]; last != 0 && now >= last+quietAfter {
			if p := d.peer(m.ID); p.pace.sparse && p.heard <= last+pingEvery+lookEvery {
				p.endRest(max(last, p.heard))
			}
		}
	}
}

// endRest has the peer's silence count from a time, at the latest.
func (p *peer) endRest(at time.Duration) { p.silent, p.direct = min(p.silent, at), min(p.direct, at) }

func (d *failureDetector) hasRole() bool { return d.pings.roles[d.board.Self.Node] }

// hearPace notes what a ping says of the pair's pace, and returns the rest that it announces.
func (p *peer) hearPace(m *ping, direct bool, self cluster.Boot, now time.Duration) (rest time.Duration) {
	if direct {
		if p.pace.acknowledged = 0; m.echoBoot == self {
			p.pace.acknowledged = m.echo
		}
	}
	if !m.rests {
		return 0
	}
	p.pace.echoDue = max(p.pace.echoDue, now+sparsePingEvery)
	return restLength
}

func (d *failureDetector) sendPings(view *cluster.View, clocks clock.Source, now time.Duration) {
	s := &d.pings
	if !s.round.Due(now, pingEvery-lookEvery/4) {
		return
	}
	base := ping{mono: now, wall: clocks.Wall(), steady: d.board.Clock.Now(), detour: d.board.Clock.Detour(), status: view.Self().Status}
	news := s.noteNews(base.status, base.wall.Add(-d.env.Now()))
	hasRole := d.hasRole()
	s.links.note(base.status.Links, func(to cluster.NodeID) bool { return hasRole && s.roles[to] }, now)
	for i := 1; i < len(view.Peers); i++ {
		other := &view.Peers[i]
		p := d.peer(other.Node)
		if base.rests = p.pace.sparse; base.rests && !p.pace.noteContact(view.Self(), other) && now < p.pace.restsUntil && !news {
			continue
		}
		if p.pace.restsUntil = 0; base.rests {
			p.pace.restsUntil, p.pace.echoDue = now+restLength+lookEvery/2, now+sparsePingEvery
		}
		m := base
		if p.echoAt != 0 {
			m.echo, m.held, m.echoBoot = p.echo, now-p.echoAt, p.boot
		}
		// A peer that is lost may come back as a new process, which knows no link.
		if other.Alive && !p.pace.relist.Due(now, relistEvery) {
			m.status, m.partial = s.links.abridge(base.status, p.pace.acknowledged)
		}
		d.env.Send(other.Node, actor.Control, &m)
		if other.Via != "" {
			d.env.Send(other.Node, actor.Control, &relayedPing{base})
		}
	}
}

// noteNews reports whether all peers must be pinged in this round. If all clocks are set together, a node that had
// only the old readings of most others would fence itself.
func (s *pingSchedule) noteNews(status *cluster.Status, wallAtZero clock.Timestamp) bool {
	now := headline{status.Revision, status.Ready, status.Fenced, status.SlowDisk, status.Stuck, status.Draining, status.Closing, status.Store.Complete}
	if now == s.headline && wallAtZero.Sub(s.wallAtZero).Abs() < clockStep {
		return false
	}
	s.headline, s.wallAtZero = now, wallAtZero
	return true
}

// noteContact reports whether a pair stands otherwise than in the last round. Each change is worth one ping and no more:
// on busy machines all pairs change often, and more pings would make those busier.
func (p *pace) noteContact(self, other *cluster.Peer) bool {
	ours, _ := self.Status.Link(other.Node)
	theirs, _ := other.Status.Link(self.Node)
	last := p.contact
	p.contact = contact{other.Alive, other.Via, [2]bool{ours.Direct, theirs.Direct}, [2]bool{ours.RTT != 0, theirs.RTT != 0}}
	return p.contact != last
}
