package ddl

import (
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
)

// The bits of TableLikeClause.Options that say something here.
const (
	likeComments    = 1 << 0
	likeConstraints = 1 << 2
	likeDefaults    = 1 << 3
	likeGenerated   = 1 << 4
	likeIdentity    = 1 << 5
	likeIndexes     = 1 << 6
)

// addLike gives a new table the columns of a table or a view, and whatever else the clause includes.
func (c *Change) addLike(t *catalog.Table, n *pg.TableLikeClause) {
	o, _ := c.relation(n.Relation, anyKind, false)
	if o.Kind != "table" && o.Kind != "view" {
		fail.With(wrongKind, "relation %q is invalid in LIKE clause", o.Name)
	}
	c.run.RequireAny(o, catalog.Select)
	includes := func(option uint32) bool { return n.Options&option != 0 }
	source, first := c.Catalog.TableByOID(o.OID), len(t.Columns)
	for i, column := range c.Catalog.ColumnsOf(o.OID) {
		copied := catalog.Column{Name: column.Name, Type: column.Type, Collate: column.Collate, NotNull: column.NotNull}
		if includes(likeDefaults) {
			copied.Default = column.Default
		}
		if includes(likeGenerated) {
			copied.Generated = column.Generated
		}
		if includes(likeComments) {
			copied.Comment = column.Comment
		}
		appendColumn(t, copied)
		if includes(likeIdentity) && column.Identity != "" {
			c.copyIdentity(t, first+i, column.Identity, c.Catalog.IdentitySequence(source, i))
		}
	}
	if source == nil {
		return
	}
	source = catalog.Clone(source)
	if includes(likeConstraints) {
		for _, check := range source.Checks {
			t.Checks = append(t.Checks, catalog.Check{OID: c.Catalog.NewOID(), Name: c.constraintName(t, check.Name, ""), Expr: check.Expr})
		}
		sortChecks(t)
	}
	if includes(likeIndexes) {
		c.copyIndexes(t, source, first)
	}
}

func (c *Change) copyIdentity(t *catalog.Table, ordinal int, identity catalog.Identity, from *catalog.Sequence) {
	option := func(name string, n int64) *pg.Node {
		return pg.MakeSimpleDefElemNode(name, &pg.Node{Node: &pg.Node_Float{Float: &pg.Float{Fval: strconv.FormatInt(n, 10)}}}, -1)
	}
	cycle := pg.MakeSimpleDefElemNode("cycle", &pg.Node{Node: &pg.Node_Boolean{Boolean: &pg.Boolean{Boolval: from.Cycle}}}, -1)
	c.makeIdentity(t, ordinal, &pg.Constraint{GeneratedWhen: string(identity), Options: []*pg.Node{
		option("start", from.Start), option("increment", from.Increment), option("minvalue", from.Min), option("maxvalue", from.Max), cycle,
	}})
}

// copyIndexes takes over those of source, whose columns t has from the ordinal first on.
func (c *Change) copyIndexes(t, source *catalog.Table, first int) {
	if len(source.Key) > 0 {
		key := &pg.Constraint{Contype: pg.ConstrType_CONSTR_PRIMARY}
		for _, i := range source.Key {
			key.Keys = append(key.Keys, pg.MakeStrNode(source.Columns[i].Name))
		}
		c.addConstraint(t, key)
	}
	for _, index := range slices.DeleteFunc(source.Indexes, func(x *catalog.Index) bool { return !x.Exists() }) {
		var names []string
		for i, column := range index.Columns {
			index.Columns[i].Ordinal += first
			if column.Expr == "" {
				names = append(names, source.Columns[column.Ordinal].Name)
			} else {
				names = append(names, plan.ExpressionName(column.Expr))
			}
		}
		for i := range index.Include {
			index.Include[i] += first
		}
		suffix := "idx"
		if index.Name, index.Sparse = "", false; index.Constraint {
			suffix = "key"
		}
		c.addIndex(t, index, suffix, names)
	}
}
