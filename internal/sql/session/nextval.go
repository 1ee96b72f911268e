package session

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/sequence"
	"tidewater/internal/txn"
)

// A value comes from one of three places. A one-message attempt moves the counter itself, so that the check of its
// commit keeps the order, and a rerun draws anew. Any other attempt claims values once it has its snapshot. A sequence
// with a CACHE has its values from the node's block.

func (r *runner) draws() *draws {
	if r.session != nil {
		return &r.session.draws
	}
	return &r.program.draws
}

// Nextval implements engine.Env.
func (r *runner) Nextval(def *catalog.Sequence, source sequence.Source) (v int64, err error) {
	if r.op.readOnly && !r.mayWriteTemporary() {
		return 0, exec.ErrReadOnly("nextval()")
	}
	d := r.draws()
	if err := d.countIfHeld(source.Series, r.tx); err != nil {
		return 0, r.abortUnlessAnswer(err)
	}
	if d.staysHere && d.counting && len(d.counters) == 0 && def.Cache <= 1 {
		if err := r.session.claimIfBusy(source.Series, r.tx); err != nil {
			return 0, r.abortUnlessAnswer(err)
		}
	}
	switch held := d.heldSetOf(source.Series); {
	case held != nil:
		v, err = held.next(source.Range)
	case def.Cache <= 1 && d.mayMove(source.Series) || d.counterOf(source.Series) != nil:
		v, err = d.nextCounted(source, r.tx)
	default:
		v, err = r.nextTaken(def, source)
	}
	if err != nil {
		return 0, r.abortUnlessAnswer(err)
	}
	d.note(exec.Drawn{Sequence: def.ID(), Value: v})
	d.last = def.ID()
	return v, nil
}

// nextTaken draws a value that another transaction has taken from the counter.
func (r *runner) nextTaken(def *catalog.Sequence, source sequence.Source) (v int64, err error) {
	if def.Cache <= 1 {
		v, err = r.nextClaimed(def.OID, source)
	} else {
		v, err = r.nextCached(def, source)
	}
	if err == nil || errors.Is(err, sequence.ErrExhausted) {
		err = cmp.Or(r.requireInForce(def.OID, source.Series), err)
	}
	return v, err
}

// abortUnlessAnswer keeps an exception handler from catching what is no error of the statement.
func (r *runner) abortUnlessAnswer(err error) error {
	if err != nil && err != errNeedsGateway && !errors.Is(err, sequence.ErrExhausted) {
		r.x.Abort(err)
	}
	return err
}

// nextClaimed draws from an ordered sequence, for an attempt that may not move the counter itself.
func (r *runner) nextClaimed(oid uint32, source sequence.Source) (int64, error) {
	d, s := r.draws(), r.session
	// The client of a replay has asked to keep its values, and one that follows a setval could not get their like again.
	// One beside an adjudicator has been sent no others.
	keeps := s == nil || r.program.replays && (s.settings.replay || len(d.sets) > 0)
	for {
		run := d.unused(source, claimed)
		switch {
		case run == nil && s == nil:
			return 0, r.sendBack()
		case run == nil:
			if err := r.claimMore(source); err != nil {
				return 0, err
			}
		case !keeps && run.asOf < max(r.tx.Snapshot(), d.waitedUntil) && !s.isStillNext(run):
			run.Count = run.used
		case !keeps && r.interactive && run.received != s.received && !r.holdOver(oid, run):
			run.Count = run.used
		default:
			if s != nil && !s.settings.replay {
				r.tx.UsedClaim(run.asOf)
			}
			return run.take(), nil
		}
	}
}

// isStillNext reports whether nobody has drawn beyond a run, as far as this site knows. If so, the run is as good
// as a new one. If that cannot be told, it is not.
func (s *Session) isStillNext(run *valueRun) (still bool) {
	_ = s.db.Peek(s.ctx, func(tx txn.Tx) error {
		taken, generation, err := run.source.StateAt(tx)
		_, atEnd := run.tail().Before(taken)
		if still = atEnd && generation == run.Generation && err == nil; still {
			run.asOf = tx.Snapshot()
		}
		return err
	})
	return still
}

// claimMore adds a run. Each claim takes a round trip, and what it leaves unused on a busy sequence is a gap. So it
// takes what the transaction is expected to need, or else single values at first, and then a multiple of all so far.
func (r *runner) claimMore(source sequence.Source) error {
	const singles, growth = 2, 3
	d, s := r.draws(), r.session
	q, drawn := sequence.Claim{Source: source, Unused: d.surrender(source.Series), Need: 1}, d.used(source.Series)
	expected := max(d.expected.of(source.Series), r.op.copyLines())
	switch {
	case len(d.runs) >= maxRuns:
		return errTooManyClaims
	case expected > drawn:
		q.Need = expected - drawn
	case drawn >= singles:
		q.Need, q.Want = drawn, growth*drawn
	}
	list := needs{q}
	if len(d.runs) == 0 { // Those that it is expected to draw from next can share the trip.
		for _, next := range d.expected {
			if !slices.Contains(d.setting, next.Series) {
				list = list.with(next.Source, next.Need)
			}
		}
	}
	ctx, stop := s.txn.UntilDeadline(s.ctx)
	defer stop()
	return s.claim(ctx, txn.Options{Upkeep: true}, list...)
}

// claim adds a run for each of some claims. Only the first must get any values.
func (s *Session) claim(ctx context.Context, opts txn.Options, list ...sequence.Claim) error {
	began := s.engine.env.Now()
	blocks, asOf, err := sequence.Await(ctx, s.db, opts, list...)
	s.txn.NoteWait(s.engine.env.Now().Sub(began))
	for i, b := range blocks {
		if b.Count > 0 {
			s.draws.add(valueRun{source: list[i].Source, Block: b, origin: claimed, asOf: asOf, received: s.received})
		} else if i == 0 {
			err = sequence.ErrExhausted
		}
	}
	return err
}

// Reached implements engine.Env.
func (r *runner) Reached(def *catalog.Sequence, source sequence.Source, shown bool) (at sequence.Progress, err error) {
	s := r.session
	if s == nil {
		return at, r.sendBack()
	}
	if err := s.draws.countIfHeld(source.Series, r.tx); err != nil {
		return at, r.abortUnlessAnswer(err)
	}
	if held := s.draws.heldSetOf(source.Series); held != nil {
		return sequence.Progress{Position: held.to}, nil
	}
	if c := s.draws.counterOf(source.Series); c != nil {
		at, err = c.Progress(source.Range)
		return at, r.abortUnlessAnswer(err)
	}
	if s.draws.lookedAt == nil {
		s.draws.lookedAt = map[sequence.Series]bool{}
	}
	s.draws.lookedAt[source.Series] = true
	if tx, ok := r.tx.(txn.Stale); ok && tx.MayBeStale() {
		at, source.Generation, err = source.StateAt(r.tx)
	} else {
		at, source, err = r.stateNow(def, source)
	}
	if err != nil {
		return at, r.abortUnlessAnswer(err)
	}
	for _, run := range slices.Backward(s.draws.runs) {
		if run.origin == claimed && run.source.Series == source.Series && run.Generation == source.Generation {
			at, _ = run.tail().Before(at)
			break
		}
	}
	if shown && def.Cache > 1 && r.mayGoOnToWrite() {
		return at, nil // A draw from the node's block moves no counter, so it would not conflict with a Retire.
	}
	return s.engine.sequences.Reached(source, at), nil
}

// stateNow reads how far a sequence has come at a fresh snapshot. The attempt's own may lack values that were given long ago, and to
// check its read would let every draw abort it.
func (r *runner) stateNow(def *catalog.Sequence, source sequence.Source) (at sequence.Progress, of sequence.Source, err error) {
	r.freshSince, err = sequence.ReadFresh(r.session.ctx, r.session.db, r.freshSince, func(fresh txn.Tx) (err error) {
		at, of, err = source.Latest(sequence.Sight(def.OID, r.tx), fresh)
		return err
	})
	if err != nil || !r.op.readOnly || def.OwnedBy == (catalog.ColumnRef{}) {
		return at, of, err
	}
	// A dump has the table's rows as of its snapshot. In PostgreSQL, a job that empties the table and sets its sequence back waits for it.
	then, generation, err := source.StateAt(r.tx)
	if source.Generation = generation; of != source && source.GoesBack(then.Position, at.Position) {
		return then, source, err
	}
	return at, of, err
}

func (r *runner) mayGoOnToWrite() bool {
	if r.op.readOnly {
		return false
	}
	plan, err := r.plan()
	return r.op.inBlock || r.interactive || r.session.executes > 1 || err != nil || !plan.ReadOnly
}

// Retire implements engine.Env. A transaction that has asked how far a series has come, and then ends it, takes the answer to be final.
// So it conflicts with any draw since its snapshot, unless it has moved the series itself, which would look the same.
func (r *runner) Retire(series sequence.Series) error {
	d := r.draws()
	if err := d.countIfHeld(series, r.tx); err != nil {
		return err
	}
	switch {
	case !d.lookedAt[series] || d.counterOf(series) != nil || d.heldSetOf(series) != nil:
	case slices.ContainsFunc(d.runs, func(run valueRun) bool { return run.source.Series == series }):
	case d.hasSet(series):
	default:
		return series.Seal(r.tx)
	}
	return nil
}
