package adjudicator

import "tidewater/internal/adjudicator/reservation"

// RowLocks describes the wait queue, if this is the home adjudicator, which has every lock. It is for the core's own goroutine.
func (a *Adjudicator) RowLocks() []reservation.RowLock {
	if a.term == nil || !a.term.isHome() {
		return nil
	}
	return a.term.queue.Describe(a.env.Now())
}
