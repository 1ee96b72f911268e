package control

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/storage/commitlog"
)

// Pings take half a second to give a node up, since they must tell a lost node from a cut link. A lone
// adjudicator is given up sooner, on the word of two voters. Those of its own site miss its beats. Those
// of the other sites find its whole site quiet. A false alarm costs one hand-off, and no promise.

// beats is a voter's watch over the adjudicator of its site.
type beats struct {
	// from is whose they are, heard when the last came, and looked when the silence was last added to.
	from          cluster.Process
	heard, looked time.Duration
	// silence counts only the time in which this node was running, and could have heard one.
	silence time.Duration
	// longestGap is the longest that has lately proved harmless. It outlasts the adjudicator, since
	// it mostly tells how busy the machines are.
	longestGap time.Duration
	// silenced is the last one whose beats were overdue, and silencedAt when it was heard before that.
	silenced    cluster.Process
	silencedAt  time.Duration
	send, decay actor.Every
}

func (b *beats) receive(from cluster.Process, now time.Duration) {
	if gap := now - b.heard; from == b.from && gap < mostSilence {
		b.longestGap = max(b.longestGap, gap)
	}
	if from == b.silenced {
		b.silenced = cluster.Process{}
	}
	b.from, b.heard, b.looked, b.silence = from, now, now, 0
}

// hearFrom notes a ping. If that is from an adjudicator whose silence was acted on, the alarm may have been false.
func (b *beats) hearFrom(from cluster.Process, now time.Duration) {
	if from != b.silenced {
		return
	}
	if gap := now - b.silencedAt; gap < falseAlarm {
		b.longestGap = max(b.longestGap, min(gap, mostSilence))
	}
	b.silenced = cluster.Process{}
}

func (b *beats) overdue() bool {
	return b.silence >= min(max(2*b.longestGap, leastSilence), mostSilence)
}

// homeVoters returns the voters at a lone adjudicator's site, itself first.
func (d *failureDetector) homeVoters() []cluster.Process {
	if len(d.epoch.Logs) != 1 {
		return nil
	}
	return d.epoch.Quorum(d.epoch.Logs[0].Voters).Home()
}

// tendBeats sends beats or listens for them, and returns how long it is until it must be called again.
func (c *Control) tendBeats(now time.Duration) time.Duration {
	b := &c.detector.beats
	if b.decay.Due(now, gapHalfLife) {
		b.longestGap /= 2
	}
	switch place := slices.Index(c.detector.home, c.board.Self); {
	case place == 0 && len(c.detector.home) > 1:
		if b.send.Due(now, beatEvery) {
			for _, mate := range c.detector.home[1:] {
				c.env.Send(mate.Node, actor.Control, &beat{})
			}
		}
		return b.send.Wait(now)
	case place > 0 && b.from == c.detector.home[0]:
		wasOverdue := b.overdue()
		b.silence, b.looked = b.silence+min(now-b.looked, 2*beatEvery), now
		if b.overdue() && !wasOverdue {
			b.silenced, b.silencedAt = b.from, b.heard
		}
		if b.overdue() && (!wasOverdue || c.proposer.phase == suspecting) {
			c.look = actor.Every{}
		}
		return beatEvery + beatEvery/2
	}
	b.from = cluster.Process{}
	return lookEvery
}

// suspects reports whether this node has the grounds to take a lone adjudicator for lost.
func (d *failureDetector) suspects(view *cluster.View, now time.Duration) bool {
	if len(d.epoch.Logs) != 1 {
		return false
	}
	adjudicator := d.epoch.Logs[0].Adjudicator()
	home := d.epoch.SiteOf(adjudicator.Node)
	if home == view.Self().Site {
		return d.beats.from == adjudicator && d.beats.overdue()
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

// weighSuspicion seals the log here if this node shares the suspicion. The report of that is its answer.
func (c *Control) weighSuspicion(from cluster.Process, now time.Duration) {
	c.tendBeats(now)
	if now >= c.detector.inTouchSince+holdOff && c.detector.suspects(c.board.View.Load(), now) {
		c.env.Post(actor.CommitLog, &commitlog.Seal{Name: commitlog.Name{Epoch: c.epoch.Number}, Revision: c.epoch.Revision, Proposer: from.Node})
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
	case peer.Process == d.beats.from:
		return d.beats.overdue()
	}
	return !d.peer(peer.Node).heardWithin(siteSilence, d.looked)
}
