package session

import (
	"cmp"
	"errors"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// A statement or a transaction may be run several times, and only its last run counts. This file has the rule for what no
// rollback undoes: it happens only once the run is sure to count.

// finality says when the present run is sure to count.
type finality uint8

const (
	// finalNow is of a statement of an open transaction that is run just once.
	finalNow finality = iota
	// finalAtEnd is of a run within tentatively.
	finalAtEnd
	// finalAtCommit is of an attempt at a one-message transaction.
	finalAtCommit
)

// tentatively is for work in an open transaction that may be thrown away, and shows its client nothing meanwhile. The work calls
// redraw to start over. Its calls of setval take effect afterwards, if it reports that it counts.
func (s *Session) tentatively(open txn.Open, work func(redraw func()) (counts bool)) (err error) {
	d := &s.draws
	outer, redraw := d.finality, d.mark()
	d.finality = finalAtEnd
	defer func() { d.finality = outer }()
	counts := work(redraw)
	if len(d.held) == 0 {
		return nil
	}
	if counts && outer == finalNow {
		err = s.commitHeldSets(s.ctx, open, (*heldSet).overtakesNobody)
	}
	if !counts || err != nil {
		redraw() // Others may yet get the values that followed its setval, so currval must not show them.
	}
	return err
}

// rehearse is for work that is sure to be thrown away.
func (s *Session) rehearse(work func()) {
	_ = s.tentatively(nil, func(redraw func()) bool { // Only work that counts can be refused.
		work()
		redraw()
		return false
	})
}

var errPassAfterSet = pgerr.New(pgerr.SerializationFailure, "could not serialize access: the statement has called setval, and cannot start over for a lock")

// inPasses is open.Locking, with the calls of setval left to the pass that counts. If others have drawn since such a call, it is
// too late for that: it would give their values out again. The statement has its locks by then, so it makes one more pass, on
// a newer snapshot if it can, in which each takes effect at once.
func (s *Session) inPasses(open txn.Open, pass func() error) (err error) {
	d := &s.draws
	mayCount, made := d.finality == finalNow, len(d.sets)
	defer func() { d.overtakenAt = 0 }()
	refusal := s.tentatively(open, func(redraw func()) bool {
		err = open.Locking(func() error {
			if len(d.sets) > made {
				return errPassAfterSet
			}
			redraw()
			if err := pass(); err != nil || len(d.held) == 0 {
				return err
			}
			if err := mayAct(open); err != nil || !mayCount {
				return err // What a setval was computed from would be outdated by a wait.
			}
			err := s.commitHeldSets(s.ctx, open, (*heldSet).isInTime)
			if err != nil {
				redraw()
			}
			if late, ok := errors.AsType[lateSet](err); ok {
				d.finality = finalNow
				if late.surely {
					d.overtakenAt = late.asOf
				}
				return &txn.RetryAfter{Wait: func() (clock.Timestamp, error) { return late.asOf, nil }}
			}
			return err
		})
		return err == nil
	})
	return cmp.Or(err, refusal)
}

// confirmBeforeActing comes before what cannot be taken back. It ends the run if that would rest on a wrong guess, and
// rules out further guesses, since a wrong one would have the run made again.
func (r *runner) confirmBeforeActing() {
	r.guesses.allowed = false
	if err := r.confirmGuesses(); err != nil {
		r.x.Abort(err)
		fail.If(err)
	}
}

// endIfOnlyAGuess ends a run on a stale snapshot, or one that has taken rows to be free, before it does what cannot be
// taken back.
func (r *runner) endIfOnlyAGuess() {
	if st := r.op.statement; st != nil && st.local != nil {
		return
	}
	if err := mayAct(r.tx); err != nil {
		r.x.Abort(err)
		fail.Raise(err)
	}
}

// mayAct returns the error that ends such a run. It also keeps any adjudicator from running the attempt again. A question
// about no names does just that.
func mayAct(tx txn.Tx) error {
	_, err := tx.Outcomes()
	return err
}
