package sched

import (
	"sync/atomic"
	"weak"
)

// Weak is a weak pointer for a cache. The collector is a source of chance too: a plan that it has taken is compiled
// again, which sends a rerun round another time.
type Weak[T any] struct {
	weak   weak.Pointer[T]
	pinned *T
}

var pinsWeak atomic.Bool

// PinWeak makes every later Weak of this process keep its value. It is for the simulator.
func PinWeak() { pinsWeak.Store(true) }

// MakeWeak is weak.Make.
func MakeWeak[T any](value *T) Weak[T] {
	if pinsWeak.Load() {
		return Weak[T]{pinned: value}
	}
	return Weak[T]{weak: weak.Make(value)}
}

// Value returns nil once the value has been collected.
func (w Weak[T]) Value() *T {
	if w.pinned != nil {
		return w.pinned
	}
	return w.weak.Value()
}
