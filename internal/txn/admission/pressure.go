package admission

import "time"

// Pressure is a wait divided by its target, so 1 is as much as the node should bear.
const (
	// Below slightPressure there is room to spare.
	slightPressure = 0.5
	severePressure = 2
)

const (
	// A core's queue that never gets shorter than targetDelay is a standing one, and only adds to the wait.
	targetDelay = 25 * time.Millisecond
	// When processors are short, a request waits a little at each of a dozen hops, and no one queue shows it. So its
	// whole wait beyond the floor is kept to targetExcess too. But that is blamed on the load only as far as work waits
	// busyDelay for a processor: otherwise a link, a disk or the transaction itself is slow.
	targetExcess = 80 * time.Millisecond
	busyDelay    = 3 * time.Millisecond
	// A node that handles fewer requests a second than leastLoad is not slow on their account, and one whose own
	// clients send fewer than leastOffered would not help another by refusing them.
	leastLoad, leastOffered = 1000, 100
	// Clients count as retrying if over retryShare of the refused requests are repeats, and futileShare of the refusals are seen to
	// come back. That share is low, since a pool sends some of its retries to other nodes.
	retryShare, futileShare = 0.03, 0.25
	// Such clients may have retriersQueue of work waiting here. A core's queue must stay well within the lease of a lock.
	retriersQueue, retriersDelay = 2 * time.Second, 10 * targetDelay
)

// A sample is what a node saw between two ticks.
type sample struct {
	Node
	interval time.Duration
	// requests were offered, and stood for offered work. Work is in units of an ordinary transaction's.
	requests, offered, served float64
	// refused counts requests, and repeated those of them that had been refused before.
	refused, repeated float64
	// commits waited excess longer than the links explain, in all. waiting have yet to be answered.
	commits, waiting float64
	excess           time.Duration
	// queueing says that requests wait at the gate.
	queueing bool
	// onSteady is then the pressure on the classes that do not.
	onSteady float64
	// bystanders says that much of the traffic is hardly to blame.
	bystanders bool
	// delayElsewhere is the longest standing queue at a node that this one needs.
	delayElsewhere time.Duration
}

// gauges smooths the samples.
type gauges struct {
	scheduling, coreDelay, excess, commits average
	// lastDelay is the last sample's CoreDelay. The average of those is capped, so that it soon forgets a stall.
	lastDelay time.Duration
	// These are by the second. usual is served over a longer time.
	requests, load, offered, served, usual, refused, repeated average
	// repeatable is what repeated would be if all that is refused were sent again.
	repeatable average
}

func (g *gauges) observe(s sample) {
	const ms = time.Millisecond
	g.scheduling.add(float64(s.Scheduling), s.interval, 400*ms)
	g.coreDelay.add(float64(min(s.CoreDelay, 3*targetDelay)), s.interval, 150*ms)
	g.lastDelay = s.CoreDelay
	g.excess.addRate(float64(s.excess), s.interval, 100*ms)
	g.commits.addRate(s.commits, s.interval, 100*ms)
	g.requests.addRate(s.requests, s.interval, 200*ms)
	g.offered.addRate(s.offered, s.interval, 200*ms)
	// Clients that have been kept waiting send their backlog at once, and bystanders would feel it before an average did.
	if rate := average(s.offered / s.interval.Seconds()); s.bystanders && rate > steadyGrowth*g.offered {
		g.offered = rate
	}
	g.load.addRate(s.requests+float64(s.Decided), s.interval, 400*ms)
	g.refused.addRate(s.refused, s.interval, time.Second)
	g.repeated.addRate(s.repeated, s.interval, time.Second)
	g.repeatable.addRate(s.refused*s.refused/max(s.requests, s.refused, 1), s.interval, time.Second)
	// A stall says nothing of what the node can do.
	if s.served > 0 || !s.Stalled {
		g.served.addRate(s.served, s.interval, 400*ms)
		g.usual.addRate(s.served, s.interval, 2*time.Second)
	}
}

// retrying reports whether clients are sending again so much of what has been refused that refusing sheds little load.
func (g *gauges) retrying() bool {
	return g.repeated > max(retryShare*max(g.refused, leastOffered), futileShare*g.repeatable)
}

// standingDelay returns the wait for this node's busiest core, if the load is to blame for it.
func (g *gauges) standingDelay() time.Duration {
	if g.load < leastLoad {
		return 0
	}
	delay := time.Duration(g.coreDelay)
	if delay > severePressure*targetDelay {
		return max(delay, g.lastDelay)
	}
	return delay
}

// pressure returns the worst of the waits over its target. Clients' own waits may be leniency times theirs.
func (g *gauges) pressure(elsewhere time.Duration, leniency float64) float64 {
	if g.requests < leastOffered {
		return 0
	}
	pressure := float64(max(g.standingDelay(), elsewhere)) / float64(targetDelay)
	if g.load < leastLoad {
		return pressure
	}
	late := float64(g.excess/max(g.commits, 1)) / float64(targetExcess)
	return max(pressure, min(late/leniency, float64(g.scheduling)/float64(busyDelay)))
}

// pressureOnRetriers is pressure where all clients send again what is refused. Refusing them sheds no load, and takes the time that
// would work off their backlog. So they wait here, as far as their pools let them, and only a queue that does harm counts.
func (g *gauges) pressureOnRetriers(s sample) float64 {
	queue := s.waiting / max(float64(g.commits), 1) / retriersQueue.Seconds()
	return max(queue, float64(max(g.standingDelay(), s.delayElsewhere))/float64(retriersDelay))
}
