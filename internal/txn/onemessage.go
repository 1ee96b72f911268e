package txn

import (
	"context"
	"errors"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
)

// maxAttempts ends a transaction that keeps finding new rows to conflict on. One that is too slow for
// the longest reservation ends sooner.
const maxAttempts = 12

// errNeedFresh ends an attempt that must be made again on a fresh snapshot.
var errNeedFresh = errors.New("the transaction needs a fresh snapshot")

// runner makes the attempts at one one-message transaction. It is dropped whole at that transaction's end.
type runner struct {
	*session
	// program and body are as given to Run.
	program []byte
	body    Attempt
	summary Summary
	// answer is that of the last attempt that was made here.
	answer []byte

	// wantsFresh says that the next attempt is to have a fresh snapshot.
	wantsFresh bool
	// needsHome says that a rerun has tried a lock, or a request has met one.
	needsHome bool
	// mustClaim says that an attempt has lost with a counter among its writes.
	mustClaim bool
	// locksHere says that its attempts must ask for their locks as they run.
	locksHere bool
	// missedHolder says that the last attempt has been given a lock, and may not have seen what an earlier holder committed.
	missedHolder bool
	// declined says that the last run with its locks did not commit, perhaps for a timeout that no handler caught.
	declined bool
	// called says that it has been sent as a call, and callsLeft how often it may still be.
	called    bool
	callsLeft int
}

// Run implements Session.
func (s *session) Run(ctx context.Context, opts Options, program []byte, attempt Attempt) ([]byte, error) {
	if !opts.Continues && !opts.Resumes {
		s.startWatch()
	}
	return s.run(ctx, opts, program, attempt)
}

func (s *session) run(ctx context.Context, opts Options, program []byte, attempt Attempt) ([]byte, error) {
	s.onlyCalled = false
	s.open.Rollback()
	s.takePlace(false)
	s.ctx, s.opts, s.oneMessage, s.fresh, s.place.floor = ctx, opts, true, opts.Since != 0, opts.Since
	// The first attempt does not ask for a fresh snapshot. The check of its reads makes up for that.
	// But snapshot isolation that cannot be rerun is better off with no such check.
	r := &s.runner
	*r = runner{session: s, program: program, body: attempt, wantsFresh: program == nil && opts.Isolation == RepeatableRead}
	defer func() { *r, s.held = runner{}, heldBack{} }()
	first := (*runner).firstTry
	if opts.Resumes && s.batched.sent {
		first = (*runner).resume
	}
	if err := s.admit(); err != nil {
		s.last = Summary{Start: s.g.frontier()}
		return nil, err
	}
	defer s.ticket.Unblock()
	defer func() { s.finish(r.summary, false) }()
	o := s.decide(first(r), r.again)
	defer r.learnPlacement(o)
	answer, err := r.conclude(o)
	if err != nil && pgerr.From(err).Code == pgerr.LockNotAvailable || r.declined && (opts.IsRepeated == nil || !opts.IsRepeated(answer)) {
		s.WaitOut()
	}
	return answer, err
}

func (r *runner) firstTry() outcome {
	r.template = nil
	r.choosePlacement()
	return r.try()
}

func (r *runner) conclude(o outcome) ([]byte, error) {
	if o.kind != decided {
		if r.called {
			r.summary.Attempts = max(r.summary.Attempts, 1)
		}
		return nil, o.err
	}
	r.summary.note(o.commit)
	return answerOf(o.commit, r.answer), nil
}

// again follows an attempt that was not decided.
func (r *runner) again(o outcome) outcome {
	switch r.stopCounting(o.kind); o.kind {
	case lockTimedOut:
		if !r.mayCatchHere() {
			return failure(o.err)
		}
		r.locksHere = true // A handler may catch the timeout, if the attempt meets it as it runs.
		r.summary.Attempts--
	case waitedForLock:
		r.summary.Attempts-- // Nothing aborted it.
	case needsFresh:
		r.summary.Attempts--
		r.wantsFresh = true
	case conflicted:
		// Snapshot isolation spares it the check of its reads, but only on a fresh snapshot.
		r.sentBack, r.wantsFresh = r.g.env.Now(), r.opts.Isolation == RepeatableRead && !r.needsOnlyNewPlan()
		r.wantsFresh = r.wantsFresh || r.clockRead != 0 // No turn keeps others from the clock.
	case void:
		r.wantsFresh = r.wantsFresh || r.place.outlastsMemory // If it only reads, it then needs no check.
	}
	lost, late := o.kind == conflicted, r.waited >= waitTimeout-2*verdictSlack || r.summary.Attempts >= maxAttempts
	switch {
	case lost && r.largeReadIsHopeless():
		return failure(errLargeReadRefused)
	case r.locks.waited > 0 && r.opts.LockTimeout == 0 && r.timeInLine(r.lockLimit()) <= 0 && o.kind != lockTimedOut:
		return failure(r.lockTimeoutError())
	case late && !lost && r.place.tries == 0:
		return failure(r.g.unavailable("commit"))
	case late, lost && r.place.tries > 1 && r.took > adjudicator.MaxLease:
		return failure(r.g.gaveUp())
	}
	return r.try()
}

// mayCatchHere reports whether a request that waits too long for a lock is followed by an attempt that asks for its locks as it runs.
func (r *runner) mayCatchHere() bool { return r.locksRows && r.savepoints > 0 && !r.locksHere }

// needsOnlyNewPlan reports whether the last request was sent back by a schema change, and could otherwise have been run again.
// A fresh snapshot would cost it a round trip, and spare it nothing.
func (r *runner) needsOnlyNewPlan() bool {
	call := r.submitting
	return call != nil && call.verdict.Ruling == adjudicator.SchemaChanged && call.Program != nil
}

// try waits for the transaction's turn, if it needs one, and makes an attempt.
func (r *runner) try() outcome {
	if r.callsLeft > 0 && !r.place.wantsTurn() && r.g.mayCall(r.template, len(r.program)-r.opts.TemplateBytes, r.g.env.Now()) && r.nameAllowsCall() {
		return r.prepareCall()
	}
	r.callsLeft = 0
	// Reads that the last attempt made one after another can now go together, which matters if they are borrowed.
	earlier := r.fetchedKeys()
	if r.place.wantsTurn() { // It is about to wait in line, which is in vain if it has lost its name.
		if taken := r.nameTakenMeanwhile(); taken != nil {
			return failure(taken)
		}
	}
	if err := r.startInTurnOrAct(); err != nil {
		return failure(err)
	}
	r.summary.Start, r.missedHolder = r.at, false
	r.summary.Attempts++
	o, err := r.attemptOnce(earlier)
	switch {
	case err == errSnapshotLost:
		return outcome{kind: void}
	case err != nil:
		return outcomeOf(err)
	}
	return o
}

// attemptOnce runs the transaction on the session's snapshot. Its errors are those of the Tx.
func (r *runner) attemptOnce(prefetch []keys.Key) (outcome, error) {
	if err := r.Prefetch(prefetch); err != nil {
		return outcome{}, err
	}
	if err := r.checkName(); err != nil {
		return outcome{}, err
	}
	program := r.program
	if r.place.outlastsMemory {
		program = nil // With one it would start over, and be too old again.
	}
	commit, err := r.runBody()
	if err == errNeedLocks || err == nil && r.locksRows && r.mustLockHere(program, commit) {
		commit, err = r.runWithLocks()
		r.summary.Start = r.at
	}
	if err == nil && (commit || r.opts.IsRepeated == nil || !r.opts.IsRepeated(r.answer)) {
		err = r.refuse(commit && r.hasWrites())
	}
	switch {
	case err != nil:
		return outcome{}, err
	case !commit:
		r.discardWrites()
	case !r.hasWrites() && !r.missedHolder && r.opts.Name != "" && !r.rerunnable(program, r.answer):
		return r.commitName()
	default:
		if err := r.claimName(); err != nil {
			return outcome{}, err
		}
	}
	return r.prepare(program), nil
}

func (r *runner) runBody() (commit bool, err error) {
	r.held = heldBack{}
	r.answer, commit, err = r.body(&r.attempt)
	return commit, err
}

// prepare fills in the request, if any, that makes the attempt's answer count.
func (r *runner) prepare(program []byte) outcome {
	facts := attemptFacts{
		isolation: r.opts.Isolation, fresh: r.fresh, writes: r.hasWrites(), scans: len(r.spans) > 0,
		rerunnable: r.rerunnable(program, r.answer), lostBefore: r.place.tries > 0, missedHolder: r.missedHolder,
	}
	if r.mustReadClockAfresh(facts.rerunnable) {
		return outcome{kind: needsFresh}
	}
	switch facts.rule() {
	case answerAtOnce:
		return outcome{kind: decided}
	case retryFresh:
		return outcome{kind: needsFresh}
	case checkAndRerun:
		r.request(Serializable, r.wrapped(program)).Aborted = facts.writes && r.mustDrawUnderLocks()
	case checkAllReads:
		r.request(Serializable, nil)
	case checkAsSnapshot:
		r.request(RepeatableRead, nil).Start = r.at
	}
	return outcome{kind: ready}
}

// mustLockHere reports whether an attempt that has locked rows must ask for them, because no adjudicator is going to look at
// its request, or to run it again if the rows that it tried for are not free.
func (r *runner) mustLockHere(program []byte, commit bool) bool {
	if r.locksHere || r.locksUnlisted {
		return true
	}
	if r.hasUndone {
		return true // A write in the log may have stood for a lock.
	}
	notRunAgain := !r.rerunnable(program, r.answer) || r.place.tries > 0
	if !r.hasWrites() || !commit {
		return r.fresh || notRunAgain
	}
	return notRunAgain && (r.triesLocks || r.mustDrawUnderLocks())
}

// runWithLocks makes the attempt again, as one statement that locks.
func (r *runner) runWithLocks() (commit bool, err error) {
	r.attempt.reset(r.session)
	r.locks.rewind(0)
	if err := r.checkName(); err != nil {
		return false, err
	}
	err = r.Locking(func() (err error) {
		commit, err = r.runBody()
		r.declined = !commit
		return err
	})
	return commit, err
}

// commitName ends a named attempt that only read, and too much to be run again. Its reads might never
// pass a check, and on a fresh snapshot they need none.
func (r *runner) commitName() (outcome, error) {
	if !r.fresh {
		return outcome{kind: needsFresh}, nil
	}
	r.attempt.reset(r.session)
	if err := r.claimName(); err != nil {
		return outcome{}, err
	}
	r.request(Serializable, nil).Start = r.at
	return outcome{kind: ready}, nil
}
