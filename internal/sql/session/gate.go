package session

import (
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
		err = s.commitHeldSets(open)
	}
	if !counts || err != nil {
		redraw() // Others may yet get the values that followed its setval, so currval must not show them.
	}
	return err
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
