package adjudicator

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
)

const (
	// One commit in hotSample is looked at, but no more than one every hotEvery, since that takes as long as to decide it.
	hotSample, hotEvery = 64, 2 * time.Millisecond
	hotSlots            = 64
	// Counts are halved after this many samples, so that the list follows the traffic.
	hotWindow = 4096
)

// HotKeys estimates, from a sample of commits, which keys are written most. It is for operators to
// look at: nothing in the protocol needs to know. Top is safe for concurrent use.
type HotKeys struct {
	commits uint64
	// next is the timestamp before which none is sampled.
	next clock.Timestamp

	mu      sync.Mutex
	slots   []HotKey
	samples float64
}

// HotKey is a key, and the share of this adjudicator's recent commits that wrote it.
type HotKey struct {
	Key   keys.Key
	Share float64
}

// picks counts a commit of so many keys at about a timestamp, and reports whether it is one of the sample.
func (h *HotKeys) picks(count int, at clock.Timestamp) bool {
	if h.commits++; h.commits%hotSample != 0 || count > smallTxn || at < h.next {
		return false
	}
	h.next = at.Add(hotEvery)
	return true
}

// rewritten yields the keys that the transaction writes, and that others wrote while it was on its way. No other can be very hot.
func (x *txn) rewritten(yield func(keys.Key) bool) {
	for i := range x.items {
		if item := &x.items[i]; item.exclusive && item.version != item.asOf && !yield(item.key) {
			return
		}
	}
}

// rewritten is the same for a call that was sent at a timestamp.
func (t *term) rewritten(writes []keys.Write, sent clock.Timestamp) iter.Seq[keys.Key] {
	return func(yield func(keys.Key) bool) {
		for _, w := range writes {
			if t.rows.AsOf(w.Key) > sent && !yield(w.Key) {
				return
			}
		}
	}
}

// note counts in the manner of Misra and Gries: a key that finds no slot wears down all the others.
func (h *HotKeys) note(rewritten iter.Seq[keys.Key]) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for key := range rewritten {
		switch i := slices.IndexFunc(h.slots, func(s HotKey) bool { return bytes.Equal(s.Key, key) }); {
		case i >= 0:
			h.slots[i].Share++
		case len(h.slots) < hotSlots:
			h.slots = append(h.slots, HotKey{bytes.Clone(key), 1})
		default:
			h.wear(func(count float64) float64 { return count - 1 })
		}
	}
	if h.samples++; h.samples >= hotWindow {
		h.samples /= 2
		h.wear(func(count float64) float64 { return count / 2 })
	}
}

func (h *HotKeys) wear(by func(float64) float64) {
	for i := range h.slots {
		h.slots[i].Share = by(h.slots[i].Share)
	}
	h.slots = slices.DeleteFunc(h.slots, func(s HotKey) bool { return s.Share < 1 })
}

// Top returns up to n keys, hottest first. Their shares err on the low side.
func (h *HotKeys) Top(n int) []HotKey {
	h.mu.Lock()
	defer h.mu.Unlock()
	top := slices.Clone(h.slots)
	for i := range top {
		top[i].Share /= h.samples
	}
	slices.SortFunc(top, func(a, b HotKey) int { return cmp.Compare(b.Share, a.Share) })
	return top[:min(n, len(top))]
}
