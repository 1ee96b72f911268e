package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// Most hot rows are counters and balances, which transactions add to without looking at them. Such an
// UPDATE does the same whatever the row holds. So if the row has changed by the time of the commit, the
// write can be amended, and nothing else need be run again: see txn.Tx.Amendable.

// assignment is one member of a SET list.
type assignment struct {
	column int
	value  *expr
	syntax *pg.Node
}

// recipe returns the recipe for amending an UPDATE's writes. It is nil unless all that the statement
// learns of a row is its key, and all that it derives from the row is the new value.
func (c *change) recipe(set *joinSet, list []assignment, returning []binding, w *exec.Writer) []byte {
	t := c.target.table
	content := slices.DeleteFunc(everyColumn(t, c.target.row), func(slot int) bool {
		i := slot - c.target.row
		return slices.Contains(t.Key, i) && t.Columns[i].Type.KeyKeepsValue()
	})
	if len(set.items) > 1 || len(returning) > 0 || refsOf(set.where).meets(content) ||
		w.KeyChanges || len(w.Checks)+len(w.Indexes)+len(w.Builds) > 0 {
		return nil
	}
	changes := make([]types.Change, len(t.Columns))
	for _, a := range list {
		changes[a.column] = types.Replaced
		if a.value.refs.meets(content) {
			if by := a.addend(c.target.row + a.column); by == nil || by.refs.meets(content) {
				return nil
			}
			changes[a.column] = types.Increased
		}
	}
	return t.Codec.Recipe(changes)
}

// addend returns x if the value is the integer in a slot plus or minus x, and otherwise nil.
func (a assignment) addend(slot int) *expr {
	sum := a.value
	if sum.op == "cast" && a.syntax.GetAExpr() != nil {
		sum = sum.args[0] // to the column's type, whose range Amend checks
	}
	if sum.kind != computed || len(sum.args) != 2 || slices.ContainsFunc([]*expr{a.value, sum.args[0], sum.args[1]}, notInteger) {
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
