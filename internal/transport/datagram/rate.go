package datagram

import (
	"math"
	"time"
)

// MaxNoise is the greatest share of lost datagrams that is put down to noise without a trial. Above it a stream takes
// its link to be full, and for some seconds nearly stops. So its messages had better go another way.
const MaxNoise = 0.3

const (
	leastRate = 8 << 10
	// Loss that may be noise cuts no stream below leastNoisyRate.
	leastNoisyRate = 128 << 10
	// overflow is how much more loss than usual shows that a narrow link is full again.
	overflow = 0.03
	// backOff is the share of what was delivered that is sent after a bad round, so that the queue drains.
	backOff = 0.8
	// easeOff is that share after a round in which a narrow link was nearly full.
	easeOff = 15.0 / 16
	// The rate then rises by leastGrowth, and by twice as much with each good round.
	leastGrowth = 1.0 / 32
	// A link that delivers widened times what it did when it was full, and with no queue, has become wider.
	widened = 2
	// A queue that so many cuts in a row have left as it was is no queue, but a longer path.
	futile = 3
)

// controller finds the rate at which a stream may send.
//
// It goes by delay, and by loss only if that is heavy, or if the link has lately been full. Telling light loss
// from congestion by trying a lower rate does not work: see journal/lossy-links.md.
type controller struct {
	Policy
	rounds
	restraint
	rate, growth float64
	// The link is taken to be narrow until narrowUntil, which is narrowFor after the last cut. Cuts for light loss
	// do not put that beyond doubtAt, since the loss may be noise. doubtAt is trust after the link was surely full.
	narrowUntil, doubtAt, trust time.Duration

	// baseRTT is the round trip without a queue. At renewAt it becomes nextBase, the least since the last time.
	baseRTT, nextBase, renewAt time.Duration
	// queue is how long the packets of the last round queued.
	queue time.Duration
	// jump is the longest of the rounds since there was last no queue. step says that it may be a longer path instead.
	jump time.Duration
	step bool
	// delivered is the rate at which they arrived.
	delivered float64
	// drained is the rate to go on at once a queue has drained: less than the link delivered while it was the limit.
	drained float64
	// limitedAt is what it delivered when the link was last full.
	limitedAt float64
	// noise has the fading counts of the losses that are not our doing.
	noise round
	// maxNoise is MaxNoise, or more while the heavy noise lasts that a trial has found.
	maxNoise float64
	trial    trial
	// full counts the last rounds in which the link was full, and unmoved those in which the queue stayed near unmovedAt.
	full, unmoved int
	unmovedAt     time.Duration
}

func newController(policy Policy) controller {
	return controller{Policy: policy, rate: policy.opening, growth: policy.maxGrowth, maxNoise: MaxNoise, baseRTT: never, nextBase: never}
}

// loss returns the share of datagrams that parity should allow for. Losses from a full queue are not in it,
// since more parity would only add to them. It errs upwards while few have been seen.
func (c *controller) loss() float64 {
	return min((c.noise.lost+math.Sqrt(c.noise.lost))/max(c.noise.datagrams, 1), c.maxNoise)
}

func (c *controller) narrow(now time.Duration) bool { return now < c.narrowUntil }

// scarce reports whether to do without parity. That may be what filled the link, so each time that its return has
// filled it again, it stays away for longer.
func (c *controller) scarce(now time.Duration) bool { return now < max(c.narrowUntil, c.doubtAt) }

func (c *controller) nearlyFull(now time.Duration) bool {
	return c.narrow(now) && c.queue > c.maxQueue/2
}

func (c *controller) latelyFull(now time.Duration) bool {
	return c.trust != 0 && c.scarce(now-2*c.narrowFor)
}

func (c *controller) observe(p progress, now time.Duration) {
	c.baseRTT, c.nextBase = min(c.baseRTT, p.rtt), min(c.nextBase, p.rtt)
	// On a narrow link the queue may never be empty, and would become part of the base.
	if now >= c.renewAt && !c.narrow(now) {
		c.baseRTT, c.nextBase, c.renewAt = c.nextBase, never, now+baseMemory
	}
	c.tryLoss(p, now)
	r, complete := c.extend(p, now)
	if !complete || c.undecided(r, now) {
		return
	}
	c.restart(now)
	c.delivered = r.delivered
	before := c.queue
	c.measureQueue(r, now)
	if c.full++; !c.looksFull(r) {
		c.full = 0
	}
	switch {
	case c.pressure.Queueing && c.assured > 0 && c.full == 0 && !c.overflowed(r, now):
		c.rate = max(c.rate/2, min(2*c.rate, c.assured))
	case c.pressure.Queueing:
		c.cut(r, leastRate)
		c.noteFull(r, now)
	case c.full > 1 && c.narrow(now) && c.queue < before-roundLength/2:
		c.noteFull(r, now) // The last cut is draining the queue. Another would leave the link idle afterwards.
	case c.surelyFull(r, now):
		c.cut(r, leastRate)
		c.noteFull(r, now)
	case c.full > 0:
		// It may have been a burst, or a stall of the peer's. The next round will tell.
	case c.overflowed(r, now):
		c.cut(r, min(c.rate, leastNoisyRate))
		c.narrowUntil = min(now+c.narrowFor, c.doubtAt)
	default:
		c.speedUp(r, now)
	}
	// Any other stream that gives way does so only for the moment, since commits may soon depend on it.
	if c.yields {
		c.rate = max(c.limit(c.rate, r, now), min(c.rate, c.assured))
	}
}

// undecided reports whether a round on a narrow link has met loss, and has too few datagrams yet to say how much.
func (c *controller) undecided(r round, now time.Duration) bool {
	if !c.narrow(now) || c.pressure.Queueing || r.rtt > c.baseRTT+c.maxQueue {
		return false
	}
	return r.lost > 0 && !c.overflowed(r, now) && r.datagrams < 2/overflow
}

// measureQueue tells a queue from a longer path. A queue grows or drains, and if it stays full it overflows too. So a
// round trip that jumps and then stands still is a path's. So is one that several cuts have not moved.
func (c *controller) measureQueue(r round, now time.Duration) {
	if c.queue = max(r.rtt-c.baseRTT, 0); c.queue <= shortQueue {
		c.jump = 0
	}
	c.jump = max(c.jump, r.jump)
	wasStep, overflows := c.step, r.lostMore(c.noise.loss()+overflow)
	c.step = !overflows && c.mayBeStep(now)
	steady := (c.queue-c.unmovedAt).Abs() < max(c.maxQueue/4, roundLength/10) && r.loss() <= 2*c.noise.loss()
	slows := c.queue > c.maxQueue || c.nearlyFull(now) && !c.yields
	if c.unmoved++; !slows || !steady {
		c.unmoved, c.unmovedAt = 0, c.queue
	}
	if wasStep && c.step && steady || c.unmoved > futile {
		c.baseRTT, c.nextBase, c.queue, c.unmoved, c.jump, c.step = r.rtt, r.rtt, 0, 0, 0, false
		c.narrowUntil, c.doubtAt, c.trust = 0, 0, 0
		c.rate = max(c.rate, c.opening)
	}
}

// mayBeStep reports whether the queue has come too suddenly to be one. While a queue builds, packets keep arriving, so it
// adds no more to an acknowledgement than the time since the last. On a narrow link a queue is still likelier, unless the jump is huge.
func (c *controller) mayBeStep(now time.Duration) bool {
	least := ackWithin
	if c.latelyFull(now) || c.pressure.Slowed {
		least = longQueue
	}
	return c.queue > shortQueue && c.jump > max(least, c.queue/3) && !c.yields
}

func (c *controller) looksFull(r round) bool {
	if c.queue > c.maxQueue && !c.step || r.lostMore(c.maxNoise) {
		return true
	}
	// A short buffer overflows before its queue is long. Taking that for noise would add parity, and more loss.
	return c.queue > shortQueue && r.lostMore(c.noise.loss()+overflow)
}

// surelyFull lets one bad round pass, unless it costs little to be wrong.
func (c *controller) surelyFull(r round, now time.Duration) bool {
	if c.full != 1 {
		return c.full > 1
	}
	if c.yields || c.latelyFull(now) || c.noisy() && r.lostMore(c.maxNoise) {
		return true
	}
	// No stall explains so long a queue, or one that overflows. Meanwhile pings are being lost in it.
	return c.queue > longQueue || c.queue > c.maxQueue && r.lostMore(c.noise.loss()+overflow)
}

// overflowed reports whether light loss is to be taken for congestion.
func (c *controller) overflowed(r round, now time.Duration) bool {
	if c.yields {
		return r.lostMore(overflow)
	}
	return c.narrow(now) && r.lostMore(c.noise.loss()+overflow)
}

// heed takes the news of the whole site. On a link that is full, a stream that was idle or is new must not open wide
// to find that out for itself: there may be dozens, and one after another they would drown the pings.
func (c *controller) heed(pressure Pressure, now time.Duration) {
	if c.pressure = pressure; !pressure.Full || c.narrow(now) {
		return
	}
	if now > c.began+roundMemory {
		c.delivered = 0
	}
	c.rate, c.growth = min(c.rate, max(c.delivered, 2*leastRate, c.least, c.assured)), leastGrowth
	c.noteFull(round{}, now)
}

// reopen is for a stream that has nothing on its way. Only rounds raise its rate, so one that was cut and then gone
// around would meet the whole load, when the link has long healed, at the rate at which it was left.
func (c *controller) reopen(now time.Duration) {
	switch {
	case now <= c.began+c.narrowFor || c.scarce(now):
	case c.yields:
		c.rate = max(c.rate, c.assured)
	default:
		c.rate = max(c.rate, c.opening)
	}
}

func (c *controller) noteFull(r round, now time.Duration) {
	switch {
	case !c.latelyFull(now):
		c.trust = c.narrowFor
	case now > c.doubtAt:
		c.trust = min(4*c.trust, maxTrust) // To doubt it was wrong, and overflowed the link.
	}
	c.narrowUntil, c.doubtAt, c.limitedAt = now+c.narrowFor, now+c.trust, max(c.delivered, c.drained)
	if r.lostMore(c.maxNoise) {
		c.noise = round{} // What we took for noise may have been the link filling up.
		c.overturn(now)
	}
}

func (c *controller) cut(r round, least float64) {
	if !c.yields && !c.pressure.Queueing && r.delivered < c.rate {
		c.drained = backOff * r.delivered
	}
	// A long queue is drained within about a second.
	rate := min(c.rate, r.delivered) * min(backOff, max(1-c.queue.Seconds(), 0.25))
	if c.pressure.Queueing {
		rate = c.rate / 2
	} else if c.yields {
		// Such a stream sends in fits, and is slow to recover. One quiet round must not stop it.
		rate = max(rate, c.rate/2)
	}
	c.rate, c.growth = max(rate, least, c.least), leastGrowth
}

func (c *controller) speedUp(r round, now time.Duration) {
	maxGrowth := c.maxGrowth
	if c.narrow(now) {
		maxGrowth = c.narrowGrowth
		if !c.yields && r.delivered > widened*max(c.limitedAt, leastNoisyRate/2) && c.queue < shortQueue/2 {
			maxGrowth = c.maxGrowth / 2
		}
	}
	if c.narrow(now) || c.queue > shortQueue {
		r.lost = min(r.lost, c.noise.loss()*r.datagrams) // More may be our own doing.
	}
	fade := math.Exp(-r.length.Seconds() / lossMemory.Seconds())
	if r.lostMore(2*c.noise.loss() + overflow) {
		fade = 0 // The link has changed, and commits wait until parity has caught up.
	}
	c.noise.datagrams, c.noise.lost = c.noise.datagrams*fade+r.datagrams, c.noise.lost*fade+r.lost
	if c.noise.loss() < MaxNoise/2 {
		c.maxNoise = MaxNoise
	}
	if c.nearlyFull(now) {
		if !c.yields {
			c.rate = max(c.rate*easeOff, leastRate, c.least) // A queue will show that, and a path will not.
		}
		return
	}
	c.rate, c.drained = max(c.rate, c.drained), 0
	// A rate that is not used says nothing about the link, so it stays near to what is. A stream that yields sends in fits,
	// and goes by the best of its last rounds.
	c.rate = min(c.rate+max(c.rate*c.growth, leastRate), max(c.opening, max(r.delivered, c.peak)*(1+3*c.maxGrowth)))
	c.growth = min(2*c.growth, maxGrowth)
}
