package sim

import (
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

// locks reports whether a step reads for update.
func (s step) locks() bool {
	switch s.kind {
	case lock:
		return true
	case history, survey, sift, count:
		return scanMode(s.arg).Locks()
	}
	return false
}

func scanMode(arg uint8) txn.ReadMode { return txn.ReadMode(arg >> 4 % 3) }

// statement does one step. In an interactive transaction, one that locks waits for its rows.
func (x *execution) statement(s step) {
	open, interactive := x.tx.(txn.Open)
	if !interactive || !s.locks() {
		x.do(s)
		return
	}
	before := *x
	err := open.Locking(func() error {
		*x = before
		x.do(s)
		return x.err
	})
	if err != nil {
		*x = before
		x.err = err
	}
}

var errTaken = pgerr.New(pgerr.LockNotAvailable, "the card is locked")

// grab fails if the card is locked, so that the model, which knows of no locks, can replay all that commit.
func (x *execution) grab(s step) {
	card, free := rowKey(cardTable, s.row), true
	if _, due := x.read(rowKey(claimTable, s.arg), txn.Plain); !due {
		return
	}
	if tx, ok := x.tx.(txn.Tx); ok {
		free, x.err = tx.TryLock(card, txn.ForUpdate, txn.NoWait)
	}
	if x.err == nil && !free {
		x.err = errTaken
	}
	x.bump(card, txn.Plain, 1)
}

// firstLocks is the program's txn.Options.FirstLocks.
func (p *program) firstLocks() func(txn.Tx) error {
	if !p.steps[0].locks() {
		return nil
	}
	return func(tx txn.Tx) error {
		x := execution{program: p, tx: tx}
		x.do(p.steps[0])
		return x.err
	}
}

// takeTurn is a transaction that the contract spares every conflict: it locks its card first, and touches no other.
func takeTurn(card uint8) []step { return []step{{kind: lock, row: card}, {add, card, 3}} }

func (op *operation) takesTurn() bool {
	return op.interactive && op.sql == nil && slices.Equal(op.program.steps, takeTurn(op.program.steps[0].row))
}

func (op *operation) mayWaitInLine() bool {
	return op.sql != nil || op.interactive && slices.ContainsFunc(op.program.steps, step.locks)
}
