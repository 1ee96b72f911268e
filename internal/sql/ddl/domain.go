package ddl

import (
	"cmp"
	"slices"
	"strings"

	"tidewater/internal/sql/types"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
)

func (c *Change) createDomain(n *pg.CreateDomainStmt) string {
	c.requireFormat11("a domain")
	e, base := c.newType(parse.Names(n.Domainname)), c.declaredColumn("", n.TypeName, n.CollClause)
	if fail.Try(func() { requireStorable(base) }) != nil {
		fail.With("42804", "%s is not a valid base type for a domain", base.Type)
	}
	c.requireStorableRows(&catalog.Table{Columns: []catalog.Column{base}})
	if e.Base = &base; base.Domain != 0 {
		base.Default = c.Catalog.EnumByOID(base.Domain).Base.Default
	}
	given := map[pg.ConstrType]bool{}
	for node := range paced(c, n.Constraints) {
		k := node.GetConstraint()
		switch k.Contype {
		case pg.ConstrType_CONSTR_DEFAULT:
			if given[k.Contype] {
				fail.With(parse.SyntaxError, "multiple default expressions")
			}
			c.setDomainDefault(e, k.RawExpr)
		case pg.ConstrType_CONSTR_NOTNULL:
			base.NotNull = true
		case pg.ConstrType_CONSTR_NULL:
		default:
			c.addDomainCheck(e, k)
		}
		given[k.Contype] = true
	}
	if base.NotNull && given[pg.ConstrType_CONSTR_NULL] {
		fail.With(parse.SyntaxError, "conflicting NULL/NOT NULL constraints")
	}
	return "CREATE DOMAIN"
}

func (c *Change) setDomainDefault(e *catalog.Enum, expr *pg.Node) {
	e.Base.Default = c.bindDefault(e.Base.Type, expr)
	plan.NewUnit(c.before).Default(e.Base.Default, e.Base.Type, e.Name)
}

func checkText(e *catalog.Enum) plan.Stored { return plan.Stored{Value: e.Base.Type, Type: types.Bool} }

func domainCheckNamed(e *catalog.Enum, name string) int {
	return slices.IndexFunc(e.Checks, func(k catalog.Check) bool { return k.Name == name })
}

func requireDomainCheck(e *catalog.Enum, name string) int {
	i := domainCheckNamed(e, name)
	if i < 0 {
		fail.With(undefinedObject, "constraint %q of domain %q does not exist", name, e.Name)
	}
	return i
}

// nameDomainCheck gives one of a domain's constraints a name, and puts them in the order in which they are tested.
func nameDomainCheck(e *catalog.Enum, i int, name string) {
	if domainCheckNamed(e, name) >= 0 {
		fail.With(duplicateObject, "constraint %q for domain %q already exists", name, e.Name)
	}
	e.Checks[i].Name = name
	slices.SortFunc(e.Checks, func(a, b catalog.Check) int { return strings.Compare(a.Name, b.Name) })
}

func (c *Change) addDomainCheck(e *catalog.Enum, k *pg.Constraint) {
	switch {
	case isAttribute(k.Contype) || k.Deferrable:
		fail.Unsupported("specifying constraint deferrability for a domain")
	case k.Contype != pg.ConstrType_CONSTR_CHECK:
		fail.With(parse.SyntaxError, "a domain can have only CHECK and NOT NULL constraints")
	case k.IsNoInherit:
		fail.With(invalidObject, "check constraints for domains cannot be marked NO INHERIT")
	}
	text := c.usable(c.before.Define(c.run.Env, checkText(e), k.RawExpr, c.run.Interrupt))
	name := cmp.Or(k.Conname, c.freeName(func(name string) bool { return domainCheckNamed(e, name) >= 0 }, "check", e.Name))
	e.Checks = append(e.Checks, catalog.Check{OID: c.Catalog.NewOID(), Expr: text, NotValid: k.SkipValidation})
	nameDomainCheck(e, len(e.Checks)-1, name)
}

func (c *Change) alterDomain(n *pg.AlterDomainStmt) string {
	e := c.ownType(pg.ObjectType_OBJECT_DOMAIN, n.TypeName)
	switch n.Subtype {
	case "T":
		c.setDomainDefault(e, n.Def)
	case "N":
		e.Base.NotNull = false
	case "O":
		e.Base.NotNull = true
		c.validateDomain(e, "")
	case "C":
		k := n.Def.GetConstraint()
		if c.addDomainCheck(e, k); !k.SkipValidation {
			c.validateDomain(e, slices.MaxFunc(e.Checks, func(a, b catalog.Check) int { return cmp.Compare(a.OID, b.OID) }).Name)
		}
	case "V":
		e.Checks[requireDomainCheck(e, n.Name)].NotValid = false
		c.validateDomain(e, n.Name)
	case "X":
		if n.MissingOk && domainCheckNamed(e, n.Name) < 0 {
			c.skip("00000", "constraint %q of domain %q does not exist", n.Name, e.Name)
			break
		}
		i := requireDomainCheck(e, n.Name)
		e.Checks = slices.Delete(e.Checks, i, i+1)
	}
	return "ALTER DOMAIN"
}

// validateDomain tests all stored values of a domain against one of its checks, or against its NOT NULL if the name is empty.
func (c *Change) validateDomain(e *catalog.Enum, name string) {
	// The rows are tested in a catalog in which the domain has nothing else, and its descendants nothing at all.
	only := catalog.Clone(c.Catalog)
	for _, other := range only.Enums {
		if other.Base != nil {
			other.Base.NotNull = other.OID == e.OID && name == ""
			other.Checks = slices.DeleteFunc(other.Checks, func(k catalog.Check) bool { return other.OID != e.OID || k.Name != name })
		}
	}
	schema := c.before.Editing(only)
	for t := range paced(c, only.Tables) {
		tested, uses := catalog.Clone(t), false
		tested.Checks = nil
		for i := range tested.Columns {
			column := &tested.Columns[i]
			uses, column.NotNull = uses || column.Domain != 0 && only.Holds(column, e.OID), false
		}
		if uses && t.Partitioning == nil {
			c.run.Altered[t.ID] = true
			schema.ValidateChecks(c.run, tested, false)
		}
	}
}

func (c *Change) renameDomainCheck(n *pg.RenameStmt) string {
	e := c.ownType(pg.ObjectType_OBJECT_DOMAIN, n.Object.GetList().Items)
	nameDomainCheck(e, requireDomainCheck(e, n.Subname), n.Newname)
	return "ALTER DOMAIN"
}

func (c *Change) textsOfDomain(e *catalog.Enum) (all []storedText) {
	if e.Base.Default != "" {
		self := dependent{"type " + e.Name, func() { c.dropEnum(e) }}
		all = append(all, storedText{dependent: self, Stored: plan.Stored{Type: e.Base.Type}, text: &e.Base.Default, of: e.Object()})
	}
	for i, check := range e.Checks {
		self := dependent{"constraint " + check.Name, func() { e.Checks = slices.Delete(e.Checks, i, i+1) }}
		all = append(all, storedText{dependent: self, Stored: checkText(e), text: &e.Checks[i].Expr, of: e.Object(), madeAs: check.OID})
	}
	return all
}
