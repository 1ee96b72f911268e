package datagram

import "time"

// Policy says how a stream shares a link.
type Policy struct {
	// yields says that the stream can wait. It has no parity, takes light loss for congestion, and keeps to its
	// rate on a connection too.
	yields bool
	// opening is the rate, in bytes a second, on a link that is not known to be narrow.
	opening float64
	// least is the rate below which it is never cut, if that is more than leastRate.
	least float64
	// assured is the rate below which only its own queue or loss cuts it, and not the news of other streams.
	// A machine that is short of processor time makes such news too.
	assured float64
	// maxGrowth is the most by which the rate rises in a round, as a share. For narrowFor after the link was
	// full, the most is narrowGrowth.
	maxGrowth, narrowGrowth float64
	narrowFor               time.Duration
	// The link is full if all packets of a round queued for longer than maxQueue. So of two streams in one
	// queue, that with the lower limit gives way.
	maxQueue time.Duration
	// silence is added to two round trips, for how long datagrams may get nowhere.
	silence time.Duration
}

var (
	// Prompt is for commits. It opens wide, since a fail-over moves a site's whole load to a stream that was idle.
	Prompt = Policy{
		opening: 16 << 20, maxGrowth: 1, narrowGrowth: 1.0 / 8, narrowFor: 5 * time.Second,
		maxQueue: 75 * time.Millisecond, silence: 500 * time.Millisecond,
	}
	// Vital is for pings, which must never wait for their own rate: a node whose pings are late is given up, and
	// may give up the others. For the same reason it turns to the connection soon, if datagrams stop.
	Vital = Policy{
		opening: 16 << 20, least: 64 << 10, maxGrowth: 1, narrowGrowth: 1.0 / 8, narrowFor: 5 * time.Second,
		maxQueue: 75 * time.Millisecond, silence: 60 * time.Millisecond,
	}
	// Awaited is for pages. In one queue it gives way after copies, and before commits.
	Awaited = Policy{
		yields: true, opening: 1 << 20, assured: 256 << 10, maxGrowth: 1.0 / 8, narrowGrowth: 1.0 / 16, narrowFor: 20 * time.Second,
		maxQueue: shortQueue, silence: 500 * time.Millisecond,
	}
	// Yielding is for copies, and takes what the others leave. Whenever it overshoots, commits wait, so it creeps.
	Yielding = Policy{
		yields: true, opening: 1 << 20, maxGrowth: 1.0 / 8, narrowGrowth: 1.0 / 16, narrowFor: 20 * time.Second,
		maxQueue: 10 * time.Millisecond, silence: 500 * time.Millisecond,
	}
)
