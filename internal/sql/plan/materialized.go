package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// useMaterialized refuses what a statement may not do with a materialized view.
func (u *Unit) useMaterialized(t *exec.Table, privilege string) {
	switch {
	case privilege != "SELECT":
		fail.With("42809", "cannot change or lock materialized view %q", t.Name)
	case t.Unpopulated: // This waits until the statement runs, so that a view of it can be defined.
		err := pgerr.New("55000", "materialized view %q has not been populated", t.Name)
		err.Hint, u.usersGuard.refusal = "Use the REFRESH MATERIALIZED VIEW command.", err
	}
}

// Refreshed returns the materialized view that a REFRESH names.
func (u *Unit) Refreshed(name *pg.RangeVar) *exec.Table {
	t := u.Find(name)
	if _, found := u.Locate(name); !found {
		u.Table(name) // which says so
	}
	if t == nil || t.Materialized == nil {
		fail.With(pgerr.NotSupported, "%q is not a materialized view", name.Relname)
	}
	return t
}

// Populate compiles the filling of a materialized view that has just been made or emptied.
func (u *Unit) Populate(t *catalog.Table) *Statement {
	n := &pg.RefreshMatViewStmt{Relation: RelationName([]string{t.Schema, t.Name})}
	u.populates = true
	return u.Compile(&parse.Statement{Node: &pg.Node{Node: &pg.Node_RefreshMatViewStmt{RefreshMatViewStmt: n}}})
}

// PopulatesQuietly reports whether the query of Populate neither writes nor locks. It follows CompileCalls.
func (u *Unit) PopulatesQuietly() bool { return !u.populationWrites() }

// requireDeclaredTypes keeps a query that has come to mean something else from storing rows that nothing could read.
func requireDeclaredTypes(t *exec.Table, outputs []*expr) {
	for i, e := range outputs {
		if column := t.Columns[i]; e.typ != types.Unknown && !e.typ.Is(column.Type) {
			fail.With("42804", "the query of materialized view %q now gives %s for its column %q of type %s; create the view again", t.Name, e.typ, column.Name, column.Type)
		}
	}
}

// refresh compiles the writes of a REFRESH.
func (c *change) refresh(n *pg.RefreshMatViewStmt) *query {
	t := c.Refreshed(n.Relation)
	if n.Concurrent { // This too waits, since a function may populate the view before it comes here.
		c.usersGuard.refusal = fail.Try(func() { requireConcurrent(t, n) })
	}
	c.Need(catalog.Select, t.Object())
	c.target, _ = c.tableItem(t, nil)
	newRow := c.NewSlots(t.Width())
	c.Writes = false
	var q *query
	view := &catalog.View{Namespace: t.Namespace, OID: t.OID, Name: t.Name, Owner: t.Owner, Query: t.Materialized.Query}
	asOwner := c.compileFor(t.Owner, func() {
		c.withinView(view, func(stmt *pg.SelectStmt) { q = c.query(stmt, nil, queryOptions{}) })
	})
	ofQuery, calls := Effects{Writes: c.Writes}, slices.Clip(c.calls)
	writes := func() bool { return withCalls(ofQuery, calls).Writes }
	c.populationWrites = writes
	c.Writes, c.Local, c.UsesTables, c.Refreshes = true, true, true, true

	requireDeclaredTypes(t, q.outputs())
	r := q.rel
	r.source, r.one = exec.Project(r.source, newRow, evalsOf(q.outputs())), false
	w := c.write(catalog.OnInsert, c.target.row, newRow, everyColumn(t, newRow)).Writer
	if n.Concurrent {
		r.source = w.Reconciling(&c.Layout, r.source, c.NewSlots(2))
	}
	insert := plainInsert(w)
	q = c.finish("Refresh", c.batched(r, false, w, everyColumn(t, newRow)), nil, insert, stepping(insert))
	fill := q.source(func(f *exec.Frame) bool {
		f.Count++
		return true
	})
	return c.utility(func(f *exec.Frame) bool {
		if !f.Catalog.Owns(f.Role, t.Owner) {
			fail.With(InsufficientPrivilege, "must be owner of %s", t.Object())
		}
		f.BeginRefresh(t.OID)
		asOwner(f, func() {
			if writes() {
				fill(f)
			} else {
				f.Copy(t.OID, func() { fill(f) })
			}
		})
		return true
	})
}

// requireConcurrent asks what PostgreSQL does, although no index is needed here.
func requireConcurrent(t *exec.Table, n *pg.RefreshMatViewStmt) {
	identifiesRows := func(index *catalog.Index) bool {
		return index.Unique && index.Exists() && index.Where == "" && !slices.ContainsFunc(index.Columns, func(c catalog.IndexColumn) bool { return c.Expr != "" })
	}
	switch {
	case t.Unpopulated:
		fail.With(pgerr.NotSupported, "CONCURRENTLY cannot be used when the materialized view is not populated")
	case n.SkipData:
		fail.With(parse.SyntaxError, "CONCURRENTLY and WITH NO DATA options cannot be used together")
	case !slices.ContainsFunc(t.Table.Indexes, identifiesRows):
		err := pgerr.New("55000", "cannot refresh materialized view %q concurrently", t.Schema+"."+t.Name)
		err.Hint = "Create a unique index with no WHERE clause on one or more columns of the materialized view."
		fail.Raise(err)
	}
}
