package txn

import (
	"bytes"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
)

// A transaction that has conflicted is told so at once. Its retry then asks for a reservation of all that the
// last attempt touched, and takes its snapshot when that is granted. The request and the question for a fresh
// snapshot share one round trip, and a client that does not come back has kept nobody waiting.

const (
	// Definitions are reserved only for a client's last try of the five that it is promised, or when schema changes
	// have aborted it again and again. Otherwise a schema change would wait for every client that retries.
	lastTry, triesAgainstSchema = 5, 3
	// maxLockValue bounds a written value that goes with a lock request, so that others' filters can be tried on it.
	maxLockValue = 512
)

// place is a client's place among those who want the same rows. It outlasts a 40001.
type place struct {
	// age is when it first tried, or 0.
	age clock.Timestamp
	// tries counts its failures, the last of which was at failed.
	tries  int
	failed time.Duration
	// minTS is the least snapshot that shows what it last conflicted with.
	minTS clock.Timestamp
	// touched is what to reserve for the next try, if anything, and lease for how long.
	touched []lock.Lock
	lease   time.Duration
	// timedOut says that the present try ran out of time waiting for its reservation.
	timedOut bool
	// kept, if not 0, is the lock request that keeps its rows reserved until the next try has made its own.
	kept uint64
}

// takePlace readies the place for the next transaction. Between two tries a client may ping, read, or ask
// tidewater.outcome, so its place is set aside for one that cannot be the retry.
func (s *session) takePlace(mayBeRetry bool) {
	if s.aside.tries > 0 {
		s.place, s.aside = s.aside, place{}
	}
	if s.place.tries == 0 || s.g.env.Now() > s.place.failed+keepPlaceFor {
		s.place = place{}
	}
	if !mayBeRetry {
		s.place, s.aside = place{}, s.place
	}
}

// lose records that the attempt is aborted, and gives up its locks. If it did not get as far as its commit,
// then what earlier attempts touched is still to be reserved too.
func (s *session) lose(verdict adjudicator.Verdict, complete bool) {
	p := &s.place
	p.tries, p.failed, p.minTS = p.tries+1, s.g.env.Now(), max(p.minTS, verdict.MinTS)
	took := s.took - s.locks.waitedInAll
	s.releaseLocks()

	var set lock.Set
	for i := 0; !complete && i < len(p.touched); i++ {
		set.Add(p.touched[i])
	}
	p.touched, p.lease = nil, interactiveLease
	if s.oneMessage {
		p.lease = oneMessageLease + 2*took
	} else if took > hopelessAfter {
		return
	}
	switch {
	case verdict.Ruling != adjudicator.SchemaChanged || s.writesSchema():
		if s.addTouched(&set); p.tries+1 >= lastTry {
			s.addDefinitions(&set)
		}
	case p.tries+1 < triesAgainstSchema:
		return // All on a table meet its change at once, and have no quarrel with each other.
	case s.oneMessage && s.submitting.Program != nil:
		s.addDefinitions(&set) // A rerun settles any conflict over rows, with no wait behind the clients who queue for them.
	default:
		s.addTouched(&set)
		s.addDefinitions(&set)
	}
	p.touched = set.Locks
}

func (a *attempt) writesSchema() bool {
	for i := range a.rows {
		if r := &a.rows[i]; r.op != 0 && r.Key.Table() == keys.SchemaTable {
			return true
		}
	}
	return false
}

// addTouched adds locks, with their own memory, for all that the attempt is checked for. It leaves out its name, or the
// client could not ask what became of it, the rows that it would not wait for, and the definitions that it only read.
func (s *session) addTouched(set *lock.Set) {
	isolation := s.opts.Isolation
	for i := range s.rows {
		r := &s.rows[i]
		switch table := r.Key.Table(); {
		case !r.checked(isolation) || r.tried || table == keys.NameTable:
		case r.forUpdate:
			set.Add(lock.Lock{Mode: lock.Exclusive, Key: bytes.Clone(r.Key)})
		case r.op != 0 && len(r.written) <= maxLockValue && len(s.rows) <= maxBrought:
			set.Add(lock.ForWrite(keys.Write{Key: bytes.Clone(r.Key), Value: bytes.Clone(r.written), Changed: r.wrote}))
		case r.op != 0:
			set.Add(lock.Lock{Mode: lock.Exclusive, Key: bytes.Clone(r.Key)})
		case table != keys.SchemaTable:
			set.Add(lock.Lock{Key: bytes.Clone(r.Key), Columns: r.checkedColumns(isolation)})
		}
	}
	for i := range s.spans {
		if read := &s.spans[i]; !read.skips && (read.guarded || isolation == Serializable) {
			set.Add(read.lock())
		}
	}
}

// addDefinitions adds locks for what the attempt was planned for.
func (s *session) addDefinitions(set *lock.Set) {
	for i := range s.rows {
		if r := &s.rows[i]; r.op == 0 && r.Key.Table() == keys.SchemaTable && r.checked(s.opts.Isolation) {
			set.Add(lock.Lock{Key: bytes.Clone(r.Key), Columns: r.checkedColumns(s.opts.Isolation)})
		}
	}
	for _, d := range s.relies {
		set.Add(lock.Lock{Key: d.Key()})
	}
}

func (read *spanRead) lock() lock.Lock {
	l := lock.Lock{Span: &conflict.Predicate{Span: read.span, Used: read.use.columns()}}
	if read.filter != nil && !read.partial {
		l.Filter = read.filter
		for _, r := range read.rows {
			l.Span.Matched = append(l.Span.Matched, recent.Row{Key: bytes.Clone(r.Key)})
		}
	}
	return l
}

// askForReservation sends a retry's lock request, unless it needs none or has had one granted.
func (s *session) askForReservation(lease time.Duration) *lockCall {
	if len(s.place.touched) == 0 || s.locks.asked || s.g.trouble(true) != "" {
		return nil
	}
	wait := retryWait - s.worked(s.g.env.Now())
	if s.oneMessage {
		wait -= 2 * verdictSlack // It has yet to commit, in the same statement.
	}
	call := s.requestLocks(adjudicator.LockRequest{Locks: s.place.touched, Lease: lease}, wait)
	if s.place.kept != 0 {
		s.g.env.Post(actor.Gateway, &adjudicator.Unlock{ID: s.place.kept, Ticket: s.id})
		s.place.kept = 0
	}
	return call
}

// startReserved begins an attempt. If that is a retry, it first waits for its reservation.
func (s *session) startReserved(fresh, toCommit bool) error {
	call := s.askForReservation(s.place.lease)
	if call == nil {
		return s.start(s.place.minTS, fresh, toCommit)
	}
	switch err := s.startWhenGranted(call, fresh, toCommit); {
	case err != nil:
		return err
	case call.granted():
		s.locks.cover(call, s.g.env.Now())
	case s.oneMessage:
		return s.g.gaveUp()
	}
	s.place.timedOut = !call.granted()
	return nil
}

// startWhenGranted begins an attempt once a lock request has ended, one way or another. The question for a fresh
// snapshot is put meanwhile.
func (s *session) startWhenGranted(call *lockCall, fresh, toCommit bool) error {
	if err := s.await(0, fresh && !s.fresh, toCommit); err != nil {
		return err
	}
	s.fresh = s.fresh || fresh
	if err := s.awaitLocks(call); err != nil {
		return err
	}
	s.locks.waitedInAll = 0 // The attempt begins only now.
	return s.start(s.place.minTS, fresh, toCommit)
}

// waitBeforeFailing keeps a client whose lock request has timed out in the queue for one more statement, before it is told of
// the conflict that followed. No statement may wait over 10 s, and only this way can five tries outlast a queue
// of a minute. If its reservation is granted meanwhile, that is kept for long enough for its retry to begin.
func (s *session) waitBeforeFailing() {
	if !s.place.timedOut {
		return
	}
	// Whatever ends the wait, the transaction has conflicted.
	if call := s.askForReservation(comeBackWithin); call != nil && s.awaitLocks(call) == nil && call.granted() {
		s.place.kept, s.locks.asked = call.ID, false
	}
}
