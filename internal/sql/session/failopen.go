package session

import (
	"errors"
	"slices"

	"tidewater/internal/sql/sequence"
)

// A message that fails inside a block leaves its transaction open, and its client may go back to a savepoint. So it is run
// as an interactive transaction. But its client is shown nothing until the run counts, and so need get no 40001.

// maxConflicts is more than a retry needs to win, since it has reservations.
const maxConflicts = 10

// failInteractively repeats a transaction that failed after a savepoint. It reports false if no statement fails this time.
func (s *Session) failInteractively() bool {
	return s.runUnseen(func(err error, conflicts bool) bool { return err != nil && !conflicts }, s.refuse)
}

// runUpToError runs the statements of a block that come before an error which the session has found by itself.
func (s *Session) runUpToError() {
	if s.skipping || s.judge() == readsOnly { // Those meet no conflict, and their results may be of any size.
		s.force()
		return
	}
	s.trail.stage, s.continues = offTrail, false
	s.startStatement(s.replies[0].state.settings)
	defer s.draws.forgetEarlySets()
	for tries := 1; ; tries++ {
		if s.runUnseen(func(_ error, conflicts bool) bool { return !conflicts || tries >= maxConflicts }, s.giveUp) {
			return
		}
	}
}

// runUnseen runs the program in a new open transaction. It discards a run that does not count, and reports whether the client has been answered.
//
// Each setval waits for that verdict. If it could by then give out again what others have drawn since its call, the run is made once more,
// and each takes effect at once. Should that run not count after all, a later one finds them made, or fails: see acts.go.
func (s *Session) runUnseen(judge func(err error, conflicts bool) (counts bool), refuse func(error)) bool {
	d := &s.draws
	defer func() { d.overtaken = nil }()
	for atOnce := false; ; atOnce = true {
		if err := s.openTransaction(); err != nil {
			refuse(err)
			return true
		}
		s.rewindAttempt()
		r := s.takeRunner()
		err := r.begin(s.open, &s.program, r.own[:0])
		if err != nil {
			s.lost = err
			s.deliverAll(r, err)
			return true
		}
		var counts bool
		var refusal error
		var held []heldSet
		run := func(func()) bool {
			err = s.runOps(r)
			counts = judge(err, isConflict(err) && r.fromTx(err))
			if !atOnce {
				held = slices.Clone(d.held)
			}
			return counts
		}
		if atOnce {
			run(nil)
		} else {
			refusal = s.tentatively(s.open, run)
		}
		if counts && refusal == nil {
			s.marks = append(s.marks[:0], r.marks...)
			s.deliverAll(r, err)
			return true
		}
		r.release(&s.engine.runners)
		s.discardOpen()
		s.unwatchReplies()
		s.lost, d.earlySets, d.overtaken = nil, len(d.sets), held
		if refusal == nil {
			return false
		} else if !errors.Is(refusal, errSetOvertaken) && !errors.Is(refusal, errRestarted) {
			refuse(refusal)
			return true
		}
	}
}

// followsDraws reports whether a setval has come further since its last run, in which others' draws overtook it. Like one to max(id),
// it is meant to stay clear of those. But they go on between this run's snapshot and the call.
func (d *draws) followsDraws(call setCall, within sequence.Range) bool {
	return slices.ContainsFunc(d.overtaken, func(h heldSet) bool { return h.series == call.series && within.GoesBack(call.to, h.to) })
}
