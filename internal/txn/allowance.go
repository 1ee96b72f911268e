package txn

import (
	"sync"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/quota"
)

// The adjudicator must see every write, and a light one costs it no more as a call than as a request. But a gateway can spare it
// most of a heavy write. So such calls are paid for from the gateway's allowance, which is its part of a fixed share of the
// deciding thread. Beyond that they are attempted here. See journal/every-call.md.

const (
	// All gateways together may have allowedPerSecond of the thread, and each allowedAtOnce in a burst.
	allowedPerSecond, allowedAtOnce = time.Second / 2, 10 * time.Millisecond
	// A call takes callWork and rowWork for each row, beside its steps, of which a short one reports none. A row that the adjudicator must fetch adds missWork.
	callWork, rowWork, missWork = time.Microsecond, 500 * time.Nanosecond, 2500 * time.Nanosecond
	// A write is light up to lightSteps, and at a cold adjudicator up to lightRows.
	lightSteps, lightRows = int64(20 * time.Microsecond / StepWork), smallAttempt
)

var allowedWork = quota.Rate{Burst: int(allowedAtOnce), PerSecond: int(allowedPerSecond)}

// allowance is a gateway's part of something that all share. It is safe for concurrent use.
type allowance struct {
	mu     sync.Mutex
	bucket quota.Bucket
}

// take reports whether one of so many gateways has an amount left, and if so spends it.
func (a *allowance) take(shared quota.Rate, amount, gateways int, now time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.bucket.TryTake(quota.Rate{Burst: shared.Burst, PerSecond: max(shared.PerSecond/gateways, 1)}, amount, now)
}

func (g *Gateway) gateways() int { return max(len(g.board.View.Load().Peers), 1) }

// takesCalls reports whether the cluster can run a template's calls at all.
func (g *Gateway) takesCalls(t *Template) bool {
	if adjudicator.Valve(g.valve.Load()) == adjudicator.Shut {
		return false
	}
	// Writes that the gateway never sees cannot be counted against a share of the disks.
	return g.shortage.Load() == nil && !g.mustReserve(int(t.logged.Load()))
}

// mayCall reports whether a transaction that its template would have be a call is to be one, and pays for it.
func (g *Gateway) mayCall(t *Template, now time.Duration) bool {
	if !g.takesCalls(t) {
		return false
	}
	var misses int64
	rows, steps := t.rows.Load(), t.steps.Load()
	if adjudicator.Valve(g.valve.Load()) == adjudicator.Cold {
		misses = rows
	}
	work := callWork + time.Duration(rows)*rowWork + time.Duration(steps)*StepWork + time.Duration(misses)*missWork
	switch {
	case steps <= lightSteps && misses <= lightRows:
		return true
	case t.reruns.Load() >= placingScore:
		return true // As a request it would be run again there, which costs more.
	}
	return g.allowance.take(allowedWork, int(work), g.gateways(), now)
}
