package txn

import (
	"bytes"
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/adjudicator"
	"tidewater/internal/clock"
	"tidewater/internal/conflict"
	"tidewater/internal/keys"
	"tidewater/internal/lock"
	"tidewater/internal/recent"
)

// A transaction that has conflicted is told so at once. Its retry then asks for a reservation of all that the
// last attempt touched, and takes its snapshot when that is granted. The request and the question for a fresh
// snapshot share one round trip, and a client that does not come back has kept nobody waiting.

const (
	// interactiveLease has room for the one second that the contract allows an attempt.
	interactiveLease = 1100 * time.Millisecond
	// An attempt that took longer than hopelessAfter would outlast its lease, and have stopped others in vain.
	hopelessAfter = interactiveLease + 200*time.Millisecond
	// The lease of a one-message transaction is oneMessageLease, and twice what its last attempt took.
	oneMessageLease = 400 * time.Millisecond

	// retryWait is how long one statement waits for a retry's turn. After that it goes ahead without.
	retryWait = patience - 500*time.Millisecond
	// keepPlaceFor is how long a client may stay away between two tries.
	keepPlaceFor = time.Minute
	// comeBackWithin is how long a turn is kept for a client that is between two tries.
	comeBackWithin = 100 * time.Millisecond

	// Definitions are reserved only for a client's last try of the five that it is promised, or when schema changes
	// have aborted it again and again. Otherwise a schema change would wait for every client that retries.
	lastTry, triesAgainstSchema = 5, 3
	// maxForeseen bounds a written value that goes with a lock request, so that others' filters can be tried on it.
	maxForeseen = 512
)

// place is a client's place among those who want the same rows. It outlasts a 40001.
type place struct {
	// age is when it first tried, or 0.
	age clock.Timestamp
	// tries counts its failures, the last of which was at failed.
	tries  int
	failed time.Duration
	// floor is the least snapshot that shows what it last conflicted with.
	floor clock.Timestamp
	// touched is what to reserve for the next try, if anything, and lease for how long.
	touched []lock.Lock
	lease   time.Duration
	// missedTurn says that the present try ran out of time in line.
	missedTurn bool
	// kept, if not 0, is the lock request that keeps its turn until the next try has made its own.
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
	p.tries, p.failed, p.floor = p.tries+1, s.g.env.Now(), max(p.floor, verdict.Floor)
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
	withSchema := p.tries+1 >= lastTry
	if verdict.Ruling == adjudicator.SchemaChanged && !s.writesSchema() {
		// All on a table meet its change at once, and have no quarrel with each other.
		if withSchema = p.tries+1 >= triesAgainstSchema; !withSchema {
			return
		}
	}
	s.addTouched(&set, withSchema)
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

// addTouched adds locks, with their own memory, for all that the attempt is checked for. It leaves out its
// name, or the client could not ask what became of it, and the rows that it would not wait for.
func (s *session) addTouched(set *lock.Set, withSchema bool) {
	isolation := s.opts.Isolation
	for i := range s.rows {
		r := &s.rows[i]
		switch table := r.Key.Table(); {
		case !r.checked(isolation) || r.tried || table == keys.NameTable:
		case r.op != 0 && len(r.written) <= maxForeseen && len(s.rows) <= maxBrought:
			set.Add(lock.ForWrite(keys.Write{Key: bytes.Clone(r.Key), Value: bytes.Clone(r.written), Changed: r.wrote}))
		case r.op != 0 || r.forUpdate:
			set.Add(lock.Lock{Mode: lock.Exclusive, Key: bytes.Clone(r.Key)})
		case table != keys.SchemaTable || withSchema:
			set.Add(lock.Lock{Key: bytes.Clone(r.Key), Parts: r.checkedParts(isolation)})
		}
	}
	for i := range s.spans {
		if read := &s.spans[i]; read.skims == nil && (read.guarded || isolation == Serializable) {
			set.Add(read.lock())
		}
	}
	for i := 0; withSchema && i < len(s.relies); i++ {
		set.Add(lock.Lock{Key: s.relies[i].Key()})
	}
}

func (read *spanRead) lock() lock.Lock {
	l := lock.Lock{Span: &conflict.Predicate{Span: read.span, Used: read.use.parts()}}
	if read.filter != nil && read.kept != keptNothing {
		l.Filter = read.filter
		for _, r := range read.rows {
			l.Span.Matched = append(l.Span.Matched, recent.Row{Key: bytes.Clone(r.Key)})
		}
	}
	return l
}

// askForTurn sends a retry's lock request, unless it needs none or has had one granted.
func (s *session) askForTurn(lease time.Duration) *lockCall {
	if len(s.place.touched) == 0 || s.locks.asked || s.g.trouble(true) != "" {
		return nil
	}
	wait := retryWait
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

// startInTurn begins an attempt. If that is a retry, it first waits for its turn.
func (s *session) startInTurn(fresh, toCommit bool) error {
	call := s.askForTurn(s.place.lease)
	if call == nil {
		return s.start(s.place.floor, fresh, toCommit)
	}
	switch err := s.startWhenGranted(call, fresh, toCommit); {
	case err != nil:
		return err
	case call.granted():
		s.locks.cover(call, s.g.env.Now())
	case s.oneMessage:
		return s.g.gaveUp()
	}
	s.place.missedTurn = !call.granted()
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
	return s.start(s.place.floor, fresh, toCommit)
}

// waitBeforeFailing keeps a client that has missed its turn in line for one more statement, before it is told of
// the conflict that followed. No statement may wait over 10 s, and only this way can five tries outlast a line
// of a minute. If its turn comes meanwhile, that is kept for long enough for its retry to begin.
func (s *session) waitBeforeFailing() {
	if !s.place.missedTurn {
		return
	}
	// Whatever ends the wait, the transaction has conflicted.
	if call := s.askForTurn(comeBackWithin); call != nil && s.awaitLocks(call) == nil && call.granted() {
		s.place.kept, s.locks.asked = call.ID, false
	}
}
