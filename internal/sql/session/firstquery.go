package session

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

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
		return o.statement != nil && o.statement.local == nil && takesSnapshot(o.statement.Node)
	}
	return false
}

// takesSnapshot reports whether PostgreSQL takes one for a statement that is not the session's own.
func takesSnapshot(statement *pg.Node) bool {
	switch statement.GetNode().(type) {
	case *pg.Node_LockStmt, *pg.Node_ConstraintsSetStmt, *pg.Node_NotifyStmt, *pg.Node_ListenStmt, *pg.Node_UnlistenStmt,
		*pg.Node_VariableSetStmt, *pg.Node_VariableShowStmt, *pg.Node_TransactionStmt, *pg.Node_CheckPointStmt:
		return false
	}
	return true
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
