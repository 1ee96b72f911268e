package control

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/storage/commitlog"
)

// Pings take half a second to give a node up, since they must tell a lost node from a cut link. A lone
// adjudicator is given up sooner, on the word of two voters. Those of its own site miss its heartbeats. Those
// of the other sites find its whole site quiet. A false alarm costs one hand-off, and no promise.

// heartbeats is a voter's watch over the adjudicator of its site.
type heartbeats struct {
	// from is whose they are, heard when the last came, and looked when the silence was last added to.
	from          cluster.Process
	heard, looked time.Duration
	// silence counts only the time in which this node was running, and could have heard one.
	silence time.Duration
	// ended says that its process is known to have ended.
	ended bool
	// longestGap is the longest silence that has lately proved harmless. It outlasts the adjudicator, since
	// it mostly tells how busy the machines are.
	longestGap time.Duration
	// silenced is the last one whose heartbeats were overdue, and silencedAt when it was heard before that.
	silenced    cluster.Process
	silencedAt  time.Duration
	send, decay actor.Every
}

// listen adds the time since it last looked to the silence, as far as this node was running.
func (b *heartbeats) listen(now time.Duration) {
	b.silence, b.looked = b.silence+min(now-b.looked, 2*heartbeatEvery), now
}

func (b *heartbeats) receive(from cluster.Process, now time.Duration) {
	if b.listen(now); from == b.from && b.silence < mostSilence {
		b.longestGap = max(b.longestGap, b.silence)
	}
	if from == b.silenced {
		b.silenced = cluster.Process{}
	}
	b.from, b.heard, b.looked, b.silence, b.ended = from, now, now, 0, false
}

// hearFrom notes a ping. If that is from an adjudicator whose silence was acted on, the alarm may have been false.
func (b *heartbeats) hearFrom(from cluster.Process, now time.Duration) {
	if from != b.silenced {
		return
	}
	if gap := now - b.silencedAt; gap < falseAlarm {
		b.longestGap = max(b.longestGap, min(gap, mostSilence))
	}
	b.silenced = cluster.Process{}
}

// noteEnded takes the word of a machine that has refused a connection. Its heartbeats need not be waited for.
func (b *heartbeats) noteEnded(node cluster.NodeID) { b.ended = b.ended || node == b.from.Node }

func (b *heartbeats) allowed() time.Duration {
	if b.ended {
		return 0
	}
	return min(max(2*b.longestGap, leastSilence), mostSilence)
}

func (b *heartbeats) overdue() bool { return b.silence >= b.allowed() }

// homeVoters returns the voters at a lone adjudicator's site, itself first.
func (c *Control) homeVoters() []cluster.Process {
	if len(c.epoch.Logs) != 1 {
		return nil
	}
	return c.epoch.Quorum(c.epoch.Logs[0].Voters).Home()
}

// tendHeartbeats sends heartbeats or listens for them, and returns how long it is until it must be called again.
func (c *Control) tendHeartbeats(now time.Duration) time.Duration {
	b := &c.heartbeats
	if b.decay.Due(now, gapHalfLife) {
		b.longestGap /= 2
	}
	switch place := slices.Index(c.home, c.board.Self); {
	case place == 0 && len(c.home) > 1:
		if b.send.Due(now, heartbeatEvery) {
			for _, neighbour := range c.home[1:] {
				c.env.Send(neighbour.Node, actor.Control, &heartbeat{})
			}
		}
		return b.send.Wait(now)
	case place > 0 && b.from == c.home[0]:
		wasOverdue := b.silenced == b.from && b.silencedAt == b.heard
		b.listen(now)
		if b.overdue() && !wasOverdue {
			b.silenced, b.silencedAt = b.from, b.heard
		}
		if b.overdue() && (!wasOverdue || c.phase == suspecting) {
			c.look = actor.Every{}
		}
		if left := b.allowed() - b.silence; left > 0 {
			return min(left, heartbeatEvery+heartbeatEvery/2)
		}
		return heartbeatEvery
	}
	b.from = cluster.Process{}
	return lookEvery
}

// suspects reports whether this node has the grounds to take a lone adjudicator for lost.
func (c *Control) suspects(view *cluster.View, now time.Duration) bool {
	if len(c.epoch.Logs) != 1 {
		return false
	}
	adjudicator := c.epoch.Logs[0].Adjudicator()
	home := c.epoch.SiteOf(adjudicator.Node)
	if home == view.Self().Site {
		return c.heartbeats.from == adjudicator && c.heartbeats.overdue()
	}
	silence := quietAfter
	if len(c.home) > 1 {
		silence = siteSilence
	}
	return !slices.ContainsFunc(c.epoch.Members, func(m cluster.Member) bool {
		return m.Site == home && c.peer(m.ID).heardWithin(silence, now)
	})
}

// voiceSuspicion asks the voters that could confirm it. At home that is the third. Elsewhere it is those
// of the third site, since this one's may all be behind the same cut.
func (c *Control) voiceSuspicion(view *cluster.View, now time.Duration) {
	log, site := &c.epoch.Logs[0], view.Self().Site
	home := c.epoch.SiteOf(log.Adjudicator().Node)
	for _, voter := range log.Voters[1:] {
		other := c.epoch.SiteOf(voter.Node)
		canConfirm := other != site && other != home
		if site == home {
			canConfirm = other == home && voter != c.board.Self
		}
		if canConfirm {
			c.env.Send(voter.Node, actor.Control, &suspicion{c.epoch.Revision})
		}
	}
	if home != site && c.council.hearsMajority(view) {
		_, roundTrip := c.stagger(view)
		c.seekLead(now, roundTrip)
	}
}

// weighSuspicion seals the log here if this node shares the suspicion. The report of that is its answer.
func (c *Control) weighSuspicion(from cluster.Process, now time.Duration) {
	c.tendHeartbeats(now)
	if now >= c.inTouchSince+holdOff && c.suspects(c.board.View.Load(), now) {
		c.env.Post(actor.CommitLog, &commitlog.Seal{Name: commitlog.Name{Epoch: c.epoch.Number}, Revision: c.epoch.Revision, Proposer: from.Node})
	}
}

// takeReport notes how far a node has a sealed log.
func (c *Control) takeReport(from cluster.Process, m *commitlog.Sealed) {
	if c.phase == suspecting && c.sealing == nil {
		c.env.Logger().Info("ending the epoch", "epoch", c.epoch.Number, "reason", "the adjudicator has fallen silent")
		var leaves cluster.Site
		if home := c.epoch.SiteOf(c.epoch.Logs[0].Adjudicator().Node); home != c.epoch.SiteOf(c.board.Self.Node) {
			leaves = home
		}
		c.confirmed = true
		c.sealing = c.newSealing(leaves, c.env.Now())
	}
	if c.sealing != nil {
		c.sealing.add(from, m)
		c.look = actor.Every{}
	}
}
