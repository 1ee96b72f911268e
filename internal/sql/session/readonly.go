package session

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/parse"
	"tidewater/internal/txn"
)

// refuseInReadOnly judges a statement that might write. A query passes, because the functions that it
// calls may well not write this time. So does a write that may be to a temporary table, whose plan refuses any other.
func (r *runner) refuseInReadOnly(st *statement) error {
	switch st.Node.GetNode().(type) {
	case *pg.Node_SelectStmt, *pg.Node_ExplainStmt, *pg.Node_DoStmt, *pg.Node_CallStmt, *pg.Node_LockStmt:
		return nil
	case *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt, *pg.Node_CopyStmt:
		if r.mayWriteTemporary() {
			return nil
		}
	}
	lexer := parse.Lexer{Text: st.Text}
	return exec.ErrReadOnly(strings.ToUpper(lexer.Next().Text))
}

// mayWriteTemporary reports whether a READ ONLY op is run as one that can commit, for the sake of its connection's
// temporary tables. One that has asked for max_staleness gets that instead.
func (o *op) mayWriteTemporary() bool {
	return o.identity.scope.Temp != "" && (o.settings == nil || o.settings.maxStaleness == 0)
}

// mayWriteTemporary also goes by the snapshot, which may have been taken under other settings.
func (r *runner) mayWriteTemporary() bool {
	if s := r.session; s != nil && s.open != nil && s.openedStale {
		return false
	}
	return r.op.mayWriteTemporary()
}

// readOnlyTx refuses to write or lock any key but those of the connection's temporary objects, while its runner's op is READ ONLY.
type readOnlyTx struct {
	txn.Tx
	runner *runner
	// temporary has their tables and indexes, once a key has been asked about.
	temporary map[keys.Table]bool
}

func (r *runner) readOnlyTx() *readOnlyTx { return &readOnlyTx{Tx: r.tx, runner: r} }

func (t *readOnlyTx) refuses(table keys.Table) bool {
	r := t.runner
	if !r.op.readOnly {
		return false
	}
	if !r.mayWriteTemporary() {
		return true
	}
	if !t.temporary[table] {
		t.temporary = r.temporaryTables()
	}
	return !t.temporary[table]
}

func (r *runner) temporaryTables() map[keys.Table]bool {
	found := map[keys.Table]bool{}
	for _, t := range r.x.Schema().Catalog.Tables {
		if t.Schema == r.op.identity.scope.Temp {
			for _, id := range t.IDs() {
				found[id] = true
			}
		}
	}
	return found
}

func (t *readOnlyTx) Get(key keys.Key, mode txn.ReadMode) ([]byte, error) {
	return t.GetColumns(key, mode, nil, txn.Present)
}

func (t *readOnlyTx) GetColumns(key keys.Key, mode txn.ReadMode, use *txn.Use, asOf txn.Command) ([]byte, error) {
	if mode.Locks() && t.refuses(key.Table()) {
		return nil, exec.ErrReadOnly("SELECT FOR UPDATE")
	}
	return t.Tx.GetColumns(key, mode, use, asOf)
}

func (t *readOnlyTx) Scan(span keys.Span, opts txn.ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	if opts.Mode.Locks() && t.refuses(span.Table) {
		return exec.ErrReadOnly("SELECT FOR UPDATE")
	}
	return t.Tx.Scan(span, opts, visit)
}

func (t *readOnlyTx) TryLock(key keys.Key, mode txn.ReadMode, policy txn.LockPolicy) (bool, error) {
	if t.refuses(key.Table()) {
		return false, exec.ErrReadOnly("SELECT FOR UPDATE")
	}
	return t.Tx.TryLock(key, mode, policy)
}

func (t *readOnlyTx) Write(op keys.Op, key keys.Key, value []byte) error {
	if t.refuses(key.Table()) {
		return exec.ErrReadOnly(strings.ToUpper(op.String()))
	}
	return t.Tx.Write(op, key, value)
}
