package control

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/storage/commitlog"
)

// Pings take half a second to give a node up, since they must tell a lost node from a cut link. A lone
// adjudicator is given up sooner, on the word of two voters. Those of its own site miss its beats. Those
// of the other sites find its whole site quiet. A false alarm costs one hand-off, and no promise.

// tendBeats sends beats and listens for them, and returns how long it is until it must be called again.
func (c *Control) tendBeats(now time.Duration) time.Duration {
	alarm, wait := c.detector.listenForBeats(now)
	// The third voter at home may miss the beats a little later than this one, so it is asked again soon.
	if alarm || c.proposer.phase == suspecting && c.detector.beats.overdue(theAdjudicator) && now >= c.detector.looked+beatEvery {
		c.look = actor.Every{}
	}
	if asked := c.proposer.askedAt; alarm && asked != 0 && now < asked+2*beatEvery {
		c.confirmSuspicion(now) // The next question may be a beat away.
	}
	return min(wait, c.detector.sendBeats(now))
}

// suspects reports whether this node has the grounds to take a lone adjudicator for lost.
func (d *failureDetector) suspects(view *cluster.View, now time.Duration) bool {
	if len(d.epoch.Logs) != 1 {
		return false
	}
	adjudicator := d.epoch.Logs[0].Adjudicator()
	home := d.epoch.SiteOf(adjudicator.Node)
	if home == view.Self().Site {
		return d.beats.overdue(theAdjudicator)
	} else if d.beats.overdue(allOfHome) {
		return true
	}
	silence := quietAfter
	if len(d.home) > 1 {
		silence = siteSilence
	}
	return !slices.ContainsFunc(d.epoch.Members, func(m cluster.Member) bool {
		return m.Site == home && d.peer(m.ID).heardWithin(silence, now)
	})
}

// voiceSuspicion asks the voters that could confirm it. At home that is the third. Elsewhere it is those
// of the third site, since this one's may all be behind the same cut.
func (c *Control) voiceSuspicion(view *cluster.View, now time.Duration) {
	log, site := &c.epoch.Logs[0], view.Self().Site
	home := c.epoch.SiteOf(log.Adjudicator().Node)
	for _, voter := range log.Voters[1:] {
		other := c.epoch.SiteOf(voter.Node)
		if home == site && other == site && voter != c.board.Self || home != site && other != site && other != home {
			c.env.Send(voter.Node, actor.Control, &suspicion{c.epoch.Revision})
		}
	}
	if home != site && c.council.hearsMajority(view) {
		_, roundTrip := c.turn(view)
		c.seekLead(now, roundTrip)
	}
}

// weighSuspicion takes another voter's question whether this one hears the adjudicator.
func (c *Control) weighSuspicion(from cluster.Process, now time.Duration) {
	c.tendBeats(now)
	c.proposer.askedBy, c.proposer.askedAt = from.Node, now
	c.confirmSuspicion(now)
}

// confirmSuspicion seals the log here if this node shares the suspicion. The report of that is its answer.
func (c *Control) confirmSuspicion(now time.Duration) {
	if now >= c.detector.inTouchSince+holdOff && c.detector.suspects(c.board.View.Load(), now) {
		c.env.Post(actor.CommitLog, &commitlog.Seal{Name: commitlog.Name{Epoch: c.epoch.Number}, Revision: c.epoch.Revision, Proposer: c.proposer.askedBy})
	}
}

// warnGateways tells them that the standby is about to take over, if that is the plan.
func (c *Control) warnGateways(next *cluster.Epoch) {
	if len(next.Logs) == 1 && next.Logs[0].Adjudicator() == c.epoch.Standby {
		for _, member := range c.epoch.Members {
			c.env.Send(member.ID, actor.Gateway, &adjudicator.Moving{Epoch: c.epoch.Number})
		}
	}
}

// takeReport notes how far a node has a sealed log.
func (c *Control) takeReport(from cluster.Process, m *commitlog.Sealed) {
	if c.proposer.phase == suspecting && c.proposer.sealing == nil {
		c.env.Logger().Info("ending the epoch", "epoch", c.epoch.Number, "reason", "the adjudicator has fallen silent")
		c.detector.confirmed, c.proposer.sealing = true, newSealing(c.epoch, c.env.Now())
	}
	if c.proposer.sealing != nil {
		c.proposer.sealing.add(from, m)
		c.look = actor.Every{}
	}
}

// lost reports whether a peer should be counted out of a hand-off, although it may not yet be given up.
func (d *failureDetector) lost(peer *cluster.Peer) bool {
	switch {
	case peer.Quiet:
		return true
	case !d.confirmed || peer.Node == d.board.Self.Node:
		return false
	case d.beats.of == theAdjudicator && peer.Process == d.beats.adjudicator:
		return d.beats.overdue(theAdjudicator)
	}
	return !d.isPrompt(peer.Node)
}

// isPrompt reports whether a node has been heard just now, as far as pings and beats can tell.
func (d *failureDetector) isPrompt(node cluster.NodeID) bool {
	if d.beats.overdue(allOfHome) && d.isAtHome(node) {
		return false
	}
	return d.peer(node).heardWithin(siteSilence, d.looked)
}
