package admission

import (
	"math"
	"sync/atomic"
	"time"
)

// Pressure shows a quarter of a second late, and is then borne for a while in case it is a burst. By that time a class that
// surges to three times the capacity has put a second's work ahead of everyone else. So if there is anyone else, the surge
// queues at the gate, and is let in at a rate that grows only while the node keeps up.
//
// The backlog of a hiccup swells all classes alike, and leaves none steady. It goes straight in.
const (
	// A class surges beyond surgeGrowth times its usual rate.
	surgeGrowth = 2
	// leastSurge is in work a second. Less harms nobody.
	leastSurge = 300
	// The steady traffic may be delayed by this part of the usual target. A surge is not yet known to be an overload.
	slowStartStrictness = 0.6
	// The rate changes by rampStep in a tick.
	rampStep = 1.1
	// But near a rate at which the others have had to wait, up to nearCeiling times that, it grows by only carefulStep.
	carefulStep, nearCeiling = 1.02, 1.3
	// A refusal must be prompt, so no request queues for longer than this.
	longestQueueing = 1500 * time.Millisecond
)

// A Waiter is a request that queues at the gate.
type Waiter interface {
	// Wake ends its wait.
	Wake(admitted bool)
}

// slowStart is a class's part in that.
type slowStart struct {
	// queueing says that rate is not 0.
	queueing atomic.Bool
	// ramped says that this surge has had its slow start.
	ramped bool
	// crest is then its highest rate. A surge seems to ebb once its clients' connections are all waiting.
	crest average
	// rate is in requests a second, or 0 if they need not queue. credit is how many may go in now.
	rate, credit float64
	// paused says that none may, until the others have caught up.
	paused bool
	// bestServed is the most that has finished in a second, and ceiling what that was at the last pause.
	bestServed, ceiling float64
	// window is how many were in flight when there was last room to spare. While there is none, windowed keeps them to that.
	// The rate has overshot by then, and a window follows what is served with no delay.
	window   int64
	windowed bool
	waiters  []waiter
}

type waiter struct {
	Waiter
	since time.Duration
}

// noteSurges begins the slow start of the classes that have surged, if others have not. That ends a recovery, unless the
// class may only be sending what the stall has held back.
func (g *Gate) noteSurges() {
	var others average
	for _, c := range g.classes {
		if c.steady() && c.arrivals <= steadyGrowth*c.usual {
			others += c.arrivals
		}
	}
	if others < leastOffered || g.controller.state == Shedding {
		return
	}
	for _, c := range g.classes {
		if c.ramped || float64(c.arrivals) <= max(surgeGrowth*float64(c.usual), c.leastRate()) {
			continue
		}
		if g.controller.state == Recovering {
			if c.heldBack > 0 {
				continue
			}
			g.controller.endRecovery()
		}
		c.rate, c.ramped, c.steadyFor = c.leastRate(), true, 0
		c.bestServed, c.ceiling, c.window = 0, 0, c.blocked.Load()
	}
}

func (c *class) leastRate() float64 { return max(steadyGrowth*float64(c.usual), leastSurge/c.work()) }

// ramp paces or ends the class's slow start.
func (c *class) ramp(state State, pressure, steadyRate float64) {
	caughtUp := len(c.waiters) == 0 && c.rate > float64(c.arrivals)
	switch {
	case c.rate == 0:
		c.ramped = c.ramped && (state == Shedding || c.arrivals > steadyGrowth*c.usual)
	case caughtUp, state != Normal, c.queue == queueLimited, steadyRate < leastOffered:
		c.rate = 0
	case pressure < slightPressure && c.queue == queueFree:
		c.rate, c.window = c.rate*c.growth(), c.blocked.Load()
	case pressure > 1:
		c.rate, c.ceiling = max(c.rate/rampStep, c.leastRate()), c.bestServed
	}
	c.bestServed, c.windowed = max(c.bestServed, float64(c.lately)), pressure >= slightPressure && c.rate > c.leastRate()
	if c.crest = max(c.crest, c.recent); !c.ramped || c.recent < steadyGrowth*c.usual && state != Shedding {
		c.crest = 0
	}
	c.paused = pressure > 1
	c.queueing.Store(c.rate > 0)
}

func (c *class) growth() float64 {
	if c.rate*rampStep > c.ceiling && c.rate < nearCeiling*c.ceiling {
		return carefulStep
	}
	return rampStep
}

// Enqueue takes a request that was told to Queue. It is for the goroutine that ticks.
func (g *Gate) Enqueue(t Ticket, w Waiter, now time.Duration) {
	if len(t.class.waiters) == 0 {
		g.queues = append(g.queues, t.class)
	}
	t.class.waiters = append(t.class.waiters, waiter{w, now})
}

// Release wakes the requests whose time has come. It is for the goroutine that ticks, which should call it more often than that.
func (g *Gate) Release(now time.Duration) {
	elapsed := min(now-g.released, TickEvery)
	g.released = now
	queues := g.queues[:0]
	for _, c := range g.queues {
		if g.controller.state == Shedding || c.queue == queueLimited {
			c.wake(len(c.waiters), false)
		}
		for len(c.waiters) > 0 && now-c.waiters[0].since > longestQueueing {
			c.wake(1, false)
		}
		due := len(c.waiters)
		if c.rate > 0 && c.paused {
			due = 0
		} else if c.rate > 0 {
			c.credit += c.rate * elapsed.Seconds()
			due = min(due, int(c.credit))
			if c.credit -= math.Floor(c.credit); c.windowed {
				due = min(due, int(max(c.window+1-c.blocked.Load(), 0)))
			}
		}
		if c.wake(due, true); len(c.waiters) > 0 {
			queues = append(queues, c)
		}
	}
	g.queues = queues
}

func (c *class) wake(n int, admitted bool) {
	for _, w := range c.waiters[:n] {
		w.Wake(admitted)
	}
	if c.waiters = c.waiters[n:]; len(c.waiters) == 0 {
		c.waiters = nil
	}
}
