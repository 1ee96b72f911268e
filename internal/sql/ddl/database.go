package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
)

// ErrNoDatabase is the error for a database that has not been created.
func ErrNoDatabase(name string) error { return pgerr.New("3D000", "database %q does not exist", name) }

func (c *Change) databaseNamed(name string) *catalog.Database {
	d := c.Catalog.DatabaseNamed(name)
	if d == nil {
		fail.Raise(ErrNoDatabase(name))
	}
	return d
}

func (c *Change) ownDatabase(name string) *catalog.Database {
	d := c.databaseNamed(name)
	c.requireOwner(d.Object())
	return d
}

func (c *Change) claimDatabase(name string) {
	switch {
	case !c.createsDatabases():
		fail.With(plan.InsufficientPrivilege, "permission denied to create or rename a database")
	case c.Catalog.DatabaseNamed(name) != nil || isTemplate(name):
		fail.With("42P04", "database %q already exists", name)
	}
}

// isTemplate reports whether a name is that of one of PostgreSQL's empty databases.
func isTemplate(name string) bool { return name == "template0" || name == "template1" }

func (c *Change) createDatabase(n *pg.CreatedbStmt) string {
	c.claimDatabase(n.Dbname)
	d := catalog.NewDatabase(c.Catalog.NewOID(), n.Dbname, c.run.User)
	requireDistinct(n.Options)
	var copied *catalog.Database
	values := map[string]string{}
	for _, option := range n.Options {
		def := option.GetDefElem()
		values[def.Defname] = def.Arg.GetString_().GetSval()
		if template := def.Arg.GetString_().GetSval(); def.Defname != "template" {
			c.applyDatabaseOption(d, def)
		} else if def.Arg != nil && !isTemplate(template) {
			copied = c.ownDatabase(template)
		}
	}
	ctype := cmp.Or(values["lc_ctype"], values["locale"])
	d.ASCII = strings.EqualFold(ctype, "C") || strings.EqualFold(ctype, "POSIX")
	if copied != nil {
		if ctype != "" && d.ASCII != copied.ASCII { // Its indexes would not fit.
			fail.With(invalidValue, "new LC_CTYPE (%s) is incompatible with the LC_CTYPE of the template database (%s)", ctype, copied.CharacterType())
		}
		d.ASCII = copied.ASCII
		c.copyDatabase(copied, d)
	}
	c.Catalog.Databases = append(c.Catalog.Databases, d)
	c.refillCopy(d)
	return "CREATE DATABASE"
}

// applyDatabaseOption accepts, beside an owner, the options that only restate how all databases are.
func (c *Change) applyDatabaseOption(d *catalog.Database, option *pg.DefElem) {
	value := option.Arg.GetString_().GetSval()
	plain := strings.ToLower(strings.ReplaceAll(value, "-", ""))
	usual := false
	switch option.Defname {
	case "owner":
		if option.Arg != nil {
			d.Owner = c.newOwner(&pg.RoleSpec{Roletype: pg.RoleSpecType_ROLESPEC_CSTRING, Rolename: value})
		}
		return
	case "encoding":
		usual = plain == "utf8" || plain == "unicode"
	case "locale", "lc_collate":
		usual = slices.Contains([]string{"c", "posix", "c.utf8"}, plain)
	case "lc_ctype":
		usual = plain == "c" || plain == "posix" || strings.HasSuffix(plain, ".utf8")
	case "locale_provider":
		usual = plain == "libc"
	case "tablespace":
		usual = value == "pg_default"
	case "strategy":
		usual = plain == "wal_log" || plain == "file_copy"
	case "connection_limit":
		usual = option.Arg.GetInteger().GetIval() == -1
	case "is_template":
		usual = plain == "false"
	case "allow_connections":
		usual = plain == "true"
	default:
		fail.With(parse.SyntaxError, "option %q not recognized", option.Defname)
	}
	if !usual && option.Arg != nil {
		fail.Unsupported("this value of the database option %s", strings.ToUpper(option.Defname))
	}
}

// removableDatabase returns a database whose name is about to go.
func (c *Change) removableDatabase(name string) *catalog.Database {
	d := c.ownDatabase(name)
	switch d.OID {
	case c.before.Database.OID:
		fail.With("55006", "cannot drop or rename the currently open database")
	case catalog.DefaultDatabaseOID:
		fail.Unsupported("dropping or renaming the database %s, to which operators connect,", name)
	}
	return d
}

// dropDatabase is always WITH (FORCE), since no node knows the others' connections.
func (c *Change) dropDatabase(n *pg.DropdbStmt) string {
	if n.MissingOk && c.Catalog.DatabaseNamed(n.Dbname) == nil {
		c.skip("00000", "database %q does not exist", n.Dbname)
		return "DROP DATABASE"
	}
	d := c.removableDatabase(n.Dbname)
	c.dropAll(func(o catalog.Object) bool { return o.In.Database == d.OID })
	c.forgetSettings(func(s catalog.Setting) bool { return s.Database == d.OID })
	c.Catalog.Databases = slices.DeleteFunc(c.Catalog.Databases, func(other *catalog.Database) bool { return other == d })
	return "DROP DATABASE"
}

func (c *Change) renameDatabase(n *pg.RenameStmt) string {
	d := c.removableDatabase(n.Subname)
	c.claimDatabase(n.Newname)
	d.Name = n.Newname
	return "ALTER DATABASE"
}

func (c *Change) alterDatabase(n *pg.AlterDatabaseStmt) string {
	d := c.ownDatabase(n.Dbname)
	for _, option := range n.Options {
		if name := option.GetDefElem().Defname; !slices.Contains([]string{"tablespace", "connection_limit", "is_template", "allow_connections"}, name) {
			fail.With(parse.SyntaxError, "option %q not recognized", name)
		}
		c.applyDatabaseOption(d, option.GetDefElem())
	}
	return "ALTER DATABASE"
}
