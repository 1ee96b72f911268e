package session

import (
	"errors"
	"maps"
	"strings"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/nameowner"
	"tidewater/internal/txn"
)

const (
	// maxGuesses is how many calls of tidewater.outcome are confirmed together.
	maxGuesses = 50_000
	// maxGuessBytes does the same for long names.
	maxGuessBytes = 4 << 20
	// maxGuessSteps is how much a statement may work, or sleep, on guesses that have not been confirmed.
	maxGuessSteps = int(500 * time.Millisecond / txn.StepWork)
	// After maxWrongRuns a statement asks for one name at a time.
	maxWrongRuns = 8
)

// guesses lets a statement call tidewater.outcome many times in a few round trips.
//
// Only the answer false costs a round trip, since it forbids the name. So after its first call a
// statement is told false at once, its results are held back, and at its end all those names are
// forbidden in one transaction. If any has committed then none is forbidden, and the statement is run
// again, knowing better. So no name is forbidden that true answers would not have led it to ask for.
//
// Nobody may be able to tell. So a statement that locks gets no guesses, and they are confirmed before it
// reaches for another connection, or has gone on for long. All else that it can do is taken back.
type guesses struct {
	// allowed says that the statement can still be taken back, and from is where its records begin.
	allowed bool
	from    int
	// made says that this run has guessed, and pending are the names that have yet to be confirmed.
	made         bool
	pending      []string
	pendingBytes int
	// steps counts the work since the first of them.
	steps int
	// known has the fates that are final, with 0 for a name that is forbidden.
	known txn.Committed
}

var errWrongGuess = errors.New("a name that was taken to be unused has committed")

// runGuessing runs a plan that may call tidewater.outcome.
func (r *runner) runGuessing(plan *engine.Plan) error {
	g := &r.guesses
	defer func() { *g = guesses{} }()
	var before txn.Savepoint
	if !plan.ReadOnly {
		before = r.tx.Savepoint()
	}
	g.from = len(r.out)
	locks, redraw := &r.session.locks, r.session.draws.mark()
	lockSteps := len(locks.steps)
	for wrong := 0; ; wrong++ {
		g.allowed, g.made = wrong < maxWrongRuns && !plan.Locks, false
		err := r.runPlan(plan)
		if !g.made {
			return err
		}
		// An error of the statement's own is an answer too, and may rest on a guess.
		if err == nil || !r.fromTx(err) {
			unconfirmed := r.confirmGuesses()
			if unconfirmed == nil {
				return err
			}
			err = unconfirmed
			r.x.Abort(err)
		}
		r.out = r.out[:g.from]
		if r.x.TxErr() != errWrongGuess {
			return err
		}
		redraw()
		locks.rewind(lockSteps)
		if !plan.ReadOnly {
			r.tx.RollbackTo(before)
		}
		if err := r.x.Begin(r.tx, r); err != nil {
			return err
		}
	}
}

// Outcome implements engine.Env.
func (r *runner) Outcome(name string, actor *catalog.Role) (clock.Timestamp, error) {
	if strings.Contains(name, "\x00") {
		fail.Raise(errZeroInName)
	}
	if actor != nil && !actor.Superuser && r.session.engine.sql.Format() >= wire.Format10 {
		name = question(name, nameowner.ForOutcome, actor.OID, r.Role())
	}
	if r.unasked() {
		return r.dryRun.open.PeekOutcome(name)
	}
	g := &r.guesses
	if len(g.pending) == maxGuesses || g.pendingBytes > maxGuessBytes {
		if err := r.confirmGuesses(); err != nil {
			return 0, err
		}
	}
	if at, ok := g.known[name]; ok {
		return at, nil
	}
	if g.allowed && g.known != nil {
		g.made, g.pending, g.pendingBytes = true, append(g.pending, name), g.pendingBytes+len(name)
		return 0, nil
	}
	committed, err := r.tx.Outcomes(name)
	if g.allowed && err == nil {
		g.known = txn.Committed{name: committed[name]}
	}
	return committed[name], err
}

func (r *runner) confirmGuesses() error {
	g := &r.guesses
	if len(g.pending) == 0 {
		return nil
	}
	committed, err := r.tx.Outcomes(g.pending...)
	g.pending, g.pendingBytes, g.steps = g.pending[:0], 0, 0
	if err != nil || len(committed) == 0 {
		return err
	}
	maps.Copy(g.known, committed)
	return errWrongGuess
}

// guessingTx keeps a statement from waiting or looping for ever on a wrong guess.
type guessingTx struct {
	txn.Tx
	r *runner
}

// watchGuesses comes before the statement starts, since a wrapper that is added under a view would end with that.
func (r *runner) watchGuesses() {
	if _, watched := r.x.Tx().(guessingTx); r.guesses.allowed && !watched {
		r.x.SetTx(guessingTx{r.x.Tx(), r})
	}
}

func (tx guessingTx) Step(n int) error {
	if g := &tx.r.guesses; len(g.pending) > 0 {
		if g.steps += n; g.steps > maxGuessSteps {
			return tx.r.confirmGuesses()
		}
	}
	return tx.Tx.Step(n)
}
