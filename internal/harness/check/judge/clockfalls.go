package judge

import "tidewater/internal/harness/check/history"

// checkClockFalls allows the time to run back only across a fault of all clocks, which it must follow. Fewer are outvoted.
func (j *judge) checkClockFalls() {
	for _, fall := range j.h.ClockFalls {
		if !j.during(fall.Begin, fall.End, func(f *history.Fault) bool { return f.AllClocksBad }) {
			j.broke(history.SequenceOrder, "at %s, %s gave entry %d a clock_timestamp() that is not later than that of the entry before it",
				history.Format(fall.End), fall.Node, fall.Entry)
		}
	}
}
