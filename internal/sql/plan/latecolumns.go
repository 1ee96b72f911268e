package plan

import (
	"slices"

	"tidewater/internal/sql/exec"
)

// A correlated subquery that looks rows up in a query in its FROM hashes them once, for all outer rows. PostgreSQL computes a
// volatile column anew each time that it finds a row, and for no other. So the table has what such columns read, and they follow it.

// lateColumns are the volatile columns of a query.
type lateColumns struct {
	// rows have NULL in their places.
	rows rel
	// Each of steps computes one of slots, from some of reads.
	steps        []exec.Step
	slots, reads slots
}

// lateColumns takes the rows from which the block's columns are computed, into the slots from first on. It returns nil if none can wait.
func (b *block) lateColumns(r rel, first int) *lateColumns {
	if b.grouped || len(b.scope.windows)+len(b.locked)+len(b.scope.outer) > 0 {
		return nil
	}
	var late lateColumns
	values := valuesOf(b.targets)
	for i, e := range values {
		if e.volatile {
			late.steps = append(late.steps, exec.Assign(first+i, []exec.Expr{e.eval}, proceed))
			late.slots, late.reads, values[i] = append(late.slots, first+i), late.reads.union(e.refs), nullExpr
		}
	}
	if late.steps == nil {
		return nil
	}
	late.rows = r.followedBy(exec.Project(r.source, first, evalsOf(values)), assigning(first, values))
	return &late
}

// needsEveryCall reports whether a lookup depends on the calls of rows that it does not find. The query then runs anew for each.
func (s *joinStep) needsEveryCall() bool {
	q := s.item.query
	return q.limited || q.late != nil && refsOf(s.build).meets(q.late.slots)
}

// withoutLateColumns returns a hashed step that leaves out its query's late columns, if it has any.
func (s *joinStep) withoutLateColumns() (*joinStep, lateColumns) {
	if s.item.query.late == nil || s.item.witness != nil {
		return s, lateColumns{}
	}
	step, it, q := *s, *s.item, *s.item.query
	step.item, it.query, q.rel = &it, &q, q.late.rows
	step.inner, step.joining = nil, slices.Clone(s.joining)
	for _, c := range s.inner {
		if c.refs.meets(q.late.slots) {
			step.joining = append(step.joining, c)
		} else {
			step.inner = append(step.inner, c)
		}
	}
	return &step, *q.late
}

// addTo computes the columns for each of some rows.
func (l lateColumns) addTo(r rel) rel {
	if l.steps != nil {
		r.source = exec.Filter(r.source, func(f *exec.Frame) bool { return exec.All(f, l.steps) })
	}
	return r
}
