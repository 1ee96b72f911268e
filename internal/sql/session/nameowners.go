package session

import (
	"cmp"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/engine"
	"tidewater/internal/txn"
)

// This file says for whom a transaction's name is given, and for whom tidewater.outcome asks. The answer false is leave to send
// a request again, so it must bind whoever sent the first. The cluster cannot tell a gate that asks after its own request from an
// office that asks after the gate's. So only a role that a superuser has put in a name space may forbid a name.

// own returns a name as the present transaction gives it.
func (s *Session) own(text string) string {
	if s.engine.sql.Format() < wire.Format10 {
		return text
	}
	id := s.giver
	if id.user == catalog.Founder && id.role == "" { // It is in no role.
		return txn.OwnedName(text, id.userOID)
	}
	schema, acting := s.siteSchema(), cmp.Or(id.role, id.user)
	if id.role != "" && id.checkRole(schema) != nil {
		if id.loginIsSuperuser(schema) { // The role may be too new for this site, and another copy of the request must still meet this.
			return text
		}
		acting = id.user
	}
	role := schema.Catalog.Role(acting)
	if role == nil || acting == id.user && role.OID != id.userOID {
		return txn.OwnedName(text, id.userOID)
	}
	return text + ownersOfGiven(schema, s.engine.sql.Format(), id.userOID, role)
}

// ownersOfGiven returns what follows the text of a name that a login gives as a role.
func ownersOfGiven(schema *engine.Schema, format wire.Format, login uint32, acting *catalog.Role) string {
	c := schema.Catalog
	roles := c.Memberships(acting)
	spaces := c.NameSpaces(roles)
	if i := slices.IndexFunc(c.Roles, func(r *catalog.Role) bool { return r.OID == login }); len(spaces) == 0 && i >= 0 {
		spaces = c.NameSpaces(c.Memberships(c.Roles[i])) // A role that it has taken does not take it out of its own.
	}
	if len(spaces) > 0 && format >= wire.Format11 {
		return txn.SharedName("", login, acting.OID, spaces, sharers(c, spaces, roles))
	}
	// Nothing has been said. Another login that inherits the same right to write may still send a copy, which must not commit too.
	owners := []uint32{login}
	for _, name := range roles {
		if oid := schema.RoleOID(name); oid != login && (name == acting.Name || c.LetsWrite(name)) {
			owners = append(owners, oid)
		}
	}
	return txn.OwnedName("", owners...)
}

// ownersOfAsked returns what follows the text of a name after which a login asks, with the rights of some roles.
func ownersOfAsked(schema *engine.Schema, format wire.Format, login uint32, oids []uint32) string {
	c := schema.Catalog
	var roles []string
	for _, role := range c.Roles {
		if slices.Contains(oids, role.OID) {
			roles = append(roles, role.Name)
		}
	}
	if format < wire.Format11 {
		var colleagues []uint32
		for _, name := range c.Colleagues(roles) {
			colleagues = append(colleagues, schema.RoleOID(name))
		}
		return txn.AskedName("", oids, colleagues)
	}
	if spaces := c.NameSpaces(roles); len(spaces) > 0 {
		return txn.SharedName("", login, login, spaces, sharers(c, spaces, roles))
	}
	return txn.NameInNoSpace("", append(sharers(c, nil, roles), login))
}

// sharers returns the roles that are in some spaces, and the logins among a caller's own roles, whose requests it may mean
// wherever they are. Its other groups do not count, since their members need have nothing to do with each other.
func sharers(c *catalog.Catalog, spaces, own []string) (oids []uint32) {
	for _, role := range c.InNameSpaces(spaces) {
		oids = append(oids, role.OID)
	}
	for _, name := range own {
		if role := c.Role(name); role != nil && role.Login && !slices.Contains(oids, role.OID) {
			oids = append(oids, role.OID)
		}
	}
	return oids
}

// logins implements txn.Logins.
type logins struct{ *Session }

// IsDropped implements txn.Logins. A catalog from before the role was made proves nothing.
func (l logins) IsDropped(oid uint32) bool {
	c := l.siteSchema().Catalog
	return oid < c.NextOID && !slices.ContainsFunc(c.Roles, func(role *catalog.Role) bool { return role.OID == oid })
}

// PresentName implements txn.Logins.
func (l logins) PresentName(given string) string {
	if given != l.name {
		return given
	}
	return l.presentName()
}

func (s *Session) presentName() string { return s.own(txn.NameText(s.name)) }

// asker remembers the owners for which a statement last asked, since to find them takes a pass over the catalog.
type asker struct {
	catalog *catalog.Catalog
	roles   []uint32
	owners  string
}

// asked returns a name as the running statement asks after it, with the rights of some roles, or of all if that is nil.
func (r *runner) asked(text string, roles []uint32) string {
	schema, format := r.x.Schema(), r.session.engine.sql.Format()
	if roles == nil || format < wire.Format10 {
		return text
	}
	if r.x.Newer != nil {
		schema = r.x.Newer
	}
	last := &r.guesses.asker
	if last.catalog != schema.Catalog || !slices.Equal(last.roles, roles) {
		*last = asker{schema.Catalog, roles, ownersOfAsked(schema, format, r.UserOID(), roles)}
	}
	return text + last.owners
}
