package session

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/keys"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/parse"
	"tidewater/internal/txn"
)

// refuseInReadOnly judges a statement that might write. A query passes, because the functions that it
// calls may well not write this time.
func refuseInReadOnly(st *statement) error {
	switch st.Node.GetNode().(type) {
	case *pg.Node_SelectStmt, *pg.Node_ExplainStmt, *pg.Node_DoStmt, *pg.Node_CallStmt, *pg.Node_LockStmt:
		return nil
	}
	lexer := parse.Lexer{Text: st.Text}
	return exec.ErrReadOnly(strings.ToUpper(lexer.Next().Text))
}

// readOnlyTx refuses whatever would make a transaction need an adjudicator, while its runner's op is READ ONLY.
type readOnlyTx struct {
	txn.Tx
	runner *runner
}

func (t readOnlyTx) refuses() bool { return t.runner.op.readOnly }

func (t readOnlyTx) Get(key keys.Key, mode txn.ReadMode) ([]byte, error) {
	return t.GetParts(key, mode, nil)
}

func (t readOnlyTx) GetParts(key keys.Key, mode txn.ReadMode, use *txn.Use) ([]byte, error) {
	if mode.Locks() && t.refuses() {
		return nil, exec.ErrReadOnly("SELECT FOR UPDATE")
	}
	return t.Tx.GetParts(key, mode, use)
}

func (t readOnlyTx) Scan(span keys.Span, opts txn.ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	if opts.Mode.Locks() && t.refuses() {
		return exec.ErrReadOnly("SELECT FOR UPDATE")
	}
	return t.Tx.Scan(span, opts, visit)
}

func (t readOnlyTx) TryLock(key keys.Key, mode txn.ReadMode, policy txn.LockPolicy) (bool, error) {
	if t.refuses() {
		return false, exec.ErrReadOnly("SELECT FOR UPDATE")
	}
	return t.Tx.TryLock(key, mode, policy)
}

func (t readOnlyTx) Write(op keys.Op, key keys.Key, value []byte) error {
	if t.refuses() {
		return exec.ErrReadOnly(strings.ToUpper(op.String()))
	}
	return t.Tx.Write(op, key, value)
}
