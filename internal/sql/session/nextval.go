package session

import (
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
	if d.staysHere && d.counting && len(d.counters) == 0 && def.Cache <= 1 {
		if err := r.session.claimIfBusy(source.Series, r.tx); err != nil {
			return 0, r.abortUnlessAnswer(err)
		}
	}
	switch {
	case d.counting && def.Cache <= 1 || d.counterOf(source.Series) != nil:
		c := d.count(source, r.tx)
		c.drawn++
		v, err = c.Next(source.Range)
	case def.Cache <= 1:
		v, err = r.nextClaimed(source)
	default:
		v, err = r.nextCached(source, def.Cache)
	}
	if err != nil {
		return 0, r.abortUnlessAnswer(err)
	}
	d.note(exec.Drawn{Sequence: def.ID(), Value: v})
	d.last = def.ID()
	return v, nil
}

// abortUnlessAnswer keeps an exception handler from catching what is no error of the statement.
func (r *runner) abortUnlessAnswer(err error) error {
	if err != nil && err != errNeedsGateway && !errors.Is(err, sequence.ErrExhausted) {
		r.x.Abort(err)
	}
	return err
}

// nextClaimed draws from an ordered sequence, for an attempt that may not move the counter itself.
func (r *runner) nextClaimed(source sequence.Source) (int64, error) {
	d, s := r.draws(), r.session
	// The client of a replay has asked to keep its values. One beside an adjudicator has been sent no others.
	keeps := s == nil || r.program.replays && s.settings.replay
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
			list = list.with(next.Source, next.Need)
		}
	}
	return s.claim(txn.Options{Upkeep: true}, list...)
}

// claim adds a run for each of some claims. Only the first must get any values.
func (s *Session) claim(opts txn.Options, list ...sequence.Claim) error {
	began := s.engine.env.Now()
	blocks, asOf, err := sequence.Await(s.ctx, s.db, opts, list...)
	s.txn.NoteWait(s.engine.env.Now().Sub(began))
	for i, b := range blocks {
		if b.Count > 0 {
			s.draws.add(valueRun{source: list[i].Source, Block: b, origin: claimed, asOf: asOf})
		} else if i == 0 {
			err = sequence.ErrExhausted
		}
	}
	return err
}

// Setval implements engine.Env.
func (r *runner) Setval(def *catalog.Sequence, source sequence.Source, to sequence.Position) (err error) {
	d := r.draws()
	switch {
	case r.session == nil:
		return r.sendBack()
	case r.op.readOnly && !r.mayWriteTemporary():
		return exec.ErrReadOnly("setval()")
	case d.counting:
		err = d.count(source, r.tx).Set(to)
	case r.dryRun == nil:
		err = r.setByClaim(source, to)
	}
	if err == nil && to.Called {
		d.note(exec.Drawn{Sequence: def.ID(), Value: to.Last})
	}
	return r.abortUnlessAnswer(err)
}

// setByClaim is a setval that takes effect at once. An attempt that repeats one of an earlier attempt does not make
// it again, since that would take the sequence back over what others have drawn meanwhile.
func (r *runner) setByClaim(source sequence.Source, to sequence.Position) error {
	d, s := r.draws(), r.session
	if i := d.setsPassed; i < len(d.sets) && d.sets[i].series == source.Series && d.sets[i].to == to {
		d.setsPassed++
		return nil
	}
	if r.program.replays {
		return errDiffers
	}
	r.confirmBeforeActing()
	r.endIfOnlyAGuess()
	blocks, _, err := sequence.Await(s.ctx, s.db, txn.Options{Upkeep: true}, sequence.Claim{Source: source, Sets: true, SetTo: to})
	if err != nil {
		return err
	}
	d.dropUnused(source.Series)
	d.sets = append(d.sets[:d.setsPassed], setCall{source.Series, to, blocks[0].Generation})
	d.setsPassed++
	return nil
}

// Reached implements engine.Env.
func (r *runner) Reached(source sequence.Source) (at sequence.Progress, err error) {
	s := r.session
	if s == nil {
		return at, r.sendBack()
	}
	if c := s.draws.counterOf(source.Series); c != nil {
		at, err = c.Progress(source.Range)
		return at, r.abortUnlessAnswer(err)
	}
	if tx, ok := r.tx.(txn.Stale); ok && tx.MayBeStale() {
		at, source.Generation, err = source.StateAt(r.tx)
	} else {
		at, source.Generation, r.freshSince, err = sequence.StateNow(s.ctx, s.db, source, r.freshSince)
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
	return s.engine.sequences.Reached(source, at), nil
}
