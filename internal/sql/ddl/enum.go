package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

const (
	duplicateObject pgerr.Code = "42710"
	// A rank grows by a byte for each label that is put before the one added last.
	maxRank = 256
)

func (c *Change) createEnum(n *pg.CreateEnumStmt) string {
	parts := parse.Names(n.TypeName)
	e := &catalog.Enum{Namespace: c.namespaceForName(parts), Name: parts[len(parts)-1], Owner: c.run.User}
	c.claimType(e.Namespace, e.Name)
	e.OID = c.Catalog.NewEnumOID()
	for name := range paced(c, parse.Names(n.Vals)) {
		if e.Label(name) >= 0 {
			fail.With(pgerr.UniqueViolation, "enum label %q is given twice", name)
		}
		c.insertLabel(e, len(e.Labels), name)
	}
	c.Catalog.Enums = append(c.Catalog.Enums, e)
	c.Catalog.GrantDefaults(e.Object())
	return "CREATE TYPE"
}

// claimType also refuses a table's or a view's name, which in PostgreSQL is that of a type too.
func (c *Change) claimType(in catalog.Namespace, name string) {
	if c.Catalog.Enum(in, name) != nil || c.Catalog.Table(in, name) != nil || c.Catalog.View(in, name) != nil {
		fail.With(duplicateObject, "type %q already exists", name)
	}
}

func requireShortLabel(name string) {
	if len(name) > maxName {
		fail.With("42602", "invalid enum label %q: labels must be %d bytes or less", name, maxName)
	}
}

// insertLabel changes no other label's rank, and so no row.
func (c *Change) insertLabel(e *catalog.Enum, at int, name string) {
	requireShortLabel(name)
	var low, high string
	if at > 0 {
		low = e.Labels[at-1].Rank
	}
	if at < len(e.Labels) {
		high = e.Labels[at].Rank
	}
	rank := types.RankBetween(low, high)
	if len(rank) > maxRank {
		fail.With(pgerr.LimitExceeded, "enum %s has no room for another label at that place", e.Name)
	}
	e.Labels = slices.Insert(e.Labels, at, catalog.Label{OID: c.Catalog.NewOID(), Name: name, Rank: rank})
}

// enum returns the enum that a name means, or an error if there is none.
func (c *Change) enum(name []*pg.Node) (*catalog.Enum, *pgerr.Error) {
	parts := parse.Names(name)
	last := parts[len(parts)-1]
	for _, in := range c.before.Path(c.before.Qualifier(parts)) {
		if e := c.Catalog.Enum(in, last); e != nil {
			return e, nil
		}
	}
	return nil, pgerr.New(undefinedObject, "type %q does not exist", last)
}

func (c *Change) ownEnum(name []*pg.Node) *catalog.Enum {
	e, err := c.enum(name)
	if err != nil {
		fail.Raise(err)
	}
	c.requireOwner(e.Object())
	return e
}

func labelOf(e *catalog.Enum, name string) int {
	i := e.Label(name)
	if i < 0 {
		fail.With(invalidValue, "%q is not an existing enum label", name)
	}
	return i
}

// enumClauses goes by a statement's words, since its tree does not tell an empty label from none.
func enumClauses(text string) (renames, hasNeighbour bool) {
	lexer, previous := parse.Lexer{Text: text}, parse.Token{}
	for t := lexer.Next(); t.Kind != parse.End; previous, t = t, lexer.Next() {
		renames = renames || previous.Is("rename") && t.Is("value")
		hasNeighbour = hasNeighbour || previous.Kind == parse.String && (t.Is("before") || t.Is("after"))
	}
	return renames, hasNeighbour
}

func (c *Change) alterEnum(n *pg.AlterEnumStmt, text string) string {
	renames, hasNeighbour := enumClauses(text)
	e := c.ownEnum(n.TypeName)
	switch taken := e.Label(n.NewVal) >= 0; {
	case taken && n.SkipIfNewValExists:
		c.skip(duplicateObject, "enum label %q already exists", n.NewVal)
	case taken:
		fail.With(duplicateObject, "enum label %q already exists", n.NewVal)
	case renames:
		c.renameLabel(e, labelOf(e, n.OldVal), n.NewVal)
	case n.NewValNeighbor == "" && !hasNeighbour:
		c.insertLabel(e, len(e.Labels), n.NewVal)
	case n.NewValIsAfter:
		c.insertLabel(e, labelOf(e, n.NewValNeighbor)+1, n.NewVal)
	default:
		c.insertLabel(e, labelOf(e, n.NewValNeighbor), n.NewVal)
	}
	return "ALTER TYPE"
}

// renameLabel rewrites the tables that have the type, since each value holds its label.
func (c *Change) renameLabel(e *catalog.Enum, i int, name string) {
	requireShortLabel(name)
	old := e.Labels[i].Name
	e.Labels[i].Name = name
	c.relabelBounds(e, e.Labels[i])
	c.followLabel(old)
	// The functions of an index are compiled in the stored catalog, and must give the new label.
	c.outside(func() {})
	for t := range paced(c, c.Catalog.Tables) {
		if t.Database != e.Database || !c.holdsLabels(t, e) {
			continue
		}
		c.requireNothingDeferred(t, "ALTER TABLE")
		c.cancelSuccessor(t)
		c.rewriteIncidentally(catalog.Clone(t), t)
	}
}

// followLabel is followRenaming for a label, any of whose characters may follow a backslash in an array's literal.
func (c *Change) followLabel(old string) {
	c.requalify(c.before, slices.DeleteFunc(c.textsIn(c.before.Database.OID), func(s storedText) bool {
		c.run.Spend(len(*s.text))
		return !strings.Contains(*s.text, `\`) && !mayMention(*s.text, old)
	}))
}

// holdsLabels reports whether a table has a column of an enum, or an index that computes with one.
func (c *Change) holdsLabels(t *catalog.Table, e *catalog.Enum) bool {
	ofEnum := func(typ types.Type) bool { return typ.HasEnum() && typ.OID&^1 == e.OID }
	if slices.ContainsFunc(t.Columns, func(column catalog.Column) bool { return ofEnum(column.Type) }) {
		return true
	}
	givesLabel := func(use catalog.Dependency) bool {
		f := catalog.Find(c.Catalog.Functions, func(f *catalog.Function) bool { return f.OID == use.OID })
		return use.OID == e.OID || f != nil && slices.ContainsFunc(f.Results, func(p catalog.Param) bool { return ofEnum(p.Type) })
	}
	for s := range paced(c, c.textsOf(t)) {
		if t.IndexByOID(s.madeAs) != nil && c.whyBroken(c.before, s) == nil && slices.ContainsFunc(c.before.Uses(s.Stored, *s.text, c.run.Interrupt), givesLabel) {
			return true
		}
	}
	return false
}

// moveEnum gives an enum another schema or name.
func (c *Change) moveEnum(e *catalog.Enum, to catalog.Namespace, name string) string {
	if old := e.Name; to != e.Namespace || name != old {
		c.claimType(to, name)
		e.Namespace, e.Name = to, name
		c.followRenaming(old)
	}
	return "ALTER TYPE"
}

func (c *Change) dropEnum(e *catalog.Enum) {
	c.Catalog.Enums, c.gone = without(c.Catalog.Enums, e), append(c.gone, e.Name)
}

// dropType returns an error only if there is no such type.
func (c *Change) dropType(name *pg.TypeName) *pgerr.Error {
	e, err := c.enum(name.Names)
	if err == nil {
		c.requireDrop(e.Object())
		c.dropEnum(e)
	}
	return err
}
