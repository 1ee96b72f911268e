package admission

import (
	"math"
	"slices"
	"time"
)

const (
	// A class is used to a rate after a few times baselineSpan.
	baselineSpan = 1500 * time.Millisecond
	// It is steady once its rate has been within steadyGrowth times of that, either way, for steadyAfter.
	steadyGrowth, steadyAfter = 1.4, time.Second
)

// A baseline is how a class behaved before the present trouble, if there is any.
type baseline struct {
	// usual is its rate, and usualBlocked its requests at the adjudicators.
	usual, usualBlocked average
	steadyFor           time.Duration
	// heldBack is how many requests its clients may still have waiting for a connection since a stall, and beforeStall its rate until then.
	heldBack    float64
	beforeStall average
}

func (b *baseline) steady() bool { return b.steadyFor >= steadyAfter }

// followBaselines moves the baselines unless there is trouble. But if there has been nothing else since the traffic began,
// there is no earlier rate to keep.
func (g *Gate) followBaselines(steadyRate float64, stalled bool, interval time.Duration) {
	if steadyRate >= leastOffered {
		g.established = baselineSpan
	}
	trouble := g.controller.troubled() || slices.ContainsFunc(g.classes, func(c *class) bool { return c.rate > 0 })
	if !trouble {
		g.established -= interval
	}
	for _, c := range g.classes {
		c.followBacklog(stalled, interval)
		c.followBaseline(g.established > 0 && (trouble || c.queue != queueFree), interval)
	}
}

// followBacklog counts generously what a stall holds back, and takes from that whatever comes above the usual rate.
func (c *class) followBacklog(stalled bool, interval time.Duration) {
	if stalled {
		c.beforeStall = max(c.beforeStall, c.usual)
		rate := surgeGrowth * float64(c.beforeStall)
		c.heldBack = min(c.heldBack+rate*interval.Seconds(), rate*mostRecovery.Seconds())
		return
	}
	if c.heldBack -= max(float64(c.arrivals-c.beforeStall), 0) * interval.Seconds(); c.heldBack <= 0 {
		c.heldBack, c.beforeStall = 0, 0
	}
}

// followBaseline keeps the baseline nearly still while there is trouble, so that its cause stays known.
func (c *class) followBaseline(trouble bool, interval time.Duration) {
	if trouble {
		c.usual.add(float64(c.arrivals), interval, 5*time.Minute)
		return
	}
	c.usual.add(float64(c.arrivals), interval, baselineSpan)
	c.usualBlocked.add(float64(c.blocked.Load()), interval, baselineSpan)
	c.steadyFor += interval
	if c.recent > steadyGrowth*c.usual || c.usual > steadyGrowth*c.recent {
		c.steadyFor = 0
	}
}

// steadyTraffic returns the rate of the steady classes, and the pressure on them. By Little's law, more of them in flight
// means a longer wait, and that shows before any of them is answered.
func steadyTraffic(classes []*class) (rate, pressure float64) {
	var blocked, usual float64
	for _, c := range classes {
		if c.steady() {
			rate, blocked, usual = rate+float64(c.arrivals), blocked+float64(c.blocked.Load()), usual+float64(c.usualBlocked)
		}
	}
	if rate < leastOffered {
		return rate, 0
	}
	// Random arrivals alone put about the square root of the usual number more in flight.
	if blocked-usual < 1.5*math.Sqrt(usual) {
		return rate, 0
	}
	return rate, (blocked - usual) / rate / (slowStartStrictness * targetExcess.Seconds())
}
