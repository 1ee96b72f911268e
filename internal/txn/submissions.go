package txn

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/cacheline"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/frontier"
	"tidewater/internal/transport"
)

// submissions is the part of the gateway's core that sees requests through to their fate.
//
// A request goes to one coordinator in one epoch. Its commit comes back through the frontier, and is
// acknowledged only then. If the frontier passes the epoch's cut without it, it is void [R6].
type submissions struct {
	// streams has one to each of the epoch's adjudicators.
	streams []*transport.Stream
	owners  *cluster.Owners
	// published is owners, for sessions.
	published atomic.Pointer[cluster.Owners]
	// pending[i] is request firstID+i, or nil once that is settled.
	pending []*submitCall
	firstID uint64
	// voided are settled requests whose sessions have yet to be woken, oldest first.
	voided []voidedCall
	early  actor.Early
	hedging
}

// coordinator is an adjudicator in an epoch. The zero value is none.
type coordinator struct {
	epoch cluster.EpochNumber
	log   cluster.LogID
}

type submitCall struct {
	adjudicator.Request
	parker Parker
	// after is that of Step.
	after time.Duration
	// The coordinator is the Request's own choice, unless the request needs the wait queue, which is atHome.
	atHome      bool
	coordinator coordinator
	size        int
	// weight is what it has taken of the gateway's room for large requests.
	weight                      int
	submitted, deadline, maxLag time.Duration
	// sent is false if it is waiting for the frontier to reach the newest epoch.
	sent bool

	// preloadedAt is the adjudicator that has its Preload.
	preloadedAt cluster.Process

	// aheadUntil, if not 0, is the highest of the copies that were sent ahead.
	aheadUntil clock.Timestamp

	// One of these three is set when it is settled.
	commit  *commitlog.Commit
	verdict adjudicator.Verdict
	err     error
}

type voidedCall struct {
	parker Parker
	due    time.Duration
}

func (g *Gateway) connect() {
	g.streams, g.owners = nil, g.epoch.Owners()
	g.published.Store(g.owners)
	for i := range g.epoch.Logs {
		g.streams = append(g.streams, transport.NewStream(g.env, g.epoch.Number, actor.Gateway, g.epoch.Logs[i].Adjudicator(), actor.Adjudicator))
	}
}

func (g *Gateway) submit(call *submitCall) {
	if call.atHome && !call.Reserved && g.env.Now() < g.sendLocksFrom {
		g.heldBack = append(g.heldBack, call)
		return
	}
	call.ID, call.submitted = g.firstID+uint64(len(g.pending)), g.env.Now()
	call.aheadUntil = 0
	call.verdict, call.sent = adjudicator.Verdict{}, g.maySend(call)
	g.pending = append(g.pending, call)
	g.inFlight.Add(1)
	g.inFlightBytes.Add(int64(call.size))
	if !call.sent {
		// It counts as submitted to the older of the two, and so is void once they agree.
		call.coordinator = coordinator{epoch: min(g.following, g.epoch.Number)}
		return
	}
	call.coordinator = coordinator{g.epoch.Number, g.chooseCoordinator(call)}
	rtt := g.board.View.Load().Peer(g.streams[call.coordinator.log].Peer().Node).RTT
	// The coordinator gives up before the gateway does, so that a long wait ends in a verdict, not in doubt.
	call.Timeout = max(call.deadline-call.submitted-rtt-verdictSlack, 0)
	if call.preloadedAt != g.streams[call.coordinator.log].Peer() {
		call.Preload = transport.PreloadID{}
	}
	adjudicator.Submit(g.streams[call.coordinator.log], &call.Request)
}

// maySend reports whether the newest epoch's adjudicators could check a request. Until the frontier is in that epoch,
// they can only with what they have inherited.
func (g *Gateway) maySend(call *submitCall) bool {
	if g.following+1 == g.epoch.Number {
		return g.epoch.Inherits() && call.portable()
	}
	return g.following == g.epoch.Number && len(g.streams) > 0
}

// chooseCoordinator sends what needs the wait queue to where that is.
func (g *Gateway) chooseCoordinator(call *submitCall) cluster.LogID {
	if call.atHome || call.Reserved {
		return g.epoch.Home
	}
	// Only home may write an unsplit table, and an attempt that was forwarded has not shown what it will write.
	if call.Aborted && len(g.epoch.Unsplit) > 0 {
		return g.epoch.Home
	}
	return call.Coordinator(g.owners)
}

// find returns a pending request, or nil if it has been settled.
func (g *Gateway) find(id uint64) *submitCall {
	if i := id - g.firstID; i < uint64(len(g.pending)) {
		return g.pending[i]
	}
	return nil
}

// take is find, and removes the request from those pending.
func (g *Gateway) take(id uint64) *submitCall {
	call := g.find(id)
	if call == nil {
		return nil
	}
	g.pending[id-g.firstID] = nil
	g.inFlight.Add(-1)
	g.inFlightBytes.Add(-int64(call.size))
	return call
}

// settleEach calls settle for each pending request, and takes out those for which it returns true.
func (g *Gateway) settleEach(settle func(*submitCall) bool) {
	for _, call := range g.pending {
		if call != nil && settle(call) {
			g.take(call.ID).parker.Unpark()
		}
	}
}

func (g *Gateway) receiveReplies(from cluster.Process, p *transport.Packet) {
	if p.Epoch > g.epoch.Number {
		g.early.Hold(from, p) // It answers a request that was sent ahead.
		return
	}
	i := slices.IndexFunc(g.streams, func(s *transport.Stream) bool { return s.Peer() == from })
	if i < 0 || p.Epoch != g.epoch.Number || p.To != g.board.Self.Boot {
		return
	}
	adjudicator.ReadReplies(g.streams[i].Receive(p), g.receiveVerdict, g.receiveLockReply)
}

func (g *Gateway) receiveVerdict(verdict *adjudicator.Verdict) {
	call := g.find(verdict.ID)
	if call == nil {
		return
	}
	if call.verdict = *verdict; g.isFinal(call) {
		g.take(call.ID).parker.Unpark()
	} else {
		g.withheld = append(g.withheld, call.ID)
	}
}

func (g *Gateway) advance(m *frontier.Advance) {
	for i := range m.Outcomes {
		if call := g.find(m.Outcomes[i].Request); call != nil {
			cacheline.Prefetch(call)
		}
	}
	commits := len(m.Outcomes)
	for i := range m.Outcomes {
		commit := &m.Outcomes[i]
		if call := g.take(commit.Request); call != nil {
			call.commit, call.verdict = commit, adjudicator.Verdict{}
			call.parker.Unpark()
		} else if answer := adjudicator.AsFresh(commit, m.Epoch); answer != nil {
			g.receiveFresh(answer)
			commits--
		}
	}
	g.Counters.Commits.Add(uint64(commits))
	if m.Skipped {
		g.settleEach(g.giveUp)
	}
	if m.Epoch > g.following {
		g.following = m.Epoch
		g.voidEarlier()
	}
	if m.Frontier > g.reached {
		g.notePace(g.env.Now())
	}
	g.releaseVerdicts(m.Frontier)
}

// voidEarlier settles the requests of epochs that the frontier has left behind.
func (g *Gateway) voidEarlier() {
	if g.following > g.epoch.Number {
		return // The epoch's record is on its way to this core, and will bring us back here.
	}
	frontier, now := g.frontier(), g.env.Now()
	oldest := now
	for _, call := range g.pending {
		if call != nil && call.coordinator.epoch < g.following {
			g.take(call.ID).verdict = adjudicator.Verdict{Ruling: adjudicator.TooOld, MinTS: max(frontier, 1)}
			g.Counters.Resubmitted.Add(1)
			oldest = min(oldest, call.submitted)
			g.voided = append(g.voided, voidedCall{call.parker, now + min((call.submitted-oldest)/restartSpeed, restartLimit)})
		}
	}
}

// wakeVoided wakes the sessions that are due, and returns how long it is until the next one is.
func (g *Gateway) wakeVoided(now time.Duration) time.Duration {
	for ; len(g.voided) > 0; g.voided = g.voided[1:] {
		if wait := g.voided[0].due - now; wait > 0 && !g.stopped {
			return max(wait, time.Millisecond)
		}
		g.voided[0].parker.Unpark()
	}
	g.voided = nil
	return sweepEvery
}

func (g *Gateway) expireSubmissions(view *cluster.View, now time.Duration) {
	hopeless := g.stopped || view.Trouble == cluster.CutOff && now > view.TroubleSince+doubtAfter
	g.settleEach(func(call *submitCall) bool {
		expired := hopeless || now > call.deadline || g.lagsBeyond(call.maxLag)
		return expired && g.giveUp(call)
	})
	settled := slices.IndexFunc(g.pending, func(call *submitCall) bool { return call != nil })
	if settled < 0 {
		settled = len(g.pending)
	}
	g.pending, g.firstID = g.pending[settled:], g.firstID+uint64(settled)
}

// giveUp settles a request whose fate has not been heard. It always reports true, for settleEach.
func (g *Gateway) giveUp(call *submitCall) bool {
	if call.Aborted && call.Program == nil {
		call.verdict = adjudicator.Verdict{Ruling: adjudicator.Conflict}
	} else if call.err = g.unavailable("commit"); call.sent {
		g.Counters.Unknown.Add(1)
		call.err = &pgerr.Error{
			Code:    pgerr.CompletionUnknown,
			Message: "the commit was submitted, and node " + string(g.board.Self.Node) + " cannot learn its fate",
			Detail:  pgerr.From(call.err).Message,
			Hint:    "Ask tidewater.outcome at any site if the transaction has a name, or repeat it if it is idempotent.",
		}
	}
	return true
}
