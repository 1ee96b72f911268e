package txn

import (
	"sync"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/quota"
	"tidewater/internal/base/wire"
)

// The adjudicator must see every write, and a light one costs it no more as a call than as a request. But a gateway can spare it a read
// altogether, and most of a heavy write. So such calls are paid for from the gateway's allowances, which are its parts of fixed shares of the
// deciding thread. Beyond those they are attempted here, and so a load of reads still grows with the nodes. See journal/every-call.md.

const (
	// All gateways together may have allowedPerSecond of the thread for heavy writes and readsPerSecond for reads, and each allowedAtOnce in a burst.
	allowedPerSecond, readsPerSecond, allowedAtOnce = time.Second / 2, time.Second / 5, 10 * time.Millisecond
	// A cold adjudicator has no time to spare, so a read then counts coldReadWeight times. The few that are left keep its valve informed.
	coldReadWeight = 4
	// A read counts at least byteWork for each byte that it sends between sites, which allows about 6 MB a second.
	byteWork = 32 * time.Nanosecond
	// A call takes callWork and rowWork for each row, beside its steps, of which a short one reports none. A row that the adjudicator must fetch adds missWork.
	callWork, rowWork, missWork = time.Microsecond, 500 * time.Nanosecond, 2500 * time.Nanosecond
	// A write is light up to lightSteps, and at a cold adjudicator up to lightRows.
	lightSteps, lightRows = int64(20 * time.Microsecond / StepWork), smallAttempt
)

var (
	allowedWork  = quota.Rate{Burst: int(allowedAtOnce), PerSecond: int(allowedPerSecond)}
	allowedReads = quota.Rate{Burst: int(allowedAtOnce), PerSecond: int(readsPerSecond)}
)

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
	switch {
	case adjudicator.Valve(g.valve.Load()) == adjudicator.Shut:
		return false
	case t.onlyReads:
		return g.board.Format() >= wire.Format12 // An older adjudicator would put the answer in the log.
	}
	// Writes that the gateway never sees cannot be counted against a share of the disks.
	return g.shortage.Load() == nil && !g.mustReserve(int(t.logged.Load()))
}

// mayCall reports whether a transaction that its template would have be a call is to be one, and pays for it.
func (g *Gateway) mayCall(t *Template, argumentBytes int, now time.Duration) bool {
	if !g.takesCalls(t) {
		return false
	}
	var misses int64
	rows, steps := t.rows.Load(), t.steps.Load()
	weight := 1
	if adjudicator.Valve(g.valve.Load()) == adjudicator.Cold {
		misses, weight = rows, coldReadWeight
	}
	work := callWork + time.Duration(rows)*rowWork + time.Duration(steps)*StepWork + time.Duration(misses)*missWork
	switch {
	case t.onlyReads:
		bytes := int(t.logged.Load()) + argumentBytes
		return g.reading.take(allowedReads, max(weight*int(work), bytes*int(byteWork)), g.gateways(), now)
	case steps <= lightSteps && misses <= lightRows:
		return true
	case t.reruns.Load() >= placingScore:
		return true // As a request it would be run again there, which costs more.
	}
	return g.allowance.take(allowedWork, int(work), g.gateways(), now)
}
