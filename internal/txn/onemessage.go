package txn

import (
	"context"
	"errors"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/keys"
)

// outcome says where a transaction stands after a step, and so which step is next.
type outcome uint8

const (
	// failed ends it with an error.
	failed outcome = iota
	// answered ends it with an answer that counts: that of a commit, or of a read on a fresh snapshot.
	answered
	// untried is before an attempt.
	untried
	// ready has a request for its adjudicator.
	ready
	// outdated has a request that is older than its adjudicator's memory. The stores can still check it.
	outdated
	// needsFresh has an attempt that would count only on a fresh snapshot.
	needsFresh
	// conflicted was aborted, and its adjudicator could not run it again.
	conflicted
	// void was not decided, or has lost its snapshot, and is cheaper to run again than to check again.
	void
)

// maxAttempts ends a transaction that keeps finding new rows to conflict on. One that is too slow for
// the longest reservation ends sooner.
const maxAttempts = 12

// oneMessageTxn is what a one-message transaction keeps from one step to the next.
type oneMessageTxn struct {
	// program is nil if no other node can run it.
	program []byte
	attempt Attempt
	// wantsFresh says that its next attempt needs a fresh snapshot.
	wantsFresh bool
	summary    Summary
	answer     []byte
	err        error
}

// Run implements Session.
func (s *session) Run(ctx context.Context, opts Options, program []byte, attempt Attempt) ([]byte, error) {
	s.startWatch(opts.Arrived)
	return s.run(ctx, opts, program, attempt)
}

// run takes a one-message transaction to its end. Nearly all go from untried to ready to answered.
func (s *session) run(ctx context.Context, opts Options, program []byte, attempt Attempt) ([]byte, error) {
	s.Rollback()
	s.takePlace(false)
	s.ctx = ctx
	s.opts, s.oneMessage, s.fresh, s.forwarded = opts, true, opts.Since != 0, false
	s.place.minTS = opts.Since
	if opts.OnlyIfFar {
		return s.readFar(program, attempt)
	}
	if err := s.admit(); err != nil {
		s.last = Summary{Start: s.g.frontier()}
		return nil, err
	}
	// The first attempt does not ask for a fresh snapshot. The check of its reads makes up for that.
	// But snapshot isolation that cannot be rerun is better off with no such check.
	t := oneMessageTxn{program: program, attempt: attempt, wantsFresh: program == nil && opts.Isolation == RepeatableRead}
	s.ticket.Block()
	defer s.ticket.Unblock()
	defer s.noteCommit(s.g.env.Now())
	defer func() { s.finish(t.summary, false) }()

	for next := untried; ; {
		switch next {
		case untried:
			next = s.try(&t)
		case ready, outdated:
			next = s.decide(&t)
		case needsFresh, conflicted, void:
			next = s.retry(&t, next)
		case answered:
			return t.answer, nil
		case failed:
			return nil, t.err
		}
	}
}

// errNeedFresh ends an attempt that must be made again on a fresh snapshot.
var errNeedFresh = errors.New("the transaction needs a fresh snapshot")

// stoppedBy returns the outcome of an error. A read that cannot go on has no other way through the SQL that made it.
func (t *oneMessageTxn) stoppedBy(err error) outcome {
	switch t.err = err; err {
	case errNeedFresh:
		return needsFresh
	case errSnapshotLost:
		return void
	case errConflict:
		return conflicted
	}
	return failed
}

// try makes an attempt on this site's newest snapshot.
func (s *session) try(t *oneMessageTxn) outcome {
	earlier := s.worthPrefetching()
	if err := s.checkNameBeforeQueueing(); err != nil {
		return t.stoppedBy(err)
	}
	if t.err = s.startReserved(t.wantsFresh, true); t.err != nil {
		return failed
	}
	t.summary.Start = s.at
	t.summary.Attempts++
	if err := s.Prefetch(earlier); err != nil {
		return t.stoppedBy(err)
	}
	if err := s.checkName(s.opts.Name); err != nil {
		return t.stoppedBy(err)
	}
	answer, commit, err := s.runOrForward(t.program, t.attempt)
	if s.forwarded = err == errTooFar; s.forwarded {
		return s.forward(t)
	}
	if err == nil && s.triesLocks && s.mustLockHere(t.program, answer) {
		answer, commit, err = s.attemptWithLocks(t.attempt)
		t.summary.Start = s.at
	}
	if err != nil {
		return t.stoppedBy(err)
	}
	t.answer = answer
	switch onlyName := s.writes == 0 && s.opts.Name != ""; {
	case !commit:
		s.discardWrites()
	case onlyName && !s.rerunnable(t.program, answer):
		return s.requestName(t)
	default:
		if err := s.insertName(s.opts.Name); err != nil {
			return t.stoppedBy(err)
		}
	}
	return s.requestCheck(t)
}

// checkNameBeforeQueueing fails a retry whose conflict was with another copy of itself. It would otherwise wait for a
// reservation of its rows, and hold up their writers, only to learn that.
func (s *session) checkNameBeforeQueueing() error {
	if s.opts.Name == "" || len(s.place.touched) == 0 {
		return nil
	}
	if err := s.start(s.place.minTS, false, true); err != nil {
		return err
	}
	return s.checkName(s.opts.Name)
}

// requestCheck makes the request for an attempt that has ended, unless it needs none or cannot have one.
func (s *session) requestCheck(t *oneMessageTxn) outcome {
	if s.writes == 0 && s.fresh {
		return answered
	}
	// An error that rests on the whole schema could be sent back by every change of it.
	if s.rerunnable(t.program, t.answer) && (s.writes > 0 || s.place.tries == 0) {
		s.program = s.appendProgram(s.program[:0], t.program)
		s.request(Serializable, s.program)
		return ready
	}
	// Here a round trip for a fresh snapshot is cheaper than having the reads checked.
	onlyReads := s.writes == 0
	sparesScans := s.opts.Isolation == RepeatableRead && len(s.spans) > 0
	switch {
	case !s.fresh && (onlyReads || sparesScans):
		return needsFresh
	case s.fresh && s.opts.Isolation == RepeatableRead:
		s.request(RepeatableRead, nil).Start = s.at
	default:
		s.request(Serializable, nil)
	}
	return ready
}

// requestName makes the request for a named attempt that only read, and too much to be run again. Its reads
// might never pass a check, and on a fresh snapshot they need none.
func (s *session) requestName(t *oneMessageTxn) outcome {
	if !s.fresh {
		return needsFresh
	}
	s.attempt.reset(s)
	if err := s.insertName(s.opts.Name); err != nil {
		return t.stoppedBy(err)
	}
	s.request(Serializable, nil).Start = s.at
	return ready
}

// decide submits the request. The answer that counts is then the attempt's own, or a rerun's.
func (s *session) decide(t *oneMessageTxn) outcome {
	commit, fate, err := s.submit()
	switch fate {
	case failed:
		return t.stoppedBy(err)
	case conflicted:
		s.sentBack = s.g.env.Now()
	case answered:
		t.summary.Start = commit.Start
		t.summary.Attempts += commit.Reruns
		if commit.Wrote {
			t.summary.Commit, t.summary.OnlyName = commit.Timestamp, commit.OnlyName
		}
		if commit.Reruns > 0 && !commit.Commuted {
			t.answer = commit.Answer
		}
	}
	return fate
}

// retry readies another attempt, if there is time for it.
func (s *session) retry(t *oneMessageTxn, why outcome) outcome {
	switch why {
	case needsFresh:
		t.summary.Attempts-- // Nothing aborted it.
		t.wantsFresh = true
	case conflicted:
		// Snapshot isolation spares it the check of its reads, but only on a fresh snapshot.
		t.wantsFresh = s.opts.Isolation == RepeatableRead
	}
	late := s.used() >= lastSubmission || t.summary.Attempts >= maxAttempts
	contended := why == conflicted || s.place.tries > 0
	outlastsLease := why == conflicted && s.place.tries > 1 && s.took > adjudicator.MaxLease
	switch {
	case late && !contended:
		t.err = s.g.unavailable("commit")
	case late || outlastsLease:
		t.err = s.g.gaveUp()
	default:
		return untried
	}
	return failed
}

// worthPrefetching returns what the last attempt read. Reads that went one after another can then go
// together, which matters if they go to another site. An attempt that will be forwarded again needs none.
func (s *session) worthPrefetching() []keys.Key {
	if s.forwarded && len(s.place.touched) == 0 {
		return nil
	}
	return s.fetchedKeys()
}

// mustLockHere reports whether an attempt that has used NOWAIT or SKIP LOCKED must ask which rows are free, because no
// adjudicator is going to run it again if they are not.
func (s *session) mustLockHere(program, answer []byte) bool {
	needsNoCheck := s.writes == 0 && s.fresh
	return needsNoCheck || s.place.tries > 0 || !s.rerunnable(program, answer)
}

// attemptWithLocks makes the attempt again, as one statement that locks.
func (s *session) attemptWithLocks(attempt Attempt) (answer []byte, commit bool, err error) {
	s.attempt.reset(s)
	if err := s.checkName(s.opts.Name); err != nil {
		return nil, false, err
	}
	err = s.Locking(func() (err error) {
		answer, commit, err = attempt(&s.attempt)
		return err
	})
	return answer, commit, err
}

// runOrForward makes the attempt, unless it turns out that the adjudicator had better: errTooFar.
func (s *session) runOrForward(program []byte, attempt Attempt) ([]byte, bool, error) {
	s.mayForward = program != nil && len(program) < maxRerunBytes/4 && !s.locks.asked
	defer func() { s.mayForward = false }()
	return attempt(&s.attempt)
}

// forward makes the request that has an unfinished attempt made beside the adjudicator.
func (s *session) forward(t *oneMessageTxn) outcome {
	s.discardWrites()
	s.program, t.answer = s.appendProgram(s.program[:0], t.program), nil
	s.request(Serializable, s.program).Aborted = true
	return ready
}
