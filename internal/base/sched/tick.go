package sched

import "time"

// UntilTick returns how long it is until the next whole multiple of a period. Chores that wait for that share their
// wake-ups, which cost an idle process more than the chores do.
func UntilTick(period time.Duration) time.Duration {
	return period - (time.Since(origin)%period+period)%period
}

var origin = time.Now()
