package session

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/sched"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/sequence"
	"tidewater/internal/txn"
)

// A one-message transaction's setval is part of its commit, also if that commits only an error. One that is cancelled, or waits too long
// for a lock, has no commit. Its calls of setval are then committed apart, as far as PostgreSQL would surely have come.

// stoppedSetsWait bounds how long the error waits for those to be submitted.
const stoppedSetsWait = time.Second

func (d *draws) reachedSetOf(series sequence.Series) *heldSet {
	if i := slices.IndexFunc(d.reached, func(set heldSet) bool { return set.series == series }); i >= 0 {
		return &d.reached[i]
	}
	return nil
}

// noteReached comes before a setval moves the attempt's counter.
func (r *runner) noteReached(def *catalog.Sequence, source sequence.Source, to sequence.Position) error {
	if r.tx.MayWaitForRows() {
		return nil
	}
	taken, _, err := source.StateAt(r.tx)
	if err != nil {
		return err
	}
	if source.GoesBack(taken.Position, to) {
		r.endIfOnlyAGuess() // Nobody may get to check what it was computed from.
	}
	d := r.draws()
	if d.reachedSetOf(source.Series) == nil {
		d.reached = append(d.reached, heldSet{setCall: setCall{series: source.Series}, oid: def.OID, cached: def.Cache > 1})
	}
	set := d.reachedSetOf(source.Series)
	set.within, set.to, set.seen = source.Range, to, r.tx.Snapshot()
	return nil
}

// commitReachedSets takes the error of a transaction that was not decided, and returns the one to send.
func (s *Session) commitReachedSets(stop error) error {
	d := &s.draws
	if code := pgerr.From(stop).Code; len(d.reached) == 0 || code != pgerr.QueryCanceled && code != pgerr.LockNotAvailable {
		return stop
	}
	ctx, cancel := sched.WithTimeout(context.WithoutCancel(s.ctx), s.engine.env, stoppedSetsWait)
	defer cancel()
	for _, set := range d.reached {
		d.held = []heldSet{set}
		if err := s.commitHeldSets(ctx, nil, (*heldSet).repeatsNoValue); err != nil && pgerr.From(err).Code == pgerr.CompletionUnknown {
			return err
		}
	}
	return stop
}

// repeatsNoValue fails if the setval would take the sequence back over what others have drawn since its call.
func (h *heldSet) repeatsNoValue(tx txn.Tx) error {
	moved, err := h.series.LastMoved(tx)
	if err != nil || moved <= h.seen && !h.cached {
		return err
	}
	return h.goesForward(tx)
}
