// Package admission is admission control: it refuses transactions that the cluster has no time for, with 53000 and before
// anything has been spent on them, and it refuses those that cause an overload before the rest.
//
// It sorts transactions into classes, by their role and first statement, and knows two kinds of overload.
//
//   - When processors are short, every class waits. The controller then works out what share of the offered work the node
//     can serve, and the rest is taken from the culprits: the class that is most to blame, and those like it. Bystanders are spared.
//   - When a class waits for its own rows, or for its turns at the adjudicator, only that class suffers. Its queue is
//     then limited to what it can work off in a moment, whatever the other classes do.
//
// Before either shows, a class that surges beside steady traffic is let in by a slow start.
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
func (a *average) addRate(count float64, interval, span time.Duration) {
	a.add(count/interval.Seconds(), interval, span)
}
