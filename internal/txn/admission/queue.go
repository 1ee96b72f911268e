package admission

import (
	"math"
	"time"
)

// A class's queue is too long if working it off would take a target longer than the floor. It is limited once it has been
// too long for as long as the target.
const (
	queueTarget, leastQueue = time.Second, 4
	// A one-message transaction keeps no row for a round trip, and so has less reason to wait. And the longer it does, the
	// more of what it read has changed, and the more it costs to run again.
	oneMessageQueueTarget, leastOneMessageQueue = 300 * time.Millisecond, 16
	// A closed loop's queue cannot grow, and the programs that run one mostly end at their first 53000. So clients
	// that send back to back may queue for as long as they like, up to so many.
	closedLoopQueue = 128
	// The limit stays until the queue has kept under it for this long.
	queueMemory = 3 * time.Second
)

type queueState uint8

const (
	queueFree queueState = iota
	queueTooLong
	queueLimited
)

// A queueLimit keeps a class from queueing without end behind itself.
type queueLimit struct {
	queue queueState
	// queueFor is for how long it has been too long, or since it last was if it is limited.
	queueFor time.Duration
	// maxInFlight is the length at which requests are refused, or 0.
	maxInFlight int64
}

// limitQueue follows the class's queue. The gateway cannot tell a transaction that waits in a queue from one that waits for
// a slow link or a fail-over, so it believes in a queue only as far as the adjudicators have requests parked.
func (c *class) limitQueue(peers surroundings, bystander bool, interval time.Duration) {
	target, least := oneMessageQueueTarget, int64(leastOneMessageQueue)
	if c.interactive {
		target, least = queueTarget, leastQueue
	} else if bystander {
		target = queueTarget // A bystander is more likely to be waiting behind others.
	}
	throughput := c.throughput
	if c.queue != queueLimited {
		throughput = max(throughput, c.lately) // The class may have only just begun.
	}
	limit := max(least, int64(math.Ceil(float64(throughput)*(peers.floor+target).Seconds())))
	// Those that are on their way there or back are not parked.
	tooLong := c.inFlight >= limit && 2*peers.parked >= limit

	c.queueFor += interval
	switch c.queue {
	case queueFree:
		if tooLong {
			c.queue, c.queueFor = queueTooLong, 0
		}
	case queueTooLong:
		if !tooLong {
			c.queue = queueFree
		} else if c.queueFor >= target {
			c.queue, c.queueFor = queueLimited, 0
		}
	case queueLimited:
		if tooLong {
			c.queueFor = 0
		} else if c.queueFor >= queueMemory {
			c.queue = queueFree
		}
	}
	if c.queue != queueLimited {
		limit = 0
	}
	c.maxInFlight = limit
}

// queueIsFull reports whether a request would wait too long behind its own class.
func (c *class) queueIsFull(backToBack bool) bool {
	limit := c.maxInFlight
	if limit == 0 {
		return false
	}
	if backToBack {
		limit = max(limit, closedLoopQueue)
	}
	return c.inFlight >= limit
}
