package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
)

// alwaysInstalled is the extension that is no part of the catalog.
const alwaysInstalled = "plpgsql"

func (c *Change) extension(name string) *catalog.Extension {
	return catalog.Find(c.Catalog.Extensions, func(e *catalog.Extension) bool { return e.Name == name && e.Database == c.before.Database.OID })
}

func (c *Change) createExtension(n *pg.CreateExtensionStmt) string {
	known, ok := catalog.KnownExtensions[n.Extname]
	switch installed := n.Extname == alwaysInstalled || c.extension(n.Extname) != nil; {
	case !ok:
		fail.Unsupported("the extension %s", n.Extname)
	case installed && n.IfNotExists:
		c.skip("42710", "extension %q already exists", n.Extname)
		return "CREATE EXTENSION"
	case installed:
		fail.With("42710", "extension %q already exists", n.Extname)
	case !c.allows(catalog.Create, c.database().Object()):
		fail.With(plan.InsufficientPrivilege, "permission denied to create extension %q", n.Extname)
	}
	name := []string{n.Extname}
	requireDistinct(n.Options)
	for _, option := range n.Options {
		switch def := option.GetDefElem(); def.Defname { // CASCADE has nothing to do, since none needs another.
		case "schema":
			name = []string{def.Arg.GetString_().GetSval(), n.Extname}
		case "new_version":
			requireVersion(n.Extname, def)
		}
	}
	e := &catalog.Extension{Namespace: c.namespaceForName(name), OID: c.Catalog.NewOID(), Name: n.Extname, Owner: c.run.User, Comment: known.Comment}
	if e.Temporary() {
		fail.Unsupported("an extension in a temporary schema")
	}
	c.Catalog.Extensions = append(c.Catalog.Extensions, e)
	c.addMembers(e)
	return "CREATE EXTENSION"
}

// addMembers creates those of an extension's functions that it lacks. None is created OR REPLACE, which would let whoever
// made one beforehand keep it.
func (c *Change) addMembers(e *catalog.Extension) {
	for _, function := range catalog.KnownExtensions[e.Name].Functions {
		n := fail.Must(parse.One("CREATE FUNCTION " + builtin.QuoteIdentifier(e.Schema) + "." + function)).Node.GetCreateFunctionStmt()
		var wanted catalog.Function
		c.parameters(&wanted, n.Parameters)
		if f := c.Catalog.Function(e.Namespace, parse.Names(n.Funcname)[1], wanted.ArgTypes()); f == nil || f.Extension != e.OID {
			c.createFunction(n)
			c.Catalog.Functions[len(c.Catalog.Functions)-1].Extension = e.OID
		}
	}
}

// updateExtension gives one that an earlier release has installed the functions of this release.
func (c *Change) updateExtension(n *pg.AlterExtensionStmt) string {
	e := c.extension(n.Extname)
	if e == nil && n.Extname != alwaysInstalled {
		fail.With(undefinedObject, "extension %q does not exist", n.Extname)
	}
	for _, option := range n.Options {
		requireVersion(n.Extname, option.GetDefElem())
	}
	if e != nil {
		c.requireOwner(e.Object())
		c.addMembers(e)
	}
	return "ALTER EXTENSION"
}

func requireVersion(extension string, version *pg.DefElem) {
	if has, wanted := catalog.KnownExtensions[extension].Version, version.Arg.GetString_().GetSval(); wanted != has {
		fail.With(invalidValue, "extension %q has no version %q, only %s", extension, wanted, has)
	}
}

// dropExtensionNamed returns an error only if there is no such extension.
func (c *Change) dropExtensionNamed(name string) *pgerr.Error {
	if name == alwaysInstalled {
		fail.Unsupported("dropping the extension %s", name)
	}
	e := c.extension(name)
	if e == nil {
		return pgerr.New(undefinedObject, "extension %q does not exist", name)
	}
	c.requireOwner(e.Object())
	c.dropExtension(e)
	return nil
}

func (c *Change) dropExtension(e *catalog.Extension) {
	c.Catalog.Extensions = without(c.Catalog.Extensions, e)
	for _, f := range slices.Clone(c.Catalog.Functions) {
		if f.Extension == e.OID {
			c.removeFunction(f)
		}
	}
}
