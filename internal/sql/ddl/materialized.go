package ddl

import (
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
)

// A materialized view is a table that remembers a query, and that only REFRESH writes.

func (c *Change) createMaterialized(n *pg.CreateTableAsStmt) string {
	const tag = "CREATE MATERIALIZED VIEW"
	c.requireUsageIn(n.Query)
	v := c.before.DefineView(c.run.Env, n.Query)
	t := c.newTable(n.Into.Rel, n.IfNotExists)
	if t == nil {
		return tag
	}
	if len(n.Into.ColNames) > len(v.Columns) {
		fail.With(parse.SyntaxError, "too many column names were specified")
	}
	for i, name := range parse.Names(n.Into.ColNames) {
		v.Columns[i].Name = name
	}
	for _, column := range v.Columns {
		appendColumn(t, column)
	}
	if t.Temporary() || c.usesTemporary(v) {
		fail.Unsupported("a materialized view that is temporary, or of a temporary table,")
	}
	t.Materialized = &catalog.View{Query: v.Query, Uses: v.Uses}
	if t.Unpopulated = n.Into.SkipData; t.Unpopulated {
		return tag
	}
	return "SELECT " + strconv.FormatInt(c.after().Populate(c.run, t), 10)
}

// refresh replaces all the rows. Readers go on seeing their snapshots, so CONCURRENTLY changes nothing.
func (c *Change) refresh(n *pg.RefreshMatViewStmt) string {
	t := c.table(n.Relation)
	if t.Materialized == nil {
		fail.Unsupported("REFRESH of %q, which is not a materialized view,", t.Name)
	}
	c.empty(t, false)
	if t.Unpopulated = n.SkipData; !t.Unpopulated {
		c.after().Populate(c.run, t)
	}
	return "REFRESH MATERIALIZED VIEW"
}

// requirePlain refuses to change a materialized view as if it were a table.
func requirePlain(t *catalog.Table) {
	if t.Materialized != nil {
		fail.With(wrongKind, "%q is a materialized view, and not a table", t.Name)
	}
}

const materializedKind = "materialized view"

// kindOf returns what SQL calls a relation.
func (c *Change) kindOf(o catalog.Object) string {
	if t := c.Catalog.TableByOID(o.OID); t != nil && t.Materialized != nil {
		return materializedKind
	}
	return o.Kind
}

// storedQuery is the query of a view of either kind.
type storedQuery struct {
	dependent
	*catalog.View
	database uint32
}

func (c *Change) storedQueries() (all []storedQuery) {
	for _, v := range c.Catalog.Views {
		all = append(all, storedQuery{dependent{"view " + v.Name, func() { c.dropView(v) }}, v, v.Database})
	}
	for _, t := range c.Catalog.Tables {
		if t.Materialized != nil {
			all = append(all, storedQuery{dependent{materializedKind + " " + t.Name, func() { c.dropTable(t) }}, t.Materialized, t.Database})
		}
	}
	return all
}
