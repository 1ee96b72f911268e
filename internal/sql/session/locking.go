package session

import (
	"errors"
	"fmt"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/txn"
)

// runOp runs an op whose transaction has its snapshot.
func (s *Session) runOp(r *runner, o *op) (err error) {
	open := r.openTx()
	if o.queries() {
		defer r.noteQuery()
	}
	if open != nil && o.kind == opDescribe && !open.HasQueried() {
		r.x.WithoutRelying(func() { err = r.run(o) }) // The first statement may wait for a lock whose holder changes the table.
		return err
	}
	if open == nil || o.kind != opExecute || r.inParts(o) {
		return r.run(o)
	}
	locks := func(part *op) bool {
		plan, err := s.plan(part, s.guessIn(o.identity.sees(r.x.Schema())))
		return err == nil && plan.Locks // An error is left for the op itself to raise.
	}
	// A lock that is not foreseen is taken all the same, but cannot move the snapshot.
	foreseen := locks(o) || o.argsBy != nil && locks(&op{statement: o.argsBy})
	if !foreseen && !open.HasOutdatedRows() {
		return r.run(o)
	}
	r.op = o
	if !foreseen {
		return s.runBesideOutdated(open, r, o)
	}
	return s.runLocking(open, r, func() error { return r.run(o) })
}

// runBesideOutdated is for a statement that locks nothing, in a transaction that has outdated rows. If it only reads, and its result
// is too large to hold back, it is run once more as any other is.
func (s *Session) runBesideOutdated(open txn.Open, r *runner, o *op) error {
	r.seed()
	start, random := len(r.out), r.random
	answer := s.runLocking(open, r, func() error { return r.run(o) })
	if !errors.Is(answer, errAnswerTooLarge) || r.fromTx(answer) {
		return answer
	}
	if plan, err := r.plan(); err != nil || !plan.ReadOnly || o.argsBy != nil {
		return answer
	}
	r.out, r.random = r.out[:start], random
	if err := r.x.Begin(r.tx, r); err != nil {
		return err
	}
	return r.run(o)
}

// openTx returns the runner's transaction, if that can wait for locks. One that is READ ONLY and came in one message can,
// although it is not the session's open one.
func (r *runner) openTx() txn.Open {
	open, _ := r.tx.(txn.Open)
	return open
}

// runLocking runs a statement that may wait for rows. It may be run several times, so its results are held back until
// it has ended, and each run draws the same random numbers.
func (s *Session) runLocking(open txn.Open, r *runner, run func() error) (answer error) {
	r.seed()
	spill, start, random := r.spill, len(r.out), r.random
	lockSteps := len(s.locks.steps)
	r.spill, r.startsOver = nil, true
	defer func() { r.spill, r.startsOver, s.locks.failures, s.locks.chase = spill, false, nil, chase{} }()

	open.SetLockTimeout(r.op.settings.lockTimeout)
	defer s.noteWait()
	defer func() {
		if answer != nil && isLockRefusal(answer) {
			open.WaitOut()
		}
	}()
	s.showPass = func() string { return fmt.Sprint(string(r.out[start:]), answer) }
	defer func() { s.showPass = nil }()
	ran := false
	err := s.inPasses(open, func() error {
		if ran {
			s.noteWait()
		}
		ran = true
		r.out, r.random = r.out[:start], random
		s.locks.rewind(lockSteps)
		if answer = r.x.Begin(r.tx, r); answer == nil {
			answer = run()
		}
		if answer != nil && r.fromTx(answer) {
			return r.x.TxErr()
		}
		return nil
	})
	if err == nil {
		return answer
	}
	r.out = r.out[:start]
	s.locks.rewind(lockSteps)
	if r.x.Abort(err); isLockRefusal(err) {
		r.x.Abort(nil) // A savepoint can still save the transaction.
	}
	return err
}

// noteWait follows what may have been a wait for a lock.
func (s *Session) noteWait() { _, s.draws.waitedUntil = s.db.Written(keys.CounterTable) }

// firstLocks returns a function that runs the program's first statement, if that locks rows, and otherwise nil.
func (s *Session) firstLocks() func(txn.Tx) error {
	var first op
	for _, first = range s.program.ops {
		if first.kind == opExecute || first.kind == opFetch {
			break
		}
	}
	if first.kind != opExecute || first.statement == nil || first.readOnly {
		return nil
	}
	// The node's latest catalog is only a hint. If it misleads, the statement takes a round trip more.
	if plan, err := s.plan(&first, s.guessIn(first.identity.sees(s.engine.sql.Latest()))); err != nil || !plan.Locks || plan.Local {
		return nil
	}
	if first.parts != nil && !first.parts.closed { // As lockAhead will.
		first.limit = 0
	}
	first.index, first.expect, first.parts = 0, 0, nil
	alone := &program{ops: []op{first}, now: s.program.now, scouts: true}
	return func(tx txn.Tx) error {
		r := s.takeRunner()
		defer r.release(&s.engine.runners)
		s.draws.beginAttempt(finalAtCommit, true) // It writes no counter, so its values are guesses that cost nothing.
		err := r.begin(tx, alone, r.own[:0])
		if err == nil {
			err = r.run(&alone.ops[0])
		}
		if err != nil && r.fromTx(err) {
			return r.x.TxErr()
		}
		return nil
	}
}

// checkLocks comes before each later statement of a transaction. No savepoint can save one that has lost its rows.
func (s *Session) checkLocks() error {
	s.open.SetLockTimeout(s.lockTimeout())
	err := s.open.CheckLocks()
	if isConflict(err) {
		s.dropTranscript()
		s.lost = err
	}
	return err
}

// lockTimeout returns the lock_timeout of the program's last statement. A SET LOCAL before that may have ended already.
func (s *Session) lockTimeout() time.Duration {
	for i := len(s.program.ops) - 1; i >= 0; i-- {
		if o := &s.program.ops[i]; o.kind == opExecute && o.settings != nil {
			return o.settings.lockTimeout
		}
	}
	return s.settings.lockTimeout
}

func (noDatabase) NeedLocks() error { return nil }

func (noDatabase) HasWrites() bool { return false }
