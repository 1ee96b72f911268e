package txn

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/poison"
)

const (
	// An attempt that is too large to be run again can still have its deltas applied, if it has no more than maxDeltaRows rows.
	maxDeltaRows = 8192
	// slowestRate, in bytes a second, gives a large commit more than the usual timeout.
	slowestRate = 5 << 20
)

// request fills in the session's request from its attempt.
func (s *session) request(isolation Isolation, program []byte) *adjudicator.Request {
	if s.submitting == nil {
		s.submitting = &s.submitRoom
	}
	if s.place.age == 0 {
		s.place.age = s.at
	}
	call := s.submitting
	s.onlyCalled = false
	s.took = s.g.env.Now() - s.began
	*call = submitCall{submission: submission{checkedAt: isolation}, record: record{atHome: s.triesLocks || s.runner.needsHome}, Request: adjudicator.Request{
		Ticket: s.id, Age: s.place.age, Checked: s.at, Accesses: slices.Grow(call.Accesses[:0], len(s.rows)), Relies: s.relies, Program: program,
		Class: s.classOf(program),
		Start: s.ownStart(), ClockRead: s.clockRead, DrewAt: s.drewAt(), DrewUnderLocks: s.drew() && len(s.locks.rows) > 0,
	}}
	call.Tried, call.Locked = s.unaskedLocks()
	sendsDeltas := s.sendsDeltas(isolation, program)
	// The owner of its hottest key decides. The best guess at that is the one written last.
	newest := clock.Timestamp(-2)
	s.deltaBytes = 0
	order := s.writeOrder(new([2][smallAttempt]int32))
	for i := range s.rows {
		r := &s.rows[order.at(i)]
		if r.overflowed {
			continue
		}
		if !r.checked(isolation) {
			if r.peeked && program != nil {
				call.Accesses = append(call.Accesses, adjudicator.Access{Key: r.Key, Seen: true, Old: r.Value, Unchecked: true})
			}
			continue
		}
		access := adjudicator.Access{Key: r.Key, Op: r.op, New: r.written, Used: r.checkedColumns(isolation), Changed: r.wrote}
		if program != nil && (r.fetched || r.peeked) {
			access.Seen, access.Old = true, r.Value
		}
		if sendsDeltas && s.commutative(r) {
			access.Seen, access.Old, access.Delta = true, r.Value, r.delta
			s.deltaBytes += len(r.Value) + len(r.delta)
		}
		call.Accesses = append(call.Accesses, access)
		heat := r.Version
		if r.Key.Table() == keys.CatalogTable {
			heat = math.MaxInt64 // Schema changes all conflict, so they meet at one coordinator.
		} else if r.op == 0 {
			heat = -1
		}
		if heat > newest && r.Key.Table() != keys.SchemaTable {
			newest, call.bucket = heat, r.Key.Bucket()
		}
	}
	for _, read := range s.spans {
		if read.guarded || isolation == Serializable {
			call.Spans = append(call.Spans, read.request(program != nil))
		}
	}
	return &call.Request
}

// sendsDeltas reports whether the attempt's request has its adjudicator add to the newest values of the rows that it only adds to.
func (s *session) sendsDeltas(isolation Isolation, program []byte) bool {
	return s.mayCommute() && (program != nil || s.oneMessage && isolation == Serializable && s.smallEnoughForDeltas())
}

func (a *attempt) smallEnoughForDeltas() bool {
	return len(a.rows) <= maxDeltaRows && len(a.spans) <= smallAttempt && a.writeBytes+a.valueBytes <= maxDeltaRows<<11
}

// request returns what an adjudicator needs to check a read, and if rerun to make it again.
func (read *spanRead) request(rerun bool) adjudicator.SpanRead {
	request := adjudicator.SpanRead{Span: read.span, Used: read.use.columns(), Presence: read.presence}
	if read.skims != nil {
		request.Skipping, request.Filter = read.skipping(), read.filter
	}
	if read.kept != keptNothing {
		request.Filter, request.Rows = read.filter, read.rows
	}
	if !rerun || read.kept != keptRows {
		makeBare(&request)
	}
	return request
}

// submission is what a session keeps of a request from its first sending to its last.
type submission struct {
	// checkedAt is the level at which it is checked.
	checkedAt Isolation
	checks    catchUp
	// sentAt is when its pieces, if any, had committed.
	sentAt time.Duration
	staging
	diskClaim
	// paid and weight are what it counts for against its role's shares of the disks and of large commits.
	paid   int64
	weight int
}

// submit takes the session's request, which is ready or due, one step further.
func (s *session) submit(o outcome) outcome {
	call := s.submitting
	if o.kind == ready {
		if err := s.beginSubmission(call); err != nil {
			return failure(err)
		}
	}
	err := s.await(o.floor, false, true)
	if err == nil {
		err = cmp.Or(s.proceed(0), s.checkAge())
	}
	if err == nil && call.stagesSince != 0 {
		err = s.stageIfDue(call)
	}
	if err == nil && o.floor != 0 {
		err = s.checkAgain(&call.Request, &call.checks)
	}
	switch {
	case err == errSnapshotLost && s.oneMessage:
		return outcome{kind: void}
	case err != nil:
		return failure(err)
	case s.locks.waited > 0 && s.oneMessage && s.deadline()-s.g.env.Now() < leastStep:
		return s.tooLateToSubmit()
	}
	call.parker, call.Reserved, call.size, call.maxLag = s.parker, s.locks.asked, s.sizeOf(call), s.opts.MaxLag
	call.width = s.widthOf(s.bytesSent(call), s.class())
	call.deadline = s.deadline() + time.Duration(call.size)*time.Second/slowestRate
	if call.due = s.due(); call.weight > 0 {
		call.due = call.deadline // It may hold up the frontier itself, which is no stall.
	}
	s.awaitFate(call)
	return s.afterFate(call)
}

// beginSubmission waits until there is room for the request.
func (s *session) beginSubmission(call *submitCall) (err error) {
	call.checks = catchUp{pinned: call.Checked}
	s.g.limitBrought(&call.Request)
	if call.paid, err = s.payForDisk(call.Program != nil); err != nil {
		call.paid = 0
		return err
	}
	if err := s.announce(call); err != nil {
		return err
	}
	if err := s.setAsideForStage(call); err != nil {
		return err
	}
	if call.weight, err = s.makeWay(); err == nil {
		err = s.reserveDisk(call)
	}
	call.sentAt = s.g.env.Now()
	return err
}

// endSubmission gives back what a request has taken.
func (s *session) endSubmission(o outcome) {
	call := s.submitting
	if call.weight > 0 {
		s.giveWay(call.weight, call.sentAt)
	}
	if call.link != nil && o.kind != decided {
		s.g.env.Post(actor.Gateway, endStage{call.link.ID})
	}
	inDoubt := o.kind == failed && pgerr.From(o.err).Code == pgerr.CompletionUnknown
	s.settleDisk(call, o.kind == decided || inDoubt)
	if clear(call.Accesses); poison.On() {
		call.spoil()
	}
	if cap(call.Accesses) > smallAttempt {
		call.Accesses = nil
	}
	call.Spans, call.Tried, call.Locked, call.commit, call.ctx = nil, nil, nil, nil, nil
}

// afterFate says what a settled request's fate means for its transaction.
func (s *session) afterFate(call *submitCall) outcome {
	s.locks.endedAtHome = call.err == nil && (call.commit != nil || call.verdict.Ruling == adjudicator.Conflict)
	switch ruling := call.verdict.Ruling; {
	case call.err != nil:
		return failure(call.err)
	case call.commit != nil:
		if call.isCall() {
			s.runner.summary.Called = true
			s.payForCalledName(call.commit)
		}
		return outcome{kind: decided, commit: call.commit}
	case ruling == adjudicator.Locked:
		return s.afterLocked(call)
	case call.isCall() && ruling != adjudicator.Busy:
		return s.afterCall(call.verdict)
	case ruling == adjudicator.NeedsHome:
		s.runner.needsHome, call.atHome = s.oneMessage, true
		return outcome{kind: due}
	case ruling == adjudicator.TooOld && call.Program != nil:
		s.place.floor, s.place.outlastsMemory = call.verdict.Floor, s.took-s.waited > maxStoreTime
		if !s.lostByAge(call) {
			return outcome{kind: void}
		}
		if !s.hasWrites() {
			s.place.tries++ // A fresh snapshot serves it as well as a turn.
			return outcome{kind: void}
		}
	case ruling == adjudicator.TooOld && s.waited < waitTimeout-2*verdictSlack:
		return outcome{kind: due, floor: call.verdict.Floor}
	case ruling == adjudicator.Busy && s.oneMessage && s.place.tries == 0 && call.deadline-call.submitted < waitTimeout/2:
		return failure(s.g.unavailable("commit")) // A fault took most of its time, and not the line.
	case ruling == adjudicator.Busy && s.oneMessage:
		return failure(s.g.gaveUp())
	}
	s.lose(call.verdict, true)
	return outcome{kind: conflicted}
}

// lostByAge reports whether a request that is too old has lost a try, and so gets a place in line. It has if it grew old in a queue, or
// has again been overtaken by a large commit, and not if that was a fail-over or its own length.
func (s *session) lostByAge(call *submitCall) bool {
	if !s.oneMessage || s.place.outlastsMemory || call.Checked < s.g.board.View.Load().Epoch.Start {
		return false
	}
	return s.waited > ordinaryWait || s.runner.summary.Attempts > 1
}

// awaitFate hands a request to the core, and returns when it is settled. Cancelling can stop it only while it waits for a lock.
func (s *session) awaitFate(call *submitCall) {
	if !s.oneMessage {
		s.ticket.Block()
		defer s.ticket.Unblock()
	}
	call.lockedCommit = lockedCommit{ctx: s.ctx, ticket: s.ticket, lockDeadline: s.g.env.Now() + s.timeInLine(s.lockLimit())}
	call.actsFirst = s.held.act != nil
	if s.oneMessage && s.runner.session != nil && s.runner.mayCatchHere() {
		call.lockDeadline -= s.keptForHandler()
	}
	before := s.waited
	if s.post(context.Background(), call); call.metLock {
		s.ticket.Block()
		s.excuseWait(s.waited - before)
	}
}
