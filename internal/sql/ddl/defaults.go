package ddl

import (
	"maps"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
)

func (c *Change) alterDefaultPrivileges(n *pg.AlterDefaultPrivilegesStmt) string {
	owners, schemas := []string{c.run.User}, []string{""}
	requireDistinct(n.Options)
	grantees := c.grantees(n.Action)
	for _, option := range n.Options {
		items := option.GetDefElem().Arg.GetList().Items
		if option.GetDefElem().Defname == "schemas" {
			schemas = parse.Names(items)
			continue
		}
		owners = nil
		for role := range paced(c, items) {
			owners = append(owners, c.newOwner(role.GetRoleSpec()))
		}
	}
	for schema := range paced(c, schemas) {
		switch {
		case schema == "":
		case n.Action.Objtype == pg.ObjectType_OBJECT_SCHEMA:
			fail.With("0LP01", "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS")
		default:
			c.schema(schema)
		}
		for owner := range paced(c, owners) {
			c.changeDefaults(c.before.Namespace(schema), owner, n.Action, grantees)
		}
	}
	return "ALTER DEFAULT PRIVILEGES"
}

// changeDefaults keeps no entry that says what would hold without it.
func (c *Change) changeDefaults(in catalog.Namespace, owner string, action *pg.GrantStmt, grantees []string) {
	kind, usual := kindName(action.Objtype), catalog.Grants{}
	if in.Schema == "" {
		usual = catalog.InitialGrants(kind)
	}
	d := c.Catalog.DefaultsFor(in, owner, kind)
	if d == nil {
		d = &catalog.DefaultGrants{Namespace: in, OID: c.Catalog.NewOID(), Owner: owner, Kind: kind, Grants: maps.Clone(usual)}
		c.Catalog.Defaults = append(c.Catalog.Defaults, d)
	}
	c.run.Spend(builtin.TickWork * len(action.Privileges))
	privileges := fitting(catalog.Object{Kind: kind}, action, privilegesOf(action))
	for _, grantee := range grantees {
		c.run.Tick()
		c.changeGrants(d.Object(), grantee, privileges, action.IsGrant)
	}
	if d.Grants = c.Catalog.ByAge(d.Grants); maps.Equal(d.Grants, usual) {
		c.dropDefaults(d)
	}
}

func (c *Change) dropDefaults(d *catalog.DefaultGrants) {
	c.Catalog.Defaults = without(c.Catalog.Defaults, d)
}
