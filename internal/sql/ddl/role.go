package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/password"
)

const undefinedObject pgerr.Code = "42704"

func (c *Change) roleName(spec *pg.RoleSpec) string {
	switch spec.Roletype {
	case pg.RoleSpecType_ROLESPEC_CSTRING:
		return spec.Rolename
	case pg.RoleSpecType_ROLESPEC_PUBLIC:
		return catalog.Public
	case pg.RoleSpecType_ROLESPEC_SESSION_USER:
		return c.run.Env.User()
	}
	return c.run.User
}

func (c *Change) role(name string) *catalog.Role {
	role := c.Catalog.Role(name)
	if name == catalog.Founder {
		fail.Unsupported("changing the role %s, whose password is a setting of each node, or its members,", name)
	} else if role == nil {
		fail.With(undefinedObject, "role %q does not exist", name)
	}
	return role
}

// existingUser is role for a name that may also be the founder's.
func (c *Change) existingUser(spec *pg.RoleSpec) string {
	if name := c.roleName(spec); name != catalog.Founder {
		return c.role(name).Name
	}
	return catalog.Founder
}

func (c *Change) createRole(n *pg.CreateRoleStmt) string {
	c.requireSuperuser("create a role")
	switch {
	case n.Role == catalog.Founder || c.Catalog.Role(n.Role) != nil:
		fail.With("42710", "role %q already exists", n.Role)
	case strings.HasPrefix(n.Role, "pg_"):
		fail.With("42939", "role name %q is reserved", n.Role)
	}
	role := &catalog.Role{OID: c.Catalog.NewOID(), Name: n.Role, Login: n.StmtType == pg.RoleStmtType_ROLESTMT_USER}
	c.Catalog.Roles = append(c.Catalog.Roles, role)
	for option := range paced(c, n.Options) {
		c.applyRoleOption(role, option.GetDefElem())
	}
	requireDistinct(n.Options)
	return "CREATE ROLE"
}

func (c *Change) alterRole(n *pg.AlterRoleStmt) string {
	role := c.role(c.roleName(n.Role))
	for option := range paced(c, n.Options) {
		def := option.GetDefElem()
		if def.Defname != "password" || role.Name != c.run.User {
			c.requireSuperuser("alter a role, but for one's own password")
		}
		if n.Action < 0 {
			fail.Unsupported("ALTER GROUP ... DROP USER (use REVOKE)")
		}
		c.applyRoleOption(role, def)
	}
	requireDistinct(n.Options)
	return "ALTER ROLE"
}

func (c *Change) applyRoleOption(role *catalog.Role, option *pg.DefElem) {
	on := option.Arg.GetBoolean().GetBoolval()
	switch name := option.Defname; {
	case name == "password":
		role.Verifier = c.verifier(option.Arg)
	case name == "superuser":
		role.Superuser = on
	case name == "createdb":
		role.CreateDB = on
	case name == "isreplication":
		role.Replication = on
	case name == "canlogin":
		role.Login = on
	case name == "addroleto":
		for group := range paced(c, option.Arg.GetList().GetItems()) {
			c.addMember(c.role(c.roleName(group.GetRoleSpec())), role)
		}
	case name == "rolemembers":
		for member := range paced(c, option.Arg.GetList().GetItems()) {
			c.addMember(role, c.role(c.roleName(member.GetRoleSpec())))
		}
	// The options that only restate how all roles are.
	case name == "inherit" && on:
	case slices.Contains([]string{"createrole", "bypassrls"}, name) && !on:
	case name == "connectionlimit" && option.Arg.GetInteger().GetIval() == -1:
	case name == "validUntil" && option.Arg.GetString_().GetSval() == "infinity":
	default:
		fail.Unsupported("this use of the role option %s", strings.ToUpper(name))
	}
}

// maxVerifierLen keeps a role's own password, which it needs no privilege to set, from swelling the catalog.
const maxVerifierLen = 512

// verifier takes a password in the clear, or one that the client has hashed, as psql's \password does.
func (c *Change) verifier(arg *pg.Node) string {
	given := arg.GetString_().GetSval()
	if _, hashed := password.Decode(given); hashed {
		if len(given) > maxVerifierLen {
			fail.With(pgerr.LimitExceeded, "an encrypted password may have %d bytes", maxVerifierLen)
		}
		return given
	}
	switch {
	case arg.GetParamRef() != nil:
		fail.Unsupported("a parameter as a password")
	case len(given) == 35 && strings.HasPrefix(given, "md5") && strings.Trim(given[3:], "0123456789abcdef") == "":
		fail.Unsupported("an MD5 password")
	case given == "":
		return ""
	}
	c.run.Spend(hashPasswordWork)
	return password.New(given).Encode()
}

func (c *Change) addMember(group, member *catalog.Role) {
	if slices.Contains(c.Catalog.Memberships(group), member.Name) {
		fail.With("0LP01", "role %q is a member of role %q", group.Name, member.Name)
	}
	if !slices.Contains(member.MemberOf, group.Name) {
		member.MemberOf = append(member.MemberOf, group.Name)
	}
}

func removeMember(group, member *catalog.Role) {
	member.MemberOf = slices.DeleteFunc(member.MemberOf, func(name string) bool { return name == group.Name })
}

func (c *Change) grantRole(n *pg.GrantRoleStmt) string {
	c.requireSuperuser("grant or revoke a role")
	if len(n.Opt) > 0 {
		fail.Unsupported("WITH ADMIN OPTION")
	}
	// Dumps name a grantor, which need only exist. In PostgreSQL 15 nothing depends on who it was, so it is not kept.
	if n.Grantor != nil && n.IsGrant && c.roleName(n.Grantor) != catalog.Founder {
		c.role(c.roleName(n.Grantor))
	}
	for granted := range paced(c, n.GrantedRoles) {
		if len(granted.GetAccessPriv().Cols) > 0 {
			fail.With("0LP01", "column names cannot be included in GRANT/REVOKE ROLE")
		}
		group := c.role(granted.GetAccessPriv().PrivName)
		for grantee := range paced(c, n.GranteeRoles) {
			if member := c.role(c.roleName(grantee.GetRoleSpec())); n.IsGrant {
				c.addMember(group, member)
			} else {
				removeMember(group, member)
			}
		}
	}
	if n.IsGrant {
		return "GRANT ROLE"
	}
	return "REVOKE ROLE"
}

func (c *Change) dropRole(n *pg.DropRoleStmt) string {
	c.requireSuperuser("drop a role")
	for spec := range paced(c, n.Roles) {
		name := c.roleName(spec.GetRoleSpec())
		if name == c.run.User || name == c.run.Env.User() {
			fail.With("55006", "current user cannot be dropped")
		}
		if n.MissingOk && c.Catalog.Role(name) == nil && name != catalog.Founder {
			c.skip("00000", "role %q does not exist", name)
			continue
		}
		role := c.role(name)
		// An owner that is no role counts as a superuser, so none may be left behind.
		for _, o := range c.allObjects() {
			if *o.Owner == name || (*o.Grants)[name] != 0 {
				e := pgerr.New("2BP01", "role %q cannot be dropped because some objects depend on it", name)
				e.Detail = "It owns or has privileges on " + o.String() + "."
				fail.Raise(e)
			}
		}
		c.forgetSettings(func(s catalog.Setting) bool { return s.Role == name })
		c.Catalog.Roles = slices.DeleteFunc(c.Catalog.Roles, func(r *catalog.Role) bool { return r == role })
		for _, other := range c.Catalog.Roles {
			removeMember(role, other)
		}
	}
	return "DROP ROLE"
}

// local returns the objects of the connection's database, and those of the whole cluster.
func (c *Change) local() []catalog.Object {
	return slices.DeleteFunc(c.allObjects(), func(o catalog.Object) bool { return o.In != nil && o.In.Database != c.before.Database.OID })
}

// dropOwned drops what roles own in this database, and revokes what they have been granted. Like reassignOwned, it
// does nothing that the user could not do object by object.
func (c *Change) dropOwned(n *pg.DropOwnedStmt) string {
	for spec := range paced(c, n.Roles) {
		name := c.ownRole(spec.GetRoleSpec())
		c.dropAll(func(o catalog.Object) bool { return *o.Owner == name && o.In.Database == c.before.Database.OID })
		for _, o := range c.local() {
			switch _, granted := (*o.Grants)[name]; {
			case !granted:
			case c.actsFor(*o.Owner):
				delete(*o.Grants, name)
			default:
				c.run.Env.Notice("WARNING", pgerr.New("01006", "no privileges could be revoked for %q", o.Name))
			}
			if o.Kind == "schema" && *o.Owner == name {
				c.dropSchema(o.Name, n.Behavior)
			}
		}
	}
	c.dropDependents("what the role owns", n.Behavior)
	return "DROP OWNED"
}

func (c *Change) reassignOwned(n *pg.ReassignOwnedStmt) string {
	heir := c.newOwner(n.Newrole)
	for spec := range paced(c, n.Roles) {
		name := c.ownRole(spec.GetRoleSpec())
		var inSchemas []catalog.Object // These come last, since the heir may be about to own their schemas.
		for _, o := range c.local() {
			switch {
			case *o.Owner != name:
			case o.Kind == catalog.DefaultsKind: // They would open all that the heir makes later to whom the old owner chose.
			case o.Kind == catalog.PublicationKind:
				c.givePublication(c.ownPublication(o.Name), heir)
			case o.In != nil && o.Kind != "schema":
				inSchemas = append(inSchemas, o)
			case o.Kind == "schema":
				c.giveSchema(o, heir)
			default: // As in PostgreSQL, a database needs no CREATEDB here.
				o.GiveTo(heir)
			}
		}
		for _, o := range inSchemas {
			c.giveAway(o, n.Newrole)
		}
	}
	return "REASSIGN OWNED"
}

// ownFunction returns a function that is about to be changed.
func (c *Change) ownFunction(kind pg.ObjectType, object *pg.ObjectWithArgs) *catalog.Function {
	if object == nil {
		fail.Unsupported("ALTER %s", objectName(kind))
	}
	def, err := c.function(kind, object)
	if err != nil {
		fail.Raise(err)
	}
	c.requireOwner(def.Object())
	return def
}

func (c *Change) alterOwner(n *pg.AlterOwnerStmt) string {
	switch name := n.Object.GetString_().GetSval(); n.ObjectType {
	case pg.ObjectType_OBJECT_SCHEMA:
		if s := c.ownSchema(name); n.Newowner.Rolename == catalog.DatabaseOwner {
			c.ownDatabase(c.database().Name)
			c.database().SchemaObject(s).GiveTo(catalog.DatabaseOwner)
		} else {
			c.giveSchema(c.database().SchemaObject(s), c.newOwner(n.Newowner))
		}
	case pg.ObjectType_OBJECT_TYPE:
		c.giveAway(c.ownEnum(n.Object.GetList().Items).Object(), n.Newowner)
	case pg.ObjectType_OBJECT_PUBLICATION:
		c.givePublication(c.ownPublication(name), c.newOwner(n.Newowner))
	case pg.ObjectType_OBJECT_DATABASE:
		c.giveDatabase(c.ownDatabase(name), c.newOwner(n.Newowner))
	default:
		c.giveAway(c.ownFunction(n.ObjectType, n.Object.GetObjectWithArgs()).Object(), n.Newowner)
	}
	return "ALTER " + objectName(n.ObjectType)
}

func (c *Change) alterFunction(n *pg.AlterFunctionStmt) string {
	def := c.ownFunction(n.Objtype, n.Func)
	ApplyOptions(def, n.Actions)
	c.setForFunction(def, n.Actions)
	c.requireIntact("2BP01", "alter function "+def.Name)
	return "ALTER " + objectName(n.Objtype)
}
