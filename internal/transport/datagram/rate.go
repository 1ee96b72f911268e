package datagram

import (
	"math"
	"time"
)

// Policy says how a stream shares a link.
type Policy struct {
	// yields says that the stream can wait. It has no parity, and keeps to its rate on a connection too.
	yields bool
	// opening is the rate, in bytes a second, on a link that is not known to be narrow.
	opening float64
	// maxGrowth is the most by which the rate rises in a round, as a share.
	maxGrowth float64
	// A round is bad if its packets all queued for longer than maxQueue, or if maxLoss more of them were
	// lost than is usual. So of two streams on one link, that with the lower limits gives way.
	maxQueue time.Duration
	maxLoss  float64
	// ignored is how many bad rounds in a row are put down to chance, and futile how many cuts in a row
	// must fail to help before the trouble is put down to the link.
	ignored, futile int
	// silence is added to two round trips, for how long datagrams may go unanswered.
	silence time.Duration
}

var (
	// Prompt is for commits. It opens wide, since a fail-over moves a site's whole load to a stream that was idle.
	Prompt = Policy{opening: 16 << 20, maxGrowth: 1, maxQueue: 75 * time.Millisecond, maxLoss: 0.05, ignored: 1, futile: 3, silence: 500 * time.Millisecond}
	// Vital is for pings. If datagrams stop, it turns to the connection before its node is given up for dead.
	Vital = Policy{opening: 16 << 20, maxGrowth: 1, maxQueue: 75 * time.Millisecond, maxLoss: 0.05, ignored: 1, futile: 3, silence: 60 * time.Millisecond}
	// Yielding is for copies, and takes what the others leave.
	Yielding = Policy{yields: true, opening: 1 << 20, maxGrowth: 0.5, maxQueue: 10 * time.Millisecond, maxLoss: 0.02, futile: 12, silence: 500 * time.Millisecond}
)

const (
	leastRate = 16 << 10
	// A round is what was sent in roundLength, once leastAcks have told of it. Fewer could all be of one stall.
	roundLength, leastAcks = 60 * time.Millisecond, 3
	// backOff is the share of what was delivered that is sent after a bad round, so that the queue drains.
	backOff = 0.8
	// The rate then rises by leastGrowth, and by twice as much with each good round.
	leastGrowth = 1.0 / 32
	// narrowFor is how long a link is taken to be narrow after the last cut.
	narrowFor = 5 * time.Second
	// A round trip that has not been matched for baseMemory, or at most twice that, is of another path.
	baseMemory = 10 * time.Second
	// lossMemory is the time in which a loss fades from the estimate.
	lossMemory = 3 * time.Second
)

// progress is what an acknowledgement tells. All but rtt only rise.
type progress struct {
	// sent is when the newest packet to arrive was sent, and rtt how long it and the answer took.
	sent, rtt time.Duration
	bytes     int
	// Of so many datagrams, lost did not arrive.
	datagrams, lost int
}

// round is how the packets fared that were sent at one rate.
type round struct {
	// rtt is the least round trip, and delivered is in bytes a second.
	rtt             time.Duration
	delivered       float64
	datagrams, lost float64
}

func (r *round) loss() float64 { return r.lost / max(r.datagrams, 1) }

// controller finds the rate at which a stream may send.
//
// Delay and loss may mean that the stream is too fast for its link, or only that the link has become longer or
// noisier. Nothing in the packets tells which, so it tries: it sends less than was delivered, and if that does not
// help, it takes what it sees as the link's nature, and goes back to its rate.
type controller struct {
	Policy
	rate, growth float64

	// crowded says that other streams, which cannot wait, are queueing.
	crowded bool

	// baseRTT is the round trip without a queue. At renewAt it becomes nextBase, the least since the last time.
	baseRTT, nextBase, renewAt time.Duration
	// usual has the fading counts of the losses that are not our doing.
	usual round

	// The round under way is of what was sent from began on. first is its first acknowledgement.
	began    time.Duration
	first    progress
	acks     int
	leastRTT time.Duration

	// bad counts the bad rounds in a row, of which the last was previous. The last inVain cuts have not helped.
	bad, inVain int
	previous    round
	// queue is how long the packets of the last round queued.
	queue time.Duration
	// before is the rate from before those rounds, and narrowUntil is 0 if it has not been cut lately.
	before      float64
	narrowUntil time.Duration
	// gaveWay says that the last cut was for the sake of other streams.
	gaveWay bool
}

func newController(policy Policy) controller {
	return controller{Policy: policy, rate: policy.opening, growth: policy.maxGrowth, baseRTT: never, nextBase: never}
}

// loss returns the share of datagrams that parity should allow for. Losses from a full queue are not in it,
// since more parity would only add to them. It errs upwards while few have been seen.
func (c *controller) loss() float64 {
	return (c.usual.lost + math.Sqrt(c.usual.lost)) / max(c.usual.datagrams, 1)
}

func (c *controller) observe(p progress, now time.Duration) {
	c.baseRTT, c.nextBase = min(c.baseRTT, p.rtt), min(c.nextBase, p.rtt)
	if now >= c.renewAt {
		c.baseRTT, c.nextBase, c.renewAt = c.nextBase, never, now+baseMemory
	}
	if p.sent < c.began {
		return
	}
	if c.acks++; c.acks == 1 {
		c.first, c.leastRTT = p, p.rtt
	}
	c.leastRTT = min(c.leastRTT, p.rtt)
	if c.acks < leastAcks || p.sent < c.first.sent+roundLength {
		return
	}
	arriving := max(p.sent+p.rtt-c.first.sent-c.first.rtt, roundLength/2)
	r := round{
		rtt: c.leastRTT, delivered: float64(p.bytes-c.first.bytes) / arriving.Seconds(),
		datagrams: float64(p.datagrams - c.first.datagrams), lost: float64(p.lost - c.first.lost),
	}
	switch c.queue = max(r.rtt-c.baseRTT, 0); {
	case c.crowded:
		c.cut(r, now)
	case c.queued(r) || c.overflowed(r):
		c.slowDown(r, now)
	default:
		c.speedUp(r, now)
	}
	c.began, c.acks = now, 0
}

func (c *controller) queued(r round) bool { return r.rtt > c.baseRTT+c.maxQueue }

// overflowed reports whether more was lost than chance explains.
func (c *controller) overflowed(r round) bool {
	expected := (c.usual.loss() + c.maxLoss) * r.datagrams
	return r.lost > expected+2*math.Sqrt(expected)+1
}

func (c *controller) speedUp(r round, now time.Duration) {
	fade := math.Exp(-(now - c.began).Seconds() / lossMemory.Seconds())
	c.usual.datagrams, c.usual.lost = c.usual.datagrams*fade+r.datagrams, c.usual.lost*fade+r.lost
	c.bad, c.inVain = 0, 0
	if now > c.narrowUntil {
		c.rate, c.narrowUntil = max(c.rate, c.opening), 0
	}
	// A rate that is not used says nothing about the link, so it stays near to what is.
	c.rate = min(c.rate+max(c.rate*c.growth, leastRate), max(c.opening, r.delivered*(1+2*c.maxGrowth)))
	// Each time that a stream overshoots, commits wait. So one that can wait itself creeps up on the limit.
	if !c.gaveWay || c.narrowUntil == 0 {
		c.growth = min(2*c.growth, c.maxGrowth)
	}
}

func (c *controller) slowDown(r round, now time.Duration) {
	if c.bad++; c.bad == 1 {
		c.before, c.previous = c.rate, r
	}
	if c.bad <= c.ignored && c.narrowUntil == 0 {
		return
	}
	if c.inVain++; c.helped(r) {
		c.inVain = 0
	}
	c.previous = r
	if c.inVain <= c.futile {
		c.cut(r, now)
		return
	}
	if c.queued(r) {
		c.baseRTT, c.nextBase = r.rtt, r.rtt
	}
	if c.overflowed(r) {
		c.usual = r
	}
	c.rate, c.growth, c.bad, c.inVain, c.narrowUntil = c.before, c.maxGrowth, 0, 0, 0
}

func (c *controller) cut(r round, now time.Duration) {
	rate := backOff * min(c.rate, r.delivered)
	if c.gaveWay = c.yields || c.crowded; c.gaveWay {
		// Such a stream sends in fits, and is slow to recover. One quiet round must not stop it.
		rate = max(rate, c.rate/2)
	}
	c.rate, c.growth, c.narrowUntil = max(rate, leastRate), leastGrowth, now+narrowFor
}

// helped reports whether a bad round was clearly less bad than the one before.
func (c *controller) helped(r round) bool {
	if c.queued(r) {
		return r.rtt < c.previous.rtt-roundLength/10
	}
	return r.loss() < c.previous.loss()/2
}
