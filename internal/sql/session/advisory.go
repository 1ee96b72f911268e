package session

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/exec"
	"tidewater/internal/txn"
)

// advisoryLocks is what a connection has of advisory locks and table locks.
//
// A statement may be run many times, and only its last run counts. So a run only notes which locks it
// wants, here or, if they end with the transaction, in exec.Pending. One that it lacks is got between
// two runs. Those that are no longer wanted are released when the request or the transaction ends.
type advisoryLocks struct {
	// holder is nil unless the connection has locks, or has had some in the present transaction.
	holder *advisory.Holder
	// counts says how often each lock has been taken for the session, and steps how the present attempt changed that.
	counts map[advisory.Claim]int
	steps  []lockStep
	// refusals counts the tries of the present request that found a lock taken, and heeded those that the present run has used.
	refusals, heeded map[advisory.Claim]int
	// unfollowed has what Acquire returned for each lock, until a run has held that against its snapshot.
	unfollowed map[advisory.Claim]clock.Timestamp
	// failures are those of the present statement, or one-message transaction.
	failures []failedWait
	chase    chase
	// stirred says that some of the holder's locks may no longer be wanted.
	stirred bool
	// loading has those that the transaction has taken in case it is a loader.
	loading []advisory.Claim
	// keepsWritersOut says that the transaction has locked a table against writes.
	keepsWritersOut bool
	tables          map[advisory.Name]tableLock
}

// chase tells a statement that starts over for each of many locks from one that wants another lock each time, since its key
// comes from a sequence, the clock or busy rows. That one would never end.
type chase struct {
	// awaited is the lock for which it last started over, if pending says that it has not asked for that since.
	awaited advisory.Claim
	pending bool
	// misses counts the runs that have wanted another instead.
	misses int
	// asked has the advisory locks to which the present run has come.
	asked map[advisory.Claim]bool
}

func (c *chase) ask(claim advisory.Claim) {
	if c.pending = c.pending && claim != c.awaited; claim.Space == advisory.Relation {
		return
	}
	if c.asked == nil {
		c.asked = map[advisory.Claim]bool{}
	}
	c.asked[claim] = true
}

// maxMisses lets a statement on rows that only change now and then still get a snapshot from after its lock.
const maxMisses = 8

// startsOver reports whether a run that lacks a lock is to be made again. Otherwise it waits where it is, and keeps its snapshot.
func (c *chase) startsOver(lacks advisory.Claim, hasDrawn bool) bool {
	if c.pending {
		c.misses++
	}
	c.awaited, c.pending = lacks, c.misses == 0 || c.misses < maxMisses && !hasDrawn
	return c.pending
}

type lockStep struct {
	claim advisory.Claim
	by    int
}

// These bound the memory of one transaction's steps, and of one statement's failures.
const maxLockSteps, maxFailedWaits = 1 << 18, 1 << 12

func (l *advisoryLocks) count(c advisory.Claim, by int) {
	if l.counts[c] += by; l.counts[c] == 0 {
		delete(l.counts, c)
	}
	l.stirred = true
}

func (l *advisoryLocks) step(c advisory.Claim, by int) {
	l.count(c, by)
	l.steps = append(l.steps, lockStep{c, by})
}

// rewind takes back all but the first steps, for another run.
func (l *advisoryLocks) rewind(steps int) {
	for _, step := range slices.Backward(l.steps[steps:]) {
		l.count(step.claim, -step.by)
	}
	l.steps = l.steps[:steps]
	for i := range l.failures {
		l.failures[i].heeded = false
	}
	clear(l.heeded)
	clear(l.chase.asked)
}

// mayChangeLocks is false in a replay too. Its client's own attempt took and released none, or it would have no transcript.
func (r *runner) mayChangeLocks() bool { return r.session != nil && !r.program.replays }

// Lock implements engine.Env.
func (r *runner) Lock(c advisory.Claim, lifetime exec.Lifetime, wait bool) (bool, error) {
	s := r.session
	if !r.mayChangeLocks() {
		return false, r.sendBack()
	}
	l := &s.locks
	if len(l.steps) >= maxLockSteps {
		return false, pgerr.New(pgerr.LimitExceeded, "a transaction may take or release advisory locks %d times", maxLockSteps)
	}
	s.dropTranscript() // A replay could not give the same answers.
	if r.op.queries() {
		r.noteQuery() // As in PostgreSQL, a query has its snapshot before it waits.
	}
	if c.ExcludesWriters() {
		if ok, err := r.beforeBarring(c.Name, wait); !ok {
			return false, err
		}
	}
	if ok, err := r.obtain(c, wait, r.lockTimeout()); !ok {
		return false, err
	}
	if err := r.followHolders(c); err != nil {
		return false, err
	}
	if lifetime == exec.ForSession {
		l.step(c, 1)
	}
	return true, nil
}

// obtain gets a lock, which the caller must then note as wanted. If it is not to wait, it reports whether it did.
func (r *runner) obtain(c advisory.Claim, wait bool, timeout time.Duration) (bool, error) {
	s, l := r.session, &r.session.locks
	l.chase.ask(c)
	for !l.holds(c) {
		if !wait && l.heeded[c] < l.refusals[c] {
			l.heeded[c]++
			return false, nil
		}
		if wait {
			if err := l.heedFailure(c); err != nil {
				return false, err
			}
			r.releaseLeftovers()
		}
		acquire := s.acquiring(c, wait, timeout)
		if r.startsOver && (c.Space == advisory.Relation || l.chase.startsOver(c, len(s.draws.latest) > 0)) {
			r.resumeLater()
			err := &txn.RetryAfter{Wait: acquire, Unasked: timeout == restOfRequest}
			r.x.Abort(err)
			return false, err
		}
		if _, err := acquire(); err != nil {
			return false, err
		}
		s.noteWait()
	}
	l.stirred = true
	return true, nil
}

// releaseLeftovers comes before a wait, and gives up the advisory locks that only discarded runs have wanted. They could close
// a cycle that the client's own order of locks rules out.
func (r *runner) releaseLeftovers() {
	s, l := r.session, &r.session.locks
	if l.holder == nil || !r.startsOver {
		return
	}
	wanted := map[advisory.Claim]bool{}
	for held := exec.PendingOf(r.tx).Locks; held != nil; held = held.Tail {
		wanted[held.Head] = true
	}
	for _, step := range l.steps { // An unlock may yet be taken back.
		wanted[step.claim] = true
	}
	s.keepLocks(func(c advisory.Claim) bool {
		return c.Space == advisory.Relation || l.counts[c] > 0 || wanted[c] || l.chase.asked[c]
	})
}

func (s *Session) keepLocks(keep func(advisory.Claim) bool) {
	s.task.Pause()
	s.monitored.Keep(keep)
	s.locks.holder.Keep(keep)
}

// resumeLater comes before the wait of a txn.RetryAfter. The ops before the present one will be run again too, and none of that is its time.
func (r *runner) resumeLater() {
	for i := range r.program.ops {
		r.program.ops[i].resumes = false
	}
	r.op.resumes, r.session.interrupted = true, true
}

// failedWait is one that has timed out, or met a deadlock. heeded says that the present run has raised its error.
type failedWait struct {
	claim  advisory.Claim
	err    error
	heeded bool
}

// acquiring returns the wait for a lock. If that fails, the error is kept for the statement's next run, which raises it
// where the lock is asked for. So an exception handler can catch it.
func (s *Session) acquiring(c advisory.Claim, wait bool, timeout time.Duration) func() (clock.Timestamp, error) {
	return func() (clock.Timestamp, error) {
		at, err := s.acquire(c, wait, timeout)
		if err != nil && wait && isLockRefusal(err) && len(s.locks.failures) < maxFailedWaits {
			s.locks.failures = append(s.locks.failures, failedWait{claim: c, err: err})
			return 0, nil
		}
		return at, err
	}
}

// heedFailure returns the error of a wait for the lock, if there is one that the present run has yet to raise.
func (l *advisoryLocks) heedFailure(c advisory.Claim) error {
	for i := range l.failures {
		if f := &l.failures[i]; f.claim == c && !f.heeded {
			f.heeded = true
			return f.err
		}
	}
	return nil
}

// keepWritersOut has all the transaction's reads checked, whatever its level. Its snapshot may be older than its lock.
func (s *Session) keepWritersOut() {
	if s.locks.keepsWritersOut = true; s.open != nil {
		s.open.SetIsolation(txn.Serializable)
	}
}

var errLockTimeout = pgerr.New(pgerr.LockNotAvailable, "canceling statement due to lock timeout")

// lockWait returns how long to wait for a lock, in a statement that has been held up for a while already. A lock_timeout
// that is within the contract's 10 s is cut short if the two together would not be.
func lockWait(timeout, heldUp time.Duration) time.Duration {
	const (
		// The rest of the 10 s is for leaving the lock's queue, and for the run that raises the error.
		budget = 8 * time.Second
		// A lock that is free takes a round trip, which is no wait for another.
		roundTrip = 250 * time.Millisecond
		// No statement is held up for longer than this in health.
		usual = time.Second
	)
	if timeout == restOfRequest {
		timeout = budget
	}
	if timeout <= budget && heldUp > usual {
		timeout = min(timeout, budget-heldUp)
	}
	return max(timeout, roundTrip)
}

// acquire asks for a lock, and notes a refusal. It returns what a snapshot must have once the lock is held, or 0.
func (s *Session) acquire(c advisory.Claim, wait bool, timeout time.Duration) (clock.Timestamp, error) {
	s.act(txn.Waiting)
	l := &s.locks
	ctx, stop := txn.UntilOverdue(s.ctx, s.db)
	defer stop()
	if l.holder == nil {
		l.holder = s.engine.locks.NewHolder(s.db, s.User(), func() { s.terminate(advisory.ErrLost) })
		l.counts, l.refusals, l.heeded = map[advisory.Claim]int{}, map[advisory.Claim]int{}, map[advisory.Claim]int{}
		l.unfollowed = map[advisory.Claim]clock.Timestamp{}
	}
	if began := s.engine.env.Now(); timeout == restOfRequest {
		defer func() { s.txn.NoteLockWait(s.engine.env.Now().Sub(began)) }()
	}
	if wait && timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, lockWait(timeout, s.txn.Waited()), errLockTimeout)
		defer cancel()
	}
	if s.open != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadlineCause(ctx, s.openedAt.Add(txn.MaxAge), errTooOld)
		defer cancel()
	}
	s.task.Pause()
	l.stirred = true
	s.monitored.Want(c)
	ok, at, err := l.holder.Acquire(ctx, c, wait)
	if s.monitored.EndWant(ok && err == nil); s.cluster != nil {
		s.cluster.Forget()
	}
	switch {
	case err != nil && ctx.Err() != nil:
		return 0, context.Cause(ctx)
	case err != nil:
		return 0, err
	case !ok:
		l.refusals[c]++
		return 0, nil
	}
	l.unfollowed[c] = at
	return at, nil
}

// Unlock implements engine.Env.
func (r *runner) Unlock(c advisory.Claim) bool {
	if r.session == nil {
		r.needsGateway = true
		return false
	}
	l := &r.session.locks
	if l.counts[c] == 0 {
		return false
	}
	if !r.mayChangeLocks() {
		r.needsGateway = true
		return false
	}
	r.session.dropTranscript()
	l.step(c, -1)
	return true
}

// UnlockAll implements engine.Env.
func (r *runner) UnlockAll() {
	if r.session == nil || !r.mayChangeLocks() && len(r.session.locks.counts) > 0 {
		r.needsGateway = true
		return
	}
	r.session.unlockAll()
}

func (s *Session) unlockAll() {
	for c, count := range s.locks.counts {
		s.dropTranscript()
		s.locks.step(c, -count)
	}
}

// releaseLocks releases those that neither the session nor its open transaction wants.
func (s *Session) releaseLocks() {
	l := &s.locks
	l.failures, l.chase = nil, chase{}
	clear(l.refusals)
	clear(l.heeded)
	if !l.stirred {
		return
	}
	wanted := map[advisory.Claim]bool{}
	if s.open != nil {
		for held := exec.PendingOf(s.open).Locks; held != nil; held = held.Tail {
			wanted[held.Head] = true
		}
		for _, c := range l.loading {
			wanted[c] = exec.PendingOf(s.open).Loads
		}
		for table, as := range l.tables {
			wanted[table.Writing()] = wanted[table.Writing()] || as == writing
		}
	}
	s.keepLocks(func(c advisory.Claim) bool { return l.counts[c] > 0 || wanted[c] })
	l.stirred = false
}

// endLocks ends a transaction of a connection that has a holder.
func (s *Session) endLocks() {
	l := &s.locks
	l.stirred, l.steps, l.keepsWritersOut, l.tables, l.loading = true, nil, false, nil, nil
	clear(l.unfollowed)
	if s.releaseLocks(); l.holder.Close() {
		*l = advisoryLocks{}
	}
}

// noteOutcome follows a commit. One that may yet take effect must not do so after a lock has changed hands.
func (s *Session) noteOutcome(err error) {
	if h := s.locks.holder; h != nil && err != nil && !isConflict(err) && err != txn.ErrRefused {
		if code := pgerr.From(err).Code; code == pgerr.CompletionUnknown || s.ctx.Err() != nil {
			h.Doubt()
		}
	}
}

// fence returns what the transaction must find open, to commit.
func (r *runner) fence() advisory.Fence {
	switch {
	case r.session == nil:
		return r.program.sender.fence
	case r.session.locks.holder == nil:
		return advisory.Fence{}
	}
	return r.session.locks.holder.Fence()
}

// passFence keeps a transaction from committing once its connection's locks have been given to others.
func (r *runner) passFence() error {
	f := r.fence()
	if f == (advisory.Fence{}) {
		return nil
	}
	open, err := f.Open(r.tx)
	switch {
	case err != nil:
		r.x.Abort(err)
		return err
	case open:
		return nil
	case r.session != nil:
		r.session.locks.holder.Lose()
	}
	return advisory.ErrLost
}
