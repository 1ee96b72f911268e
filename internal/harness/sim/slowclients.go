package sim

import (
	"slices"
	"time"

	"tidewater/internal/txn"
)

// A slow client keeps its locks and its memory for as long as it likes. A check that excused all else meanwhile
// would miss a deadlock or a leak beside it. So the checks have such clients finish.

// haste says which clients no longer pause between their statements. At 0, all do pause.
type haste int

const (
	// Those that lock nothing stay slow, since they have no right to hold anybody up.
	lockersHurry haste = iota + 1
	// Large commits too, which take minutes in a run that sends one tiny piece in each round trip.
	allHurry
)

func (w *world) hurry(h haste) {
	if h <= w.haste {
		return
	}
	w.haste = h
	for _, m := range w.machines {
		if m.process == nil {
			continue
		}
		if h == allHurry && !m.process.hasCrawler() {
			m.process.cores.Gateway.Sizes.RequestsAhead = txn.UsualSizes.RequestsAhead
		}
		for _, c := range m.process.clients {
			if op := c.busy; op != nil && !op.over && w.hurries(op) {
				c.later(0, c.resume)
			}
		}
	}
}

func (w *world) hurries(op *operation) bool {
	return op.pause >= slowPause && (w.haste == allHurry || w.haste == lockersHurry && op.mayWaitInLine())
}

// hasCrawler reports whether a commit has so many pieces left that it would take minutes to simulate them.
func (p *process) hasCrawler() bool {
	return slices.ContainsFunc(p.clients, func(c *client) bool { return c.crawls })
}

// dawdle is a pause within a transaction.
func (c *client) dawdle(op *operation, d time.Duration) {
	end := c.now + d
	c.later(d, c.resume)
	c.wait(func() bool { return c.now >= end || c.hurries(op) })
}
