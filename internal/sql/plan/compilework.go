package plan

import "tidewater/internal/base/governor"

// compileWork counts what compiling a unit has cost, so that it gives way to others and can be interrupted.
type compileWork struct {
	// nodes counts all its expressions. restedAt is its size when pacer last rested.
	nodes, restedAt int
	pacer           governor.Pacer
	interrupt       Interrupt
	// weighings and weighedSinceRest count the work of ordering its joins.
	weighings, weighedSinceRest int
}

// Interruptibly runs compile, which fills the unit, and has it call interrupt every few milliseconds.
func (cw *compileWork) Interruptibly(interrupt Interrupt, compile func()) {
	if interrupt == nil {
		compile()
		return
	}
	called := false
	cw.interrupt = func() { called = true; interrupt() }
	defer func() { cw.interrupt = nil }() // The unit outlasts its first caller.
	// Some errors are kept in the code, to be raised when it runs. This one must not be among them.
	if compile(); called {
		interrupt()
	}
}

// CheckInterrupt is for a step of compiling that waits for something else, and so needs no rest.
func (cw *compileWork) CheckInterrupt() {
	if cw.interrupt != nil {
		cw.interrupt()
	}
}

func (cw *compileWork) rest() {
	cw.CheckInterrupt()
	cw.pacer.Rest()
}

// paceComparing has work that makes no nodes give way to others: the ordering of a large join, or a search among many keys.
func (cw *compileWork) paceComparing(conditions int) {
	if cw.weighedSinceRest += conditions; cw.weighedSinceRest >= weighingsPerRest {
		cw.weighedSinceRest = 0
		cw.rest()
	}
}
