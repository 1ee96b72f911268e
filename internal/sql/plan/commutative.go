package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// Most hot rows are counters and balances, which transactions add to without looking at them. Such an
// UPDATE does the same whatever those columns hold. So if the row has changed by the time of the commit, but
// in no column that it did look at, the write's delta can be applied to the new row, and nothing else need be run again: see txn.Tx.Commutative.

// assignment is one member of a SET list.
type assignment struct {
	column int
	value  *expr
	syntax *pg.Node
}

// delta returns the delta of an UPDATE's writes, or nil if there can be none. RETURNING reads
// the new row, from the slots of w.
func delta(set *joinSet, list []assignment, returning []binding, w *exec.Writer) []byte {
	if len(set.items) > 1 || w.KeyChanges || w.Table.LogsOldRows() || len(w.Checks)+len(w.Indexes)+len(w.Builds)+len(w.Before)+len(w.After) > 0 {
		return nil
	}
	t, returned := w.Table, refsOf(valuesOf(returning))
	changes, seen := make([]types.Change, len(t.Columns)), refsOf(set.where)
	for _, a := range list {
		if by := a.addend(w.Old + a.column); by != nil {
			changes[a.column], seen = types.Increased, seen.union(by.refs)
		} else {
			changes[a.column], seen = types.Replaced, seen.union(a.value.refs)
		}
	}
	for i, change := range changes {
		if seen.has(w.Old+i) || returned.has(w.New+i) && change != types.Replaced {
			changes[i] = types.Seen
		}
	}
	return t.Codec.Delta(changes)
}

// addend returns x if the value is the number in a slot plus or minus x, exactly, and otherwise nil.
func (a assignment) addend(slot int) *expr {
	sum := a.value
	if sum.op == "cast" && a.syntax.GetAExpr() != nil {
		sum = sum.args[0] // to the column's type, whose range and rounding ApplyDelta checks
	}
	if sum.kind != computed || len(sum.args) != 2 {
		return nil
	}
	terms := []*expr{a.value, sum.args[0], sum.args[1]}
	if slices.ContainsFunc(terms, notInteger) && slices.ContainsFunc(terms, notNumeric) {
		return nil
	}
	isColumn := func(e *expr) bool { return e.kind == column && e.slot == slot }
	switch {
	case isColumn(sum.args[0]) && (sum.op == "+" || sum.op == "-"):
		return sum.args[1]
	case isColumn(sum.args[1]) && sum.op == "+":
		return sum.args[0]
	}
	return nil
}

func notInteger(e *expr) bool {
	return e.typ != types.Int2 && e.typ != types.Int4 && e.typ != types.Int8
}

func notNumeric(e *expr) bool { return e.typ.Kind() != types.KindNumeric }
