package txn

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
)

// A statement that locks rows cannot wait for each in turn: that would be a round trip for each, and the wait
// outdates the snapshot in which it found them. So it is run in passes. A pass takes every row to be free, and
// notes it. All are then asked for at once. If they have changed meanwhile, the snapshot is moved forward and the
// statement is run again, until a pass wants only what it has.

// SKIP LOCKED offers the adjudicator at least minSpare rows beyond those that it wants, and at most maxSpare.
const minSpare, maxSpare = 32, 4096

// pass is one run of a statement.
type pass struct {
	// waits and tries are the rows that it wants and has not got: those to wait for, and those to have only if free.
	waits, tries []lock.Lock
	// firm has an element for each of tries.
	firm []bool
	seen map[string]strength
	// skips says that some of tries are for SKIP LOCKED.
	skips bool
	// scouts, if not 0, has it skip rows until it has seen that many, to learn which it would take next.
	scouts int
	// beforeSnapshot says that the transaction has not got its snapshot yet, so that nothing of the pass will count.
	beforeSnapshot bool
	// before is the attempt as it was before the statement.
	before *attempt
	// acted says that it has done what cannot be taken back.
	acted bool
	// unfinished says that it has stopped short, because it could not go on without its locks.
	unfinished bool
	// handles says that it has made a savepoint, as an exception handler does, and timeouts counts those that it has been given.
	handles  bool
	timeouts int
	// took is how long it ran.
	took  time.Duration
	doubt passDoubt
	// written has the last value that it wrote to each key, if the statement is being run both ways.
	written map[string][]byte
}

func (p *pass) want(key keys.Key, st strength, policy LockPolicy, firm bool) {
	if p.seen[string(key)] >= st {
		return
	}
	p.seen[string(key)] = st
	l := st.on(bytes.Clone(key))
	if policy == Wait {
		p.waits = append(p.waits, l)
	} else {
		p.tries, p.firm, p.skips = append(p.tries, l), append(p.firm, firm), p.skips || policy == SkipLocked
	}
}

func (p *pass) satisfied() bool { return len(p.waits)+len(p.tries) == 0 }

// mayCatch reports whether the error of a pass's lock request is a timeout that the statement might survive.
func (p *pass) mayCatch(err error) bool {
	return p.handles && len(p.tries) == 0 && len(p.waits) <= maxSpare && pgerr.From(err).Code == pgerr.LockNotAvailable
}

// statement is one that locks rows, and the attempt as it was before.
type statement struct {
	run    func() error
	before attempt
	// beforeSnapshot is as in its passes.
	beforeSnapshot bool
	// first says that the transaction has touched no row before.
	first bool
	// uses is how many uses of locked rows came before it.
	uses int
	chase
	// doubt is that with which its passes begin.
	doubt passDoubt
}

// Locking implements Open.
func (s *session) Locking(run func() error) error {
	st := &statement{run: run, before: s.attempt.clone(), first: s.idle(), uses: len(s.locks.uses)}
	if s.oneMessage {
		defer s.endStatement()
		return s.runUntilLocked(st)
	}
	defer s.awaitRelease()
	defer s.endStatement()
	defer func() { s.held = heldBack{} }()
	for {
		err := s.runUntilLocked(st)
		if err == nil {
			err = s.refuseApart()
		}
		if err != errNeedFresh {
			return err
		}
		s.takeBack(st) // A name of which it has said false has committed meanwhile.
	}
}

// runUntilLocked makes passes until one stands.
func (s *session) runUntilLocked(st *statement) error {
	defer s.uncover(st)
	for {
		p, err := s.runPass(st, 0)
		if retry, ok := err.(*RetryAfter); ok && !s.oneMessage {
			if err = s.waitToRetry(st, retry); err == nil {
				continue
			}
		}
		if err == nil && p.satisfied() && p.doubt == inDoubt {
			return s.tryBothWays(st)
		}
		if err != nil || p.satisfied() {
			return err
		}
		s.actNow()
		granted, forgetIfShort := s.locks.count, s.watchWait()
		stands, err := s.pursue(st, p)
		if p.unfinished && s.locks.count > granted {
			forgetIfShort()
		}
		if err != nil && p.mayCatch(err) {
			stands, err = false, s.findTaken(st, p, err)
		}
		if err == nil && stands && !p.unfinished && p.doubt == noDoubt {
			return nil
		}
		if s.takeBack(st); err != nil {
			return err // It has locked nothing, and shown nothing of what it read.
		}
	}
}

// takeBack puts the attempt as it was before a statement.
func (s *session) takeBack(st *statement) {
	s.attempt.revert(&st.before)
	s.locks.rewind(st.uses)
}

// LockingOneByOne implements Open.
func (t *interactive) LockingOneByOne(run func()) {
	t.locks.oneByOne = true
	defer func() { t.locks.oneByOne = false }()
	run()
}

// lockNow asks for one row. The snapshot cannot move, so it is a conflict if that has changed.
func (s *session) lockNow(key keys.Key, st strength, policy LockPolicy) (bool, error) {
	if has := s.locks.has(key, st); has || s.locks.oneByOne && policy != Wait && s.locks.taken[string(key)] {
		return has, nil
	}
	p, alone := &pass{seen: map[string]strength{}}, &statement{uses: len(s.locks.uses)}
	p.want(key, st, policy, true)
	p.skips = false // There is no other row to offer.
	forgetIfShort := s.watchWait()
	call, err := s.askFor(alone, p)
	if err == nil {
		err = s.awaitLocks(call)
	}
	switch {
	case err != nil:
	case call.reply.Outcome == adjudicator.Deadlock:
		err = s.abortWanting(p, errDeadlock)
	case call.granted():
		if rows := s.recordGrant(alone, p, call); call.reply.Floor > s.at && s.locks.has(key, st) {
			err = s.checkUnchanged(p, rows, call.reply.LastHolder)
		}
	default:
		err = s.refusalOf(p, call)
	}
	has := s.locks.has(key, st)
	if has {
		s.locks.use(key, st, &s.attempt)
	}
	s.endStatement()
	if err != nil && pgerr.From(err).Code == pgerr.LockNotAvailable {
		return false, &LockTimeout{pgerr.From(err)}
	}
	if err == nil {
		forgetIfShort()
	}
	return has, err
}

// checkUnchanged is for rows that a statement has been granted in the middle of its run.
func (s *session) checkUnchanged(p *pass, rows []keys.Key, lastHolder clock.Timestamp) error {
	if lastHolder > s.at && s.mustSeeHolders() {
		return s.missHolder(p)
	}
	if outdated, err := s.writtenMeanwhile(rows); err != nil || !outdated {
		return err
	}
	return s.abortIfOutdated(p)
}

// writtenMeanwhile reports whether the snapshot lacks a write of any of some rows.
func (s *session) writtenMeanwhile(rows []keys.Key) (bool, error) {
	from := s.at
	defer func() { s.at = from }()
	s.at = s.g.frontier()
	return s.writtenSince(from, rows)
}

// findTaken follows a wait for rows that has timed out, and learns which of them others hold. The next pass meets the
// timeout at the first of those, where a handler can catch it.
func (s *session) findTaken(st *statement, p *pass, timeout error) error {
	s.outliveTimeout()
	limit := waitTimeout
	if s.inOvertime() {
		limit = leastStep
	}
	_, err := s.take(st, p, s.requestLocks(tryAll(p.waits), limit))
	s.restartWatch()
	s.locks.timeouts = append(s.locks.timeouts, &LockTimeout{pgerr.From(timeout)})
	if err != nil && pgerr.From(err).Code == pgerr.LockNotAvailable {
		return timeout // The question has taken too long.
	}
	return err
}

// waitToRetry waits as a RetryAfter asks, with the attempt as it was before the statement.
func (s *session) waitToRetry(st *statement, retry *RetryAfter) error {
	s.takeBack(st)
	if s.uncover(st); st.first && s.hasLockedTurn() {
		return s.waitOutOfTurn(st, retry)
	}
	floor, err := retry.Wait()
	if err != nil || floor <= s.at {
		return err
	}
	if err = s.await(floor, false, false); err == nil {
		_, _, err = s.moveSnapshot(st, nil)
	}
	return err
}

// waitOutOfTurn is waitToRetry for the first statement of a retry that has had its last try's rows locked for it. Its client takes those only
// after the lock that it now waits for, whose holder may need them. So it gives them up meanwhile, and then begins as it did before.
func (s *session) waitOutOfTurn(st *statement, retry *RetryAfter) error {
	s.releaseLocks()
	floor, err := retry.Wait()
	if err != nil {
		return err
	}
	if call := s.askForTurn(adjudicator.LockRequest{Lease: s.place.lease}, retryWait); call != nil {
		if err := s.awaitLocks(call); err != nil {
			return err
		}
		s.place.missedTurn = !call.granted()
	}
	if err := s.await(floor, false, false); err != nil {
		return err
	}
	use := s.open.use
	defer func() { s.open.use = use }()
	s.open.use = unqueried // At either level a retry takes its snapshot after its turn.
	_, _, err = s.moveSnapshot(st, nil)
	return err
}

func (s *session) runPass(st *statement, scouts int) (*pass, error) {
	p := &pass{seen: map[string]strength{}, scouts: scouts, beforeSnapshot: st.beforeSnapshot, before: &st.before}
	if p.doubt = st.doubt; p.doubt != noDoubt {
		p.written = map[string][]byte{}
	}
	s.locks.pass, s.held = p, heldBack{}
	savepoints, began := s.savepoints, s.g.env.Now()
	err := st.run()
	p.took = s.g.env.Now() - began
	p.handles = s.savepoints > savepoints
	s.locks.pass = nil
	if p.unfinished = err == errNeedLocks; p.unfinished {
		err = nil
	}
	return p, err
}

// limitOf returns how long the statement may have waited in all, when it gives up the rows of a pass.
func (s *session) limitOf(p *pass) time.Duration {
	if p.handles && len(p.waits) <= maxSpare {
		return s.lockLimit() - s.keptForHandler()
	}
	return s.lockLimit()
}

// askFor sends the lock request for what a pass wants. Rows that are to be tried come first, since the others may
// depend on which it gets.
func (s *session) askFor(st *statement, p *pass) (*lockCall, error) {
	r := adjudicator.LockRequest{Explicit: true, Turn: interactiveLease}
	limit := s.limitOf(p)
	switch {
	case p.skips:
		s.takeBack(st)
		scout, err := s.runPass(st, len(p.tries)+min(max(2*s.locks.skipped, minSpare), maxSpare))
		if err != nil && err != errScouted {
			return nil, err
		}
		if len(scout.tries) < len(p.tries) {
			scout = p // The statement took another course.
		}
		r.Kind, r.Locks, r.Firm, r.Want, limit = adjudicator.TryRows, scout.tries, scout.firm, len(p.tries), waitTimeout
	case len(p.tries) > 0:
		r.Kind, r.Locks, r.Firm, r.Want, limit = adjudicator.TryRows, p.tries, p.firm, len(p.tries), waitTimeout
		if st.settles(p) {
			clear(r.Firm)
		}
	default:
		r.Locks = gather(p.waits)
	}
	if s.locks.count+len(r.Locks) > maxLocked+maxSpare {
		return nil, errTooManyLocks
	}
	if s.timeInLine(limit) <= 0 {
		return nil, s.lockTimeoutError()
	}
	return s.requestLocks(r, limit), nil
}

// take waits for a pass's lock request, and moves the snapshot if it must. It reports whether the pass's answer stands.
func (s *session) take(st *statement, p *pass, call *lockCall) (stands bool, err error) {
	if err := s.awaitLocks(call); err != nil {
		return false, err
	}
	switch call.reply.Outcome {
	case adjudicator.Granted:
	case adjudicator.Deadlock:
		if st.first && !p.unfinished {
			s.releaseLocks() // It will ask for all its rows together, and then holds none while it waits.
			return false, nil
		}
		s.takeBack(st)
		return false, s.abortWanting(p, errDeadlock)
	default:
		return false, s.refusalOf(p, call)
	}
	rows := s.recordGrant(st, p, call)
	if call.reply.Floor <= s.at {
		return call.Kind == adjudicator.WaitInLine, nil
	}
	// A row may serve only as a mutex for others, so that it has changed hands without being written.
	follows := call.reply.LastHolder > s.at && s.mustSeeHolders()
	only := rows
	if follows {
		only = nil
	} else if st.settles(p) {
		if outdated, err := s.writtenMeanwhile(rows); !outdated || err != nil {
			return false, err
		}
	}
	moved, outdated, err := s.moveSnapshot(st, only)
	switch {
	case moved || err != nil:
		return false, err
	case follows:
		return false, s.missHolder(p)
	case !outdated:
		return false, nil
	case s.opts.Replays:
		if goesOn, err := s.noteOutdated(st, rows); goesOn || err != nil {
			return false, err
		}
	}
	return false, s.abortIfOutdated(p)
}

// refusalOf returns the error of a lock request that was not granted.
func (s *session) refusalOf(p *pass, call *lockCall) error {
	switch {
	case call.reply.Outcome == adjudicator.NoRoom:
		return errNoRoom
	case len(p.tries) > 0:
		return s.g.unavailable("lock the rows")
	}
	return s.lockTimeoutError()
}

// recordGrant notes what a lock request was granted, and returns the rows whose newest version the statement needs.
func (s *session) recordGrant(st *statement, p *pass, call *lockCall) (rows []keys.Key) {
	if call.Kind == adjudicator.WaitInLine {
		s.locks.count += len(call.Locks)
		if slices.ContainsFunc(call.Locks, func(l lock.Lock) bool { return l.Key == nil }) {
			s.locks.ranges = append(s.locks.ranges, heldRange{call.ID, st.uses})
		}
		for _, l := range p.waits {
			s.locks.grant(l)
			rows = append(rows, l.Key)
		}
		return rows
	}
	s.locks.skipped, s.locks.passedOver = len(call.reply.Rows), slices.Contains(call.reply.Rows, adjudicator.RowChanged)
	for i, outcome := range call.reply.Rows {
		if outcome == adjudicator.RowChanged && st.settles(p) {
			outcome = adjudicator.RowTaken
		}
		if s.locks.record(call.Locks[i], outcome); outcome != adjudicator.RowTaken {
			rows = append(rows, call.Locks[i].Key)
		}
		if outcome == adjudicator.RowGranted {
			s.locks.count++
			s.locks.skipped--
		}
	}
	return rows
}

// abortIfOutdated follows the grant of rows that have changed since a snapshot that cannot move. A client that has a lock acts
// on what it is shown, so it is told at once. Its retry has all up to here reserved, and so can lose only further on.
func (s *session) abortIfOutdated(p *pass) error {
	if s.oneMessage {
		return nil
	}
	return s.abortWanting(p, errConflict)
}

// abortWanting aborts a transaction because of the rows that a pass wants, which its retry then has reserved with the rest.
func (s *session) abortWanting(p *pass, why error) error {
	for _, l := range p.waits {
		r := &s.rows[s.touch(l.Key)]
		r.noteRead(Guard, nil)
		r.lock = max(r.lock, strengthOf(l))
	}
	return s.abort(why)
}

// abort ends a transaction before its commit. One that came in one message is simply tried again.
func (s *session) abort(why error) error {
	s.took = s.g.env.Now() - s.began
	if s.lose(adjudicator.Verdict{Ruling: adjudicator.Conflict}, false); s.oneMessage {
		return errConflict
	}
	s.open.state = aborted
	return s.explained(why)
}

// moveSnapshot moves the snapshot to the frontier, if nothing that the transaction has touched before this
// statement has changed. It stays if it is not outdated, which means that it lacks a write of one of the rows,
// unless it need not be repeatable, and this is the first statement or no rows are given.
// The attempt is left as it was before the statement.
func (s *session) moveSnapshot(st *statement, rows []keys.Key) (moved, outdated bool, err error) {
	from := s.at
	s.takeBack(st)
	s.at = s.g.frontier()
	defer func() {
		if !moved {
			s.at = from
		}
	}()
	switch outdated, err = s.writtenSince(from, rows); {
	case err != nil, !s.mayMoveSnapshot(0):
		return false, outdated, err
	case outdated: // The only other way on is 40001, which is what PostgreSQL gives.
	case s.isRepeatable(), len(rows) > 0 && !s.idle():
		return false, false, nil
	}
	if changed, err := s.changedSince(from, Serializable, forMove); changed || err != nil {
		return false, outdated, err
	}
	if err := s.refresh(); err != nil {
		s.attempt.revert(&st.before)
		return false, outdated, err
	}
	s.pin.Store(int64(s.at))
	st.before = s.attempt.clone()
	return true, outdated, nil
}

// scout runs a transaction's first statement, if that locks rows, on the site's newest snapshot. That is only a
// guess, so nothing that goes wrong here counts. It returns nil if there is nothing to wait for.
func (s *session) scout(first func(Tx) error) (*statement, *pass) {
	if first == nil || s.g.trouble(true) != "" {
		return nil, nil
	}
	s.readAt(s.g.frontier())
	st := &statement{run: func() error { return first(&s.attempt) }, before: s.attempt.clone(), beforeSnapshot: true}
	if p, err := s.runPass(st, 0); err == nil && !p.satisfied() {
		return st, p
	}
	return nil, nil
}

// startLocking begins an interactive transaction at a snapshot from after the wait for the rows that scout has found, if any.
func (s *session) startLocking(st *statement, p *pass) error {
	var call *lockCall
	if p != nil {
		call, _ = s.askFor(st, p)
	}
	if call == nil {
		return s.start(s.place.floor, true, false)
	}
	if err := s.startWhenGranted(call, true, false); err != nil {
		return err
	}
	if call.granted() {
		s.recordGrant(st, p, call)
	}
	return nil
}

// clone returns a copy of the attempt that later reads and writes do not change.
func (a *attempt) clone() attempt {
	c := *a
	c.rows, c.byHash, c.byPartition = slices.Clone(a.rows), maps.Clone(a.byHash), nil
	c.ahead, c.lastKeys = nil, nil
	c.spans, c.relies = slices.Clone(a.spans), slices.Clone(a.relies)
	for i := range c.rows {
		c.rows[i].inPartition = false
	}
	return c
}

// revert takes the attempt back to a clone. The arena goes on, since what it has handed out may still be in use.
func (a *attempt) revert(to *attempt) {
	a.revertOverflow(&to.overflow)
	arena, reserved := a.arena, a.reserved
	*a = to.clone()
	a.arena, a.reserved = arena, reserved
}
