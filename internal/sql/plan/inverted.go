package plan

import (
	"slices"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// containingRows is the guess for @>. It loses to an equality on a key or an index, and wins over a range.
const containingRows = 100

// containment is a condition that an inverted index serves: one of its columns contains a value.
type containment struct {
	condition, value *expr
	column           int
}

// invertedPaths returns a path for each condition that an index serves. values are those of its columns.
func (u *Unit) invertedPaths(it *item, index *catalog.Index, values, conditions []*expr) (all []*path) {
	for _, c := range conditions {
		if c.op != "@>" && c.op != "<@" || c.volatile || !u.takes(exec.InvertedIndexes) {
			continue
		}
		whole, part := c.args[0], c.args[1]
		if c.op == "<@" {
			whole, part = part, whole
		}
		column := slices.IndexFunc(values, whole.same)
		if column >= 0 && index.Columns[column].Inverted && !part.refs.meets(it.slots) && !whole.refs.meets(it.stale) {
			all = append(all, &path{item: it, index: index, search: &containment{c, part, column}, rows: containingRows, cost: containingRows * indexPenalty})
		}
	}
	return all
}

// noteIdleIndexes has EXPLAIN name the indexes without entries that PostgreSQL might have used for some conditions.
func (u *Unit) noteIdleIndexes(n *node, p *path, conditions []*expr) *node {
	it, idle := p.item, note{title: "Index Without Entries"}
	for _, index := range it.table.Indexes {
		if index.HasEntries() || p.point() {
			continue
		}
		tested := refsOf(conditions)
		if slices.ContainsFunc(NewUnit(u.schema).IndexColumns(it.table, index), func(i int) bool { return tested.has(it.row + i) }) {
			idle.derived = append(idle.derived, index.Name)
		}
	}
	if idle.derived != nil {
		n.notes = append(n.notes, idle)
	}
	return n
}

// IndexClasses returns the operator class of each of an index's columns. It fails if one has none.
func (u *Unit) IndexClasses(t *exec.Table, index *catalog.Index) (classes []*catalog.OperatorClass) {
	values, _ := u.indexExprs(t, index, 0)
	for i, value := range values {
		classes = append(classes, requireClass(index, i, value.typ))
	}
	return classes
}

func requireClass(index *catalog.Index, column int, t types.Type) *catalog.OperatorClass {
	class := index.ClassOf(column, t)
	switch {
	case class == nil:
		fail.Raise(catalog.ErrNoDefaultClass(t, index.Method))
	case !class.Accepts(t):
		fail.With("42804", "operator class %q does not accept data type %s", class.Name, t)
	}
	return class
}

// refuseTrigramOperator is for an operator that does not exist here, but might in PostgreSQL.
func (u *Unit) refuseTrigramOperator(op string, left, right types.Type) {
	ofTrigrams := slices.Contains([]string{"%", "<%", "%>", "<<%", "%>>", "<->", "<<->", "<->>", "<<<->", "<->>>"}, op)
	if ofTrigrams && isCollatable(left) && isCollatable(right) && u.schema.Catalog.Extension(u.schema.at.Database, "pg_trgm") != nil {
		fail.Unsupported("the operator %s of pg_trgm", op)
	}
}
