package txn

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/prefetch"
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
	// calls writes those of the stream to the home adjudicator.
	calls adjudicator.CallEncoder
	// pending[i] is request firstID+i, or nil once that is settled.
	pending []*submitCall
	firstID uint64
	// Before reviewAt no pending request can be due for anything, so the sweep need not touch each.
	reviewAt time.Duration
	// voided are settled requests whose sessions have yet to be woken, oldest first.
	voided  []voidedCall
	answers answerKey
	// unshown has the answers of reads that the frontier has yet to reach.
	unshown []heldAnswers
	// early has packets from an epoch that is about to be heard of. A successor answers at once the reads that were sent ahead.
	early actor.Early
	wide  wideWindow
	hedging
}

const (
	// verdictSlack is the part of a statement's time that is kept for a verdict to come back.
	verdictSlack = time.Second
	// A node that has been cut off for doubtAfter stops hoping to learn its requests' fates.
	doubtAfter = 2 * time.Second
	// Void requests start over in the order in which they came, replaySpeed times as fast, and all
	// within replayLimit. Woken together they would share the processors, and the oldest would end last.
	replaySpeed, replayLimit = 2, 150 * time.Millisecond
)

// coordinator is an adjudicator in an epoch. The zero value is none.
type coordinator struct {
	epoch cluster.EpochNumber
	log   cluster.LogID
}

// A submitCall is a request from its submission to its fate. Its record, and the first fields of its Request, are all that a call needs.
type submitCall struct {
	record
	adjudicator.Request
	submission
}

// record is what the core follows a request by. A node has thousands, which have left the processor's cache by the time of their answers.
type record struct {
	// template and arguments are set if it is a call.
	template  *adjudicator.Template
	arguments []byte
	parker    Parker
	// onlyReads says that the call can write nothing, and so may be given up at any time.
	onlyReads bool
	// sent is false if it is waiting for the frontier to reach the newest epoch.
	sent bool
	// The coordinator is the owner of bucket, unless the request needs the wait queue, which is atHome.
	atHome                           bool
	bucket                           keys.Bucket
	coordinator                      coordinator
	size                             int
	submitted, deadline, due, maxLag time.Duration
	// lineEnd, if not 0, is when it stops waiting for others' turns.
	lineEnd time.Duration
	lockedCommit
	width
	// aheadUntil, if not 0, is that of the last copy that was sent ahead.
	aheadUntil clock.Timestamp

	// One of these three is set when it is settled.
	commit  *commitlog.Commit
	verdict adjudicator.Verdict
	err     error
}

// prefetch asks for what a call needs of it.
func (call *submitCall) prefetch() {
	if call != nil {
		prefetch.FieldsToWrite(call, &call.ClockRead)
	}
}

type voidedCall struct {
	parker Parker
	due    time.Duration
}

func (g *Gateway) connect() {
	g.streams, g.owners, g.calls = nil, g.epoch.Owners(), adjudicator.CallEncoder{}
	g.answers.told = make([]bool, len(g.epoch.Logs))
	for i := range g.epoch.Logs {
		g.streams = append(g.streams, transport.NewStream(g.env, g.epoch, actor.Gateway, g.epoch.Logs[i].Adjudicator(), actor.Adjudicator))
	}
}

func (g *Gateway) submit(call *submitCall) {
	if call.atHome && !call.Reserved && g.env.Now() < g.sendLocksFrom {
		g.heldBack = append(g.heldBack, call)
	} else if call.wideBytes > 0 {
		g.wide.enqueue(call, g.env.Now())
	} else {
		g.send(call)
	}
}

func (g *Gateway) send(call *submitCall) {
	call.ID, call.submitted = g.firstID+uint64(len(g.pending)), g.env.Now()
	call.aheadUntil = 0
	call.verdict, call.sent = adjudicator.Verdict{}, g.following == g.epoch.Number && len(g.streams) > 0
	g.pending, g.reviewAt = append(g.pending, call), min(g.reviewAt, call.reviewAt())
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
	left := call.deadline - call.submitted - rtt
	call.Timeout = max(left-verdictSlack, left/4, 0)
	if call.lineEnd != 0 {
		call.Timeout = min(call.Timeout, max(call.lineEnd-call.submitted, leastStep/4))
	}
	switch stream := g.streamForRequests(call.coordinator.log); {
	case call.isCall():
		g.Counters.Calls.Add(1)
		call.appendCall(&g.calls, &stream.Out, false)
	default:
		adjudicator.Submit(stream, &call.Request)
	}
}

// chooseCoordinator returns the owner of the request's hottest key, as far as that can be told. Schema
// changes all conflict with each other, so they stand in one line.
func (g *Gateway) chooseCoordinator(call *submitCall) cluster.LogID {
	// Only home may write a gathered table, and an attempt that cannot commit has not shown what its rerun will write.
	if call.atHome || call.Reserved || call.isCall() || call.Aborted && len(g.epoch.Gathered) > 0 {
		return g.epoch.Home
	}
	atHome := func(a adjudicator.Access) bool {
		return g.owners.Gathered(a.Key.Table()) || a.Op != 0 && a.Key.Table() == keys.SchemaTable
	}
	if len(g.streams) == 1 || slices.ContainsFunc(call.Accesses, atHome) ||
		slices.ContainsFunc(call.Spans, func(s adjudicator.SpanRead) bool { return g.owners.Gathered(s.Span.Table) }) {
		return g.epoch.Home
	}
	return g.owners.OfBucket(call.bucket)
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
	g.wide.release(call)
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
		g.early.Hold(from, p)
		return
	}
	i := slices.IndexFunc(g.streams, func(s *transport.Stream) bool { return s.Peer() == from })
	if i < 0 || p.Epoch != g.epoch.Number || p.To != g.board.Self.Boot {
		return
	}
	adjudicator.ReadReplies(g.epoch.ActiveFormat(), g.streams[i].Receive(p), g.receiveVerdict, g.receiveLockReply, g.receiveRenewal, g.receiveValve, g.receiveAnswers)
}

func (g *Gateway) receiveVerdict(verdict *adjudicator.Verdict) {
	call := g.find(verdict.ID)
	if call == nil {
		return
	}
	if verdict.Ruling == adjudicator.Waiting {
		call.noteWaiting()
		g.wide.release(call)
		g.reviewAt = 0
		return
	}
	if call.verdict = *verdict; g.isFinal(call) {
		g.take(call.ID).parker.Unpark()
	} else {
		g.withheld = append(g.withheld, call.ID)
	}
}

func (g *Gateway) advance(m *frontier.Advance) {
	commits := len(m.Outcomes)
	g.prefetchSettled(m.Outcomes)
	g.answers.decrypt(m.Outcomes)
	for _, commit := range m.Outcomes {
		if floor, isAnswer := adjudicator.FloorIn(commit, m.Epoch); isAnswer {
			g.receiveFloor(&floor)
			commits--
		} else {
			g.settleCommit(commit)
		}
	}
	g.showAnswers()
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

// settleCommit gives a commit to its request, unless that has been settled.
func (g *Gateway) settleCommit(commit *commitlog.Commit) {
	call := g.find(commit.Request)
	if call == nil {
		return
	}
	if call.counted {
		g.wide.Adapt(int(call.wideBytes), call.submitted, g.wide.Congested, g.env.Now())
	}
	g.take(call.ID)
	g.consider(commit, call.template, call.arguments, call.program())
	call.commit, call.verdict = commit, adjudicator.Verdict{}
	call.parker.Unpark()
}

// prefetchSettled asks for the records of some commits, and then for what those lead to, so that their cache misses overlap.
func (g *Gateway) prefetchSettled(commits []*commitlog.Commit) {
	for _, commit := range commits {
		g.find(commit.Request).prefetch()
	}
	for _, commit := range commits {
		if call := g.find(commit.Request); call != nil {
			if batched, is := call.parker.(*batchedCall); is {
				prefetch.Line(batched)
			}
		}
	}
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
			g.take(call.ID).verdict = adjudicator.Verdict{Ruling: adjudicator.TooOld, Floor: max(frontier, 1)}
			g.Counters.Resubmitted.Add(1)
			oldest = min(oldest, call.submitted)
			g.voided = append(g.voided, voidedCall{call.parker, now + min((call.submitted-oldest)/replaySpeed, replayLimit)})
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

// reviewAt returns when the sweep may first have to withdraw the request or give it up, unless the node is in trouble.
func (call *submitCall) reviewAt() time.Duration {
	if call.metLock || call.maxLag != 0 {
		return 0
	}
	if call.onlyReads && call.timeoutAt != 0 {
		return min(call.timeoutAt, call.deadline)
	}
	return min(call.deadline, call.due)
}

func (g *Gateway) expireSubmissions(view *cluster.View, now time.Duration) {
	hopeless := g.stopped || view.Trouble == cluster.CutOff && now > view.TroubleSince+doubtAfter
	// While the frontier moves, a read that has been cancelled is about to be answered anyway.
	if stalled := now > g.advanced+leastSilence; hopeless || stalled || now >= g.reviewAt {
		g.reviewAt = now + waitTimeout
		g.settleEach(func(call *submitCall) bool {
			g.withdrawIfDue(call, now)
			g.reviewAt = min(g.reviewAt, call.reviewAt())
			late := now > call.deadline || g.overdue(call.due, now)
			return call.givesUpRead(view, now) || (hopeless || late || g.lagsBeyond(call.maxLag)) && g.giveUp(call)
		})
	}
	settled := slices.IndexFunc(g.pending, func(call *submitCall) bool { return call != nil })
	if settled < 0 {
		settled = len(g.pending)
	}
	g.pending, g.firstID = g.pending[settled:], g.firstID+uint64(settled)
}

// giveUp settles a request whose fate has not been heard. It always reports true, for settleEach.
func (g *Gateway) giveUp(call *submitCall) bool {
	if call.onlyReads {
		return true // Its session reads again.
	}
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
