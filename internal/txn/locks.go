package txn

import (
	"errors"
	"sync/atomic"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
)

const (
	// defaultLockTimeout is how long a statement may wait for rows if it has no lock_timeout. It is the contract's.
	defaultLockTimeout = 10 * time.Second
	// The client counts that time by its own clock, on which the node's may gain clockGain meanwhile.
	clockGain = defaultLockTimeout / 1000
	// Even a request that waits for nobody takes a round trip, which a lock_timeout is not meant to count.
	lockTrip = 300 * time.Millisecond
	// maxLocked bounds the locks of one transaction, where a span that stands for many rows counts as one.
	maxLocked = 100_000
)

// lockClient is a session's side of the wait queue.
type lockClient struct {
	// lastID numbers the connection's lock requests.
	lastID uint64
	// skipped is how many rows the connection's last SKIP LOCKED had to pass over.
	skipped int
	// waited is how long the present statement has been in line, beyond what counts towards its timeout. waitedInAll is
	// all that the attempt has.
	waited, waitedInAll time.Duration
	// waitedBefore is the session's waited as of the end of its last wait in line.
	waitedBefore time.Duration
	// timeIsUpAt is 0 unless the statement is in overtime: it has waited as long as its request may, and goes on for a handler's sake.
	timeIsUpAt time.Duration
	// pass is nil except while a statement that locks is running.
	pass *pass
	// oneByOne is set during LockingOneByOne, and keeping during KeepingLocks.
	oneByOne, keeping bool
	// releasing says that it has given up rows which its client had locked, and that the adjudicator may not know yet.
	releasing bool

	transactionLocks
}

// transactionLocks is what a transaction has asked of the wait queue.
type transactionLocks struct {
	// asked says that there is something to release.
	asked bool
	// endedAtHome says that the adjudicator has released it all by itself, as it decided the transaction.
	endedAtHome bool
	heldRows
	// lost is nil until it has asked for an explicit lock. The core sets it if they are revoked.
	lost *atomic.Bool
	// refused has the rows that the present statement has tried for in vain.
	refused map[string]adjudicator.RowOutcome
	// passedOver says that its last request has passed over a row for having changed.
	passedOver bool
	// timeouts are those of the present statement's waits. Each pass is given them again, in order.
	timeouts []*LockTimeout
	// taken has the rows that earlier statements found locked by others. A query that is fetched in parts goes by
	// that, since it has its rows locked beforehand and then runs outside any pass.
	taken map[string]bool
}

// lockLimit returns how long the statement may wait for other clients' locks in all.
func (s *session) lockLimit() time.Duration {
	if s.inOvertime() {
		return s.waited + lockTrip
	}
	return lockLimit(s.opts.LockTimeout, s.worked())
}

func lockLimit(lockTimeout, worked time.Duration) time.Duration {
	if lockTimeout > 0 {
		return lockTimeout + lockTrip
	}
	return defaultLockTimeout + clockGain - worked
}

// timeInLine returns how much of a limit on its waits the statement has left.
func (s *session) timeInLine(limit time.Duration) time.Duration {
	return limit - s.waited - s.locks.waited
}

// requestLocks sends a lock request, which may take up the statement's time until that has been limit.
func (s *session) requestLocks(r adjudicator.LockRequest, limit time.Duration) *lockCall {
	s.locks.lastID++
	s.locks.asked = true
	r.ID, r.Ticket, r.Age, r.Snapshot = s.locks.lastID, s.id, s.place.age, s.at
	if r.Age == 0 {
		r.Age = s.at
	}
	if s.oneMessage {
		r.Age = r.Age.Add(-oneMessageHeadStart)
	}
	if !r.Explicit {
		r.Snapshot = s.g.frontier()
	} else if s.locks.lost == nil {
		s.locks.lost = new(atomic.Bool)
	}
	now := s.g.env.Now()
	call := &lockCall{LockRequest: r, lost: s.locks.lost, deadline: now + s.timeInLine(limit), statementDeadline: s.due()}
	call.wideBytes = s.g.wideBytesOf(&r)
	s.g.env.Post(actor.Gateway, call)
	return call
}

// awaitLocks returns when a lock request has ended. If it was granted, the frontier has reached its floor.
func (s *session) awaitLocks(call *lockCall) error {
	if call.Explicit {
		return s.awaitAs(call, forRows)
	}
	return s.awaitAs(call, forTurn)
}

// waitKind says what a client is waiting for: rows that it has asked to lock, or the turn of its retry.
type waitKind uint8

const (
	forRows waitKind = iota
	forTurn
)

func (s *session) awaitAs(call *lockCall, kind waitKind) error {
	s.endBeginning()
	// A line for explicit locks is no sign of overload, and admission control must not refuse other rows' clients for it.
	if kind == forRows && s.oneMessage {
		s.ticket.Unblock()
		defer s.ticket.Block()
	} else if kind == forTurn && !s.oneMessage {
		s.ticket.Block()
		defer s.ticket.Unblock()
	}
	before := s.waited
	if err := s.call(&lockWait{call, s.parker}); err != nil {
		s.unlock(&adjudicator.Unlock{ID: call.ID})
		return err
	}
	took := s.waited - before
	if s.locks.waitedInAll += took; call.Kind == adjudicator.WaitInLine && (s.oneMessage || kind == forRows && !call.Slow) {
		s.excuseWait(took)
	} else {
		s.excuseWait(s.used() - (waitTimeout - afterLockWait)) // A retry's wait is nearly as long as a statement's timeout.
	}
	if call.err == errLocksLost {
		return s.abort(errLocksLost)
	}
	return call.err
}

// excuseWait counts some of the statement's waiting as time in line.
func (s *session) excuseWait(d time.Duration) {
	if d > 0 {
		s.waited, s.locks.waited = s.waited-d, s.locks.waited+d
		s.locks.waitedBefore = s.waited
	}
}

func (s *session) unlock(m *adjudicator.Unlock) {
	m.Ticket = s.id
	s.g.env.Post(actor.Gateway, m)
}

// releaseLocks gives up all that the transaction has been granted or is waiting for.
func (s *session) releaseLocks() {
	if s.locks.asked {
		s.unlock(new(adjudicator.Unlock))
	}
	s.locks.releasing = s.locks.releasing || s.locks.count > 0 && !s.locks.endedAtHome
	s.locks.transactionLocks = transactionLocks{}
}

// record notes what has come of asking for a row.
func (l *transactionLocks) record(asked lock.Lock, outcome adjudicator.RowOutcome) {
	if outcome == adjudicator.RowGranted {
		l.grant(asked)
		return
	}
	if l.refused == nil {
		l.refused = map[string]adjudicator.RowOutcome{}
	}
	l.refused[string(asked.Key)] = outcome
}

// endStatement unlocks the rows that the statement was granted, and that its last pass did not keep.
func (s *session) endStatement() {
	for key, outcome := range s.locks.refused {
		if outcome == adjudicator.RowTaken {
			s.locks.noteTaken(key)
		}
	}
	s.locks.refused, s.locks.passedOver, s.locks.timeouts = nil, false, nil
	s.unlockSurplus()
}

func (s *session) unlockSurplus() {
	for _, held := range s.locks.unsettled {
		// The row stays read, and is checked. But the commit must not wait for whoever locks it next.
		if i := s.find(held.key); i >= 0 {
			r := &s.rows[i]
			r.lock, r.tried = min(r.lock, held.used), r.tried && held.used != unlocked
		}
	}
	for _, m := range s.locks.surplus() {
		s.unlock(m)
	}
}

// unlockSince implements backing.
func (s *session) unlockSince(point Savepoint) {
	l := &s.locks
	n := l.usesBefore(point)
	switch {
	case n == len(l.uses):
	case l.keeping:
		undoneBy := s.markUndo()
		for i := n; i < len(l.uses); i++ {
			l.uses[i].undoneBy = undoneBy
		}
	default:
		l.releasing = true
		if l.rewind(n); l.pass == nil {
			s.unlockSurplus()
			s.awaitRelease()
		}
	}
}

// KeepingLocks implements Open.
func (t *interactive) KeepingLocks(rollBack func()) {
	t.locks.keeping = true
	defer func() { t.locks.keeping = false }()
	rollBack()
}

// CheckLocks implements Open.
func (t *interactive) CheckLocks() error {
	l := &t.locks
	if l.lost == nil || len(l.rows) == 0 && !l.lost.Load() {
		return nil
	}
	if t.g.env.Now() >= time.Duration(t.g.lease.until.Load()) && !l.lost.Load() {
		call := &confirmCall{parker: t.parker, lost: l.lost, deadline: t.deadline()}
		if err := t.call(call); err != nil {
			return err
		}
	}
	if l.lost.Load() {
		return t.abort(errLocksLost)
	}
	return nil
}

func (l *transactionLocks) noteTaken(key string) {
	if l.taken == nil || len(l.taken) >= maxLocked {
		l.taken = map[string]bool{}
	}
	l.taken[key] = true
}

// errScouted ends a pass that has seen enough rows.
var errScouted = errors.New("the statement has shown enough rows to choose from")

// lockRow implements backing. A pass takes a row that has not been asked for to be free, and notes it.
func (s *session) lockRow(key keys.Key, st strength, policy LockPolicy) (locked bool, err error) {
	switch p := s.locks.pass; {
	case p != nil:
		locked, err = s.lockInPass(p, key, st, policy)
	case s.oneMessage || s.open.state == replaying:
		return true, nil // Nobody sees the attempt until it is decided. Its request names the row, and the adjudicator looks.
	default:
		locked, err = s.lockNow(key, st, policy)
	}
	if locked {
		s.locks.use(key, st, &s.attempt)
	}
	return locked, err
}

// locksNewRow implements backing. Two clients may each insert the same key, lock the row, and act on that. But a key that
// the statement has made up itself may be another in its next pass.
func (s *session) locksNewRow(i int) bool {
	return s.locks.pass != nil && i < len(s.locks.pass.before.rows)
}

func (s *session) lockInPass(p *pass, key keys.Key, st strength, policy LockPolicy) (bool, error) {
	refusal := s.locks.refused[string(key)]
	switch {
	case s.locks.has(key, st):
		return true, nil
	case refusal == adjudicator.RowTaken && policy != Wait:
		return false, nil
	case refusal == adjudicator.RowTaken && p.timeouts < len(s.locks.timeouts):
		p.timeouts++
		return false, s.locks.timeouts[p.timeouts-1]
	}
	// A row that was passed over for having changed, and is still wanted, is not to be passed over again.
	p.want(key, st, policy, refusal == adjudicator.RowChanged || policy == NoWait)
	if p.scouts == 0 || policy != SkipLocked {
		return true, nil
	}
	if len(p.tries) >= p.scouts {
		return false, errScouted
	}
	return false, nil
}

// NeedLocks implements Tx.
func (s *session) NeedLocks() error {
	if p := s.locks.pass; p == nil && s.oneMessage && s.locksRows || p != nil && (p.beforeSnapshot || !p.satisfied() || p.doubt != noDoubt) {
		return errNeedLocks
	}
	s.actNow()
	return nil
}

// HasWrites implements Tx.
func (a *attempt) HasWrites() bool { return a.hasWrites() }

// unaskedLocks returns the rows that the attempt has taken to be free, without having been granted them: those that it tried
// for, and the others for which no write stands.
func (s *session) unaskedLocks() (tried, locked []lock.Lock) {
	for i := 0; s.locksRows && i < len(s.rows); i++ {
		switch r := &s.rows[i]; {
		case !r.lockMustBeNamed() || s.locks.has(r.Key, r.lock):
		case r.tried:
			tried = append(tried, r.lock.on(r.Key))
		default:
			locked = append(locked, r.lock.on(r.Key))
		}
	}
	return tried, locked
}

// lockMustBeNamed reports whether an adjudicator has to be told of the row's lock. A write waits for as much, except that
// an update goes past FOR KEY SHARE, and an insertion's ids and times are not compared with those of its key's earlier holders.
func (r *row) lockMustBeNamed() bool {
	return r.tried && r.lock != unlocked || r.lock.outlasts(r.op) && (r.op == keys.Update || !r.overflowed)
}

// outlasts reports whether a lock keeps out more than a write of its row does. op is 0 if there is none.
func (st strength) outlasts(op keys.Op) bool {
	if op == keys.Update {
		return st == update
	}
	return st != unlocked && op != keys.Delete
}

// AppendLock appends the lock of a read in this mode, unless the row's net write, if it has one, says as much.
func (m ReadMode) AppendLock(locks []lock.Lock, key keys.Key, op keys.Op) []lock.Lock {
	if st := m.strength(); st.outlasts(op) {
		return append(locks, st.on(key))
	}
	return locks
}

func (s *session) lockTimeoutError() error {
	return &pgerr.Error{
		Code:    pgerr.LockNotAvailable,
		Message: "could not lock the rows within " + (s.waited + s.locks.waited).Round(100*time.Millisecond).String() + ", since other transactions have them or were in line first",
		Hint:    "Try again later, or raise lock_timeout.",
	}
}

var (
	errTooManyLocks = pgerr.New(pgerr.LimitExceeded, "a transaction may lock %d rows one by one; split it into several", maxLocked)
	errNoRoom       = pgerr.New(pgerr.Overloaded, "open transactions have locked too many rows for this statement to lock its own; try again after a pause")
	errDeadlock     = &pgerr.Error{
		Code: pgerr.SerializationFailure, Message: "deadlock detected: the transaction would have waited for rows of one that waits for it", Hint: errConflict.Hint,
	}
	errLocksLost = &pgerr.Error{
		Code:    pgerr.SerializationFailure,
		Message: "the transaction has lost its row locks, since this node was out of touch or the adjudicator failed",
		Hint:    "Another transaction may have had the rows meanwhile. Try the transaction again.",
	}
)
