package session

import (
	"slices"

	"tidewater/internal/sql/exec"
	"tidewater/internal/txn"
)

// In PostgreSQL a transaction takes its snapshot at its first query, and LOCK TABLE is none. Here it has one from its first message on.
// So until that query nothing may tie the snapshot down, and at REPEATABLE READ no table's or advisory lock moves it afterwards.

// queries reports whether an op needs the snapshot that its client will go on with.
func (o *op) queries() bool {
	switch o.kind {
	case opFetch, opFreeze:
		return true
	case opExecute:
		return o.statement != nil && o.statement.local == nil && o.statement.Node.GetLockStmt() == nil
	}
	return false
}

// noteQuery follows a query, or the part of it that comes before an advisory lock or a table's.
func (r *runner) noteQuery() {
	if open := r.openTx(); open != nil {
		open.NoteQuery(r.session.isolation)
	}
}

// refreshAfterTableLocks comes before each later request of a transaction.
func (s *Session) refreshAfterTableLocks() error {
	if s.isolation != txn.RepeatableRead || s.open.HasQueried() || exec.PendingOf(s.open).Locks == nil {
		return nil
	}
	if !slices.ContainsFunc(s.program.ops, func(o op) bool { return o.queries() }) {
		return nil
	}
	return s.open.Refresh()
}
