package plan

import (
	"slices"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// PostgreSQL tests a query's conditions before it computes the columns of a subquery in FROM, so a division or a cast there
// does not fail on a row that is left out. Here a subquery is compiled before its reader. So it computes such a column at once,
// but keeps any error in a slot beside it, to be raised when the column is read.

// failure has the slot for the error of one of a query's columns. That is NULL if the column has its value.
type failure struct{ column, slot int }

// deferFailures has the block's targets keep their errors. No condition passes a LIMIT or an OFFSET.
func (u *Unit) deferFailures(b *block, opts queryOptions) (all []failure) {
	if !opts.defers || b.limit != nil || u.defining() != nil {
		return nil
	}
	for i, target := range b.targets {
		if e := target.value; e.effectless() && !cannotFailByRow(e) && u.fieldsOf(e) == nil {
			slot := u.NewSlots(1)
			b.targets[i].value = compose("keep failure", e.typ, exec.KeepingFailure(e.eval, slot), e).in(e.collation).ofDomain(e.domain)
			all = append(all, failure{i, slot})
		}
	}
	return all
}

func (q *query) failureSlots() (all slots) {
	for _, kept := range q.failures {
		all = append(all, kept.slot)
	}
	return all
}

// raiseOnReading changes the expressions by which a reader is about to know the query's columns.
func (q *query) raiseOnReading(columns []*expr) {
	for _, kept := range q.failures {
		plain := *columns[kept.column]
		e := compose("raise failure", plain.typ, func(f *exec.Frame) types.Value {
			exec.RaiseFailure(f.Slots[kept.slot])
			return f.Slots[plain.slot]
		}, &plain, slotExpr(variable, kept.slot, types.Text))
		e.refs, e.folds, e.collation = e.refs.union(slots{kept.slot}), plain.folds, plain.collation
		e.modified, e.domain = plain.modified, plain.domain
		*columns[kept.column] = *e
	}
}

// likeOther returns a query with slots of its own for the columns of another, and just after those for its failures.
func (u *Unit) likeOther(other *query) *query {
	q := &query{rel: other.rel, columns: other.columns, first: u.NewSlots(len(other.columns)), outer: other.outer}
	for _, kept := range other.failures {
		q.failures = append(q.failures, failure{kept.column, u.NewSlots(1)})
	}
	return q
}

// rowSlots returns all the slots of a row, in the order of likeOther.
func (q *query) rowSlots() []int { return slices.Concat(q.outputSlots(), q.failureSlots()) }

// copiedTo gives the query's rows in the slots of one that is like it.
func (q *query) copiedTo(like *query) exec.Source {
	var values []*expr
	for _, slot := range q.rowSlots() {
		values = append(values, slotExpr(column, slot, types.Unknown))
	}
	return exec.Project(q.source, like.first, evalsOf(values))
}
