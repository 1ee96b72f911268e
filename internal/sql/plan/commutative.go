package plan

import (
	"math"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// Most hot rows are counters and balances, which transactions add to without looking at them. Such an
// UPDATE does the same whatever those columns hold. So if the row has changed by the time of the commit, but
// in no column that it did look at, the write's delta can be applied to the new row, and nothing else need be run again: see txn.Tx.Commutative.
//
// A CHECK, or a guard such as AND balance >= $1, does look, but only at which side of a limit the column is on. The delta then has bounds.

// assignment is one member of a SET list.
type assignment struct {
	column int
	value  *expr
	syntax *pg.Node
}

// delta returns the delta of an UPDATE's writes, or nil if there can be none. RETURNING reads
// the new row, from the slots of w.
func (c *change) delta(set *joinSet, list []assignment, returning []binding, w *write) []byte {
	if len(set.items) > 1 || w.KeyChanges || w.Table.LogsOldRows() || len(w.Indexes)+len(w.Builds)+len(w.Before)+len(w.After) > 0 {
		return nil
	}
	if len(w.Checks) != len(w.checks) || len(w.Checks) > 0 && c.schema.before(wire.Format12) {
		return nil
	}
	t, returned := w.Table, refsOf(valuesOf(returning))
	changes, seen := make([]types.Change, len(t.Columns)), slots(nil)
	for _, a := range list {
		if by := a.addend(w.Old + a.column); by != nil {
			changes[a.column], seen = types.Increased, seen.union(by.refs)
		} else {
			changes[a.column], seen = types.Replaced, seen.union(a.value.refs)
		}
	}
	conditions, bounds := slices.Clone(set.where), []types.Bound(nil)
	for _, check := range w.checks {
		conditions = append(conditions, check.terms("and")...)
	}
	for _, condition := range conditions {
		if b, ok := boundOf(condition, list, w.Writer); ok && len(bounds) < types.MaxBounds && !c.schema.before(wire.Format12) {
			bounds = append(bounds, b)
		} else {
			seen, returned = seen.union(condition.refs), returned.union(condition.refs)
		}
	}
	for i, change := range changes {
		if seen.has(w.Old+i) || returned.has(w.New+i) && change != types.Replaced {
			changes[i] = types.Seen
		}
	}
	return t.Codec.Delta(changes, slices.DeleteFunc(bounds, func(b types.Bound) bool { return changes[b.Column] == types.Seen }))
}

// boundOf returns a range of a column that the UPDATE adds to, within which a condition is sure to hold. The condition
// must compare a constant with the old value, the new one or the sum, or else the old value with what is taken from it.
func boundOf(condition *expr, list []assignment, w *exec.Writer) (types.Bound, bool) {
	for _, f := range factsOf(condition) {
		for _, a := range list {
			by := a.addend(w.Old + a.column)
			if by == nil || condition.kind != comparison {
				continue
			}
			// Literals that were lifted are not compared, since the plan would then depend on their values.
			b, limit, sum, known := types.Bound{Column: a.column}, f.value, a.sum(), by.liftedIn == nil
			margin, near := roundingOf(w.Table.Columns[a.column].Type)
			switch old := isSlot(f.subject, w.Old+a.column); {
			case isSlot(f.subject, w.New+a.column):
				margin = 0
			case old && limit.kind == constant:
				b.Old, margin = true, 0
			case old && known && near && sum.op == "-" && limit.same(by):
				limit = constantExpr(types.NewInt(0), types.Int8)
			case !known || !near || !f.subject.same(sum):
				continue
			}
			if limit.kind == constant && narrow(&b, f.op, limit.value, margin) {
				return b, true
			}
		}
	}
	return types.Bound{}, false
}

// roundingOf returns how far a column's value may be from the sum that was assigned to it, if that is at most 1.
func roundingOf(t types.Type) (margin int64, near bool) {
	if t.Kind() != types.KindNumeric || t.Mod == 0 {
		return 0, true
	}
	_, scale := t.PrecisionAndScale()
	return 1, scale >= 0
}

// narrow sets a bound to whole numbers that compare so with a limit, with a margin.
func narrow(b *types.Bound, op string, limit types.Value, margin int64) bool {
	floor, ceiling, ok := types.WholeNeighbours(limit)
	b.Least, b.Most = math.MinInt64, math.MaxInt64
	switch op {
	case ">=":
		b.Least = ceiling + margin
	case ">":
		b.Least = floor + 1 + margin
	case "<=":
		b.Most = floor - margin
	case "<":
		b.Most = ceiling - 1 - margin
	default:
		return false
	}
	return ok
}

func isSlot(e *expr, slot int) bool { return e.kind == column && e.slot == slot }

// sum returns the value before any cast to the column's type, whose range and rounding ApplyDelta checks.
func (a assignment) sum() *expr {
	if a.value.op == "cast" && a.syntax.GetAExpr() != nil {
		return a.value.args[0]
	}
	return a.value
}

// addend returns x if the value is the number in a slot plus or minus x, exactly, and otherwise nil.
func (a assignment) addend(slot int) *expr {
	sum := a.sum()
	if sum.kind != computed || len(sum.args) != 2 {
		return nil
	}
	terms := []*expr{a.value, sum.args[0], sum.args[1]}
	if slices.ContainsFunc(terms, notInteger) && slices.ContainsFunc(terms, notNumeric) {
		return nil
	}
	switch {
	case isSlot(sum.args[0], slot) && (sum.op == "+" || sum.op == "-"):
		return sum.args[1]
	case isSlot(sum.args[1], slot) && sum.op == "+":
		return sum.args[0]
	}
	return nil
}

func notInteger(e *expr) bool {
	return e.typ != types.Int2 && e.typ != types.Int4 && e.typ != types.Int8
}

func notNumeric(e *expr) bool { return e.typ.Kind() != types.KindNumeric }
