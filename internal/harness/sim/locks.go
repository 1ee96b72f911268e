package sim

import (
	"slices"
	"time"

	"tidewater/internal/txn"
)

// leastLockWait is the contract's 10 s in the queue before a 55P03, as a clock that runs fast may count them.
const leastLockWait = 10*time.Second - 100*ms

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

// lockThenAdd is a transaction that the contract spares every conflict: it locks its card first, and touches no other.
func lockThenAdd(card uint8) []step { return []step{{kind: lock, row: card}, {add, card, 3}} }

func (op *operation) locksFirst() bool {
	return op.interactive && slices.Equal(op.program.steps, lockThenAdd(op.program.steps[0].row))
}

func (op *operation) mayWaitForLocks() bool {
	return op.interactive && slices.ContainsFunc(op.program.steps, step.locks)
}
