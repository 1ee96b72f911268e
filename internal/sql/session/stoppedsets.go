package session

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/base/clock"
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
	d, waits := r.draws(), r.tx.MayWaitForRows()
	quietSince, isRecalled := d.recalled[source.Series]
	if def.Cache <= 1 {
		quietSince, isRecalled = r.tx.Snapshot(), true
	}
	if waits && isRecalled {
		return nil
	}
	taken, _, err := source.StateAt(r.tx)
	if err != nil {
		return err
	}
	goesBack := source.GoesBack(taken.Position, to)
	switch {
	case goesBack && !isRecalled && r.startsOver:
		r.resumeLater()
		s := r.session
		return &txn.RetryAfter{Unasked: true, Wait: func() (clock.Timestamp, error) { return s.recallBlocks(source) }}
	case waits:
		return nil
	case goesBack:
		r.endIfOnlyAGuess() // Nobody may get to check what it was computed from.
	}
	if d.reachedSetOf(source.Series) == nil {
		d.reached = append(d.reached, heldSet{setCall: setCall{series: source.Series}})
	}
	set := d.reachedSetOf(source.Series)
	set.within, set.to, set.seen, set.quietSince = source.Range, to, sequence.Sight(def.OID, r.tx), quietSince
	return nil
}

// recallBlocks comes before a setval takes back a sequence with a CACHE. A draw from a node's block moves no counter, so nothing
// would tell whether the setval is still in time when it takes effect. If it never does, the blocks are only a gap.
func (s *Session) recallBlocks(source sequence.Source) (clock.Timestamp, error) {
	s.task.Pause()
	ctx, stop := txn.UntilOverdue(s.ctx, s.db)
	defer stop()
	at, err := s.engine.sequences.Recall(ctx, s.db, source)
	if err == nil {
		if s.draws.recalled == nil {
			s.draws.recalled = map[sequence.Series]clock.Timestamp{}
		}
		s.draws.recalled[source.Series] = at
	}
	return at, err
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
		if err := s.commitHeldSets(ctx, nil, (*heldSet).overtakesNobody); err != nil && pgerr.From(err).Code == pgerr.CompletionUnknown {
			return err
		}
	}
	return stop
}
