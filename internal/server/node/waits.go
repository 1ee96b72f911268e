package node

import (
	"sync/atomic"
	"time"
)

// Waits are counted by the millisecond up to fineWaits, since a floor is judged to a millisecond or
// two, and above that in coarse steps, up to about 13 s.
const (
	fineWaits  = 500
	coarseStep = 25
	waitSlots  = 1000
)

// noteAnswer keeps commits apart, since a transaction's other statements mostly take no time at all, and
// would hide them.
func (n *node) noteAnswer(wait time.Duration, commit bool) {
	if commit {
		n.commitWaits.observe(wait)
	} else {
		n.otherWaits.observe(wait)
	}
}

// waits is a histogram of how long clients waited, from a request's arrival to its answer. It serves both
// the metrics and the console, so a request is counted only once.
type waits struct {
	slots [waitSlots]atomic.Uint64
	total atomic.Int64
}

func (w *waits) observe(wait time.Duration) {
	slot := int(wait / time.Millisecond)
	if slot > fineWaits {
		slot = min(fineWaits+(slot-fineWaits)/coarseStep, waitSlots-1)
	}
	w.slots[slot].Add(1)
	w.total.Add(int64(wait / time.Microsecond))
}

func (w *waits) sum() time.Duration { return time.Duration(w.total.Load()) * time.Microsecond }

// slotStart returns the least wait that a slot counts.
func slotStart(slot int) time.Duration {
	return time.Duration(slot+max(slot-fineWaits, 0)*(coarseStep-1)) * time.Millisecond
}

// tally has, for each slot, how many waits were counted in it or below.
type tally [waitSlots]uint64

func (w *waits) tally() *tally {
	t, count := new(tally), uint64(0)
	for slot := range t {
		count += w.slots[slot].Load()
		t[slot] = count
	}
	return t
}

func (t *tally) count() uint64 { return t[waitSlots-1] }

// below returns how many waits were shorter than a bound at which a slot starts.
func (t *tally) below(bound time.Duration) (count uint64) {
	for slot := 0; slot < waitSlots-1 && slotStart(slot+1) <= bound; slot++ {
		count = t[slot]
	}
	return count
}

// quantile returns a quantile of the waits that were counted after an earlier tally, or 0.
func (t *tally) quantile(earlier *tally, q float64) time.Duration {
	count := t.count() - earlier.count()
	for slot := range t {
		if count > 0 && float64(t[slot]-earlier[slot]) >= q*float64(count) {
			return (slotStart(slot) + slotStart(slot+1)) / 2
		}
	}
	return 0
}
