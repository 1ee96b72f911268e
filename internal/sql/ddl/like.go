package ddl

import (
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
)

// likeOption is a bit of the parser's TableLikeClause.Options. Those for compression, statistics and storage have nothing to copy here.
type likeOption uint32

const (
	likeComments    likeOption = 1 << 0
	likeConstraints likeOption = 1 << 2
	likeDefaults    likeOption = 1 << 3
	likeGenerated   likeOption = 1 << 4
	likeIdentity    likeOption = 1 << 5
	likeIndexes     likeOption = 1 << 6
)

// likeness is a LIKE clause of a new table.
type likeness struct {
	// model is a copy of the table that it names, or has only the columns of a view.
	model   *catalog.Table
	options likeOption
	// first is the new table's ordinal for the model's first column.
	first int
}

func (l likeness) includes(option likeOption) bool { return l.options&option != 0 }

// text returns a text of the model's if an option includes it, and otherwise none.
func (l likeness) text(option likeOption, text string) string {
	if !l.includes(option) {
		return ""
	}
	return text
}

// modelNamed looks in the catalog as it was, where the new table cannot hide a model of its own name.
func (c *Change) modelNamed(name *pg.RangeVar) *catalog.Table {
	in, _ := c.before.Locate(name)
	before := c.before.Catalog
	o, found := before.Relation(in, name.Relname)
	switch {
	case !found:
		c.before.Table(name) // which says why not
	case !o.HasColumns():
		fail.With(wrongKind, "relation %q is invalid in LIKE clause", o.Name)
	case !before.AllowsOn(c.run.Role, catalog.Select, o) || c.run.Revoked(catalog.Select, o):
		fail.With(plan.InsufficientPrivilege, "permission denied for %s", o)
	case c.run.Vet != nil:
		c.run.Vet(o)
	}
	if t := before.TableByOID(o.OID); t != nil {
		c.payForTable(t)
		return catalog.Clone(t)
	}
	return &catalog.Table{Columns: before.ColumnsOf(o.OID)}
}

// addColumnsLike gives a new table its model's columns. The rest waits for finishLike, after the table's own constraints.
func (c *Change) addColumnsLike(t *catalog.Table, n *pg.TableLikeClause) likeness {
	l := likeness{c.modelNamed(n.Relation), likeOption(n.Options), len(t.Columns)}
	for i, column := range l.model.Columns {
		c.requireUsage(column.Declared())
		appendColumn(t, catalog.Column{
			Name: column.Name, Type: column.Type, Domain: column.Domain, Collation: column.Collation, NotNull: column.NotNull, Comment: l.text(likeComments, column.Comment),
			Default: c.copiedExpr(l, l.text(likeDefaults, column.Default)), Generated: c.copiedExpr(l, l.text(likeGenerated, column.Generated)),
		})
		if column.Identity != "" && l.includes(likeIdentity) {
			options := optionsOfSequence(c.Catalog.IdentitySequence(l.model, i))
			c.makeIdentity(t, l.first+i, &pg.Constraint{GeneratedWhen: string(column.Identity), Options: options})
		}
	}
	return l
}

// copiedExpr checks that the new table may have an expression of its model's. A stored text names columns without
// their table, so it needs no change, unless it takes the whole row.
func (c *Change) copiedExpr(l likeness, text string) string {
	if text == "" {
		return ""
	}
	if c.before.IndexTakesWholeRow(exec.NewTable(l.model), &catalog.Index{Columns: []catalog.IndexColumn{{Expr: text}}}) {
		fail.Unsupported("copying an expression that takes the whole row of table %q", l.model.Name)
	}
	return c.usable(text, c.before.Uses(plan.Stored{Table: l.model.OID}, text, c.run.Interrupt))
}

func optionsOfSequence(s *catalog.Sequence) []*pg.Node {
	number := func(name string, n int64) *pg.Node {
		return pg.MakeSimpleDefElemNode(name, &pg.Node{Node: &pg.Node_Float{Float: &pg.Float{Fval: strconv.FormatInt(n, 10)}}}, -1)
	}
	return []*pg.Node{
		number("start", s.Start), number("increment", s.Increment), number("minvalue", s.Min), number("maxvalue", s.Max), number("cache", s.Cache),
		pg.MakeSimpleDefElemNode("cycle", &pg.Node{Node: &pg.Node_Boolean{Boolean: &pg.Boolean{Boolval: s.Cycle}}}, -1),
	}
}

func (c *Change) finishLike(t *catalog.Table, l likeness) {
	if l.includes(likeConstraints) {
		for check := range paced(c, l.model.Checks) {
			requireNoConstraint(t, check.Name)
			oid := c.Catalog.NewOID()
			t.Checks = append(t.Checks, catalog.Check{OID: oid, Name: check.Name, Expr: c.copiedExpr(l, check.Expr)})
			c.copyComment(t, oid, l, check.OID)
		}
		sortChecks(t)
	}
	if !l.includes(likeIndexes) {
		return
	}
	if len(l.model.Key) > 0 {
		key := &pg.Constraint{Contype: pg.ConstrType_CONSTR_PRIMARY}
		for _, i := range l.model.Key {
			key.Keys = append(key.Keys, pg.MakeStrNode(l.model.Columns[i].Name))
		}
		c.addConstraint(t, key)
		c.copyComment(t, t.KeyOID, l, l.model.KeyOID)
	}
	for index := range paced(c, l.model.Indexes) {
		if index.Exists() {
			c.copyIndex(t, l, index)
		}
	}
}

// copyIndex makes an index of the model, which is a copy already, into one of the new table.
func (c *Change) copyIndex(t *catalog.Table, l likeness, index *catalog.Index) {
	var names []string
	for i := range index.Columns {
		if column := &index.Columns[i]; column.Expr == "" {
			column.Ordinal += l.first
			names = append(names, t.Columns[column.Ordinal].Name)
		} else {
			names = append(names, indexedName(fail.Must(parse.Expr(c.copiedExpr(l, column.Expr)))))
		}
	}
	for i := range index.Include {
		index.Include[i] += l.first
		names = append(names, t.Columns[index.Include[i]].Name)
	}
	original, suffix := index.OID, "idx"
	if index.Constraint {
		suffix = "key"
	}
	index.Name, index.Where, index.Sparse, index.Stale, index.Inherits = "", c.copiedExpr(l, index.Where), false, false, 0
	c.addIndex(t, index, suffix, names)
	c.copyComment(t, index.OID, l, original)
}

func (c *Change) copyComment(t *catalog.Table, part uint32, l likeness, original uint32) {
	if text := l.text(likeComments, l.model.Comments[original]); text != "" {
		c.commentOnPart(t, part, text)
	}
}
