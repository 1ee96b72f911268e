package session

import (
	"context"
	"errors"
	"slices"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/sequence"
	"tidewater/internal/txn"
)

// A setval can take a sequence back, so one that comes late, twice or from a discarded run makes values repeat. It takes
// effect when its run is sure to count: see gate.go. Until then only that run sees it.

// setCall is a setval of an open transaction.
type setCall struct {
	series sequence.Series
	to     sequence.Position
	// drawnBefore is how many values of the series the transaction had drawn.
	drawnBefore int64
}

// madeSet is one that has taken effect.
type madeSet struct {
	setCall
	generation sequence.Generation
}

// heldSet is one that has yet to.
type heldSet struct {
	setCall
	within sequence.Range
	seen   sequence.Sighting
	// merged says that later calls of nextval or setval have moved it on.
	merged bool
	// calledAt is the site's newest snapshot as of the call. It is 0 with a CACHE, since a draw from a block moves no counter.
	calledAt clock.Timestamp
	// quietSince is a snapshot, no later than the call, since which every draw has moved the counter. It may be 0.
	quietSince clock.Timestamp
}

// lateSet says that, as of a snapshot, others may have drawn from a series since its setval was called.
type lateSet struct {
	asOf clock.Timestamp
	// surely says that they have.
	surely bool
}

func (lateSet) Error() string { return "the sequence has moved since its setval was called" }

func (h *heldSet) isInTime(tx txn.Tx) error {
	moved, err := h.series.LastMoved(tx)
	if err == nil && moved > h.calledAt {
		return lateSet{tx.Snapshot(), h.calledAt != 0}
	}
	return err
}

// overtakesNobody fails if the setval could go back over what others have drawn since its call.
func (h *heldSet) overtakesNobody(tx txn.Tx) error {
	moved, err := h.series.LastMoved(tx)
	if err != nil || moved <= h.quietSince {
		return err
	}
	return h.goesForward(tx)
}

// hasSet reports whether a setval of the transaction has taken effect on a series.
func (d *draws) hasSet(series sequence.Series) bool {
	return slices.ContainsFunc(d.sets, func(set madeSet) bool { return set.series == series })
}

func (d *draws) heldSetOf(series sequence.Series) *heldSet {
	if i := slices.IndexFunc(d.held, func(h heldSet) bool { return h.series == series }); i >= 0 {
		return &d.held[i]
	}
	return nil
}

func (h *heldSet) next(in sequence.Range) (int64, error) {
	v, err := in.Next(h.to)
	if err == nil {
		h.to, h.merged = sequence.Position{Last: v, Called: true}, true
	}
	return v, err
}

// Setval implements engine.Env.
func (r *runner) Setval(def *catalog.Sequence, source sequence.Source, to sequence.Position) (err error) {
	switch {
	case r.session == nil:
		return r.sendBack()
	case r.op.readOnly && !r.mayWriteTemporary():
		return exec.ErrReadOnly("setval()")
	}
	r.confirmBeforeActing()
	d := r.draws()
	if err := d.countIfHeld(source.Series, r.tx); err != nil {
		return r.abortUnlessAnswer(err)
	}
	call := setCall{source.Series, to, d.used(source.Series)}
	switch held := d.heldSetOf(source.Series); {
	case r.program.replays:
		err = r.repeatSet(call)
	case d.passEarlySet(call):
	case d.finality == finalAtCommit:
		if err = r.noteReached(def, source, to); err == nil && !r.holdIfSure(def, source, call) {
			err = d.setCounter(source, r.tx, to)
		}
	case held != nil:
		held.to, held.merged = to, true
	case d.finality == finalAtEnd:
		set := heldSet{setCall: call, within: source.Range, seen: sequence.Sight(def.OID, r.tx), quietSince: d.recalled[source.Series]}
		if def.Cache <= 1 {
			_, set.calledAt = r.session.db.Written(keys.CounterTable)
			set.quietSince = max(set.calledAt, set.seen.At)
		}
		d.held = append(d.held, set)
	default:
		r.endIfOnlyAGuess()
		d.held = append(d.held, heldSet{setCall: call, within: source.Range, seen: sequence.Sight(def.OID, r.tx)})
		if !d.followsDraws(call, source.Range) {
			err = r.session.commitHeldSets(r.session.ctx, r.openTx(), r.checkIfOvertaken(source))
		} else if err = r.session.commitHeldSets(r.session.ctx, r.openTx(), (*heldSet).goesForward); errors.Is(err, errSetOvertaken) {
			err = nil // It is as if the others had drawn just after it.
		}
	}
	if err == nil && to.Called {
		d.note(exec.Drawn{Sequence: def.ID(), Value: to.Last})
	}
	return r.abortUnlessAnswer(err)
}

var errSetOvertaken = pgerr.New(pgerr.SerializationFailure, "could not serialize access: setval would give out again the values that others have drawn during its statement")

// checkIfOvertaken returns nil, unless the statement has come too late with a setval, and its snapshot has not moved past those who
// drew meanwhile. It then knows nothing of their values, and so must not take the sequence back.
func (r *runner) checkIfOvertaken(source sequence.Source) func(*heldSet, txn.Tx) error {
	if r.tx.Snapshot() >= r.draws().overtakenAt {
		return nil
	}
	return (*heldSet).goesForward
}

// goesForward fails if the setval would take the sequence back.
func (h *heldSet) goesForward(tx txn.Tx) error {
	source := sequence.Source{Series: h.series, Range: h.within}
	taken, _, err := source.StateAt(tx)
	if err == nil && source.GoesBack(taken.Position, h.to) {
		return errSetOvertaken
	}
	return err
}

// setCounter makes a setval part of a one-message attempt's commit.
func (d *draws) setCounter(source sequence.Source, tx txn.Tx, to sequence.Position) error {
	c, err := d.count(source, tx)
	if err != nil {
		return err
	}
	if !slices.Contains(d.setting, source.Series) {
		d.setting = append(d.setting, source.Series)
	}
	c.isSet = true
	return c.Set(source.Range, to)
}

// setsCounters reports whether the present attempt's commit has a setval.
func (d *draws) setsCounters() bool {
	return len(d.setting) > 0 && slices.ContainsFunc(d.counters, func(c counter) bool { return c.isSet })
}

// repeatSet is setval in a replay. Those of the first attempt have taken effect, so it must come to the very same ones.
func (r *runner) repeatSet(call setCall) error {
	d := r.draws()
	if d.setsPassed == len(d.sets) || d.sets[d.setsPassed].setCall != call {
		return errDiffers
	}
	r.endIfOnlyAGuess()
	d.setsPassed++
	return nil
}

func (s *Session) commitHeldSets(ctx context.Context, open txn.Open, check func(*heldSet, txn.Tx) error) error {
	held := s.draws.held
	s.draws.held = nil
	return s.commitSets(ctx, held, open, check)
}

// commitSets commits some calls in a transaction of their own, and waits for its fate. Like any commit of the connection's, that
// needs all its locks to be in force. Each must also pass a check there. open and check may be nil.
func (s *Session) commitSets(ctx context.Context, held []heldSet, open txn.Open, check func(*heldSet, txn.Tx) error) error {
	d, moves := &s.draws, make([]sequence.Move, len(held))
	for i, h := range held {
		moves[i] = sequence.Move{Series: h.series, Range: h.within, To: h.to}
	}

	s.task.Pause()
	ctx, stop := txn.UntilOverdue(ctx, s.db)
	defer stop()
	began := s.engine.env.Now()
	generations, err := sequence.Set(ctx, s.db, moves, func(tx txn.Tx) error {
		err := s.stillHasLocks(open, tx)
		for i := 0; i < len(held) && err == nil; i++ {
			if err = requireCurrent(held[i].seen, tx); err == nil && check != nil {
				err = check(&held[i], tx)
			}
		}
		return err
	})
	s.txn.NoteWait(s.engine.env.Now().Sub(began))
	if s.noteOutcome(err); err != nil {
		return err
	}
	for i, h := range held {
		if d.dropUnused(h.series); h.merged {
			s.dropTranscript() // A replay could not be compared with it.
		}
		d.settleHeldOver(h.series, generations[i])
		d.sets = append(d.sets, madeSet{h.setCall, generations[i]})
	}
	d.setsPassed = len(d.sets)
	return nil
}

// stillHasLocks is asked in another transaction, once that has its snapshot. So whatever the next holder of a lock commits is later.
func (s *Session) stillHasLocks(open txn.Open, aside txn.Tx) error {
	if open != nil {
		if err := open.CheckLocks(); err != nil {
			return err
		}
	}
	if s.locks.holder == nil {
		return nil
	}
	isOpen, err := s.locks.holder.Fence().Open(aside)
	if err == nil && !isOpen {
		s.locks.holder.Lose()
		return advisory.ErrLost
	}
	return err
}
