package fault

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
)

// wanderPPM is the greatest rate at which a clock that is left alone drifts, that of a fair quartz.
const wanderPPM = 50

// ClockError says how wrong a node's clock is, from some instant on.
type ClockError struct {
	Offset   time.Duration
	DriftPPM float64
	// Wander is how far the clock strays to either side of Offset, as under a time service that
	// keeps correcting it. Phase, in radians, keeps clocks from straying in step.
	Wander time.Duration
	Phase  float64

	since instant
}

func (e ClockError) at(t instant) time.Duration {
	elapsed := float64(t.sub(e.since))
	d := e.Offset + time.Duration(elapsed*e.DriftPPM/1e6)
	if e.Wander > 0 {
		d += time.Duration(float64(e.Wander) * math.Sin(e.Phase+elapsed*wanderPPM/1e6/float64(e.Wander)))
	}
	return d
}

// clockSlots lets a setting of several words change at once. A writer fills the slot that is not in
// use and then counts up version, so one that dies half way harms nobody.
type clockSlots struct {
	version atomic.Uint64
	slots   [2]ClockError
}

func (s *clockSlots) load() ClockError {
	for {
		v := s.version.Load()
		if e := s.slots[v%2]; s.version.Load() == v {
			return e
		}
	}
}

func (b *Board) changeClocks(nodes []int, f func(e ClockError, t instant) ClockError) error {
	return b.change(func() {
		t := now()
		for _, n := range nodes {
			s := &b.clocks[n]
			s.slots[(s.version.Load()+1)%2] = f(s.load(), t)
			s.version.Add(1)
		}
	})
}

// SetClock replaces all that is wrong with a node's clock.
func (b *Board) SetClock(node int, e ClockError) error {
	return b.changeClocks([]int{node}, func(_ ClockError, t instant) ClockError {
		e.since = t
		return e
	})
}

// OffsetClocks makes the clocks of nodes wrong by exactly offset. They stop wandering, and keep a
// drift that was set.
func (b *Board) OffsetClocks(nodes []int, offset time.Duration) error {
	return b.changeClocks(nodes, func(e ClockError, t instant) ClockError {
		return ClockError{Offset: offset, DriftPPM: e.DriftPPM, since: t}
	})
}

// StepClocks makes the clocks of nodes jump.
func (b *Board) StepClocks(nodes []int, step time.Duration) error {
	return b.changeClocks(nodes, func(e ClockError, _ instant) ClockError {
		e.Offset += step
		return e
	})
}

// DriftClocks sets the rate of the clocks of nodes, without a jump.
func (b *Board) DriftClocks(nodes []int, ppm float64) error {
	return b.changeClocks(nodes, func(e ClockError, t instant) ClockError {
		return ClockError{Offset: e.at(t), DriftPPM: ppm, since: t}
	})
}

// ClockOffset returns how far a node's clock is ahead of true time.
func (b *Board) ClockOffset(node int) time.Duration { return b.clocks[node].load().at(now()) }

// Clock returns a node's clocks.
func (b *Board) Clock(node int) clock.Source {
	return &wrongClock{setting: &b.clocks[node], origin: now().add(-time.Hour)}
}

type wrongClock struct {
	setting *clockSlots
	origin  instant

	// drifted says that a drift has ever been set. Until then Mono needs no lock.
	drifted atomic.Bool

	mu     sync.Mutex
	read   instant // when Mono was last called
	gained float64 // nanoseconds that Mono had gained on true time by then
}

func (c *wrongClock) Wall() clock.Timestamp {
	t := now()
	return clock.Timestamp(t.add(c.setting.load().at(t)))
}

// Mono drifts with Wall, because a machine's two clocks count one quartz: a node must not be able to
// find its drift by comparing them. It keeps between half and twice the true rate, whatever is set.
func (c *wrongClock) Mono() time.Duration {
	drift := min(max(c.setting.load().DriftPPM/1e6, -0.5), 1)
	if t := now(); drift == 0 && !c.drifted.Load() {
		return t.sub(c.origin)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	first := !c.drifted.Swap(true)
	t := now()
	if first {
		c.read = t
	}
	c.gained += float64(t.sub(c.read)) * drift
	c.read = t
	return t.sub(c.origin) + time.Duration(c.gained)
}
