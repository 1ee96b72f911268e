package admission

import (
	"math"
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

// A class's queue is too long if working it off would take longer than its target.
const (
	queueTarget = time.Second
	// A one-message transaction keeps no row for a round trip, and so has less reason to wait.
	oneMessageQueueTarget = 300 * time.Millisecond
	// A queue of leastQueue is always allowed, since a slow class's rate says little at one node.
	leastQueue = 4
	// A closed loop's queue cannot grow, and the programs that run one mostly end at their first 53000. So clients
	// that send back to back may queue for as long as they like, up to so many.
	closedLoopQueue = 128
	// A queue must have been too long for standingQueue, and is limited until it has not been for as long.
	standingQueue = time.Second
)

type queueState uint8

const (
	queueFree queueState = iota
	queueTooLong
	queueLimited
)

// A class holds the counts and the limits of one kind of transaction.
type class struct {
	id ClassID

	// Sessions add to these. Retries of a transaction count only in rows and in blocked.
	arrived, finished, rows, blocked atomic.Int64
	interactive                      atomic.Bool
	// admitted grows by 1 - refusing with each request, and one is admitted each time it passes a whole number.
	admitted atomic.Uint64

	// A tick sets these. refusing is in thousandths. With maxBlocked waiting for the adjudicator, a request is refused; with
	// maxNewcomers, one of a client that had been idle. 0 is no limit.
	refusing                 atomic.Uint32
	maxBlocked, maxNewcomers atomic.Int64

	// queueing says that the class is in its slow start.
	queueing atomic.Bool

	// The rest belongs to the tick. The averages are by the second.
	slowStart
	arrivals, throughput, rowRate average
	// baseline is arrivals as they were before any overload.
	baseline average
	idle                          time.Duration
	queue                         queueState
	// queueFor is for how long it has been too long, or since it last was if it is limited.
	queueFor time.Duration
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
	if !s.Stalled {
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

// limitQueue keeps the class's queue short, once it has stood too long. The gateway cannot tell who waits in a queue from who
// waits for a slow link or a fail-over, so it believes no more than the adjudicators say are parked.
func (c *class) limitQueue(parked int64, interval time.Duration) {
	within := func(target time.Duration) int64 { return int64(math.Ceil(float64(c.throughput) * target.Seconds())) }
	newcomers := max(leastQueue, within(queueTarget))
	all := max(closedLoopQueue, newcomers)
	if !c.interactive.Load() {
		all = max(closedLoopQueue, within(oneMessageQueueTarget))
	}
	limit, blocked := min(all, newcomers), c.blocked.Load()

	// Those that are on their way there or back are not parked.
	tooLong := blocked >= limit && 2*parked >= limit
	c.queueFor += interval
	switch {
	case c.queue == queueFree && tooLong:
		c.queue, c.queueFor = queueTooLong, 0
	case c.queue == queueTooLong && !tooLong:
		c.queue = queueFree
	case c.queue == queueTooLong && c.queueFor >= standingQueue, c.queue == queueLimited && tooLong:
		c.queue, c.queueFor = queueLimited, 0
	case c.queue == queueLimited && c.queueFor >= standingQueue:
		c.queue = queueFree
	}
	if c.queue != queueLimited {
		all, newcomers = 0, 0
	}
	c.maxBlocked.Store(all)
	c.maxNewcomers.Store(newcomers)
}

// queueIsFull reports whether a request would wait too long behind its own class.
func (c *class) queueIsFull(backToBack bool) bool {
	limit := c.maxBlocked.Load()
	if limit == 0 {
		return false
	}
	if !backToBack {
		limit = min(limit, c.maxNewcomers.Load())
	}
	return c.blocked.Load() >= limit
}

