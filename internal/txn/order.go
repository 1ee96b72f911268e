package txn

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

// Sequences and the clock must agree with the order of commits, although an attempt may be made on an old snapshot,
// and count as of a later one. This file has what they need of a transaction. journal/sequences.md has the design.

// order is what an attempt has taken from sequences and the clock.
type order struct {
	// counted says that it has called WriteCounter.
	counted bool
	// claimedAt is the earliest timestamp given to UsedClaim, and clockRead the last reading of the clock. Either may be 0.
	claimedAt, clockRead clock.Timestamp
}

// WriteCounter implements Tx.
func (a *attempt) WriteCounter(op keys.Op, key keys.Key, value []byte) error {
	a.counted = true
	if op != keys.Delete { // A deletion has no value, not even an empty one.
		value = a.arena.Copy(value)
	}
	a.set(a.touch(key), op, value)
	a.writeBytes += len(key) + len(value)
	return a.account()
}

// UsedClaim implements Tx.
func (a *attempt) UsedClaim(asOf clock.Timestamp) {
	if a.claimedAt == 0 || asOf < a.claimedAt {
		a.claimedAt = asOf
	}
}

// Clock implements Tx.
func (a *attempt) Clock(began int64) (timeOfDay int64) {
	a.clockRead, timeOfDay = a.readClock(began)
	return timeOfDay
}

// mayCommute reports whether the attempt may count as of a later snapshot than its own, without being run again.
func (s *session) mayCommute() bool { return !s.drew() }

// ownStart returns the start of an attempt whose ids or times are in order only up to some timestamp, and otherwise 0, which leaves the
// choice to its adjudicator.
func (s *session) ownStart() clock.Timestamp {
	switch {
	case s.clockRead != 0 && s.fresh:
		return s.at
	case s.claimedAt != 0:
		return max(s.at, s.claimedAt)
	}
	return 0
}

// drew reports whether the attempt has ids or times that no conflict check keeps in order.
func (o *order) drew() bool { return o.claimedAt != 0 || o.clockRead != 0 }

// drewAt is as in a Request.
func (s *session) drewAt() clock.Timestamp {
	if !s.oneMessage || !s.drew() {
		return 0
	}
	return s.at
}

// mustDrawUnderLocks reports whether an attempt has drawn ids or times under locks whose last holders it cannot leave to its adjudicator.
// One adjudicator of several does not know them all, and a retry may take longer than any remembers. So it is made again, either
// beside its adjudicator or with its locks.
func (r *runner) mustDrawUnderLocks() bool {
	if r.drewAt() == 0 || r.place.tries == 0 && r.g.hasOneAdjudicator() {
		return false
	}
	tried, locked := r.unaskedLocks()
	return len(tried)+len(locked) > 0 || r.place.tries == 0 && r.writesUnderUnaskedLock()
}

// writesUnderUnaskedLock also finds the locks for which a write stands. Their earlier holders need not have written the row.
func (s *session) writesUnderUnaskedLock() bool {
	for i := 0; s.locksRows && i < len(s.rows); i++ {
		if r := &s.rows[i]; r.lock != unlocked && (r.op == keys.Update || r.op == keys.Delete) && !s.locks.has(r.Key, r.lock) {
			return true
		}
	}
	return false
}

// mustReadClockAfresh reports whether an attempt that one of several adjudicators would abort for its clock had better be made again here.
// A rerun there would draw other keys for new rows, and keep the sequences' counters from all others while it asked for those keys.
func (r *runner) mustReadClockAfresh(rerunnable bool) bool {
	if r.clockRead == 0 || r.fresh || r.g.hasOneAdjudicator() {
		return false
	}
	for i := range r.rows {
		if row := &r.rows[i]; row.op == keys.Insert && row.Key.Table() >= keys.FirstUserTable {
			return true
		}
	}
	return !rerunnable || r.claimedAt != 0
}

func (g *Gateway) hasOneAdjudicator() bool { return len(g.board.View.Load().Epoch.Logs) == 1 }

// stopCounting follows an attempt that was not committed. If it wrote a counter, that is the likeliest cause, and would be again.
// So the next attempt claims its values, and waits for no turn, unless it has a counter to set.
func (r *runner) stopCounting(kind outcomeKind) {
	lost := kind == conflicted && r.submitting != nil && r.submitting.verdict.Ruling != adjudicator.SchemaChanged
	if r.counted && (lost || r.place.outlastsMemory) {
		if r.mustClaim = true; !slices.ContainsFunc(r.place.touched, func(l lock.Lock) bool { return l.Table().Counts() }) {
			r.place.touched = nil
		}
	}
}

// onlyDraws reports whether a key is a sequence's, of which the attempt begins no new generation. Others then need not wait for it,
// since it can claim its values instead. A setval has no such way to win.
func (a *attempt) onlyDraws(key keys.Key) bool {
	if !key.Table().Counts() {
		return false
	}
	i := a.find(key.In(keys.GenerationTable))
	return i < 0 || a.rows[i].op == 0
}

// maxRewind is how far behind the frontier a snapshot may be taken. The stores keep much more.
const maxRewind = 250 * time.Millisecond

// rewindTo takes a new snapshot back to an earlier one that is fresh too, unless the transaction has waited for rows since.
func (s *session) rewindTo(at clock.Timestamp) {
	if at < s.at && s.at.Sub(at) <= maxRewind && at >= s.place.floor && !s.locks.asked {
		s.readAt(at)
	}
}

// MayCount implements Tx. With several adjudicators, a commit would keep the counter from all others while it asked for its other keys.
func (s *session) MayCount() bool {
	return s.oneMessage && !s.runner.mustClaim && s.g.hasOneAdjudicator()
}

// Snapshot implements Tx.
func (s *session) Snapshot() clock.Timestamp { return s.at }

func (s *session) readClock(began int64) (clock.Timestamp, int64) {
	now, timeOfDay := s.g.readClock()
	return now, max(timeOfDay, began)
}

// readClock gives a time that SQL, which counts microseconds, finds later than any commit that the node has.
func (g *Gateway) readClock() (clock.Timestamp, int64) {
	now := max(g.board.Clock.Now(), g.frontier().Add(clock.Distinct))
	return now, g.board.Clock.TimeOfDay(now)
}

// History implements Database.
func (g *Gateway) History() (id uint64, timeline int) {
	epoch := g.board.View.Load().Epoch
	return epoch.Cluster, 1 + len(epoch.Forks)
}

// TimeOfDay implements Database.
func (g *Gateway) TimeOfDay() int64 {
	_, timeOfDay := g.readClock()
	return timeOfDay
}

// MayCount implements Tx.
func (b *accepted) MayCount() bool { return true }

// Snapshot implements Tx.
func (b *accepted) Snapshot() clock.Timestamp { return 0 }

// The adjudicator sees to it that the commit is stamped above the reading.
func (b *accepted) readClock(began int64) (clock.Timestamp, int64) { return 0, b.source.Clock(began) }
