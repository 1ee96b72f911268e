// Package admission is admission control: it keeps what a gateway has in flight to what the cluster can soon answer, lets the rest wait
// in line, and refuses with 53000 only from a line that does not end. See journal/window.md.
//
//   - A window (window.go) bounds the requests in flight to what has lately been answered in a little more than a round trip. It is
//     work-conserving: a full window always leaves a queue at whatever is short.
//   - Transactions are sorted into classes, by their role and first statement. Those that do far more than others, or than they used
//     to (blame.go), share a narrower window of their own. So they wait, and the others do not.
//   - A class whose line stands is refused (refusals.go), unless it is working off the backlog of a stall.
//   - A class that waits for its own rows has a bound of its own (queue.go).
//
// It has no goroutine, clock or I/O. The gateway tells a Gate of each transaction, and ticks it with what the node and its
// peers have measured, so the simulator runs it too. It only schedules: no answer rests on it.
package admission

import "time"

// TickEvery is how often a Gate should be ticked.
const TickEvery = 50 * time.Millisecond

// An average is an exponentially weighted one. Under load a tick often falls between two batches, so one says little.
type average float64

// add takes the value of an interval. Those of about span ago have mostly been forgotten.
func (a *average) add(value float64, interval, span time.Duration) {
	*a += (average(value) - *a) * average(min(float64(interval)/float64(span), 1))
}

// addRate takes a count for an interval, and averages it by the second.
func (a *average) addRate(count int64, interval, span time.Duration) {
	a.add(float64(count)/interval.Seconds(), interval, span)
}

// during returns how many come in some time, at a rate by the second.
func (a average) during(d time.Duration) float64 { return float64(a) * d.Seconds() }
