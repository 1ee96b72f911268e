package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/option"
	"tidewater/internal/sql/parse"
)

const invalidTableDefinition = "42P16"

func (c *Change) createView(n *pg.ViewStmt) string {
	if n.WithCheckOption != pg.ViewCheckOption_NO_CHECK_OPTION {
		fail.Unsupported("WITH CHECK OPTION")
	}
	v := c.defineView(n.Query, n.View.Relname, n.Aliases, false)
	v.Namespace, v.Name, v.Owner = c.namespaceFor(n.View), n.View.Relname, c.run.User
	applyViewOptions(v, n.Options, true)
	if !v.Temporary() && c.usesTemporary(v) {
		fail.Unsupported("a view of a temporary table, without TEMPORARY,")
	}

	o, exists := c.Catalog.Relation(v.Namespace, v.Name)
	if !n.Replace || !exists {
		c.claim(v.Namespace, v.Name, false)
		v.OID = c.Catalog.NewOID()
		c.Catalog.Views = append(c.Catalog.Views, v)
		c.Catalog.GrantDefaults(v.Object())
		return "CREATE VIEW"
	}
	old := c.Catalog.View(v.Namespace, v.Name)
	if old == nil {
		fail.With(wrongKind, "%q is not a view", v.Name)
	}
	c.requireOwner(old.Object())
	same := func(a, b catalog.Column) bool {
		return a.Name == b.Name && a.Type == b.Type && a.Collation == b.Collation
	}
	if len(v.Columns) < len(old.Columns) || !slices.EqualFunc(old.Columns, v.Columns[:len(old.Columns)], same) {
		fail.With(invalidTableDefinition, "cannot drop, rename or change the data type of a view's columns")
	}
	old.Query, old.Uses, old.SecurityInvoker, old.SecurityBarrier = v.Query, v.Uses, v.SecurityInvoker, v.SecurityBarrier
	if len(v.Columns) > len(old.Columns) {
		c.followColumns(o, func() { old.Columns = v.Columns })
	}
	old.Columns = v.Columns
	return "CREATE VIEW"
}

// defineView returns the query and the columns of a view of either kind.
func (c *Change) defineView(query *pg.Node, name string, aliases []*pg.Node, materialized bool) *catalog.View {
	v := c.before.DefineView(c.run.Env, query, materialized, c.run.Interrupt)
	c.usable(v.Query, v.Uses)
	if len(aliases) > len(v.Columns) {
		fail.With(parse.SyntaxError, "the view specifies more column names than columns")
	}
	for i, name := range parse.Names(aliases) {
		v.Columns[i].Name = name
	}
	distinct := &catalog.Table{Name: name}
	for _, column := range v.Columns {
		c.requireUsage(column.Type)
		appendColumn(distinct, column)
	}
	return v
}

func (c *Change) usesTemporary(v *catalog.View) bool {
	for o := range c.Catalog.Objects() {
		if o.In != nil && o.In.Temporary() && v.Use(o.OID) != nil {
			return true
		}
	}
	return false
}

var viewOptions = option.Set{"security_invoker": option.Bool, "security_barrier": option.Bool, "check_option": option.String}

// applyViewOptions sets some options, or resets them.
func applyViewOptions(v *catalog.View, options []*pg.Node, set bool) {
	for name, value := range viewOptions.Read(options, invalidValue) {
		switch on := set && value == "on"; {
		case name == "security_invoker":
			v.SecurityInvoker = on
		case name == "security_barrier":
			v.SecurityBarrier = on
		case set:
			fail.Unsupported("WITH CHECK OPTION")
		}
	}
}

func (c *Change) dropView(v *catalog.View) {
	c.Catalog.Views, c.gone = without(c.Catalog.Views, v), append(c.gone, v.Name)
}

// asDependent takes one of the catalog's Queries.
func (c *Change) asDependent(o catalog.Object, v *catalog.View) dependent {
	if o.Kind == catalog.MaterializedKind {
		return dependent{o.String(), func() {
			if t := c.Catalog.TableByOID(o.OID); t != nil {
				c.dropTable(t)
			}
		}}
	}
	return dependent{o.String(), func() { c.dropView(v) }}
}

// viewsOf returns the views that name a column of a table.
func (c *Change) viewsOf(t *catalog.Table, ordinal int) (all []dependent) {
	for o, v := range c.Catalog.Queries() {
		if use := v.Use(t.OID); use != nil && slices.Contains(use.Columns, ordinal) {
			all = append(all, c.asDependent(o, v))
		}
	}
	return all
}
