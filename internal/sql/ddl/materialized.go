package ddl

import (
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/txn"
)

// A materialized view is a table that remembers a query, and that only REFRESH writes.

func (c *Change) createMaterialized(n *pg.CreateTableAsStmt) string {
	const tag = "CREATE MATERIALIZED VIEW"
	checkTableStorage(n.Into.AccessMethod, n.Into.TableSpaceName, n.Into.Options)
	if n.IfNotExists && !c.claim(c.namespaceFor(n.Into.Rel), n.Into.Rel.Relname, true) {
		c.before.DefineView(c.run.Env, n.Query, true, c.run.Interrupt) // The query must still make sense.
		return tag
	}
	v := c.defineView(n.Query, n.Into.Rel.Relname, n.Into.ColNames, true)
	if n.Into.Rel.Relpersistence == "u" || c.namespaceFor(n.Into.Rel).Temporary() || c.usesTemporary(v) {
		fail.Unsupported("a materialized view that is unlogged or temporary, or uses anything temporary,")
	}
	t := c.newTable(n.Into.Rel, false)
	t.Columns, t.Materialized = v.Columns, &catalog.View{Query: v.Query, Uses: v.Uses}
	if t.Unpopulated = n.Into.SkipData; t.Unpopulated {
		return tag
	}
	return "SELECT " + strconv.FormatInt(c.populate(t), 10)
}

// refresh gives the view new ids, so that its old rows cost nothing to delete. CONCURRENTLY changes no definition, and is the planner's.
func (c *Change) refresh(n *pg.RefreshMatViewStmt) string {
	const tag = "REFRESH MATERIALIZED VIEW"
	t := c.owned(c.Catalog.TableByOID(plan.NewUnit(c.before).Refreshed(n.Relation).OID))
	c.requireNotInUse(t, tag)
	switch {
	case !t.Unpopulated || n.SkipData:
	case t.ID == c.Prefilled:
		t.Unpopulated = false
		return tag
	case c.Staging == UnlessSmall && compileFill(c.run, c.before, t).unit.PopulatesQuietly():
		c.Build = new(Build) // See Prefill.
		return tag
	}
	c.empty(t)
	if t.Unpopulated = n.SkipData; !t.Unpopulated {
		c.populate(t)
	}
	return tag
}

// populate fills an empty view, and returns the number of rows.
func (c *Change) populate(t *catalog.Table) (count int64) {
	c.outside(func() { count = compileFill(c.run, c.tx.Schema(), t).run(c.run) })
	return count
}

// Prefill gives a view its rows while it is unpopulated, so that no query sees them. It changes no definition, and so conflicts
// with no other view's REFRESH, of which pg_restore sends many at once. It returns what the REFRESH is to have as Prefilled.
func Prefill(run *exec.Run, schema *plan.Schema, n *pg.RefreshMatViewStmt) keys.Table {
	t := plan.NewUnit(schema).Refreshed(n.Relation).Table
	if !t.Unpopulated || !schema.Catalog.Owns(run.Role, t.Owner) {
		return 0
	}
	fill := compileFill(run, schema, t)
	// It has rows if another REFRESH has come this far.
	isEmpty := run.Scan(keys.Span{Table: t.ID}, txn.ScanOptions{Mode: txn.Guard, Expect: 1}, func(keys.Key, []byte) bool { return false })
	if !isEmpty || !fill.unit.PopulatesQuietly() {
		return 0
	}
	run.Tx.Rely(fill.unit.Checked())
	fill.run(run)
	return t.ID
}

// AbandonPrefill removes the rows of a REFRESH that has failed after Prefill.
func (c *Change) AbandonPrefill(id keys.Table) {
	if t := catalog.Find(c.Catalog.Tables, func(t *catalog.Table) bool { return t.ID == id }); t != nil && t.Unpopulated {
		c.empty(t)
	}
}

// viewFill inserts the rows of a view's query.
type viewFill struct {
	unit *plan.Unit
	step exec.Step
}

func compileFill(run *exec.Run, schema *plan.Schema, t *catalog.Table) (fill viewFill) {
	u := plan.NewUnit(schema)
	if resources := run.Tx.Resources(); resources != nil {
		u.Statistics = &plan.Statistics{Run: run, From: resources}
	}
	u.Interruptibly(run.Interrupt, func() {
		fill = viewFill{u, u.Populate(t).Bind(func(*exec.Frame) bool { return true })}
	})
	u.CompileCalls(run.Interrupt)
	return fill
}

func (v viewFill) run(run *exec.Run) (count int64) {
	f := run.Push(&v.unit.Layout)
	defer plan.HostOf(f).Enter(v.unit)()
	v.step(f)
	count = f.Count
	run.Pop()
	return count
}

// requirePlain refuses to treat a materialized view as a table.
func requirePlain(t *catalog.Table) *catalog.Table {
	if t.Materialized != nil {
		fail.With(wrongKind, "%q is a materialized view, and not a table", t.Name)
	}
	return t
}
