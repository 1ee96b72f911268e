package exec

import "tidewater/internal/txn"

// PostgreSQL shows a statement's writes once it has advanced its command counter, which it does before nearly every snapshot. It
// does not after the arguments of an EXECUTE, nor before the deferred triggers that end a simple query. Those two snapshots lack the
// writes of the last statement, unless anything has advanced the counter since that began.
//
// To hide a write wrongly would let rows past a constraint trigger. So a write is hidden only where its statement's caller says so, and
// whatever is in doubt advances the counter.

// commandCounter follows that of PostgreSQL.
type commandCounter struct {
	// advances counts the places at which that may have been advanced.
	advances uint64
	// uncounted has the writes of a statement from one command up to another. It holds while advances is as it says.
	uncounted struct {
		from, until txn.Command
		advances    uint64
	}
}

// AdvanceCounter shows every write so far to Counted.
func (c *commandCounter) AdvanceCounter() { c.advances++ }

// LeaveUncounted follows the frame's statement, where PostgreSQL does not advance the counter after it. updatesChild says that it
// updates a table with an immediate foreign key, which PostgreSQL checks for any row that the transaction has written before.
func (f *Frame) LeaveUncounted(updatesChild bool) {
	s := &f.snapshot
	if s.pinned || s.advances != f.advances {
		return
	}
	if s.command != txn.Outset && (updatesChild || f.Pending().Modes != nil) { // SET CONSTRAINTS may have made a key immediate.
		return
	}
	f.uncounted.from, f.uncounted.until, f.uncounted.advances = s.command, f.Tx.Command(), f.advances
}

// WithoutCounting is for queries of the database's own, which write nothing.
func (c *commandCounter) WithoutCounting(run func()) {
	before := c.advances
	run()
	c.advances = before
}

// Inlined wraps a function in SQL that PostgreSQL puts in the place of its call, so that its statement is none.
func Inlined(function func(*Frame)) func(*Frame) {
	return func(f *Frame) {
		before := f.advances
		if function(f); f.advances == before+1 && f.snapshot.advances == f.advances {
			f.advances = before
		}
	}
}

// Counting wraps a function in PL/pgSQL, which advances the counter after each of its statements. always says that it may do so without one.
func Counting(function func(*Frame), always bool) func(*Frame) {
	return func(f *Frame) {
		before := f.advances
		if function(f); always || f.advances != before {
			f.advances++
		}
	}
}

// Counted returns the snapshot that PostgreSQL takes without advancing the counter.
func (r *Run) Counted() Snapshot {
	now := r.Now()
	if u := &r.uncounted; u.advances == r.advances && u.until == now.command && u.from != txn.Present && u.from != u.until {
		now.command, now.hidesUntil = u.from, u.until
	}
	return now
}

// HidesWrites reports whether it has come from Counted, and lacks some.
func (s Snapshot) HidesWrites() bool { return s.hidesUntil != txn.Present }

// SharesCommand reports whether the old row's last write is one that the frame's snapshot from Counted hides. To PostgreSQL the
// frame's own statement has made that.
func (w *Writer) SharesCommand(f *Frame) bool {
	return f.snapshot.HidesWrites() && w.Rewritten(f) && !f.Tx.WrittenSince(f.oldKey, f.snapshot.hidesUntil)
}
