package admission

import (
	"math"
	"time"
)

// A ClassID tells kinds of transaction apart, as well as that can be done before they run.
type ClassID struct {
	Role string
	// Statement is a hash of the first, without its parameters and literals.
	Statement uint64
}

// noStatement is the Statement of what the server does for itself or for a connection, and otherStatements that of those beyond maxClasses.
const noStatement, otherStatements = 0, math.MaxUint64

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

// A class holds the counts and the line of one kind of transaction.
type class struct {
	id          ClassID
	interactive bool
	window      *window
	inFlight    int64
	line        []waiter
	tally

	// These are by the second. recent is arrivals over a longer time, and lately is throughput over a shorter.
	arrivals, recent, throughput, lately, rowRate average
	// answers counts the ends of waits, of which an interactive transaction has two. sustained is that over a longer time, and
	// best the most of that, which is slowly forgotten.
	answers, sustained, best average
	// inWindow is for how long it has had its window, and unheld for how long that has kept none of it waiting.
	inWindow, unheld time.Duration
	age, idle        time.Duration
	baseline
	queueLimit
}

// A tally is of the time since the last tick. However often a transaction is tried, it arrives and finishes once.
type tally struct {
	arrived, answered, finished, rows int64
	// held counts the arrivals that found the window full.
	held int64
}

type waiter struct {
	Waiter
	since      time.Duration
	digest     uint64
	backToBack bool
}

// hasRoom reports whether another may go in flight. One always may, so that no class starves, and its cost stays known.
func (c *class) hasRoom(backToBack bool) bool {
	return c.inFlight == 0 || c.window.hasRoom() && !c.queueIsFull(backToBack)
}

func (c *class) addInFlight(n int64) {
	c.inFlight += n
	c.window.inFlight += n
}

// isHeld reports whether its window has lately kept any of it waiting. Answers come in bursts, and each may empty a short line.
func (c *class) isHeld() bool { return c.unheld < 250*time.Millisecond }

// work returns that of one transaction.
func (c *class) work() float64 {
	if c.throughput == 0 {
		return 1
	}
	return min(float64(c.rowRate/c.throughput), mostRows) / ordinaryRows
}

// measure adds the tally to the averages. A stall says nothing of what the cluster can do.
func (c *class) measure(stalled bool, interval time.Duration) {
	c.arrivals.addRate(c.arrived, interval, 200*time.Millisecond)
	c.recent.addRate(c.arrived, interval, 700*time.Millisecond)
	if !stalled || c.answered > 0 {
		c.lately.addRate(c.finished, interval, 200*time.Millisecond)
		c.throughput.addRate(c.finished, interval, time.Second)
		c.rowRate.addRate(c.rows, interval, time.Second)
		c.answers.addRate(c.answered, interval, 300*time.Millisecond)
		c.sustained.addRate(c.answered, interval, time.Second)
		c.best.add(float64(c.sustained), interval, c.window.memory)
		c.best = max(c.best, c.sustained)
	}
	c.age, c.idle, c.inWindow, c.unheld = c.age+interval, c.idle+interval, c.inWindow+interval, c.unheld+interval
	if c.held > 0 || len(c.line) > 0 && !c.window.hasRoom() {
		c.unheld = 0
	}
	if c.arrived+c.finished+c.inFlight > 0 || len(c.line) > 0 {
		c.idle = 0
	}
}
