package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/collation"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// collateOf resolves the COLLATE clause of a definition, which may be empty.
func (c *Change) collateOf(name []*pg.Node, t types.Type) catalog.Collate {
	return plan.NewUnit(c.before).CollateNamed(&name, t)
}

// verifyCollations refuses the keys in which texts that differ could be equal, and not be found.
func verifyCollations(c *catalog.Catalog, t *catalog.Table) {
	// Rows are placed by the bytes of their primary key.
	if slices.ContainsFunc(t.Key, func(i int) bool { return t.Columns[i].Collate.Nondeterministic }) {
		fail.Unsupported("a nondeterministic collation in a primary key")
	}
	for _, key := range t.ForeignKeys {
		requireSameEquality(t, c.TableByOID(key.Parent), key)
	}
	for child, key := range c.References(t) {
		requireSameEquality(child, t, key)
	}
}

func requireSameEquality(child, parent *catalog.Table, key *catalog.ForeignKey) {
	if parent == nil || parent.KeyOID != key.ParentIndex && parent.IndexByOID(key.ParentIndex) == nil { // It is being dropped.
		return
	}
	if index := parent.IndexByOID(key.ParentIndex); index != nil && slices.ContainsFunc(index.Columns, hasOwnCollation) {
		fail.Unsupported("a foreign key to an index that has a COLLATE clause")
	}
	for i, ordinal := range key.Columns {
		own, other := child.Columns[ordinal].Collate.Rules, parent.Columns[key.ParentColumns[i]].Collate.Rules
		if own != other && (own.Nondeterministic || other.Nondeterministic) {
			fail.Unsupported("a foreign key between a nondeterministic collation and another")
		}
	}
}

func hasOwnCollation(column catalog.IndexColumn) bool { return column.Collate != nil }

func (c *Change) createCollation(n *pg.DefineStmt) string {
	parts := parse.Names(n.Defnames)
	def := &catalog.Collation{Namespace: c.namespaceForName(parts), Name: parts[len(parts)-1], Owner: c.run.User}
	c.configureCollation(def, n.Definition)
	if c.Catalog.Collation(def.Namespace, def.Name) != nil && n.IfNotExists {
		c.skip(duplicateObject, "collation %q already exists", def.Name)
		return "CREATE COLLATION"
	}
	c.claimCollation(def.Namespace, def.Name)
	def.OID = c.Catalog.NewOID()
	c.Catalog.Collations = append(c.Catalog.Collations, def)
	return "CREATE COLLATION"
}

func (c *Change) claimCollation(in catalog.Namespace, name string) {
	if c.Catalog.Collation(in, name) != nil {
		fail.With(duplicateObject, "collation %q already exists", name)
	}
}

// optionText returns the value of an option, which the parser may have taken for a number or a type's name.
func optionText(option *pg.DefElem) string {
	switch arg := option.Arg; {
	case arg == nil:
		return "true"
	case arg.GetTypeName() != nil:
		return strings.Join(parse.Names(arg.GetTypeName().Names), ".")
	case arg.GetInteger() != nil:
		return types.Format(types.Int4, types.NewInt(int64(arg.GetInteger().Ival)), nil)
	}
	return option.Arg.GetString_().GetSval()
}

func (c *Change) configureCollation(def *catalog.Collation, options []*pg.Node) {
	given := map[string]string{}
	for _, n := range options {
		option := n.GetDefElem()
		_, repeated := given[option.Defname]
		switch {
		case repeated, option.Defname == "from" && len(options) > 1:
			fail.With(parse.SyntaxError, "conflicting or redundant options")
		case option.Defname == "from":
			c.copyCollation(def, append(option.Arg.GetList().GetItems(), option.Arg.GetTypeName().GetNames()...))
			return
		case !slices.Contains([]string{"locale", "lc_collate", "lc_ctype", "provider", "deterministic", "version"}, option.Defname):
			fail.With(parse.SyntaxError, "collation attribute %q not recognized", option.Defname)
		}
		given[option.Defname] = optionText(option)
	}
	if text, ok := given["deterministic"]; ok {
		def.Nondeterministic = !fail.Must(types.ParseText(types.Bool, text, nil)).Bool()
	}
	provider := "libc"
	if text, ok := given["provider"]; ok {
		provider = strings.ToLower(text)
	}
	locale, hasLocale := given["locale"]
	if def.ICU = provider == "icu"; !hasLocale && !def.ICU {
		locale, hasLocale = given["lc_collate"]
	}
	switch {
	case !slices.Contains([]string{"icu", "libc"}, provider):
		fail.With(invalidObject, "unrecognized collation provider: %s", provider)
	case !hasLocale:
		fail.With(invalidObject, "parameter \"locale\" must be specified")
	case def.Nondeterministic && !def.ICU:
		fail.Unsupported("a nondeterministic collation of this provider")
	}
	def.Written, def.Locale = locale, fail.Must(collation.Parse(locale))
}

func (c *Change) copyCollation(def *catalog.Collation, name []*pg.Node) {
	from := c.collateOf(name, types.Text)
	if from == (catalog.Collate{}) {
		fail.With(invalidObject, "collation \"default\" cannot be copied")
	}
	def.Rules = from.Rules
	def.Written, def.ICU = strings.CutSuffix(from.Builtin, catalog.ICUSuffix)
	if original := c.Catalog.CollationByOID(from.OID); original != nil {
		def.Written, def.ICU = original.Written, original.ICU
	}
}

// collation returns the user's collation that a name means, or an error if there is none.
func (c *Change) collation(name []*pg.Node) (*catalog.Collation, *pgerr.Error) {
	parts := parse.Names(name)
	last := parts[len(parts)-1]
	for _, in := range c.before.Path(c.before.Qualifier(parts)) {
		if def := c.Catalog.Collation(in, last); def != nil {
			c.requireOwner("collation", def.Name, def.Owner)
			return def, nil
		}
	}
	if _, builtIn := catalog.BuiltinCollate(last); builtIn && (len(parts) == 1 || parts[0] == catalog.CatalogSchema) {
		fail.Unsupported("changing the built-in collation %q", last)
	}
	return nil, pgerr.New(undefinedObject, "collation %q does not exist", last)
}

func (c *Change) ownCollation(name *pg.Node) *catalog.Collation {
	def, err := c.collation(name.GetList().Items)
	if err != nil {
		fail.Raise(err)
	}
	return def
}

// moveCollation gives a collation another schema or name.
func (c *Change) moveCollation(def *catalog.Collation, to catalog.Namespace, name string) string {
	if old := def.Name; to != def.Namespace || name != old {
		c.claimCollation(to, name)
		def.Namespace, def.Name = to, name
		c.followRenaming(old)
	}
	return "ALTER COLLATION"
}

func (c *Change) dropCollation(def *catalog.Collation) {
	c.Catalog.Collations, c.gone = without(c.Catalog.Collations, def), append(c.gone, def.Name)
}

// dropCollationNamed returns an error only if there is no such collation.
func (c *Change) dropCollationNamed(name []*pg.Node) *pgerr.Error {
	def, err := c.collation(name)
	if err == nil {
		c.dropCollation(def)
	}
	return err
}

// ofLostCollation returns an index or a column whose collation has been dropped, or nil.
func (c *Change) ofLostCollation() *dependent {
	lost := func(k catalog.Collate) bool { return k.OID != 0 && c.Catalog.CollationByOID(k.OID) == nil }
	for _, t := range c.Catalog.Tables {
		for _, index := range t.Indexes {
			if slices.ContainsFunc(index.Columns, func(column catalog.IndexColumn) bool { return column.Collate != nil && lost(*column.Collate) }) {
				return &dependent{"index " + index.Name, func() { c.dropIndex(t, index) }}
			}
		}
		for _, column := range t.Columns {
			if lost(column.Collate) {
				return &dependent{"column " + column.Name + " of table " + t.Name, func() { c.dropColumnsAlone(t, column.Name) }}
			}
		}
	}
	return nil
}
