package ddl

import (
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
)

// A materialized view is a table that remembers a query, and that only REFRESH writes.

func (c *Change) createMaterialized(n *pg.CreateTableAsStmt) string {
	const tag = "CREATE MATERIALIZED VIEW"
	checkTableStorage(n.Into.AccessMethod, n.Into.TableSpaceName, n.Into.Options)
	if n.IfNotExists && !c.claim(c.namespaceFor(n.Into.Rel), n.Into.Rel.Relname, true) {
		c.before.DefineView(c.run.Env, n.Query, c.run.Interrupt) // The query must still make sense.
		return tag
	}
	v := c.defineView(n.Query, n.Into.Rel.Relname, n.Into.ColNames)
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
	c.empty(t, false)
	if t.Unpopulated = n.SkipData; !t.Unpopulated {
		c.populate(t)
	}
	return tag
}

// populate fills an empty view, and returns the number of rows.
func (c *Change) populate(t *catalog.Table) (count int64) {
	c.outside(func() {
		u := plan.NewUnit(c.tx.Schema())
		if resources := c.run.Tx.Resources(); resources != nil {
			u.Statistics = &plan.Statistics{Run: c.run, From: resources}
		}
		var fill exec.Step
		u.Interruptibly(c.run.Interrupt, func() {
			fill = u.Populate(t).Bind(func(*exec.Frame) bool { return true })
		})
		f := c.run.Push(&u.Layout)
		defer plan.HostOf(f).Enter(u)()
		fill(f)
		count = f.Count
		c.run.Pop()
	})
	return count
}

// requirePlain refuses to treat a materialized view as a table.
func requirePlain(t *catalog.Table) *catalog.Table {
	if t.Materialized != nil {
		fail.With(wrongKind, "%q is a materialized view, and not a table", t.Name)
	}
	return t
}
