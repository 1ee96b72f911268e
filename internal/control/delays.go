package control

import (
	"slices"
	"time"
)

// delays remembers the longest delay of each delayPeriod, to tell one stall from a machine that stalls all the time.
type delays struct {
	// longest has the newest period first, whose number is period.
	longest [delayPeriods]time.Duration
	period  int64
	// recurs is what recurring returns. It is worked out once in each period.
	recurs time.Duration
}

func (d *delays) note(delay, now time.Duration) {
	if period := int64(now / delayPeriod); period > d.period {
		passed := min(period-d.period, delayPeriods)
		copy(d.longest[passed:], d.longest[:])
		clear(d.longest[:passed])
		sorted := d.longest
		slices.Sort(sorted[:])
		d.period, d.recurs = period, sorted[delayPeriods-recurringPeriods]
	}
	d.longest[0] = max(d.longest[0], delay)
}

// recurring returns the longest delay that has been reached in recurringPeriods of the past periods.
func (d *delays) recurring() time.Duration { return d.recurs }

// expected returns the longest delay that has come just now, or that recurs.
func (d *delays) expected() time.Duration { return max(d.recurs, slices.Max(d.longest[:freshPeriods])) }
