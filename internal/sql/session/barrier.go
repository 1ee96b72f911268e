package session

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/exec"
	"tidewater/internal/txn"
)

// A write commits only if its transaction holds the table's ROW EXCLUSIVE lock, or the table's advisory.Barrier has
// been open from before the write until the commit.
//
// An attempt that can start over simply reads the barrier as a guard. An open transaction may yet lock the table
// itself, and must not conflict with that. So it notes what it has seen, and makes the read at its commit.

// tableLock says what a transaction has to do with a table's lock, if anything.
type tableLock uint8

const (
	// barring has asked for a mode that excludes writers. So the barrier in its snapshot tells it nothing.
	barring tableLock = iota + 1
	// writing keeps ROW EXCLUSIVE until it ends.
	writing
)

// restOfRequest is the timeout of a writer without a lock_timeout. It has asked for no lock, and is owed an answer within 10 s,
// however many tables and rows it waits for.
const restOfRequest time.Duration = -1

var errBarrierMoved = &pgerr.Error{
	Code:    pgerr.SerializationFailure,
	Message: "could not serialize access, because another transaction has locked a table since this one wrote to it",
	Hint:    "Try the transaction again.",
}

func (l *advisoryLocks) holds(c advisory.Claim) bool { return l.holder != nil && l.holder.Holds(c) }

func (l *advisoryLocks) noteTable(table advisory.Name, as tableLock) {
	if l.tables == nil {
		l.tables = map[advisory.Name]tableLock{}
	}
	l.tables[table] = max(l.tables[table], as)
}

// isWriting reports whether the transaction's writes to a table are covered by its lock.
func (l *advisoryLocks) isWriting(table advisory.Name) bool {
	return l.tables[table] == writing && l.holds(table.Writing())
}

// maxPassed bounds the search that each write makes.
const maxPassed = 64

// AdmitWriter implements engine.Env.
func (r *runner) AdmitWriter(table advisory.Name) error {
	s := r.session
	switch {
	case r.program.scouts:
		return nil
	case s == nil || s.open == nil || r.program.replays:
		_, locked, err := r.passBarrier(table, txn.Guard)
		if s != nil && !locked && len(r.passed) < maxPassed && !slices.Contains(r.passed, table) {
			r.passed = append(r.passed, table)
		}
		return err
	}
	if _, passed := r.passedBarrier(table); passed {
		return nil
	}
	b, locked, err := r.passBarrier(table, txn.Unchecked)
	if err == nil && !locked {
		pending := exec.PendingOf(r.tx)
		pending.Barriers = &exec.List[exec.Passage]{Head: exec.Passage{Table: table, Barrier: b}, Tail: pending.Barriers}
		r.tx.SetPending(&pending)
	}
	return err
}

// maxBroughtBarriers keeps a function of many branches from making every request large.
const maxBroughtBarriers = 8

// bringBarriers has an attempt read the barriers that its rerun may need. A fare that is declined here may be paid
// there, and its adjudicator would have to fetch them while it held the fare's rows.
func (r *runner) bringBarriers(plan *engine.Plan) error {
	if s := r.session; s == nil || s.open != nil || !r.startsOver || len(plan.Targets) > maxBroughtBarriers {
		return nil
	}
	for _, oid := range plan.Targets {
		table := advisory.Name{Database: r.Scope().Database, Space: advisory.Relation, ID: int64(oid)}
		if _, err := r.readBarrier(table, txn.Guard); err != nil {
			return err
		}
	}
	return nil
}

// passedBarrier returns the barrier that an open transaction found at its first write to a table, if it took no lock.
func (r *runner) passedBarrier(table advisory.Name) (advisory.Barrier, bool) {
	for p := exec.PendingOf(r.tx).Barriers; p != nil; p = p.Tail {
		r.x.Spend(1)
		if p.Head.Table == table {
			return p.Head.Barrier, true
		}
	}
	return 0, false
}

func (r *runner) readBarrier(table advisory.Name, mode txn.ReadMode) (advisory.Barrier, error) {
	r.key = table.BarrierKey(r.key[:0])
	b, err := advisory.ReadBarrier(r.tx, r.key, mode)
	if err != nil {
		r.x.Abort(err)
	}
	return b, err
}

// passBarrier returns a table's barrier if that is open, and otherwise takes the writer's lock.
func (r *runner) passBarrier(table advisory.Name, mode txn.ReadMode) (b advisory.Barrier, locked bool, err error) {
	s := r.session
	if s == nil || s.locks.tables[table] == 0 && !s.locks.holds(table.Writing()) {
		if b, err = r.readBarrier(table, mode); err != nil || !b.Closed() {
			return b, false, err
		}
	}
	if s == nil {
		return 0, false, r.sendBack()
	}
	if _, err = r.obtain(table.Writing(), true, cmp.Or(r.lockTimeout(), restOfRequest)); err == nil {
		s.locks.noteTable(table, writing)
	}
	return 0, true, err
}

// beforeBarring comes before the transaction closes a table's barrier. If it has written to the table, that
// write needs the lock from now on, and must have met no other's so far.
func (r *runner) beforeBarring(table advisory.Name, wait bool) (ok bool, err error) {
	s := r.session
	s.keepWritersOut()
	was, passed := r.passedBarrier(table)
	if !passed || s.locks.isWriting(table) {
		s.locks.noteTable(table, barring)
		return true, nil
	}
	if ok, err = r.obtain(table.Writing(), wait, r.lockTimeout()); !ok {
		return false, err
	}
	s.task.Pause()
	is, err := advisory.FreshBarrier(s.ctx, s.db, table)
	if err == nil && is != was {
		err = errBarrierMoved
	}
	if err != nil {
		r.x.Abort(err)
		return false, err
	}
	s.locks.noteTable(table, writing)
	return true, nil
}

// guardBarriers comes before the commit of an open transaction.
func (r *runner) guardBarriers() error {
	s := r.session
	for p := exec.PendingOf(r.tx).Barriers; p != nil; p = p.Tail {
		if s.locks.isWriting(p.Head.Table) {
			continue
		}
		// The snapshot may have moved since the write.
		is, err := r.readBarrier(p.Head.Table, txn.Guard)
		switch {
		case err != nil || is == p.Head.Barrier:
		case s.replaysAtCommit(): // A replay would come to the same, and its writes would be late enough.
			_, _, err = r.passBarrier(p.Head.Table, txn.Guard)
		default:
			err = errBarrierMoved
		}
		if err != nil {
			return err
		}
	}
	return nil
}
