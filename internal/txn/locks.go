package txn

import (
	"errors"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
)

const (
	// maxLockWait is how long a statement may be in line for rows. The contract says 10 s.
	maxLockWait = 10 * time.Second
	// Even a request that waits for nobody takes a round trip, which a lock_timeout is not meant to count.
	lockTrip = 300 * time.Millisecond
	// afterLockWait is the least patience that a statement has left for its reads.
	afterLockWait = 900 * time.Millisecond
	// maxLocked bounds the locks of one transaction, where a span that stands for many rows counts as one.
	maxLocked = 100_000
)

// locks is a session's record of what its transaction has asked of the wait queue.
type locks struct {
	// lastID numbers the connection's lock requests.
	lastID uint64
	// asked says that there is something to release, and count how many locks that is.
	asked bool
	count int
	// waited is how long the present statement has been in line, and waitedInAll the attempt.
	waited, waitedInAll time.Duration

	// rows has the rows that it has been granted by FOR UPDATE or FOR SHARE. recent lists those that the present
	// statement was the first to get, and refused has those that it has tried for in vain.
	rows    map[string]*rowLock
	recent  []*rowLock
	refused map[string]adjudicator.RowOutcome
	// timeouts are those of the present statement's waits. Each pass is given them again, in order.
	timeouts []*LockTimeout
	// taken has the rows that earlier statements found locked by others. A query that is fetched in parts goes by
	// that, since it has its rows locked beforehand and then runs outside any pass.
	taken map[string]bool
	// reserved has the keys of a retry's reservation, which lasts until reservedUntil.
	reserved      map[string]lock.Mode
	reservedUntil time.Duration
	// pass is nil except while a statement that locks is running.
	pass *pass
	// oneByOne is set during LockingOneByOne.
	oneByOne bool
	// skipped is how many rows the connection's last SKIP LOCKED had to pass over.
	skipped int
}

// rowLock is a row that has been granted.
type rowLock struct {
	lock.Lock
	// wantedBy is the last pass that came upon it.
	wantedBy *pass
}

// requestLocks sends a lock request, which may take up the statement's time until that has been limit.
func (s *session) requestLocks(r adjudicator.LockRequest, limit time.Duration) *lockCall {
	s.locks.lastID++
	s.locks.asked = true
	r.ID, r.Ticket, r.Age, r.Snapshot = s.locks.lastID, s.id, s.place.age, s.at
	if s.oneMessage {
		r.Age = r.Age.Add(-oneMessageHeadStart)
	}
	if !r.ForUpdate {
		r.Snapshot = s.g.frontier()
	}
	call := &lockCall{LockRequest: r, deadline: s.g.env.Now() + s.timeInLine(r.Kind, limit), statementDeadline: s.due()}
	s.g.env.Post(actor.Gateway, call)
	return call
}

// timeInLine returns how long a lock request may take. One that only tries waits for no lock, so lock_timeout is not for it.
func (s *session) timeInLine(kind adjudicator.LockKind, limit time.Duration) time.Duration {
	if s.opts.LockTimeout > 0 && kind != adjudicator.TryRows {
		limit = min(limit, s.opts.LockTimeout+lockTrip)
	}
	return limit - s.waited - s.locks.waited
}

// awaitLocks returns when a lock request has ended. If it was granted, the frontier has reached its floor.
func (s *session) awaitLocks(call *lockCall) error {
	before := s.waited
	if err := s.call(&lockWait{call, s.parker}); err != nil {
		s.g.env.Post(actor.Gateway, &adjudicator.Unlock{ID: call.ID, Ticket: s.id})
		return err
	}
	s.locks.waitedInAll += s.waited - before
	// The wait in line is longer than a statement's patience, of which some must be left.
	if over := s.used() - (patience - afterLockWait); over > 0 {
		s.waited, s.locks.waited = s.waited-over, s.locks.waited+over
	}
	return call.err
}

// releaseLocks gives up all that the transaction has been granted or is waiting for.
func (s *session) releaseLocks() {
	if s.locks.asked {
		s.g.env.Post(actor.Gateway, &adjudicator.Unlock{Ticket: s.id})
		s.locks = locks{lastID: s.locks.lastID, waited: s.locks.waited, skipped: s.locks.skipped}
	}
}

// cover notes the keys of a retry's reservation, for which a FOR UPDATE need not ask again.
func (l *locks) cover(call *lockCall, now time.Duration) {
	l.reserved, l.reservedUntil = wholeRows(call.Locks), now+call.Lease
}

// wholeRows returns the rows that some locks cover. A lock on some columns, or for one value, does not count: it
// leaves the row to readers, who would then be in the way.
func wholeRows(locks []lock.Lock) map[string]lock.Mode {
	rows := make(map[string]lock.Mode, len(locks))
	for _, l := range locks {
		if l.Key != nil && l.Parts == keys.Whole && !l.Foreseen {
			rows[string(l.Key)] = max(l.Mode, rows[string(l.Key)])
		}
	}
	return rows
}

func (l *locks) covers(wanted []lock.Lock, now time.Duration) bool {
	for _, w := range wanted {
		if mode, ok := l.reserved[string(w.Key)]; !ok || mode < w.Mode {
			return false
		}
	}
	return now < l.reservedUntil
}

// has reports whether the row has been granted in that mode, or a stronger one.
func (l *locks) has(key keys.Key, mode lock.Mode) bool {
	row := l.rows[string(key)]
	return row != nil && row.Mode >= mode
}

// record notes what has come of asking for a row.
func (l *locks) record(asked lock.Lock, outcome adjudicator.RowOutcome) {
	if l.rows == nil {
		l.rows = map[string]*rowLock{}
	}
	if l.refused == nil {
		l.refused = map[string]adjudicator.RowOutcome{}
	}
	switch row := l.rows[string(asked.Key)]; {
	case outcome != adjudicator.RowGranted:
		l.refused[string(asked.Key)] = outcome
	case row != nil:
		row.Mode = max(row.Mode, asked.Mode)
	default:
		row = &rowLock{Lock: asked}
		l.rows[string(asked.Key)], l.recent = row, append(l.recent, row)
	}
}

// endStatement unlocks the rows that the statement was granted, and that its last pass did not want.
func (s *session) endStatement(last *pass) {
	var unwanted []keys.Key
	for _, row := range s.locks.recent {
		if last == nil || row.wantedBy != last {
			unwanted = append(unwanted, row.Key)
			delete(s.locks.rows, string(row.Key))
		}
	}
	for key, outcome := range s.locks.refused {
		if outcome == adjudicator.RowTaken {
			s.locks.noteTaken(key)
		}
	}
	if s.locks.recent, s.locks.refused, s.locks.timeouts = nil, nil, nil; len(unwanted) > 0 {
		s.g.env.Post(actor.Gateway, &adjudicator.Unlock{Ticket: s.id, Rows: unwanted})
	}
}

func (l *locks) noteTaken(key string) {
	if l.taken == nil || len(l.taken) >= maxLocked {
		l.taken = map[string]bool{}
	}
	l.taken[key] = true
}

// errScouted ends a pass that has seen enough rows.
var errScouted = errors.New("the statement has shown enough rows to choose from")

// lockRow implements backing. It takes a row that has not been asked for to be free, and notes it.
func (s *session) lockRow(key keys.Key, mode lock.Mode, policy LockPolicy) (bool, error) {
	p := s.locks.pass
	switch {
	case p == nil && s.locks.oneByOne && !s.oneMessage:
		return s.lockNow(key, mode, policy)
	case p == nil, policy == Wait && s.oneMessage:
		return true, nil
	}
	if row := s.locks.rows[string(key)]; row != nil {
		row.wantedBy = p
	}
	refusal := s.locks.refused[string(key)]
	switch {
	case s.locks.has(key, mode):
		return true, nil
	case refusal == adjudicator.RowTaken && policy != Wait:
		return false, nil
	case refusal == adjudicator.RowTaken && p.timeouts < len(s.locks.timeouts):
		p.timeouts++
		return false, s.locks.timeouts[p.timeouts-1]
	}
	// A row that was passed over for having changed, and is still wanted, is not to be passed over again.
	p.want(key, mode, policy, refusal == adjudicator.RowChanged || policy == NoWait)
	if p.scouts == 0 || policy != SkipLocked {
		return true, nil
	}
	if len(p.tries) >= p.scouts {
		return false, errScouted
	}
	return false, nil
}

func errLockTimeout(waited time.Duration) error {
	return pgerr.New(pgerr.LockNotAvailable, "could not lock the rows, for which other transactions were in line first, within %v; try again later",
		waited.Round(100*time.Millisecond))
}

var (
	errTooManyLocks = pgerr.New(pgerr.LimitExceeded, "a transaction may lock %d rows one by one; split it into several", maxLocked)
	errNoRoom       = pgerr.New(pgerr.Overloaded, "open transactions have locked too many rows for this statement to lock its own; try again after a pause")
)
