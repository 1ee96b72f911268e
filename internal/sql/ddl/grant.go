package ddl

import (
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
)

// object is something on which privileges are granted.
type object struct {
	// name begins with the kind, as in "table cards".
	name, owner string
	grants      *catalog.Grants
}

func tableObject(t *catalog.Table) object { return object{"table " + t.Name, t.Owner, &t.Grants} }

func functionObject(f *catalog.Function) object {
	return object{"function " + f.Name, f.Owner, &f.Grants}
}

func (c *Change) systemObject(name string) object {
	grants := c.Catalog.SystemGrants(name)
	if c.Catalog.System == nil {
		c.Catalog.System = map[string]catalog.Grants{}
	}
	c.Catalog.System[name] = grants
	return object{name, catalog.Founder, &grants}
}

func (c *Change) eachObject(visit func(object)) {
	for _, t := range c.Catalog.Tables {
		visit(tableObject(t))
		if t.Successor != nil {
			visit(tableObject(t.Successor))
		}
	}
	for _, f := range c.Catalog.Functions {
		visit(functionObject(f))
	}
	for _, name := range slices.Sorted(maps.Keys(c.Catalog.System)) {
		visit(c.systemObject(name))
	}
}

// grantable has the privileges of each kind of object.
var grantable = map[pg.ObjectType]catalog.Privileges{
	pg.ObjectType_OBJECT_TABLE: catalog.Select | catalog.Insert | catalog.Update | catalog.Delete | catalog.Truncate |
		catalog.References | catalog.Trigger,
	pg.ObjectType_OBJECT_FUNCTION:  catalog.Execute,
	pg.ObjectType_OBJECT_PROCEDURE: catalog.Execute,
	pg.ObjectType_OBJECT_ROUTINE:   catalog.Execute,
	pg.ObjectType_OBJECT_SCHEMA:    catalog.Usage | catalog.Create,
	pg.ObjectType_OBJECT_DATABASE:  catalog.Connect | catalog.Create | catalog.Temporary,
}

func (c *Change) grant(n *pg.GrantStmt) string {
	privileges := privilegesOf(n)
	if n.GrantOption || n.Grantor != nil {
		fail.Unsupported("WITH GRANT OPTION or GRANTED BY")
	}
	grantees := make([]string, len(n.Grantees))
	for i, grantee := range n.Grantees {
		if grantees[i] = c.roleName(grantee.GetRoleSpec()); grantees[i] != catalog.Public {
			c.existingUser(grantee.GetRoleSpec())
		}
	}
	for _, target := range n.Objects {
		for _, o := range c.objectsOf(n, target) {
			if !c.Catalog.Owns(c.run.Role, o.owner) {
				fail.With(plan.InsufficientPrivilege, "permission denied for %s: only its owner may grant or revoke", o.name)
			}
			for _, grantee := range grantees {
				o.change(grantee, privileges, n.IsGrant)
			}
		}
	}
	if n.IsGrant {
		return "GRANT"
	}
	return "REVOKE"
}

func (o object) change(grantee string, privileges catalog.Privileges, grant bool) {
	if *o.grants == nil {
		*o.grants = catalog.Grants{}
	}
	if grants := *o.grants; grant {
		grants[grantee] |= privileges
	} else if grants[grantee] &^= privileges; grants[grantee] == 0 {
		delete(grants, grantee)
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
		if privilege&all == 0 {
			fail.With("0LP01", "invalid privilege type %s for a %s", strings.ToUpper(written.PrivName), strings.ToLower(objectName(n.Objtype)))
		}
		privileges |= privilege
	}
	return privileges
}

// objectsOf returns what one of a GRANT's targets stands for.
func (c *Change) objectsOf(n *pg.GrantStmt, target *pg.Node) (objects []object) {
	name, everything := target.GetString_().GetSval(), n.Targtype == pg.GrantTargetType_ACL_TARGET_ALL_IN_SCHEMA
	switch {
	case n.Objtype == pg.ObjectType_OBJECT_DATABASE: // which has whatever name a client gives it
		return []object{c.systemObject(catalog.Database)}
	case n.Objtype == pg.ObjectType_OBJECT_SCHEMA && name == "tidewater" && n.IsGrant: // which all may use
		return nil
	case n.Objtype == pg.ObjectType_OBJECT_SCHEMA:
		requirePublic(name)
		return []object{c.systemObject(catalog.PublicSchema)}
	case n.Objtype == pg.ObjectType_OBJECT_TABLE:
		requirePublic(name)
		if !everything {
			name = c.before.Table(target.GetRangeVar()).Name
		}
		for _, t := range c.Catalog.Tables {
			if everything || t.Name == name {
				objects = append(objects, tableObject(t))
				if t.Successor != nil {
					objects = append(objects, tableObject(t.Successor))
				}
			}
		}
		return objects
	case everything && name == "tidewater":
		return []object{c.systemObject(catalog.ChangesFunction), c.systemObject(catalog.StatusFunction)}
	case everything:
		requirePublic(name)
		for _, f := range c.Catalog.Functions {
			if n.Objtype == pg.ObjectType_OBJECT_ROUTINE || f.Procedure == (n.Objtype == pg.ObjectType_OBJECT_PROCEDURE) {
				objects = append(objects, functionObject(f))
			}
		}
		return objects
	}
	return []object{c.grantableFunction(target.GetObjectWithArgs())}
}

func (c *Change) grantableFunction(named *pg.ObjectWithArgs) object {
	name := "function " + strings.Join(parse.Names(named.Objname), ".")
	if name == catalog.ChangesFunction || name == catalog.StatusFunction {
		return c.systemObject(name)
	}
	def, err := c.function(named)
	if err != nil {
		fail.Raise(err)
	}
	return functionObject(def)
}
