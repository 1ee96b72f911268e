package sim

import (
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/pgerr"
)

// standstill is longer than a reservation that its client abandons, and the rest that follows it.
const standstill = 5 * time.Second

// slowPause is the least pause of a slow client.
const slowPause = 100 * ms

// runCalmly checks what is promised only while nothing is wrong. Under faults a deadlock would pass
// for one more pause, which some time-out ends.
func (w *world) runCalmly() {
	w.reach("a run had no fault")
	first := len(w.record.operations)
	w.runFor(w.length)
	w.resting = true
	w.hurry(lockersHurry)
	waiting := func(op *operation) bool { return !op.over && op.pause < slowPause }
	progress := func() int { return len(w.record.ended) }
	for before := -1; slices.ContainsFunc(w.record.operations, waiting); {
		if before == progress() {
			for _, op := range w.record.operations {
				if !op.over {
					w.tracef("still open, with pauses of %v, last asked at %.4f: %v", op.pause, op.asked.Seconds(), op)
				}
			}
			w.fail("calm", "nothing has ended for %v, while %v waits", standstill, w.record.operations[slices.IndexFunc(w.record.operations, waiting)])
			return
		}
		before = progress()
		w.runUntil(standstill, func() bool { return progress() > before })
	}
	for _, op := range w.record.operations[first:] {
		if code := op.code(); code == pgerr.CannotServe || code == pgerr.CompletionUnknown {
			w.fail("calm", "%v was refused although nothing was wrong", op)
		}
		if op.code() == pgerr.SerializationFailure && op.tries >= 5 && w.keepsItsRows(op) {
			w.fail("calm", "%v lost its fifth try", op)
		}
		if op.code() == pgerr.SerializationFailure && op.takesTurn() && op.Name == "" && w.keepsItsLocks() {
			w.fail("calm", "%v conflicted, although it had waited for its turn", op)
		}
	}
	for _, e := range w.handOffs() {
		if !strings.Contains(e.Reason, "commits are faster") {
			w.fail("calm", "an epoch ended although nothing was wrong: %s", e.Reason)
		}
	}
}

// handOffs returns the epochs after the first, but for those that only gathered another table. There
// can be one of those for each table, and it excuses nothing.
func (w *world) handOffs() (epochs []*cluster.Epoch) {
	for i, e := range w.record.epochs[1:] {
		before := w.record.epochs[i]
		sameLogs := slices.EqualFunc(before.Logs, e.Logs, func(a, b cluster.Log) bool { return slices.Equal(a.Voters, b.Voters) })
		if w.settings.Placement != "spread" || !sameLogs || len(e.Gathered) <= len(before.Gathered) || !strings.Contains(e.Reason, "is gathered") {
			epochs = append(epochs, e)
		}
	}
	return epochs
}

// keepsItsRows reports whether a transaction's tries are short, and all touch the same rows.
func (w *world) keepsItsRows(op *operation) bool {
	return op.pause < 50*ms && w.keepsItsLocks() &&
		!slices.ContainsFunc(op.program.steps, func(s step) bool { return s.kind > total })
}

// keepsItsLocks reports whether nothing but a write could abort a client that has locked its row, however long it takes.
func (w *world) keepsItsLocks() bool {
	return !slices.Contains(w.steps, migrate) && len(w.handOffs()) == 0
}
