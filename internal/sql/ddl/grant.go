package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
)

// statusObject returns the function tidewater.status, whose grants hold in all databases.
func (c *Change) statusObject() catalog.Object {
	owner, grants := catalog.Founder, c.Catalog.System[catalog.StatusFunction]
	return catalog.Object{Kind: "function", Name: "tidewater.status", Owner: &owner, Grants: &grants}
}

func (c *Change) allObjects() []catalog.Object {
	return append(slices.Collect(c.Catalog.Objects()), c.statusObject())
}

const sequencePrivileges = catalog.Usage | catalog.Select | catalog.Update

// grantable has the privileges of each kind of object.
var grantable = map[pg.ObjectType]catalog.Privileges{
	pg.ObjectType_OBJECT_TABLE: catalog.Select | catalog.Insert | catalog.Update | catalog.Delete | catalog.Truncate |
		catalog.References | catalog.Triggers,
	pg.ObjectType_OBJECT_SEQUENCE:  sequencePrivileges,
	pg.ObjectType_OBJECT_DOMAIN:    catalog.Usage,
	pg.ObjectType_OBJECT_TYPE:      catalog.Usage,
	pg.ObjectType_OBJECT_FUNCTION:  catalog.Execute,
	pg.ObjectType_OBJECT_PROCEDURE: catalog.Execute,
	pg.ObjectType_OBJECT_ROUTINE:   catalog.Execute,
	pg.ObjectType_OBJECT_SCHEMA:    catalog.Usage | catalog.Create,
	pg.ObjectType_OBJECT_DATABASE:  catalog.Connect | catalog.Create | catalog.Temporary,
}

func (c *Change) grant(n *pg.GrantStmt) string {
	privileges := privilegesOf(n)
	grantees := c.grantees(n)
	for target := range paced(c, n.Objects) {
		for o := range paced(c, c.objectsOf(n, target)) {
			if !c.actsFor(c.Catalog.OwnerOf(o)) {
				fail.With(plan.InsufficientPrivilege, "permission denied for %s: only its owner may grant or revoke", o)
			}
			for _, grantee := range grantees {
				c.run.Tick()
				c.changeGrants(o, grantee, fitting(o, n, privileges), n.IsGrant)
			}
		}
	}
	if n.IsGrant {
		return "GRANT"
	}
	return "REVOKE"
}

func (c *Change) grantees(n *pg.GrantStmt) []string {
	if n.GrantOption || n.Grantor != nil {
		fail.Unsupported("WITH GRANT OPTION or GRANTED BY")
	}
	names := make([]string, len(n.Grantees))
	for i, grantee := range n.Grantees {
		c.payForSearch()
		if names[i] = c.roleName(grantee.GetRoleSpec()); names[i] != catalog.Public {
			c.existingUser(grantee.GetRoleSpec())
		}
	}
	return names
}

// fitting returns the privileges that an object can have. A sequence may be named as if it were a table.
func fitting(o catalog.Object, n *pg.GrantStmt, privileges catalog.Privileges) catalog.Privileges {
	switch {
	case o.Kind == "sequence" && len(n.Privileges) == 0:
		return sequencePrivileges
	case o.Kind == "sequence":
		return privileges & sequencePrivileges
	case n.Objtype == pg.ObjectType_OBJECT_TABLE && privileges&catalog.Usage != 0:
		fail.With("0LP01", "invalid privilege type USAGE for a table")
	}
	return privileges
}

func (c *Change) changeGrants(o catalog.Object, grantee string, privileges catalog.Privileges, grant bool) {
	if *o.Grants == nil {
		*o.Grants = catalog.Grants{}
	}
	if grant {
		c.run.Spend(len(*o.Grants))
		c.Catalog.Grant(*o.Grants, grantee, privileges)
	} else {
		o.Grants.Revoke(grantee, privileges)
	}
}

func privilegesOf(n *pg.GrantStmt) (privileges catalog.Privileges) {
	all, ok := grantable[n.Objtype]
	if !ok {
		fail.Unsupported("a privilege on a %s", objectName(n.Objtype))
	}
	if len(n.Privileges) == 0 {
		return all
	}
	for _, node := range n.Privileges {
		written := node.GetAccessPriv()
		privilege := catalog.PrivilegeNamed(written.PrivName)
		switch {
		case len(written.Cols) > 0:
			fail.Unsupported("a privilege on some columns")
		case written.PrivName == "temp":
			privilege = catalog.Temporary
		case privilege == 0:
			fail.With(parse.SyntaxError, "unrecognized privilege type %q", written.PrivName)
		}
		if n.Objtype == pg.ObjectType_OBJECT_TABLE {
			all |= sequencePrivileges
		}
		if privilege&all == 0 {
			fail.With("0LP01", "invalid privilege type %s for a %s", strings.ToUpper(written.PrivName), strings.ToLower(objectName(n.Objtype)))
		}
		privileges |= privilege
	}
	return privileges
}

// objectsOf returns what one of a GRANT's targets stands for.
func (c *Change) objectsOf(n *pg.GrantStmt, target *pg.Node) []catalog.Object {
	name := target.GetString_().GetSval()
	switch {
	case n.Targtype == pg.GrantTargetType_ACL_TARGET_ALL_IN_SCHEMA:
		return c.allInSchema(n.Objtype, name)
	case n.Objtype == pg.ObjectType_OBJECT_DATABASE:
		return []catalog.Object{c.databaseNamed(name).Object()}
	case n.Objtype == pg.ObjectType_OBJECT_SCHEMA && catalog.IsSystemSchema(name) && n.IsGrant: // which all may use
		return nil
	case n.Objtype == pg.ObjectType_OBJECT_SCHEMA:
		return []catalog.Object{c.database().SchemaObject(c.schema(name))}
	case n.Objtype == pg.ObjectType_OBJECT_TYPE, n.Objtype == pg.ObjectType_OBJECT_DOMAIN:
		return []catalog.Object{c.ownType(n.Objtype, target.GetList().Items).Object()}
	case target.GetRangeVar() != nil:
		o, _ := c.relation(target.GetRangeVar(), kindName(n.Objtype), false)
		if o.Kind == "index" {
			fail.With(wrongKind, "%q is an index", o.Name)
		}
		oid := o.OID
		return slices.DeleteFunc(c.allObjects(), func(o catalog.Object) bool { return o.OID != oid })
	}
	return []catalog.Object{c.grantableFunction(n.Objtype, target.GetObjectWithArgs())}
}

func (c *Change) allInSchema(kind pg.ObjectType, schema string) (objects []catalog.Object) {
	if schema == catalog.TidewaterSchema && kind != pg.ObjectType_OBJECT_TABLE {
		return []catalog.Object{c.database().Feed(), c.statusObject()}
	}
	in := c.before.Namespace(c.schema(schema).Name)
	if kinds, ok := map[pg.ObjectType][]string{pg.ObjectType_OBJECT_TABLE: {"table", "view", catalog.MaterializedKind}, pg.ObjectType_OBJECT_SEQUENCE: {"sequence"}}[kind]; ok {
		return slices.DeleteFunc(c.allObjects(), func(o catalog.Object) bool { return !slices.Contains(kinds, o.Kind) || *o.In != in })
	}
	for _, f := range c.Catalog.Functions {
		if f.Namespace == in && (kind == pg.ObjectType_OBJECT_ROUTINE || f.Procedure == (kind == pg.ObjectType_OBJECT_PROCEDURE)) {
			objects = append(objects, f.Object())
		}
	}
	return objects
}

func (c *Change) grantableFunction(kind pg.ObjectType, named *pg.ObjectWithArgs) catalog.Object {
	switch strings.Join(parse.Names(named.Objname), ".") {
	case "tidewater.changes":
		return c.database().Feed()
	case "tidewater.status":
		return c.statusObject()
	}
	def, err := c.function(kind, named)
	if err != nil {
		fail.Raise(err)
	}
	return def.Object()
}
