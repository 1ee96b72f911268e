package plan

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
)

// change compiles an INSERT, UPDATE, DELETE or MERGE as a query with a row for each row that it changes.
func (u *Unit) change(node *pg.Node, parent *scope) (command string, q *query) {
	c := &change{Unit: u, scope: &scope{parent: parent}, setsAllGenerated: node.GetInsertStmt() != nil || node.GetMergeStmt() != nil}
	switch n := node.Node.(type) {
	case *pg.Node_InsertStmt:
		return "INSERT 0", c.insert(n.InsertStmt)
	case *pg.Node_UpdateStmt:
		return "UPDATE", c.update(n.UpdateStmt)
	case *pg.Node_DeleteStmt:
		return "DELETE", c.delete(n.DeleteStmt)
	case *pg.Node_MergeStmt:
		return "MERGE", c.merge(n.MergeStmt)
	case *pg.Node_RefreshMatViewStmt:
		if n.RefreshMatViewStmt.Concurrent || u.populates { // Any other is a schema change.
			return "REFRESH MATERIALIZED VIEW", c.refresh(n.RefreshMatViewStmt)
		}
	}
	if u.Variables != nil {
		fail.Unsupported("%s in a function", feature(node))
	}
	fail.Unsupported("%s", feature(node))
	return "", nil
}

func targetOf(n *pg.Node) *pg.RangeVar {
	switch {
	case n.GetInsertStmt() != nil:
		return n.GetInsertStmt().Relation
	case n.GetUpdateStmt() != nil:
		return n.GetUpdateStmt().Relation
	}
	return n.GetDeleteStmt().Relation
}

// change is the compiler of one statement that writes.
type change struct {
	*Unit
	scope *scope
	// target is the table's row as it was, and others what FROM or USING makes visible.
	target *item
	others names
	// override is an INSERT's OVERRIDING clause.
	override pg.OverridingKind
	// updated is set for an INSERT. It is true if ON CONFLICT has updated the row, and otherwise NULL.
	updated *expr
	// subqueryRow has the values of the latest SET (a, b) = (SELECT …), which the parser repeats for each column.
	subqueryRow []*expr
	// setsAllGenerated is for setGenerated.
	setsAllGenerated bool
	// making has the sites that find or make the rows which are then written.
	making stretch
}

// rereadsTarget reports whether the statement may begin a scan of its target after a write. The answer would be right, but each
// such scan has to pass over all the writes so far.
func (c *change) rereadsTarget() bool {
	return c.mentions[c.target.table] > 1 || len(c.otherCalls) > 0
}

// batched finds all rows before it writes any if wait is set, and fetches in batches the keys that w
// will read, unless w is nil. keep has the slots of a row. Neither is done if that could show.
func (c *change) batched(r rel, wait bool, w *exec.Writer, keep slots) rel {
	if r.one {
		return r
	}
	batches := exec.Batches{Unseen: c.unseen(c.making), Slots: keep}
	if wait {
		r.source = batches.Apply(&c.Layout, r.source)
	}
	if w != nil && w.Reads() {
		batches.Keys = w.Keys
		r = r.followedBy(batches.Apply(&c.Layout, r.source), assigning(0, nil)) // A flat program has nothing to fetch.
	}
	return r
}

// find resolves the rows that an UPDATE or a DELETE works on.
func (c *change) find(name *pg.RangeVar, privilege string, with *pg.WithClause, from []*pg.Node, where *pg.Node) *joinSet {
	c.with(with, c.scope)
	sites := len(c.sites)
	var visible names
	c.target, visible = c.tableItem(asNamed(c.table(name, privilege), name), name.Alias)
	c.target.isTarget, c.writing = true, c.target.table
	set := &joinSet{items: []*item{c.target}}
	set.add(c.from(from, c.scope))
	c.others = c.scope.names
	c.scope.names = visible.and(c.others)
	set.where = append(set.where, c.clause(where, c.scope, "WHERE")...)
	c.scope.clause, c.making = privilege, c.since(sites)
	return set
}

// readWholeTarget follows the statement's expressions, which need SELECT if they read the target.
func (c *change) readWholeTarget() {
	if len(c.usedOf(c.target.slots)) > 0 {
		c.need("SELECT", c.target.table)
	}
	for _, slot := range c.target.slots {
		c.used[slot] = true
	}
}

// rows plans the reading of the target's whole rows, each once.
func (c *change) rows(set *joinSet) rel {
	c.readWholeTarget()
	r, _ := c.join(set, request{})
	if len(set.items) > 1 && !r.one {
		r.source = exec.Distinct(&c.Layout, r.source, c.target.keySlots())
	}
	return r
}

// settle puts off the writes until all rows have been found, if more than one scan may find them. made has the new row's
// slots, if there is one.
func (c *change) settle(r rel, set *joinSet, w *exec.Writer, made slots) rel {
	wait := len(set.items) > 1 || c.rereadsTarget()
	if made == nil {
		return c.batched(r, wait, nil, c.usedOf(set.slots()))
	}
	return c.batched(r, wait, w, c.usedOf(set.slots()).union(made))
}

func (c *change) update(n *pg.UpdateStmt) *query {
	set := c.find(n.Relation, "UPDATE", n.WithClause, n.FromClause, n.WhereClause)
	t := c.target.table
	newRow := c.NewSlots(t.Width())
	list := c.updates(n.TargetList)
	c.making = c.since(c.making.from)
	assign, changed := c.assign(list, newRow)
	returning := c.returning(n.ReturningList, n.Relation, newRow)
	c.target.stale = c.usedOf(c.target.stale) // The writer takes the rest as they are stored.
	w := c.write(catalog.OnUpdate, c.target.row, newRow, changed)
	for _, target := range w.targets() {
		if target.stays == nil && c.takes(exec.Deltas) {
			target.Delta = c.delta(set, list, returning, target)
		}
	}
	c.planPatch(w, returning)
	r := c.rows(set)
	r = r.followedBy(exec.Filter(r.source, assign), w.makingNewRow(c.target, list))
	r, update := c.settle(r, set, w.Writer, exec.Span(newRow, t.Width())), c.updating(w)
	return c.finish("Update", r, returning, update, w.patching(c.target, update))
}

func (c *change) delete(n *pg.DeleteStmt) *query {
	set := c.find(n.Relation, "DELETE", n.WithClause, n.UsingClause, n.WhereClause)
	t, row := c.target.table, c.target.row
	returning := c.returning(n.ReturningList, n.Relation, row)
	c.target.stale = c.usedOf(c.target.stale)
	r := c.rows(set)
	w := c.write(catalog.OnDelete, row, row, everyColumn(t, row))
	r, remove := c.settle(r, set, w.Writer, nil), c.deleting(w)
	return c.finish("Delete", r, returning, remove, stepping(remove))
}

// finish makes the writes, by a step that reports whether it wrote, and evaluates RETURNING.
func (c *change) finish(label string, r rel, returning []binding, write exec.Step, emit emitRow) *query {
	r = r.followedBy(exec.Writing(c.target.table, exec.Filter(r.source, write)), emit)
	r.form.target = c.target.table.Table
	rows := c.firingForStatement(r.source)
	q := c.project(r.then(label+" on "+c.target.table.Name, rows), returning)
	c.targetTables, c.writing = append(c.targetTables, c.target.table.Table), nil
	q.outer, q.volatile, c.written = c.scope.outer, true, append(c.written, c.target.table)
	return q
}

func (c *change) returning(list []*pg.Node, name *pg.RangeVar, row int) []binding {
	if len(list) == 0 {
		return nil
	}
	t := c.target.table
	c.scope.names, c.scope.clause = namesOf(t.Name, name.Alias, columnsOf(t), row).in(t.Schema, name.Alias).withTableOID(t, row, nil).and(c.others), "RETURNING"
	// A system column needs SELECT like any other, so tableoid gets a slot by which its use shows.
	own, system := &c.scope.relations[0], slots{c.NewSlots(1)}
	tableOID := own.hidden[0].value
	tableOID.refs = tableOID.refs.union(system)
	guarded := everyColumn(t, row).union(system)
	if c.updated != nil {
		own.hidden, guarded = append(own.hidden, xmaxOf(c.updated)), guarded.union(c.updated.refs)
	}
	targets, _ := c.targets(list, c.scope, queryOptions{})
	if len(targets) == 0 {
		fail.With(parse.SyntaxError, "RETURNING must have at least one column")
	}
	if refsOf(valuesOf(targets)).meets(guarded) {
		c.need("SELECT", t)
	}
	return targets
}

// updates is assignments for a list that may lock rows of the target between two of its writes.
func (c *change) updates(targets []*pg.Node) []assignment {
	lockedBefore := len(c.lockedTables)
	c.assigning = true
	list := c.assignments(targets)
	c.assigning = false
	c.locksOwnRows = c.locksOwnRows || slices.Contains(c.lockedTables[lockedBefore:], c.target.table)
	return list
}

// assignments compiles a SET list. If the order can show, it is that of the table's columns, as in PostgreSQL.
func (c *change) assignments(targets []*pg.Node) (list []assignment) {
	for _, n := range targets {
		target := n.GetResTarget()
		i := c.targetColumn(target)
		if slices.ContainsFunc(list, func(a assignment) bool { return a.column == i }) {
			fail.With(parse.SyntaxError, "multiple assignments to same column %q", target.Name)
		}
		list = append(list, assignment{i, c.assigned(target.Val, i), target.Val})
	}
	if slices.ContainsFunc(list, func(a assignment) bool { return a.value.volatile }) {
		return inColumnOrder(list)
	}
	return list
}

// inColumnOrder keeps together the columns of one subquery, of which the first runs it. If that reads the row it comes before all else.
func inColumnOrder(list []assignment) []assignment {
	places := map[int]int{}
	for i := 0; i < len(list); {
		group, place := list[i:i+1], list[i].column
		if multi := list[i].syntax.GetMultiAssignRef(); multi.GetSource().GetSubLink() != nil {
			group = list[i:][:multi.Ncolumns]
			if place = slices.MinFunc(group, func(a, b assignment) int { return a.column - b.column }).column; len(group[0].value.refs) > 0 {
				place = -1
			}
		}
		for _, a := range group {
			places[a.column] = place
		}
		i += len(group)
	}
	slices.SortStableFunc(list, func(a, b assignment) int { return places[a.column] - places[b.column] })
	return list
}

// assign returns the step that makes the new row from the old, and the slots that it sets.
func (c *change) assign(list []assignment, newRow int) (exec.Step, slots) {
	oldRow, width := c.target.row, c.target.table.Width()
	var changed []int
	var values []exec.Expr
	for _, a := range list {
		changed, values = append(changed, newRow+a.column), append(values, a.value.eval)
	}
	return func(f *exec.Frame) bool {
		copy(f.Slots[newRow:][:width], f.Slots[oldRow:])
		for i, value := range values {
			f.Slots[changed[i]] = value(f)
		}
		return true
	}, slices.Sorted(slices.Values(changed))
}

func (c *change) targetColumn(target *pg.ResTarget) (i int) {
	c.at(target.Location, func() { i = ColumnOf(c.target.table.Table, target.Name) })
	if len(target.Indirection) > 0 {
		fail.Unsupported("assigning to a part of a column")
	}
	return i
}

// assigned compiles the value for a column, which may be DEFAULT or a part of a row.
func (c *change) assigned(n *pg.Node, i int) *expr {
	if multi := n.GetMultiAssignRef(); multi != nil {
		requireWidth := func(values int) {
			if values != int(multi.Ncolumns) {
				fail.With(parse.SyntaxError, "number of columns does not match number of values")
			}
		}
		if link := multi.Source.GetSubLink(); link.GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK {
			if multi.Colno == 1 {
				q := c.subquery(link.Subselect.GetSelectStmt(), c.scope, queryOptions{})
				requireWidth(len(q.columns))
				c.subqueryRow = c.onlyRow(q)
			}
			return c.store(c.subqueryRow[multi.Colno-1], i)
		}
		row := c.expandRecords(multi.Source.GetRowExpr().GetArgs())
		if !slices.Equal(row, multi.Source.GetRowExpr().GetArgs()) {
			c.RequireFinalized("* in the row of a SET")
		}
		requireWidth(len(row))
		n = row[multi.Colno-1]
	}
	if n.GetSetToDefault() != nil {
		return c.columnDefault(i)
	}
	return c.store(c.expr(n, c.scope), i)
}

func (c *change) columnDefault(i int) *expr { return c.defaultOf(c.target.table.Table, i) }

const generatedAlways = "428C9"

// store casts a value for a column.
func (c *change) store(e *expr, i int) *expr {
	def := &c.target.table.Columns[i]
	switch {
	case def.Identity != "" && c.override == pg.OverridingKind_OVERRIDING_USER_VALUE:
		return c.columnDefault(i)
	case def.Generated != "":
		fail.With(generatedAlways, "column %q is a generated column, and can only be given DEFAULT", def.Name)
	case def.Identity == catalog.IdentityAlways && c.override != pg.OverridingKind_OVERRIDING_SYSTEM_VALUE:
		fail.With(generatedAlways, "column %q is an identity column defined as GENERATED ALWAYS; give it DEFAULT, or insert with OVERRIDING SYSTEM VALUE", def.Name)
	case e.typ == def.Type:
		return e
	}
	return c.coerce(e, def.Type, builtin.Assignment, fmt.Sprintf("column %q", def.Name))
}
