package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
)

// writtenView is a view through which a statement writes a table. The view's columns and conditions are
// compiled once, for the slots of the table's old row. After each write the new row is copied there.
type writtenView struct {
	// chain has the view that the statement names, and then each that lies between it and the table.
	chain   []*catalog.View
	target  *item
	columns []*expr
	where   []*expr
}

// writableView compiles a view as the target of a statement, or raises why it cannot be one.
func (u *Unit) writableView(v *catalog.View) *writtenView {
	w := new(writtenView)
	for next := v; next != nil; {
		if slices.Contains(w.chain, next) {
			fail.With(Circular, "infinite recursion detected in rules for relation %q", v.Name)
		}
		w.chain = append(w.chain, next)
		u.AsStored(func() {
			stmt := u.schema.parseStored(Stored{Query: true}, next.Query).GetSubLink().Subselect.GetSelectStmt()
			if len(stmt.FromClause) != 1 || stmt.FromClause[0].GetRangeVar() == nil || stmt.WithClause != nil {
				refuseWrite(v, "do not select from a single table or view")
			}
			next = u.viewNamed(stmt.FromClause[0].GetRangeVar(), nil)
		})
	}
	u.withinView(v, func(stmt *pg.SelectStmt) {
		b := u.block(stmt, nil, queryOptions{})
		if b.grouped || b.limit != nil || len(b.distinctOn)+len(b.scope.sets)+len(b.scope.windows) > 0 {
			refuseWrite(v, "group, limit or multiply their rows")
		}
		w.target, w.columns, w.where = b.from.items[0], valuesOf(b.targets), b.from.where
	})
	if t := w.target.table; t == nil && len(w.chain) == 1 || t != nil && t.Materialized != nil {
		refuseWrite(v, "do not select from a single table or view")
	}
	if w.target.table == nil {
		u.writableView(w.chain[1]) // which may have a better reason
		fail.Unsupported("writing through a view that sorts, calls functions or is a security barrier, beneath another view,")
	}
	return w
}

func refuseWrite(v *catalog.View, reason string) {
	fail.With("55000", "cannot write to view %q: views that %s are not automatically updatable", v.Name, reason)
}

// WritableColumns says of each of a view's columns whether it can be written. It returns nil if no row can.
func (s *Schema) WritableColumns(v *catalog.View) (writable []bool) {
	_ = fail.Try(func() {
		u := NewUnit(s)
		u.begin(nil)
		w := u.writableView(v)
		for i := range v.Columns {
			writable = append(writable, w.ordinal(i) >= 0)
		}
	})
	return writable
}

// ordinal returns the table's column that one of the view's is, or -1 if it is computed.
func (w *writtenView) ordinal(i int) int {
	if e := w.columns[i]; e.kind == column && w.target.slots.has(e.slot) {
		return e.slot - w.target.row
	}
	return -1
}

// columnOf is ordinal for a column that a statement sets.
func (w *writtenView) columnOf(name string) int {
	v := w.chain[0]
	ordinal := w.ordinal(ColumnOf(&catalog.Table{Name: v.Name, Columns: v.Columns}, name))
	if ordinal < 0 {
		fail.Unsupported("writing to the computed column %q of view %q", name, v.Name)
	}
	return ordinal
}

// open resolves the relation that a statement writes, and returns the names of its old row.
func (c *change) open(name *pg.RangeVar, privilege string) (visible names) {
	v := c.viewNamed(name, nil)
	if v == nil {
		c.target, visible = c.tableItem(c.table(name, privilege), name.Alias)
		return visible
	}
	stableCalls := c.stableCalls
	c.view = c.writableView(v)
	if v.SecurityBarrier && privilege != "INSERT" {
		fail.Unsupported("%s of a view that is a security barrier", privilege)
	}
	c.target = c.view.target
	c.noteLateReads(1, stableCalls) // RETURNING and a CHECK OPTION evaluate the view's expressions between writes.
	c.need(privilege, c.target.table)
	return viewNames(v, name.Alias, c.view.columns)
}

// need is Unit.need for the statement's target.
func (c *change) need(privilege string, t *exec.Table) {
	if c.view == nil {
		c.Unit.need(privilege, t)
	} else {
		c.needThrough(c.view.chain, privilege, t)
	}
}

// disownReads keeps what the view itself reads from counting as the statement's, which would need SELECT.
// A computed column can be read without any of the table's, so a view that has one always needs it.
func (c *change) disownReads() {
	for i := range c.view.columns {
		if c.view.ordinal(i) < 0 {
			c.need("SELECT", c.target.table)
		}
	}
	for _, slot := range c.target.slots {
		c.used[slot] = false
	}
}

// afterWrite returns the step that shows a new row through the view, and enforces its CHECK OPTION.
func (w *writtenView) afterWrite(newRow int) exec.Step {
	v, checked := w.chain[0], allTrue(nil)
	switch {
	case v.CheckOption == catalog.CascadedCheck, v.CheckOption != "" && len(w.chain) == 1:
		checked = allTrue(w.where)
	case slices.ContainsFunc(w.chain, func(v *catalog.View) bool { return v.CheckOption != "" }):
		fail.Unsupported("a CHECK OPTION that covers only some of the views that lie on one another")
	}
	row, width := w.target.row, w.target.table.Width()
	return func(f *exec.Frame) bool {
		copy(f.Slots[row:][:width], f.Slots[newRow:])
		if !checked(f) {
			fail.With("44000", "new row violates check option for view %q", v.Name)
		}
		return true
	}
}
