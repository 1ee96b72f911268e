// Package budget shares among a node's background work the time that commits leave.
//
// There is one rule. The budget grows while some work wants it and commits are on time, and halves when they are late. The kinds
// of work that want it get equal shares, and none gets less than LeastShare, so each ends on a busy cluster too. This only schedules.
// See journal/background-work.md.
package budget

import (
	"sync/atomic"
	"time"
)

// Work is a kind of work that no commit waits for.
type Work uint8

// The kinds.
const (
	// Scans fill an heir's table of rows.
	Scans Work = iota
	Merges
	Replay
	Copies
	Comparing

	kinds
)

const (
	// ReviewEvery is how often Review must be called.
	ReviewEvery = 250 * time.Millisecond
	// LeastShare is the part of its full speed that each kind keeps, whatever happens.
	LeastShare = 1.0 / steps

	// The budget is counted in steps of LeastShare, and grows by one at each review.
	steps = 8
	// Work counts as wanted for so many reviews after it has asked, since it may rest for that long.
	wantedFor = 8
)

// Budget is that of one process. Any goroutine may ask it, and one reviews it. The zero value gives the least share. A nil one gives all.
type Budget struct {
	// asked has a bit for each kind that has asked since the last review.
	asked atomic.Uint32
	// extra is how many steps above the least each kind has.
	extra     atomic.Int32
	outOfTurn atomic.Bool

	// These belong to Review. wanted has how many more reviews each kind counts for.
	total  int
	wanted [kinds]int
}

// Share returns the part of its full speed, from LeastShare to 1, at which some work may now go on. Ask only while there is such work.
func (b *Budget) Share(w Work) float64 {
	if b == nil {
		return 1
	}
	if bit := uint32(1) << w; b.asked.Load()&bit == 0 {
		b.asked.Or(bit)
	}
	return b.Current()
}

// Current is Share for one who only watches.
func (b *Budget) Current() float64 { return float64(1+b.extra.Load()) / steps }

// Stretch returns how long a piece of work must be made to last, which would take so long at full speed.
func (b *Budget) Stretch(w Work, atFullSpeed time.Duration) time.Duration {
	return time.Duration(float64(atFullSpeed) / b.Share(w))
}

// InTurn reports whether this node is the one of its site that may now do work which lasts for minutes.
func (b *Budget) InTurn() bool { return b == nil || !b.outOfTurn.Load() }

// Review takes whether commits have been late since the last review, and whether it is the node's turn.
func (b *Budget) Review(late, inTurn bool) {
	asked, wanting := b.asked.Swap(0), 0
	for w := range kinds {
		if b.wanted[w] = max(b.wanted[w]-1, 0); asked>>w&1 != 0 {
			b.wanted[w] = wantedFor
		}
		if b.wanted[w] > 0 {
			wanting++
		}
	}
	// What nobody has used is not known to be spare, so new work begins slowly.
	if b.total = min(b.total+1, wanting*steps); late {
		b.total /= 2
	}
	b.total = max(b.total, 1)
	b.extra.Store(int32(max(b.total/max(wanting, 1), 1) - 1))
	b.outOfTurn.Store(!inTurn)
}
