package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

const undefinedSchema pgerr.Code = "3F000"

// database returns the connection's database in the catalog that is edited.
func (c *Change) database() *catalog.Database { return c.Catalog.Database(c.before.Database.OID) }

// namespaceFor returns the schema in which a relation is to be created, if the role may do that.
func (c *Change) namespaceFor(name *pg.RangeVar) catalog.Namespace {
	if name.Relpersistence != "t" {
		return c.namespaceForName(plan.NameParts(name))
	}
	in := c.tempSchema()
	if name.Schemaname != "" && c.before.Namespace(name.Schemaname) != in {
		fail.With("42P16", "cannot create temporary relation in non-temporary schema")
	}
	return in
}

// namespaceForName is namespaceFor for any dotted name.
func (c *Change) namespaceForName(parts []string) catalog.Namespace {
	schema := cmp.Or(c.before.Qualifier(parts), c.before.CreationSchema())
	if schema == "" {
		fail.With(undefinedSchema, "no schema has been selected to create in")
	}
	if schema == catalog.TempSchema || schema == c.before.Scope().Temp {
		return c.tempSchema()
	}
	in := c.before.Namespace(c.schema(schema).Name)
	if in.Temporary() {
		fail.With("42P16", "cannot create relations in temporary schemas of other sessions")
	}
	c.requireCreate(in)
	return in
}

func (c *Change) requireCreate(in catalog.Namespace) {
	if in.Temporary() {
		return
	}
	if d := c.database(); d.Schema(in.Schema) == nil || !c.allows(catalog.Create, d.SchemaObject(d.Schema(in.Schema))) {
		fail.With(plan.InsufficientPrivilege, "permission denied for schema %s", in.Schema)
	}
}

// schema returns one that users may change.
func (c *Change) schema(name string) *catalog.Schema {
	s := c.database().Schema(c.before.Namespace(name).Schema)
	switch {
	case catalog.IsSystemSchema(name):
		fail.With(plan.InsufficientPrivilege, "permission denied for schema %s", name)
	case s == nil:
		fail.With(undefinedSchema, "schema %q does not exist", name)
	}
	return s
}

func (c *Change) ownSchema(name string) *catalog.Schema {
	s := c.schema(name)
	c.requireOwner(c.database().SchemaObject(s))
	return s
}

// claimSchema is claim for the name of a schema.
func (c *Change) claimSchema(name string, ifNotExists bool) bool {
	c.requireCreateInDatabase()
	switch {
	case strings.HasPrefix(name, "pg_"):
		fail.With("42939", "unacceptable schema name %q: the prefix pg_ is reserved for system schemas", name)
	case !c.before.HasSchema(name):
		return true
	case !ifNotExists:
		fail.With("42P06", "schema %q already exists", name)
	}
	c.skip("42P06", "schema %q already exists", name)
	return false
}

func (c *Change) createSchema(n *pg.CreateSchemaStmt) string {
	if len(n.SchemaElts) > 0 {
		fail.Unsupported("CREATE SCHEMA with statements inside it")
	}
	s := &catalog.Schema{Name: n.Schemaname, Owner: c.run.User}
	if n.Authrole != nil {
		s.Owner = c.newOwner(n.Authrole)
	}
	if s.Name == "" {
		s.Name = s.Owner
	}
	if c.claimSchema(s.Name, n.IfNotExists) {
		s.OID = c.Catalog.NewOID()
		c.database().Schemas = append(c.database().Schemas, s)
		c.Catalog.GrantDefaults(c.database().SchemaObject(s))
	}
	return "CREATE SCHEMA"
}

// dropSchema returns an error only if there is no such schema.
func (c *Change) dropSchema(name string, behavior pg.DropBehavior) *pgerr.Error {
	if !c.before.HasSchema(name) {
		return pgerr.New(undefinedSchema, "schema %q does not exist", name)
	}
	s, in := c.ownSchema(name), c.before.Namespace(name)
	for o := range c.Catalog.Objects() {
		if o.Kind == "schema" || o.Kind == catalog.DefaultsKind {
			continue
		}
		if o.In != nil && *o.In == in && behavior != pg.DropBehavior_DROP_CASCADE {
			e := pgerr.New("2BP01", "cannot drop schema %s because other objects depend on it", name)
			e.Detail, e.Hint = o.String()+" depends on schema "+name, "Use DROP ... CASCADE to drop the dependent objects too."
			fail.Raise(e)
		}
	}
	c.dropAll(func(o catalog.Object) bool { return *o.In == in })
	if in.Schema == c.before.Scope().Temp {
		return nil // It stays, empty, since a connection whose schema has gone is ended.
	}
	c.database().Schemas = slices.DeleteFunc(c.database().Schemas, func(other *catalog.Schema) bool { return other == s })
	return nil
}

// dropAll drops the objects in schemas that match, whoever owns them.
func (c *Change) dropAll(match func(catalog.Object) bool) {
	dropMatching(c, c.Catalog.Tables, match, c.dropTable)
	dropMatching(c, c.Catalog.Functions, match, c.removeFunction)
	dropMatching(c, c.Catalog.Sequences, match, c.dropSequence)
	dropMatching(c, c.Catalog.Views, match, c.dropView)
	dropMatching(c, c.Catalog.Enums, match, c.dropEnum)
	dropMatching(c, c.Catalog.Extensions, match, c.dropExtension)
	dropMatching(c, c.Catalog.Defaults, match, c.dropDefaults)
	dropMatching(c, c.Catalog.Publications, match, c.dropPublication)
}

func dropMatching[T interface{ Object() catalog.Object }](c *Change, list []T, match func(catalog.Object) bool, drop func(T)) {
	for _, v := range slices.Clone(list) {
		if match(v.Object()) {
			c.payForSearch()
			drop(v)
		}
	}
}

func (c *Change) renameSchema(n *pg.RenameStmt) string {
	s, old := c.ownSchema(n.Subname), c.before.Namespace(n.Subname)
	c.claimSchema(n.Newname, false)
	s.Name = n.Newname
	for o := range c.Catalog.Objects() {
		if o.In != nil && *o.In == old {
			o.In.Schema = n.Newname
		}
	}
	c.followRenaming(n.Subname)
	return "ALTER SCHEMA"
}

// setSchema is ALTER ... SET SCHEMA.
func (c *Change) setSchema(n *pg.AlterObjectSchemaStmt) string {
	to := func() catalog.Namespace { return c.namespaceForName([]string{n.Newschema, ""}) }
	switch {
	case n.Relation != nil:
		if o, found := c.ownRelation(n.Relation, kindName(n.ObjectType), n.MissingOk); found {
			c.moveRelation(o, to())
		}
	case n.ObjectType == pg.ObjectType_OBJECT_TYPE:
		e := c.ownEnum(n.Object.GetList().Items)
		c.moveEnum(e, to(), e.Name)
	default:
		def := c.ownFunction(n.ObjectType, n.Object.GetObjectWithArgs())
		c.moveFunction(def, to(), def.Name)
	}
	return "ALTER " + objectName(n.ObjectType)
}

func (c *Change) moveFunction(def *catalog.Function, to catalog.Namespace, name string) {
	if other := c.Catalog.Function(to, name, def.ArgTypes()); other != nil && other != def {
		fail.With("42723", "function %s already exists in schema %q", name, to.Schema)
	}
	old := def.Name
	def.Namespace, def.Name = to, name
	c.followRenaming(old)
}

// bind returns an expression over a table's row as the catalog stores it, or "" for nil.
func (c *Change) bind(t *catalog.Table, expr *pg.Node) string {
	if expr == nil {
		return ""
	}
	return c.defineExpr(t, expr, types.Type{})
}

// bindInIndex is bind for an index's expression or predicate.
func (c *Change) bindInIndex(t *catalog.Table, expr *pg.Node) string {
	return c.before.BindAliases(c.run, t, c.bind(t, expr))
}

// bindDefault is bind for the default of a column or a parameter.
func (c *Change) bindDefault(to types.Type, expr *pg.Node) string {
	if expr == nil {
		return ""
	}
	return c.defineExpr(nil, expr, to)
}

// defineExpr also lets a literal name a relation that this statement has made, as a dump's CREATE TABLE may.
func (c *Change) defineExpr(t *catalog.Table, expr *pg.Node, to types.Type) (text string) {
	var uses []catalog.Dependency
	define := func(s *plan.Schema) { text, uses = s.DefineExpr(c.run.Env, t, expr, to, c.run.Interrupt) }
	err := fail.Try(func() { define(c.before) })
	if err != nil && pgerr.From(err).Code != "42P01" {
		fail.If(err)
	}
	if err != nil || c.madeNamesake(uses) {
		c.payForSearch()
		define(c.after())
	}
	return c.usable(text, uses)
}

// madeNamesake reports whether this statement has made a table or a sequence with the name of something that a text
// uses. The new one may come first in the search path.
func (c *Change) madeNamesake(uses []catalog.Dependency) bool {
	if len(uses) == 0 {
		return false
	}
	c.payForSearch()
	used, made := map[uint32]bool{}, map[string]bool{}
	for _, use := range uses {
		used[use.OID] = true
	}
	for o := range c.Catalog.Objects() {
		if o.OID >= c.before.Catalog.NextOID && (o.Kind == "table" || o.Kind == "sequence") {
			made[o.Name] = true
		}
	}
	for o := range c.Catalog.Objects() {
		if used[o.OID] && made[o.Name] {
			return true
		}
	}
	return false
}
