package txn

import (
	"slices"

	"tidewater/internal/adjudicator"
	"tidewater/internal/adjudicator/lock"
)

// A statement that locks the head of a queue finds that row gone when it is granted, and asks for the next, which a nearer site has by
// then. Such a miss is a lost try, and the rule of widen.go holds for it. From the second on, the statement waits for a reservation and
// not for its rows. It then learns which rows it wants, takes those that are free, and gives the reservation up. So it never waits for
// a lock while it keeps that lock's holder from committing, and its client has no say in how long the reservation lasts.
//
// SKIP LOCKED and NOWAIT must wait for nobody, and need not: they may settle for the rows of the snapshot that they have.

const (
	// One miss is common, since the first guess is made on an old snapshot.
	missesBeforeReserving = 2
	missesBeforeSettling  = 3
)

// chase is what a statement knows of its misses.
type chase struct {
	misses int
	guess  guess
	// cover is the request for the reservation that it has, or 0.
	cover uint64
}

// settles reports whether rows that others have written since the snapshot are to count as locked, and the snapshot to stay. In
// PostgreSQL those writers would have had them locked while the statement ran.
func (c *chase) settles(p *pass) bool { return len(p.tries) > 0 && c.misses >= missesBeforeSettling }

// missed reports whether a pass that wants more rows has no use for some that the last request was for.
func (s *session) missed(p *pass) bool {
	if slices.ContainsFunc(s.locks.unsettled, func(row *heldRow) bool { return row.granted != unlocked && row.used == unlocked }) {
		return true
	}
	return p.skips && !slices.Contains(p.firm, true) && s.locks.passedOver
}

// pursue takes one step towards the rows that a pass wants. It reports whether the pass's answer stands.
func (s *session) pursue(st *statement, p *pass) (stands bool, err error) {
	if st.cover != 0 {
		defer s.uncover(st)
		if len(p.tries) == 0 && len(p.waits) <= maxSpare {
			return s.take(st, p, s.requestLocks(tryAll(p.waits), s.limitOf(p)))
		}
	} else if s.missed(p) {
		st.misses++
	}
	if st.cover == 0 && st.misses >= missesBeforeReserving && len(p.tries) == 0 && !s.isSlowAndLarge(p) {
		return false, s.cover(st, p)
	}
	call, err := s.askFor(st, p)
	if err != nil {
		return false, err
	}
	return s.take(st, p, call)
}

// isSlowAndLarge reports whether a pass is too much of a reader to keep its tables' writers waiting for the next: see largereads.go.
// Its level makes no difference, since the tables would be reserved at either.
func (s *session) isSlowAndLarge(p *pass) bool {
	scanned := 0
	for i := range s.spans {
		scanned += s.spans[i].covered
	}
	return p.took > interactiveLease && max(scanned, len(s.rows)) > maxReservedReads
}

// tryAll returns the request for those of some rows that are free.
func tryAll(rows []lock.Lock) adjudicator.LockRequest {
	return adjudicator.LockRequest{Kind: adjudicator.TryRows, Explicit: true, Locks: rows, Firm: slices.Repeat([]bool{true}, len(rows)), Want: len(rows)}
}

// cover waits for a reservation of the rows that a pass has locked or wants, and of more at each call. It then moves the snapshot.
func (s *session) cover(st *statement, p *pass) error {
	var rows []lock.Lock
	for _, use := range s.locks.uses[st.uses:] {
		rows = append(rows, use.row.used.on(use.row.key))
	}
	for _, l := range p.waits {
		st.guess.strayIn(l.Table())
	}
	st.guess.widen(wholeTables)
	set := lock.Set{Locks: gather(rows)}
	for _, l := range s.widened(st.guess) {
		set.Add(l)
	}
	s.takeBack(st)
	s.unlockSurplus() // A rival's reservation may be waiting for these.

	r, limit := adjudicator.LockRequest{Locks: set.Locks, Lease: min(oneMessageLease+2*p.took, longestLease), Turn: interactiveLease}, s.limitOf(p)
	if s.timeInLine(limit) <= 0 {
		return s.lockTimeoutError()
	}
	call := s.requestLocks(r, limit)
	switch err := s.awaitAs(call, forRows); {
	case err != nil:
		return err
	case call.reply.Outcome == adjudicator.Deadlock:
		st.misses = 0 // Only the rows that it needs can show a true one.
		return nil
	case !call.granted():
		return s.refusalOf(p, call)
	}
	if st.cover = call.ID; call.reply.Floor <= s.at {
		return nil
	}
	_, _, err := s.moveSnapshot(st, nil)
	return err
}

func (s *session) uncover(st *statement) {
	if st.cover != 0 {
		s.unlock(&adjudicator.Unlock{ID: st.cover})
		st.cover = 0
	}
}
