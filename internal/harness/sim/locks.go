package sim

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

// locks reports whether a step reads for update.
func (s step) locks() bool {
	switch s.kind {
	case lock, lockAs:
		return true
	case history, survey, sift, count:
		return scanMode(s.arg).Locks()
	}
	return false
}

// strengths are those of locks, from the weakest.
var strengths = []txn.ReadMode{txn.ForKeyShare, txn.ForShare, txn.ForNoKeyUpdate, txn.ForUpdate}

// excludes is PostgreSQL's table of the row locks that conflict, which is a triangle.
func excludes(a, b txn.ReadMode) bool {
	return slices.Index(strengths, a)+slices.Index(strengths, b) >= len(strengths)-1
}

// lockMode returns how a step locks its card, or Plain.
func (s step) lockMode() txn.ReadMode {
	switch s.kind {
	case lock:
		return txn.ForUpdate
	case lockAs:
		return strengths[int(s.arg)%len(strengths)]
	}
	return txn.Plain
}

func scanMode(arg uint8) txn.ReadMode { return txn.ReadMode(arg >> 4 % 3) }

// statement does one step. In an interactive transaction, one that locks waits for its rows.
func (x *execution) statement(s step) {
	open, interactive := x.tx.(txn.Open)
	h, checked := x.tx.(*holder)
	if checked && h.begun {
		x.err = h.client.goesOn(h.Open, h.op)
	} else if checked {
		h.begun = true
	}
	if x.err != nil {
		return
	}
	if !interactive || !s.locks() && !open.HasOutdatedRows() {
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
	} else if checked && s.lockMode().Locks() {
		h.client.holds.granted(h.op, s, h.client.now)
	}
}

// holder is an interactive transaction whose locks are checked.
type holder struct {
	txn.Open
	client *client
	op     *operation
	begun  bool
}

// holds has, for each card, the times in which a client has relied on having it locked.
type holds map[uint8][]*hold

// hold lasts from when the client was told of its lock to the beginning of its last statement that was let go on.
type hold struct {
	op          *operation
	mode        txn.ReadMode
	from, until time.Duration
}

func (hs *holds) granted(op *operation, s step, now time.Duration) {
	if *hs == nil {
		*hs = holds{}
	}
	(*hs)[s.row] = append((*hs)[s.row], &hold{op, s.lockMode(), now, now})
}

// goesOn comes before each statement. It checks that locks exclude: whatever the faults, no two clients both go on with one card.
func (c *client) goesOn(tx txn.Open, op *operation) error {
	began := c.now
	if err := tx.CheckLocks(); err != nil {
		if pgerr.From(err).Code == pgerr.SerializationFailure {
			c.reach("a client learned that it had lost its locks")
		}
		return err
	}
	for _, s := range op.program.steps {
		all := c.holds[s.row]
		i := slices.IndexFunc(all, func(h *hold) bool { return h.op == op && h.mode == s.lockMode() })
		if i < 0 {
			continue
		}
		own := all[i]
		own.until = began
		for _, other := range all {
			if other.op != op && excludes(own.mode, other.mode) && max(own.from, other.from) < min(own.until, other.until) {
				c.fail("exclusion", "%v and %v both went on with card %d locked", op, other.op, s.row)
			}
		}
	}
	return nil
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

// hasWaitedOut reports whether a transaction that does not wait in line itself has been behind a lock for as long as it must.
func (op *operation) hasWaitedOut() bool {
	return op.ended-op.began >= cmp.Or(op.LockTimeout, 10*time.Second)
}
