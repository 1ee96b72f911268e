package plan

import (
	"math"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// Most hot rows are counters and balances, which transactions add to without looking at them. Such an
// UPDATE does the same whatever those columns hold. So if the row has changed by the time of the commit, but
// in no column that it did look at, its delta can be applied to the new row, and nothing else need be run again: see txn.Tx.Commutative.
//
// A CHECK, or a guard such as AND balance >= $1, does look, but only at which side of a limit the column is on.
// The delta carries such bounds.

// assignment is one member of a SET list.
type assignment struct {
	column int
	value  *expr
	syntax *pg.Node
}

// commute gives w the delta and the bounds of an UPDATE's writes, if there can be any. RETURNING and CHECK
// read the new row, from the slots of w.
func (c *change) commute(set *joinSet, list []assignment, returning []binding, w *exec.Writer) {
	derived := len(w.Indexes) + len(w.Builds) + len(w.Before) + len(w.After)
	if len(set.items) > 1 || w.KeyChanges || derived > 0 {
		return
	}
	t, seen := c.target.table, refsOf(valuesOf(returning))
	changes := make([]types.Change, len(t.Columns))
	for _, a := range list {
		if by := a.addend(w.Old + a.column); by != nil {
			changes[a.column], seen = types.Increased, seen.union(by.refs)
		} else {
			changes[a.column], seen = types.Replaced, seen.union(a.value.refs)
		}
	}
	var bounds []exec.DeltaBound
	note := func(conditions []*expr, row int) {
		for _, condition := range conditions {
			found, others := c.boundsOf(condition, row, changes)
			for i := range found {
				found[i].OfNew = row == w.New
			}
			bounds, seen = append(bounds, found...), seen.union(others)
		}
	}
	note(set.where, w.Old)
	for _, check := range t.Checks {
		if slices.ContainsFunc(w.Checks, func(made exec.Check) bool { return made.Name == check.Name }) {
			note(c.storedCondition(t, w.New, check.Expr, "check constraints").terms("and"), w.New)
		}
	}
	for i, change := range changes {
		if seen.has(w.Old+i) || seen.has(w.New+i) && change != types.Replaced {
			changes[i] = types.Seen
		}
	}
	w.Delta = t.Codec.Delta(changes)
	w.Bounds = slices.DeleteFunc(bounds, func(b exec.DeltaBound) bool { return changes[b.Column] == types.Seen })
	slices.SortStableFunc(w.Bounds, func(a, b exec.DeltaBound) int { return a.Column - b.Column })
}

// boundsOf returns bounds on an Increased column that say what a condition does, if there are such, and the
// slots on which it depends otherwise. The row begins at a slot.
func (c *change) boundsOf(condition *expr, row int, changes []types.Change) (bounds []exec.DeltaBound, others slots) {
	if condition.kind != comparison || !repeatable(condition) || notNumber(condition.args[0]) {
		return nil, condition.refs
	}
	for _, f := range factsOf(condition) {
		for column, change := range changes {
			if change != types.Increased {
				continue
			}
			bound := func(op string, limit *expr) exec.DeltaBound {
				return exec.DeltaBound{Bound: types.Bound{Column: column, Holds: verdicts[op]}, Limit: limit.eval}
			}
			if isColumn(f.subject, row+column) {
				return []exec.DeltaBound{bound(f.op, f.value)}, f.value.refs
			}
			by := addend(f.subject, row+column)
			if by == nil {
				continue
			}
			// The addend moves to the other side, as a numeric so that this cannot overflow.
			moved := func(limit *expr) *expr {
				inverse := map[string]string{"+": "-", "-": "+"}[f.subject.op]
				return c.binary(inverse, c.coerce(limit, types.Numeric, builtin.Implicit, "bound"), by, 0)
			}
			bounds = append(bounds, bound(f.op, moved(f.value)))
			if !notInteger(f.subject) { // Nor may the sum itself come to overflow.
				most := int64(math.MaxInt64) >> (64 - 8*f.subject.typ.Len())
				bounds = append(bounds, bound("<=", moved(constantExpr(types.NewInt(most), types.Int8))),
					bound(">=", moved(constantExpr(types.NewInt(-most-1), types.Int8))))
			}
			return bounds, f.value.refs.union(by.refs)
		}
	}
	return nil, condition.refs
}

// repeatable reports whether an expression can be evaluated once more for a row, with the same result and no reads.
func repeatable(e *expr) bool {
	if e.volatile || e.kind == opaque || e.kind == invoked {
		return false
	}
	return !slices.ContainsFunc(e.args, func(arg *expr) bool { return !repeatable(arg) })
}

// isColumn reports whether an expression is the number in a slot, perhaps made a numeric for a comparison.
func isColumn(e *expr, slot int) bool {
	if e.op == "cast" && e.typ == types.Numeric && !notInteger(e.args[0]) {
		e = e.args[0]
	}
	return e.kind == column && e.slot == slot
}

// addend returns x if the value is the number in a slot plus or minus x, exactly, and otherwise nil.
func (a assignment) addend(slot int) *expr {
	sum := a.value
	if sum.op == "cast" && a.syntax.GetAExpr() != nil {
		sum = sum.args[0] // to the column's type, whose range and rounding ApplyDelta checks
	}
	if notInteger(sum) != notInteger(a.value) || notNumber(a.value) {
		return nil
	}
	return addend(sum, slot)
}

func addend(sum *expr, slot int) *expr {
	if sum.kind != computed || len(sum.args) != 2 {
		return nil
	}
	terms := []*expr{sum, sum.args[0], sum.args[1]}
	if slices.ContainsFunc(terms, notInteger) && slices.ContainsFunc(terms, notNumeric) {
		return nil
	}
	inSlot := func(e *expr) bool { return e.kind == column && e.slot == slot }
	switch {
	case inSlot(sum.args[0]) && (sum.op == "+" || sum.op == "-"):
		return sum.args[1]
	case inSlot(sum.args[1]) && sum.op == "+":
		return sum.args[0]
	}
	return nil
}

func notNumber(e *expr) bool { return notInteger(e) && notNumeric(e) }

func notInteger(e *expr) bool {
	return e.typ != types.Int2 && e.typ != types.Int4 && e.typ != types.Int8
}

func notNumeric(e *expr) bool { return e.typ.Kind() != types.KindNumeric }
