package adjudicator

import (
	"time"

	"tidewater/internal/adjudicator/reservation"
)

// No commit leaves before its entry does. So to decide each packet as it comes gains nothing, and costs a wake-up on a processor
// whose caches have none of this work. After an entry of many calls the core therefore naps, until it has just the time to decide
// what has come before the next is due. This only schedules. See journal/deciding-thread.md.

const (
	// leastForNap is how many calls an entry must have had.
	leastForNap = 32
	// The core allows so many times what its work has lately taken, since a call that it does not reach waits for a whole entry.
	napMargin = 1.25
)

// NapsUntil implements actor.Napper.
func (a *Adjudicator) NapsUntil() time.Duration {
	t := a.term
	if t == nil || t.calls.inLastEntry < leastForNap {
		return 0
	}
	// Whatever waits may need several messages before the next entry.
	if len(t.undecided)+t.calls.aside+t.queue.Count(reservation.Queued) > 0 || t.stores.Awaits() {
		return t.appended
	}
	return t.appended + time.Duration(float64(entryEvery)*(1-napMargin*t.work.share))
}

func (s *calling) noteEntry(committed uint64) {
	s.inLastEntry, s.beforeEntry = committed-s.beforeEntry, committed
}
