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
	// maxGrowth is the most by which the rate rises in a round, as a share. For narrowFor after a cut, the
	// link is taken to be narrow, and the most is narrowGrowth.
	maxGrowth, narrowGrowth float64
	narrowFor               time.Duration
	// A round is bad if its packets all queued for longer than maxQueue, or if maxLoss more of them were
	// lost than is usual. So of two streams on one link, that with the lower limits gives way.
	maxQueue time.Duration
	maxLoss  float64
	// ignored is how many bad rounds in a row are put down to chance.
	ignored int
	// silence is added to two round trips, for how long datagrams may go unanswered.
	silence time.Duration
}

var (
	// Prompt is for commits. It opens wide, since a fail-over moves a site's whole load to a stream that was idle.
	Prompt = Policy{
		opening: 16 << 20, maxGrowth: 1, narrowGrowth: 1.0 / 8, narrowFor: 5 * time.Second,
		maxQueue: 75 * time.Millisecond, maxLoss: 0.05, ignored: 1, silence: 500 * time.Millisecond,
	}
	// Vital is for pings. If datagrams stop, it turns to the connection before its node is given up for dead.
	Vital = func(p Policy) Policy { p.silence = 60 * time.Millisecond; return p }(Prompt)
	// Yielding is for copies, and takes what the others leave. Whenever it overshoots, commits wait, so it creeps.
	Yielding = Policy{
		yields: true, opening: 1 << 20, maxGrowth: 0.25, narrowGrowth: 1.0 / 16, narrowFor: 20 * time.Second,
		maxQueue: 10 * time.Millisecond, maxLoss: 0.02, silence: 500 * time.Millisecond,
	}
)

// MaxNoise is the greatest share of lost datagrams that is ever put down to the link. Above it a stream slows
// down until it nearly stops, so its messages had better go another way.
const MaxNoise = 0.3

const (
	leastRate = 16 << 10
	// Loss that may be noise cuts no stream below leastNoisyRate, where it would send too little to find out.
	leastNoisyRate = 128 << 10
	// A round is what was sent in roundLength, once leastAcks have told of it. Fewer could all be of one stall.
	roundLength, leastAcks = 60 * time.Millisecond, 3
	// While loss is in question, it goes on until it has enough datagrams to judge loss by, or for longestRound.
	leastDatagrams, longestRound = 40, 300 * time.Millisecond
	// backOff is the share of what was delivered that is sent after a bad round, so that the queue drains.
	backOff = 0.8
	// The rate then rises by leastGrowth, and by twice as much with each good round.
	leastGrowth = 1.0 / 32
	// Once so many cuts in a row have not helped, the trouble is put down to the link.
	futile = 3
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

// lostMore reports whether more than that share was lost, by more than chance explains.
func (r *round) lostMore(share float64) bool {
	expected := share * r.datagrams
	return r.lost > expected+2*math.Sqrt(expected)+1
}

// controller finds the rate at which a stream may send.
//
// Delay and loss may mean that the stream is too fast for its link, or only that the link has become longer or
// noisier. Nothing in the packets tells which, so it tries: it sends less than was delivered, and if that does not
// help, it takes what it sees as the link's nature, and goes back to its rate.
type controller struct {
	Policy
	rate, growth float64
	// narrowUntil is narrowFor after the last cut.
	narrowUntil time.Duration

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
	// tried sums up the rounds of those cuts.
	tried round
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
	// On a narrow link the queue may never be empty, and would become part of the base.
	if now >= c.renewAt && !c.narrow(now) {
		c.baseRTT, c.nextBase, c.renewAt = c.nextBase, never, now+baseMemory
	}
	r, complete := c.extendRound(p, now)
	if !complete {
		return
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

func (c *controller) extendRound(p progress, now time.Duration) (r round, complete bool) {
	if p.sent < c.began {
		return r, false
	}
	if c.acks++; c.acks == 1 {
		c.first, c.leastRTT = p, p.rtt
	}
	c.leastRTT = min(c.leastRTT, p.rtt)
	sending, arriving := p.sent-c.first.sent, max(p.sent+p.rtt-c.first.sent-c.first.rtt, roundLength/2)
	r = round{
		rtt: c.leastRTT, delivered: float64(p.bytes-c.first.bytes) / arriving.Seconds(),
		datagrams: float64(p.datagrams - c.first.datagrams), lost: float64(p.lost - c.first.lost),
	}
	switch {
	case c.acks < leastAcks || sending < roundLength:
		return r, false
	case c.queued(r) || c.crowded:
		return r, true
	case c.bad > 0 || r.lost > 0 && c.narrow(now):
		return r, r.datagrams >= leastDatagrams || sending >= longestRound
	}
	return r, true
}

func (c *controller) narrow(now time.Duration) bool { return now < c.narrowUntil }
func (c *controller) queued(r round) bool           { return r.rtt > c.baseRTT+c.maxQueue }

// overflowed reports whether more was lost than is usual. To begin a series of cuts, it must be more than chance
// explains. But one lucky round must not end the series.
func (c *controller) overflowed(r round) bool {
	usual := min(c.usual.loss()+c.maxLoss, MaxNoise)
	if c.bad > c.ignored {
		return r.loss() > usual
	}
	return r.lostMore(usual)
}

func (c *controller) speedUp(r round, now time.Duration) {
	c.bad, c.inVain, c.tried = 0, 0, round{}
	c.learnLoss(r, now)
	limit := c.narrowGrowth
	if !c.narrow(now) {
		c.rate, limit = max(c.rate, c.opening), c.maxGrowth
	} else if c.queue > c.maxQueue/2 {
		return // The link is full already.
	}
	// A rate that is not used says nothing about the link, so it stays near to what is.
	c.rate = min(c.rate+max(c.rate*c.growth, leastRate/2), max(c.opening, r.delivered*(1+3*c.maxGrowth)))
	c.growth = min(2*c.growth, limit)
}

func (c *controller) learnLoss(r round, now time.Duration) {
	if c.narrow(now) && r.delivered > c.rate/2 {
		// More loss than usual may be our own doing, and must not become usual bit by bit.
		r.lost = min(r.lost, c.usual.loss()*r.datagrams)
	}
	fade := math.Exp(-(now - c.began).Seconds() / lossMemory.Seconds())
	c.usual.datagrams, c.usual.lost = c.usual.datagrams*fade+r.datagrams, c.usual.lost*fade+r.lost
}

func (c *controller) slowDown(r round, now time.Duration) {
	if c.bad++; c.bad == 1 {
		c.previous = r
	}
	if c.bad <= c.ignored && !c.narrow(now) && c.queue < 4*c.maxQueue {
		return
	}
	if r.lostMore(MaxNoise) {
		c.usual = round{} // If we took a full link for a noisy one, this is where that leads.
	}
	if c.unmoved(r) {
		c.inVain, c.tried.datagrams, c.tried.lost = c.inVain+1, c.tried.datagrams+r.datagrams, c.tried.lost+r.lost
	} else {
		c.inVain, c.tried = 0, round{}
	}
	if c.previous = r; c.inVain <= futile || c.tried.loss() > MaxNoise {
		c.cut(r, now)
		return
	}
	if c.queued(r) {
		c.baseRTT, c.nextBase, c.queue = r.rtt, r.rtt, 0
	}
	c.usual, c.tried, c.bad, c.inVain, c.narrowUntil = c.tried, round{}, 0, 0, 0
	c.rate, c.growth = max(c.rate, c.opening), c.maxGrowth
}

// unmoved reports whether a bad round was just like the one before. A queue grows or drains, and if it stays
// full it overflows too. A path that is longer, or noisier, is the same at any rate.
func (c *controller) unmoved(r round) bool {
	if c.queued(r) {
		return (r.rtt-c.previous.rtt).Abs() < roundLength/10 && !c.overflowed(r)
	}
	return r.loss() > c.previous.loss()/4 && !r.lostMore(MaxNoise)
}

func (c *controller) cut(r round, now time.Duration) {
	// A long queue is drained within about a second.
	rate := min(c.rate, r.delivered) * min(backOff, max(1-c.queue.Seconds(), 0.25))
	if c.yields || c.crowded {
		// Such a stream sends in fits, and is slow to recover. One quiet round must not stop it.
		rate = max(rate, c.rate/2)
	}
	if !c.crowded && !c.queued(r) && !r.lostMore(MaxNoise) {
		rate = max(rate, min(c.rate, leastNoisyRate))
	}
	c.rate, c.growth, c.narrowUntil = max(rate, leastRate), leastGrowth, now+c.narrowFor
}
