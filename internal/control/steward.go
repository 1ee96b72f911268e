package control

import (
	"slices"
	"time"

	"tidewater/internal/cluster"
)

const (
	// A node that has just started, woken or been cut off sees only part of the cluster, and would
	// take the rest for dead. It leaves the epoch alone for this long.
	holdOff = 1200 * time.Millisecond
	// Each member of the council gives those before it this long to act, if they are alive.
	turnLength = 1500 * time.Millisecond
	// A site's nodes are lost, or heard again, within newsSpread of each other. To act on the first of
	// them would pause everyone, only to hand its role to one that is about to follow it. So while
	// commits go on, an epoch lasts until there has been no such news for that long, or for maxNews.
	// After a loss it lasts longer, so that clients who needed that node do not sit out a second pause.
	newsSpread = 3 * pingEvery
	afterLoss  = time.Second
	maxNews    = 2 * time.Second
	// If no frontier has moved for this long, for no reason that is known, a new epoch is tried.
	stallLimit = 8 * time.Second
	// A gap of leap between two epochs may not have been real time: all clocks may have been set ahead.
	leap = time.Minute
	// maxPast bounds the epochs that are remembered for the change feed's sake alone.
	maxPast = 1000
)

// steward is what a member of the council notes as it watches over one epoch, to tell when that must end.
type steward struct {
	// began is when this node learned of the epoch.
	began time.Duration
	// wantedSince is since when a new epoch has been called for, or 0, and reason the first reason.
	wantedSince time.Duration
	reason      string
	sealing     *sealing
	// betterSince is since when another site has been a better home for the adjudicators, or 0.
	betterSince time.Duration
	// highest is the highest frontier that any node has reported, and moved when it last rose.
	moved   time.Duration
	highest int64
}

// govern ends the epoch and proposes the next, if that is called for and this node's to do.
func (c *Control) govern(view *cluster.View, now time.Duration) {
	s := c.council
	if s == nil {
		return
	}
	can, mustRecover := s.canDecide(view)
	if s.raft == nil && mustRecover && can && c.mayFound(view) {
		c.recoverSeat(now)
	}
	if !can || s.raft == nil || view.Trouble == cluster.CutOff || !view.Self().Alive || now < c.inTouchSince+holdOff && c.epoch.Number > 0 {
		c.wantedSince, c.moved = 0, now
		return
	}
	c.standBy(view, now)
	next, reason := c.plan(view, now, c.sealing != nil)
	if reason == "" {
		reason = c.otherReason(view, now)
	}
	if next == nil || reason == "" {
		c.wantedSince = 0
		return
	}
	if c.wantedSince == 0 {
		c.wantedSince, c.reason = now, reason
	}
	if now < c.wantedSince+maxNews && inFlux(view, now) && c.canWait(view, next) || c.sealing == nil && !s.hearsMajority(view) {
		return
	}
	turn, roundTrip := c.turn(view)
	if !s.leads() && !s.urged && (now < c.wantedSince+turn || s.anotherActs(view, now)) {
		return
	}
	if c.sealing == nil {
		c.env.Logger().Info("ending the epoch", "epoch", c.epoch.Number, "reason", c.reason)
		c.sealing = newSealing(c.epoch, now)
	}
	c.seekLead(now, roundTrip)
	past, sealed := c.seal(view, now)
	if sealed && s.leads() && s.proposedIn != s.raft.BasicStatus().Term {
		if next, _ = c.plan(view, now, true); next != nil {
			c.env.Logger().Info("the logs are sealed", "epoch", c.epoch.Number, "after", (now - c.sealing.began).Round(time.Millisecond))
			s.propose(c.succeed(next, past, view))
		}
	}
}

// standBy has the council's second member elected as soon as the first is overdue. That does no harm
// if the first comes back, and otherwise takes two round trips out of the pause.
func (c *Control) standBy(view *cluster.View, now time.Duration) {
	s := c.council
	if s.self == 2 && s.campaigned == 0 && !s.anotherActs(view, now) && s.hearsMajority(view) &&
		!c.peer(s.members[0].Node).heardWithin(quietAfter+pingEvery, now) {
		_, roundTrip := c.turn(view)
		c.seekLead(now, roundTrip)
	}
}

// inFlux reports whether a peer has just been lost or found, or may be about to be lost.
func inFlux(view *cluster.View, now time.Duration) bool {
	return slices.ContainsFunc(view.Peers[1:], func(p cluster.Peer) bool {
		return p.Alive && p.Quiet || now < p.Since+newsSpread || !p.Alive && !p.Status.Closing && now < p.Since+afterLoss
	})
}

// canWait reports whether commits go on without the next epoch: every log keeps its adjudicator, is
// not sealed, and has a follower that is well.
func (c *Control) canWait(view *cluster.View, next *cluster.Epoch) bool {
	well := func(p cluster.Process) bool { return view.Running(p) && !view.Peer(p.Node).Status.SlowDisk }
	sealed := func(p cluster.Peer) bool { return p.Status.Epoch == c.epoch.Number && p.Status.Sealed }
	return c.sealing == nil && !slices.ContainsFunc(view.Peers, sealed) &&
		slices.EqualFunc(c.epoch.Logs, next.Logs, func(old, planned cluster.Log) bool {
			return old.Adjudicator() == planned.Adjudicator() && slices.ContainsFunc(old.Voters[1:], well)
		})
}

// mayFound reports false in epoch 0 until every node of the cluster file is in touch. A node with an
// empty disk cannot tell a new cluster from one that it has forgotten, but any of the others can.
func (c *Control) mayFound(view *cluster.View) bool {
	return c.epoch.Number > 0 || !slices.ContainsFunc(view.Peers, func(p cluster.Peer) bool {
		return !p.Alive || p.Status.Epoch > 0 || p.Status.Store.Frontier > 0 ||
			len(p.Status.Links) < len(view.Peers)-1 || slices.ContainsFunc(p.Status.Links, func(l cluster.Link) bool { return l.RTT == 0 })
	})
}

// turn returns how long this member waits for those before it, and its round trip to a majority.
func (c *Control) turn(view *cluster.View) (wait, roundTrip time.Duration) {
	var trips []time.Duration
	for i, member := range c.council.members {
		// If this member has had to recover its seat, the others are about to recover theirs.
		peer := view.Peer(member.Node)
		if !peer.Alive || !peer.Status.Seated && view.Running(c.council.members[c.council.self-1]) {
			continue
		}
		trips = append(trips, peer.RTT)
		if uint64(i+1) < c.council.self && (!peer.Status.SlowDisk || view.Self().Status.SlowDisk) && peer.RTT < farRoundTrip {
			wait += turnLength
		}
	}
	slices.Sort(trips)
	if len(trips) > 0 {
		roundTrip = trips[min(len(c.council.members)/2, len(trips)-1)]
	}
	if view.Self().Status.SlowDisk {
		wait += turnLength
	}
	return wait, roundTrip
}

// otherReason returns why the epoch must end although its placement is right, or "".
func (c *Control) otherReason(view *cluster.View, now time.Duration) string {
	for i := range view.Peers {
		peer := &view.Peers[i]
		if peer.Alive && peer.Status.Epoch == c.epoch.Number && peer.Status.Sealed || c.sealing != nil {
			return "a log was sealed"
		}
		if frontier := int64(peer.Status.Store.Frontier); peer.Alive && frontier > c.highest {
			c.highest, c.moved = frontier, now
		}
	}
	if now > c.moved+stallLimit {
		return "commits had stalled"
	}
	return ""
}

// succeed completes a planned epoch, as the successor of this one.
func (c *Control) succeed(next *cluster.Epoch, past cluster.Past, view *cluster.View) *cluster.Epoch {
	next.Cluster, next.Number, next.Reason = c.epoch.Cluster, c.epoch.Number+1, c.reason
	if c.epoch.Number == 0 {
		next.Cluster = c.env.Rand().Uint64() | 1
		return next
	}
	next.Start, next.Past = past.Cut, append(slices.Clone(c.epoch.Past), past)
	now := c.board.Clock.Now()
	for _, member := range c.epoch.Members {
		now = max(now, c.peer(member.ID).last.steady)
	}
	next.Resumed = c.epoch.Resumed
	if now.Sub(past.Cut) > leap {
		next.Resumed = now
	}
	for flushed := view.Flushed(); len(next.Past) > 1 && next.Past[0].Cut <= flushed &&
		(len(next.Past) > maxPast || next.Age(next.Past[0].Cut, past.Cut) > c.settings.HistoryAge); {
		next.Past = next.Past[1:]
	}
	return next
}
