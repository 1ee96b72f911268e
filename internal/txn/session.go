package txn

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
)

// session implements Session and Open. It runs on its client's goroutine, and blocks in calls to the
// gateway's core.
type session struct {
	g      *Gateway
	parker Parker
	id     uint64
	// pin is the open snapshot, or 0, and checkPin the newer one that a long check reads. The core reads them.
	pin, checkPin atomic.Int64
	// pinnedBy is the role of that snapshot, and payer the one that the attempt's memory counts against.
	pinnedBy atomic.Pointer[string]
	payer    string

	ctx context.Context
	// arrived is when the statement began, and waited how long it has made no progress since.
	arrived, waited time.Duration

	attempt
	admitted
	foresight        foresight
	opts             Options
	open, oneMessage bool
	// aborted says that a statement of the open transaction has failed with a conflict.
	aborted bool
	// at is the snapshot. fresh says that it has every commit from before the transaction began.
	at    clock.Timestamp
	fresh bool
	// mayHandOver says that the attempt can be finished beside the adjudicator, and handedOver that the last
	// one was left to it.
	mayHandOver, handedOver bool
	// needsHome says that a rerun of this transaction has tried a lock.
	needsHome bool
	// mustClaim says that an attempt at this transaction has lost with a counter among its writes.
	mustClaim bool
	// locksHere says that it must ask for its locks as it runs.
	locksHere bool
	// began is when the attempt began, by the monotonic clock, and took how long it ran.
	began, took time.Duration
	// sentBack is when a one-message transaction last had to be tried again here, or 0.
	sentBack time.Duration
	last     Summary

	// aside is the place of a client that has run something else between two tries.
	place, aside place
	locks        lockClient
	// reading and submitting are used again, unless a call is abandoned.
	reading    *readCall
	submitting *submitCall
	program    []byte
	// checkedAt is the level at which the request in submitting is checked.
	checkedAt Isolation
}

// SetContext implements Open.
func (s *session) SetContext(ctx context.Context) {
	s.ctx = ctx
	s.startWatch()
	s.statements++
}

// SetLockTimeout implements Open.
func (s *session) SetLockTimeout(limit time.Duration) { s.opts.LockTimeout = limit }

// SetIsolation implements Open.
func (s *session) SetIsolation(level Isolation) { s.opts.Isolation = level }

// MayBeStale implements Stale.
func (s *session) MayBeStale() bool { return s.opts.MaxStaleness != 0 }

// SetName implements Open.
func (s *session) SetName(name string) { s.opts.Name = name }

// Last implements Session.
func (s *session) Last() Summary { return s.last }

// Close implements Session.
func (s *session) Close() {
	s.Rollback()
	s.locks.asked = s.locks.lastID != 0 // A turn may have been kept for a retry that never came.
	s.releaseLocks()
	s.attempt.reset(s)
	s.g.forget(s)
}

// call hands a call to the core, and waits until it is done or the statement is cancelled.
func (s *session) call(c any) error {
	if s.post(s.ctx, c) {
		return nil
	}
	// The core will finish the call some time, so nothing that it can reach may be used again.
	s.parker, s.reading, s.arena = s.g.newParker(), nil, recent.Arena{}
	return cancelled(s.ctx)
}

func (s *session) post(ctx context.Context, c any) bool {
	start := s.g.env.Now()
	s.g.env.Post(actor.Gateway, c)
	done := s.parker.Park(ctx)
	waited := s.g.env.Now() - start
	if !wasProgress(c, done, waited) {
		s.waited += waited
	}
	return done
}

func cancelled(ctx context.Context) error {
	if cause, ok := errors.AsType[*pgerr.Error](context.Cause(ctx)); ok {
		return cause
	}
	return pgerr.New(pgerr.QueryCanceled, "canceling statement due to user request")
}

// start begins an attempt at the newest snapshot, which is at least floor, and fresh if asked.
func (s *session) start(floor clock.Timestamp, fresh, toCommit bool) error {
	if err := s.await(floor, fresh && !s.fresh, toCommit); err != nil {
		return err
	}
	s.fresh = s.fresh || fresh
	s.readAt(s.g.frontier())
	return nil
}

// await returns once the node can serve, and its frontier has reached floor and, if ask, every
// commit that has been acknowledged anywhere.
func (s *session) await(floor clock.Timestamp, ask, toCommit bool) error {
	if !ask && floor <= s.g.frontier() && s.g.trouble(toCommit) == "" && !s.g.lagsBeyond(s.opts.MaxLag) {
		return nil
	}
	call := &awaitCall{parker: s.parker, deadline: s.deadline(), due: s.due(), maxLag: s.opts.MaxLag, floor: floor, ask: ask, toCommit: toCommit}
	if err := s.call(call); err != nil {
		return err
	}
	return call.err
}

// Begin implements Session.
func (s *session) Begin(ctx context.Context, opts Options) (Open, error) {
	s.Rollback()
	s.takePlace(!opts.ReadOnly)
	if s.ctx = ctx; !opts.Continues {
		s.startWatch()
	}
	s.opts, s.oneMessage, s.fresh = opts, false, opts.Since != 0
	if at, ok := s.g.recent(opts.MaxStaleness); ok {
		s.readAt(at)
	} else if err := s.admit(); err != nil {
		return nil, err
	} else if err := s.startInteractive(); err != nil {
		s.releaseLocks()
		s.discharge(1)
		s.pin.Store(0)
		return nil, err
	} else if opts.Since != 0 {
		s.rewindTo(opts.Since)
	}
	s.open, s.aborted, s.opts.FirstLocks = true, false, nil
	return s, nil
}

// Rollback implements Open.
func (s *session) Rollback() {
	switch {
	case s.open && s.aborted:
		s.finish(Summary{Start: s.at, Attempts: s.place.tries}, true)
	case s.open:
		s.finish(Summary{Start: s.at, Attempts: s.place.tries + 1}, s.idle())
	}
}

func (s *session) finish(summary Summary, staysInLine bool) {
	if s.releaseLocks(); !staysInLine {
		s.place = place{}
	}
	s.open, s.last = false, summary
	s.discharge(summary.Attempts)
	s.pin.Store(0)
	s.attempt.reset(s)
}

// Commit implements Open.
func (s *session) Commit() error {
	if !s.open {
		return pgerr.New(pgerr.Internal, "no transaction is open")
	}
	if err := s.mayCommit(); err != nil {
		s.Rollback()
		return err
	}
	summary := Summary{Start: s.at, Attempts: s.place.tries + 1}
	err := s.commitOpen(&summary)
	s.finish(summary, err == errConflict || s.idle())
	return s.explained(err)
}

func (s *session) mayCommit() error {
	if s.aborted {
		return s.explained(errConflict)
	}
	return s.CheckLocks()
}

var errConflict = &pgerr.Error{
	Code:    pgerr.SerializationFailure,
	Message: "could not serialize access due to a concurrent update",
	Hint:    "Try the transaction again at once on this connection, which keeps its place in line.",
}

func (s *session) commitOpen(summary *Summary) error {
	if s.writes == 0 && !s.locked {
		if s.opts.Name == "" {
			return nil
		}
		s.attempt.reset(s) // Its reads stand at its snapshot, so only its name can conflict.
	}
	if err := s.claimName(s.opts.Name); err != nil {
		return err
	}
	request := s.request(s.opts.Isolation, nil)
	request.Start = s.at
	commit, err := s.submit()
	if commit != nil && commit.Wrote {
		summary.Commit, summary.OnlyName = commit.Timestamp, commit.OnlyName
	}
	if err != errConflict {
		return err
	}
	return s.conflictUnlessNameTaken()
}

// conflictUnlessNameTaken keeps a client from being told to try again if it is its name that was taken meanwhile.
func (s *session) conflictUnlessNameTaken() error {
	if taken := s.nameTakenMeanwhile(); taken != nil {
		return taken
	}
	s.waitBeforeFailing()
	return errConflict
}

// nameTakenMeanwhile follows a conflict, and returns 23505 if the transaction can never commit. It ends the attempt.
func (s *session) nameTakenMeanwhile() error {
	if s.opts.Name != "" && s.start(s.place.floor, false, false) == nil {
		if taken := s.checkName(s.opts.Name); taken != nil && pgerr.From(taken).Code == pgerr.UniqueViolation {
			return taken
		}
	}
	return nil
}

// errNeedFresh ends an attempt that must be made again on a fresh snapshot.
var errNeedFresh = errors.New("the transaction needs a fresh snapshot")

// Run implements Session.
func (s *session) Run(ctx context.Context, opts Options, program []byte, attempt Attempt) ([]byte, error) {
	if !opts.Continues {
		s.startWatch()
	}
	return s.run(ctx, opts, program, attempt)
}

func (s *session) run(ctx context.Context, opts Options, program []byte, attempt Attempt) ([]byte, error) {
	s.Rollback()
	s.takePlace(false)
	s.ctx = ctx
	s.opts, s.oneMessage, s.fresh, s.handedOver = opts, true, opts.Since != 0, false
	s.place.floor = opts.Since
	defer func() { s.needsHome, s.mustClaim, s.locksHere = false, false, false }()
	if opts.OnlyIfFar {
		return s.readFar(program, attempt)
	}
	if err := s.admit(); err != nil {
		s.last = Summary{Start: s.g.frontier()}
		return nil, err
	}
	var summary Summary
	s.ticket.Block()
	defer s.ticket.Unblock()
	defer s.noteCommit(s.g.env.Now())
	defer func() { s.finish(summary, false) }()
	// The first attempt does not ask for a fresh snapshot. The check of its reads makes up for that.
	// But snapshot isolation that cannot be rerun is better off with no such check.
	for fresh := program == nil && opts.Isolation == RepeatableRead; ; {
		earlier := s.worthPrefetching()
		if len(s.place.touched) > 0 { // It is about to wait in line, which is in vain if it has lost its name.
			if taken := s.nameTakenMeanwhile(); taken != nil {
				return nil, taken
			}
		}
		if err := s.startInTurn(fresh, true); err != nil {
			return nil, err
		}
		summary.Start = s.at
		summary.Attempts++
		answer, err := []byte(nil), s.Prefetch(earlier)
		if err == nil {
			answer, err = s.try(program, attempt, &summary)
		}
		switch s.stopCounting(err); err {
		case errNeedFresh:
			summary.Attempts-- // Nothing aborted it.
			fresh = true
		case errWaitedForLock:
			summary.Attempts--
		case errConflict:
			// Snapshot isolation spares it the check of its reads, but only on a fresh snapshot.
			fresh = opts.Isolation == RepeatableRead && !s.needsOnlyNewPlan()
		case errVoid, errSnapshotLost:
			fresh = fresh || s.place.outlastsMemory // If it only reads, it then needs no check.
		default:
			return answer, err
		}
		switch late := s.waited >= patience-2*verdictSlack || summary.Attempts >= maxAttempts; {
		case err == errConflict && s.largeReadIsHopeless():
			return nil, errLargeReadRefused
		case late && err != errConflict && s.place.tries == 0:
			return nil, s.g.unavailable("commit")
		case late, err == errConflict && s.place.tries > 1 && s.took > adjudicator.MaxLease:
			return nil, s.g.gaveUp()
		}
	}
}

// needsOnlyNewPlan reports whether the last request was sent back by a schema change, and could otherwise have been run again.
// A fresh snapshot would cost it a round trip, and spare it nothing.
func (s *session) needsOnlyNewPlan() bool {
	call := s.submitting
	return call != nil && call.verdict.Ruling == adjudicator.SchemaChanged && call.Program != nil
}

// worthPrefetching returns what the last attempt read. Reads that went one after another can then go
// together, which matters if they are borrowed. An attempt that will be handed over again needs none.
func (s *session) worthPrefetching() []keys.Key {
	if s.handedOver && len(s.place.touched) == 0 {
		return nil
	}
	return s.fetchedKeys()
}

// maxAttempts ends a transaction that keeps finding new rows to conflict on. One that is too slow for
// the longest reservation ends sooner.
const maxAttempts = 12

// try makes one attempt at a one-message transaction, and has it decided.
func (s *session) try(program []byte, attempt Attempt, summary *Summary) ([]byte, error) {
	if err := s.checkName(s.opts.Name); err != nil {
		return nil, err
	}
	if s.place.outlastsMemory {
		program = nil // With one it would start over, and be too old again.
	}
	answer, commit, err := s.runOrHandOver(program, attempt)
	if s.handedOver = err == errTooFar; s.handedOver {
		return s.handOver(program, summary)
	}
	if err == errNeedLocks || err == nil && s.locksRows && s.mustLockHere(program, answer, commit) {
		answer, commit, err = s.attemptWithLocks(attempt)
		summary.Start = s.at
	}
	if err == nil && commit && s.writes == 0 && s.opts.Name != "" && !s.rerunnable(program, answer) {
		return s.commitName(answer, summary)
	}
	if err == nil && commit {
		err = s.claimName(s.opts.Name)
	}
	if err != nil {
		return nil, err
	}
	handles := s.locksRows && s.savepoints > 0 && !s.locksHere // A handler may catch the timeout of a lock.
	if !commit {
		s.discardWrites()
	}
	// An error that rests on the whole schema could be sent back by every change of it.
	isolation, rerunnable := Serializable, s.rerunnable(program, answer) && (s.writes > 0 || s.place.tries == 0)
	switch {
	case s.writes == 0 && s.fresh:
		return answer, nil
	case !rerunnable && (s.writes == 0 || !s.fresh && s.opts.Isolation == RepeatableRead && len(s.spans) > 0):
		// A round trip for a fresh snapshot is cheaper than having its reads checked.
		return nil, errNeedFresh
	case rerunnable:
		s.program = s.appendProgram(s.program[:0], program)
		program = s.program
	case s.fresh:
		isolation = s.opts.Isolation
		fallthrough
	default:
		program = nil
	}
	if request := s.request(isolation, program); isolation == RepeatableRead {
		request.Start = s.at
	}
	decided, err := s.decide(answer, summary)
	if err != nil && handles && pgerr.From(err).Code == pgerr.LockNotAvailable {
		s.locksHere = true
		return nil, errWaitedForLock
	}
	return decided, err
}

// mustLockHere reports whether an attempt that has locked rows must ask for them, because no adjudicator is going to look at
// its request, or to run it again if the rows that it tried for are not free.
func (s *session) mustLockHere(program, answer []byte, commit bool) bool {
	rerunnable := s.rerunnable(program, answer)
	if s.locksHere || (s.writes == 0 || !commit) && (s.fresh || !rerunnable || s.place.tries > 0) {
		return true
	}
	return s.triesLocks && (!rerunnable || s.place.tries > 0)
}

// attemptWithLocks makes the attempt again, as one statement that locks.
func (s *session) attemptWithLocks(attempt Attempt) (answer []byte, commit bool, err error) {
	s.attempt.reset(s)
	s.locks.rewind(0)
	if err := s.checkName(s.opts.Name); err != nil {
		return nil, false, err
	}
	err = s.Locking(func() (err error) {
		answer, commit, err = attempt(&s.attempt)
		return err
	})
	return answer, commit, err
}

// commitName ends a named attempt that only read, and too much to be run again. Its reads might never
// pass a check, and on a fresh snapshot they need none.
func (s *session) commitName(answer []byte, summary *Summary) ([]byte, error) {
	if !s.fresh {
		return nil, errNeedFresh
	}
	s.attempt.reset(s)
	if err := s.claimName(s.opts.Name); err != nil {
		return nil, err
	}
	s.request(Serializable, nil).Start = s.at
	return s.decide(answer, summary)
}

// runOrHandOver makes the attempt, unless it turns out that the adjudicator had better: errTooFar.
func (s *session) runOrHandOver(program []byte, attempt Attempt) ([]byte, bool, error) {
	// Writes that the gateway never sees cannot be counted against a share of the disks.
	counted := s.g.shortage.Load() != nil && !s.opts.OnlyIfFar
	s.mayHandOver = program != nil && len(program) < maxRerunBytes/4 && !s.locks.asked && !counted
	if !s.opts.OnlyIfFar { // Otherwise LacksRows has asked already.
		s.mayHandOver = s.mayHandOver && s.g.mayHandOver()
	}
	defer func() { s.mayHandOver = false }()
	return attempt(&s.attempt)
}

// handOver has an unfinished attempt made beside the adjudicator.
func (s *session) handOver(program []byte, summary *Summary) ([]byte, error) {
	s.discardWrites()
	s.program = s.appendProgram(s.program[:0], program)
	s.request(Serializable, s.program).Aborted = true
	return s.decide(nil, summary)
}

// decide submits the request, and returns the answer that counts: this one, or a rerun's.
func (s *session) decide(answer []byte, summary *Summary) ([]byte, error) {
	decided, err := s.submit()
	if err == errConflict {
		s.sentBack = s.g.env.Now()
	}
	if err != nil {
		return nil, err
	}
	if summary.Start, summary.Attempts = decided.Start, summary.Attempts+decided.Reruns; decided.Wrote {
		summary.Commit, summary.OnlyName = decided.Timestamp, decided.OnlyName
	}
	if decided.Reruns > 0 && !decided.Amended {
		answer = decided.Answer
	}
	return answer, nil
}

// readAt begins an attempt on a snapshot.
func (s *session) readAt(at clock.Timestamp) {
	s.at, s.began, s.locks.waitedInAll = at, s.g.env.Now(), 0
	s.noteRole()
	s.pin.Store(int64(at))
	s.foresight.reset()
	s.locks.rewind(0)
	s.attempt.reset(s)
}
