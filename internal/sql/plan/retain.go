package plan

import (
	"runtime"
	"sync"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/sched"
)

// A function is compiled anew for each search path and each version of the catalog, so no count of them bounds their memory.
// Only plans keep compiled functions alive, and a plan is kept only if a budget has paid for all that it can call.

// routineMemory is that budget, for all of a process's.
var routineMemory = governor.NewBudget(256<<20, "compiled functions")

// routineCache finds a routine again for as long as something else keeps it. So while calls are followed, each
// function is one Routine, and recursion comes to an end.
type routineCache[K comparable] struct {
	mu    sync.Mutex
	known map[K]sched.Weak[Routine]
}

// intern returns the routine that a key has, or else gives it this one.
func (c *routineCache[K]) intern(key K, fresh *Routine) *Routine {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := c.known[key].Value(); r != nil {
		return r
	}
	if c.known == nil {
		c.known = map[K]sched.Weak[Routine]{}
	}
	c.known[key] = sched.MakeWeak(fresh)
	return fresh
}

// PayForCalls reports whether the functions that the unit can reach may be kept. Each counts against its owner's
// share until it is collected.
func (u *Unit) PayForCalls() bool {
	for _, r := range reachable(u.calls) {
		if !r.pay() {
			return false
		}
	}
	return true
}

func (r *Routine) pay() bool {
	r.compiling.Lock()
	defer r.compiling.Unlock()
	owner, bytes := r.Def.Owner, r.unit.Memory()
	if r.unit.Body != nil {
		bytes *= 2 // It keeps the trees from which its instructions are made.
	}
	if !r.paid && routineMemory.Take(owner, bytes) == nil {
		r.paid = true
		runtime.AddCleanup(r, func(bytes int) { routineMemory.Return(owner, bytes) }, bytes)
	}
	return r.paid
}
