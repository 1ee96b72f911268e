package control

import (
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/control/seal"
	"tidewater/internal/storage/commitlog"
)

// phase is where a member of the council stands on the next revision.
//
//	watching ──→ waiting ──→ acting ──→ (the council decides, and the next proposer begins by watching)
//	    │                      ↑ │
//	    └──→ suspecting ───────┘ └─ if the adjudicators change, it seals the logs before it proposes
type phase uint8

const (
	// watching finds nothing to change, or is in no position to.
	watching phase = iota
	// waiting has found something, and lets the news settle and the members before it act.
	waiting
	// suspecting no longer hears the adjudicator, and has asked whether the other voters do.
	suspecting
	// acting seeks the council's lead, and proposes as soon as it has that and, if need be, the cut.
	acting
)

// proposer is a member of the council as it looks after one revision.
type proposer struct {
	// adopted is when this node learned of the revision.
	adopted time.Duration
	phase   phase
	// since is when a change was first called for.
	since time.Duration
	// sealing is nil until it has begun to end the epoch.
	sealing *sealing
	// askedBy is the last member to have asked whether this node hears the adjudicator. askedAt is when, or 0.
	askedBy cluster.NodeID
	askedAt time.Duration
}

// govern takes the next step towards another revision, if one is called for and this node's to bring about.
func (c *Control) govern(view *cluster.View, now time.Duration) {
	if !c.mayGovern(view, now) {
		c.proposer.phase, c.placement.moved = watching, now
		return
	}
	if self := view.Self(); self.Congested && c.council.standsAside(view, self) {
		c.proposer.phase, c.placement.moved, c.proposer.sealing = watching, now, nil // It hears too little to judge anybody.
		return
	}
	c.standForElection(view, now)
	change := c.wanted(view, now)
	if next := c.nextPhase(change, view, now); next != c.proposer.phase {
		if c.proposer.phase == watching || c.proposer.phase == suspecting {
			c.proposer.since = now
		}
		c.proposer.phase = next
	}
	switch c.proposer.phase {
	case suspecting:
		c.voiceSuspicion(view, now)
	case acting:
		c.act(change, view, now)
	}
}

// mayGovern reports whether this node has a vote in a council that can decide, and sees enough of the
// cluster to judge it. It begins to recover its seat if the council needs that.
func (c *Control) mayGovern(view *cluster.View, now time.Duration) bool {
	s := c.council
	if s == nil || c.yieldsToRival() {
		return false
	}
	s.chooseWitnesses(view, c.placement.abandoning(), c.detector.inTouchSince, now)
	// One that others ignore would draw the votes of the rest, and could never win.
	if isIgnored(view, c.board.Self.Node) {
		s.leaveSeat()
		return false
	}
	can, mustRecover := s.canDecide(view)
	if s.raft == nil && mustRecover && can && c.mayFound(view) && s.recoverSeat(c.placement.abandoning(), c.identity.forgotSeat(), now) {
		s.saving = true
		c.save(s.state, func() { s.saving = false })
	}
	if !can || s.raft == nil {
		return false
	}
	if view.Trouble == cluster.CutOff || !view.Self().Alive {
		return false
	}
	return now >= c.detector.inTouchSince+holdOff || c.epoch.Number == 0 || c.sawColdStart(view, now)
}

// wanted returns the change that is called for. It has no reason if there is none.
func (c *Control) wanted(view *cluster.View, now time.Duration) change {
	stalled := c.placement.stalled(view, now)
	if len(c.epoch.Logs) > 0 {
		c.placement.proven = c.placement.proven || now > max(c.placement.began, c.detector.peer(c.epoch.Logs[0].Adjudicator().Node).wellSince)+settleTime
	}
	if offer := c.council.standingOffer(); offer != nil {
		// It may have been acted on, so the logs cannot be kept.
		return c.plan(view, now, endEpoch).orBecause("a hand-off was left unfinished")
	}
	if c.proposer.sealing != nil && c.sealOverdue(view, now) {
		// What the seal lacks may be out of reach, and the logs can go on without it.
		return c.plan(view, now, keepLogs).orBecause("the logs could not be sealed")
	}
	planned := c.plan(view, now, asNeeded)
	if planned.ends && c.tradesSlowDisks(planned, view, now) {
		planned = c.plan(view, now, keepLogs)
	}
	switch {
	case planned.ends:
		ending := c.plan(view, now, endEpoch)
		ending.reason = planned.reason
		return ending
	case stalled:
		return c.plan(view, now, endEpoch).orBecause("commits had stalled")
	case c.proposer.sealing != nil || c.anySealed(view):
		return planned.orBecause("a log was sealed in vain")
	}
	return planned
}

func (c *Control) nextPhase(change change, view *cluster.View, now time.Duration) phase {
	turn, _ := c.turn(view)
	switch {
	case c.detector.confirmed && change.reason != "":
		return acting
	case turn == 0 && !change.ends && c.detector.suspects(view, now):
		return suspecting
	case change.reason == "":
		return watching
	case c.proposer.phase == acting && c.proposer.sealing != nil:
		return acting
	case !c.council.hearsMajority(view):
		return waiting
	}
	waited := time.Duration(0)
	if c.proposer.phase == waiting || c.proposer.phase == acting {
		waited = now - c.proposer.since
	}
	switch s := c.council; {
	case waited < maxNews && c.inFlux(view, now) && c.canWait(change, view):
		return waiting
	case s.leads() || s.urged:
		return acting
	case waited < turn || c.anotherActs(view, now):
		return waiting
	}
	return acting
}

func (c *Control) act(change change, view *cluster.View, now time.Duration) {
	_, roundTrip := c.turn(view)
	c.seekLead(now, roundTrip)
	if !change.ends {
		if c.council.mayPropose() {
			c.council.propose(c.revise(change, view))
		}
		return
	}
	if c.proposer.sealing == nil {
		c.env.Logger().Info("ending the epoch", "epoch", c.epoch.Number, "reason", change.reason)
		c.proposer.sealing = newSealing(c.epoch, now)
		c.warnGateways(change.next)
	}
	c.proposer.sealing.leaves = c.siteToLeave(view)
	c.endEpoch(change, view, now)
}

// endEpoch takes the step that the seal has come far enough for.
func (c *Control) endEpoch(change change, view *cluster.View, now time.Duration) {
	s, offer := c.council, c.council.standingOffer()
	verdict := c.seal(view, offer, now)
	past := cluster.Past{Number: c.epoch.Number, Founder: c.epoch.Founder, Start: c.epoch.Start, Cut: verdict.Cut, Holders: verdict.Holders}
	say := func(news string) {
		c.env.Logger().Info(news, "epoch", c.epoch.Number, "after", (now - c.proposer.sealing.began).Round(time.Millisecond))
	}
	successor := func() *cluster.Epoch {
		next := c.succeed(change, past, view)
		c.env.Post(actor.CommitLog, &commitlog.Proposed{Epoch: next})
		return next
	}
	switch {
	case verdict.Offer == seal.MayOffer && s.mayOffer(change.next):
		say("the next epoch is offered")
		s.offer(successor())
	case verdict.Offer == seal.Certain && s.offerAgreed:
		say("the offer is agreed, and its cut is durable")
		c.announce(offer)
	case verdict.Stage != seal.Sealed || !s.mayPropose():
	case verdict.Offer != seal.NoOffer:
		say("the logs are sealed at the offered cut")
		s.propose(offer)
	case offer != nil:
		say("the logs are sealed below the offered cut")
		s.propose(successor())
	default:
		say("the logs are sealed")
		s.propose(successor())
	}
}

// sealOverdue reports whether sealing has taken far too long, although every adjudicator could go on.
func (c *Control) sealOverdue(view *cluster.View, now time.Duration) bool {
	lost := func(l cluster.Log) bool { return !view.Running(l.Adjudicator()) }
	if c.epoch.Number == 0 || now <= c.proposer.sealing.began+sealLimit || slices.ContainsFunc(c.epoch.Logs, lost) {
		return false
	}
	return now > c.proposer.sealing.began+sealLimit+4*c.sealRoundTrip(view)
}

// sealRoundTrip returns the round trip to those whose answers a seal needs. That may be a slow site which the council can do without.
func (c *Control) sealRoundTrip(view *cluster.View) time.Duration {
	_, roundTrip := c.turn(view)
	isNear := func(peer *cluster.Peer) bool { return peer.RTT < farRoundTrip }
	needsFar := func(l cluster.Log) bool { return !sealable(view, &l, isNear) && sealable(view, &l, anyPeer) }
	if !slices.ContainsFunc(c.epoch.Logs, needsFar) {
		return roundTrip
	}
	for _, peer := range view.Peers {
		if peer.Alive {
			roundTrip = max(roundTrip, peer.RTT)
		}
	}
	return roundTrip
}

// standForElection has the council's next member elected as soon as those before it are overdue. That
// does no harm if they come back, and otherwise takes two round trips out of a pause.
func (c *Control) standForElection(view *cluster.View, now time.Duration) {
	s := c.council
	before := s.members[:s.self-1]
	heard := func(member cluster.Process) bool {
		return c.detector.peer(member.Node).heardWithin(quietAfter+pingEvery, now)
	}
	if len(before) == 0 || slices.ContainsFunc(before, heard) {
		return
	}
	if s.campaigned == 0 && !c.anotherActs(view, now) && s.hearsMajority(view) {
		_, roundTrip := c.turn(view)
		c.seekLead(now, roundTrip)
	}
}

// inFlux reports whether a peer has just been lost or found, or may be about to be lost. After a takeover
// that is so of the last adjudicator, which pings have yet to give up.
func (c *Control) inFlux(view *cluster.View, now time.Duration) bool {
	isNews := func(p cluster.Peer) bool { return p.Alive && p.Quiet || now < p.Since+newsSpread }
	return now < c.placement.began+quietAfter || slices.ContainsFunc(view.Peers[1:], isNews)
}

// canWait reports whether commits go on without a change.
func (c *Control) canWait(change change, view *cluster.View) bool {
	if change.ends || c.proposer.sealing != nil || c.anySealed(view) {
		return false
	}
	well := func(p cluster.Process) bool { return view.Running(p) && !view.Peer(p.Node).Status.SlowDisk }
	return !slices.ContainsFunc(c.epoch.Logs, func(l cluster.Log) bool { return !c.epoch.Quorum(l.Voters).Commits(well) })
}

func (c *Control) anySealed(view *cluster.View) bool {
	return slices.ContainsFunc(view.Peers, func(p cluster.Peer) bool {
		return p.Alive && p.Status.Revision == c.epoch.Revision && p.Status.Sealed
	})
}

// commitsAreSlow reports whether the quick voters of some log are not enough to make an entry durable.
func (c *common) commitsAreSlow(view *cluster.View) bool {
	quick := func(voter cluster.Process) bool { return view.Running(voter) && isQuick(view.Peer(voter.Node)) }
	return slices.ContainsFunc(c.epoch.Logs, func(l cluster.Log) bool { return !c.epoch.Quorum(l.Voters).Commits(quick) })
}

// mayFound reports false in epoch 0 until every node of the cluster file is in touch. A node with an
// empty disk cannot tell a new cluster from one that it has forgotten, but any of the others can.
func (c *Control) mayFound(view *cluster.View) bool {
	hasPast := func(p cluster.Peer) bool { return p.Status.Epoch > 0 || p.Status.Store.Frontier > 0 }
	return c.epoch.Number > 0 || allInTouch(view) && !slices.ContainsFunc(view.Peers, hasPast)
}

// turn returns how long this member waits for those before it, and its round trip to a majority.
func (c *Control) turn(view *cluster.View) (wait, roundTrip time.Duration) {
	s, slowDisk := c.council, view.Self().Status.SlowDisk
	// If this member has had to recover its seat, the others are about to recover theirs.
	recovered := !view.Running(s.members[s.self-1])
	var trips []time.Duration
	for i, member := range s.members {
		peer := view.Peer(member.Node)
		if !peer.Alive || !recovered && !peer.Status.Seated && !view.Running(member) {
			continue
		}
		trips = append(trips, peer.RTT)
		prompt := c.detector.isPrompt(member.Node) && peer.RTT < farRoundTrip
		if uint64(i+1) < s.self && prompt && !c.staysOut(view, peer) && (slowDisk || !peer.Status.SlowDisk) {
			wait += turnOf(peer)
		}
	}
	slices.Sort(trips)
	if len(trips) > 0 {
		roundTrip = trips[min(len(s.members)/2, len(trips)-1)]
	}
	if slowDisk {
		wait += turnLength
	}
	return min(wait, maxTurns*turnLength), roundTrip
}

// turnOf returns how long a member of the council is given to act.
func turnOf(member *cluster.Peer) time.Duration {
	switch {
	case member.Status.SlowDisk:
		return 2 * turnLength // It saves the revision, and then its term or its proposal, before anybody hears of it.
	case stutters(member):
		return lookEvery // It may be stopped again, just when it should give up its own roles.
	}
	return turnLength
}

// staysOut reports whether a member will not act, although it is within reach: it is congested, or has come
// back while this one was in touch, and holds off.
func (c *Control) staysOut(view *cluster.View, member *cluster.Peer) bool {
	if member.Congested && c.council.standsAside(view, member) {
		return true
	}
	return member.Since > c.detector.inTouchSince+holdOff && c.detector.looked < member.Since+holdOff
}

// revise completes a planned revision that keeps the logs.
func (c *Control) revise(change change, view *cluster.View) *cluster.Epoch {
	old, next := c.epoch, change.next
	next.Cluster, next.Number, next.Revision, next.Reason = old.Cluster, old.Number, old.Revision+1, change.reason
	next.Start, next.Checkpoint, next.Resumed, next.Past = old.Start, old.Checkpoint, old.Resumed, old.Past
	next.Format, next.Founder, next.Fled, next.FailOver = old.Format, old.Founder, old.Fled, old.FailOver
	next.Past, _ = placeHistory(view, next.Members, next.Past)
	if slices.ContainsFunc(next.Members, func(m cluster.Member) bool { return m.Leaving && !old.IsLeaving(m.ID) }) {
		// Its disk may be deleted once the others have flushed through this.
		next.Checkpoint = max(next.Checkpoint, c.highestFrontier(view))
	}
	for id := range next.Logs {
		was, log := &old.Logs[id], &next.Logs[id]
		former := was.VoterSets()
		if c.settled(was, view) {
			former = former[:1]
		}
		log.Former = slices.DeleteFunc(former, func(voters []cluster.Process) bool { return sameProcesses(voters, log.Voters) })
		for _, holder := range was.Holders {
			if next.Member(holder) != nil {
				log.Holders = appendNew(log.Holders, holder)
			}
		}
		if len(log.Former) > 0 || len(was.Former) > 0 {
			next.Checkpoint = max(next.Checkpoint, c.highestFrontier(view))
		}
	}
	return next
}

// settled reports whether a log's voters have taken the place of its former ones.
func (c *common) settled(log *cluster.Log, view *cluster.View) bool {
	status := view.Peer(log.Adjudicator().Node).Status
	return status.Revision == c.epoch.Revision && status.Settled
}

func (c *Control) highestFrontier(view *cluster.View) (highest clock.Timestamp) {
	for _, peer := range view.Peers {
		if peer.Alive && peer.Status.Epoch == c.epoch.Number {
			highest = max(highest, peer.Status.Store.Frontier)
		}
	}
	return highest
}

func sameProcesses(a, b []cluster.Process) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(p cluster.Process) bool { return !slices.Contains(b, p) })
}

// succeed completes a planned epoch, as the successor of this one.
func (c *Control) succeed(change change, past cluster.Past, view *cluster.View) *cluster.Epoch {
	next := change.next
	next.Cluster, next.Number, next.Revision, next.Reason = c.epoch.Cluster, c.epoch.Number+1, c.epoch.Revision+1, change.reason
	next.Founder = c.board.Self.Boot
	if c.epoch.Number == 0 {
		next.Cluster = c.env.Rand().Uint64() | 1
		return next
	}
	next.Start, next.Checkpoint, next.Past = past.Cut, past.Cut, append(slices.Clone(c.epoch.Past), past)
	now := c.board.Clock.Now()
	for _, member := range c.epoch.Members {
		now = max(now, c.detector.peer(member.ID).last.steady)
	}
	next.Resumed = c.epoch.Resumed
	if now.Sub(past.Cut) > leap {
		next.Resumed = now
	}
	next.Past, _ = placeHistory(view, next.Members, c.remembered(next.Past, view))
	return next
}
