package admission

import (
	"sync/atomic"
	"time"
)

// A ClassID tells kinds of transaction apart, as well as that can be done before they run.
type ClassID struct {
	Role string
	// Statement is a hash of the first, without its parameters and literals.
	Statement uint64
}

// Usage is what a transaction, or one try at an interactive one, has taken.
type Usage struct {
	// Statements counts a client's round trips, and Rows those read and written in all attempts.
	Statements, Rows int
	// Computing is the work of its SQL, as the executor counts it.
	Computing time.Duration
	// Conflicted says that it was aborted, and so has taken all that and served nobody.
	Conflicted bool
}

// Work is counted and not timed, since a goroutine's processor time cannot be had. These weights are rough, and need only
// put classes in the right order.
const (
	rowsPerTransaction, rowsPerStatement = 15, 15
	computingPerRow                      = 3 * time.Microsecond
	// ordinaryRows is the work of a call that touches a few rows, which is the unit of work.
	ordinaryRows = 45
	// mostRows keeps a rare, large transaction from making up most of what a node seems to serve.
	mostRows = 32 * ordinaryRows
)

func (u Usage) rows() int64 {
	return int64(min(rowsPerTransaction+rowsPerStatement*u.Statements+u.Rows+int(u.Computing/computingPerRow), mostRows))
}

// A class holds the counts and the limits of one kind of transaction.
type class struct {
	id ClassID

	// Sessions add to these. However often a transaction is tried, it arrives and finishes once.
	arrived, finished, rows, blocked atomic.Int64
	// again counts those arrivals that follow a refusal.
	again       atomic.Int64
	interactive atomic.Bool
	// admitted grows by the admitted share with each request, which gets in if that passes a whole number.
	admitted atomic.Uint64
	// refusing is in thousandths, and is set by a tick.
	refusing atomic.Uint32

	// The rest belongs to the tick, but for what is atomic. The averages are by the second.
	// recent is arrivals over a longer time, and lately is throughput over a shorter.
	arrivals, recent, throughput, lately, rowRate average
	idle                                          time.Duration
	tier                                          int
	baseline
	slowStart
	queueLimit
}

// work returns that of one transaction.
func (c *class) work() float64 {
	if c.throughput == 0 {
		return 1
	}
	return min(float64(c.rowRate/c.throughput), mostRows) / ordinaryRows
}

// collect adds the class's counts to a sample, and starts them afresh.
func (c *class) collect(s *sample) {
	arrived, finished, blocked := float64(c.arrived.Swap(0)), float64(c.finished.Swap(0)), float64(c.blocked.Load())
	rows := float64(c.rows.Swap(0))
	c.arrivals.addRate(arrived, s.interval, 200*time.Millisecond)
	// Otherwise a class would seem to grow for being refused.
	c.recent.addRate(max(arrived-float64(c.again.Swap(0)), 0), s.interval, 700*time.Millisecond)
	if !s.Stalled {
		c.lately.addRate(finished, s.interval, 200*time.Millisecond)
		c.throughput.addRate(finished, s.interval, time.Second)
		c.rowRate.addRate(rows, s.interval, time.Second)
	}
	c.idle += s.interval
	if arrived+finished+blocked > 0 || len(c.waiters) > 0 {
		c.idle = 0
	}
	s.requests, s.waiting = s.requests+arrived, s.waiting+blocked
	s.offered, s.served = s.offered+arrived*c.work(), s.served+finished*c.work()
}
