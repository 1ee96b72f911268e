package catalog

import "slices"

// Policy says which of a table's rows some roles may see or write.
type Policy struct {
	OID  uint32
	Name string
	// Command is "all", "select", "insert", "update" or "delete".
	Command     string
	Restrictive bool `json:",omitempty"`
	// Roles may have Public.
	Roles []string
	// Using is for the rows that are there, and Check for new ones. Either may be empty.
	Using   string `json:",omitempty"`
	Check   string `json:",omitempty"`
	Comment string `json:",omitempty"`
}

// Restricts reports whether a table's policies hold for a role, which is nil for a superuser.
func (c *Catalog) Restricts(t *Table, r *Role) bool {
	return t.RowSecurity && r != nil && !r.Superuser && !r.BypassRLS && (t.ForceRowSecurity || !c.Owns(r, t.Owner))
}

// PoliciesFor returns those of a table that apply to a role's command.
func (c *Catalog) PoliciesFor(t *Table, r *Role, command string) []*Policy {
	groups := append(c.Memberships(r), Public)
	return slices.DeleteFunc(slices.Clone(t.Policies), func(p *Policy) bool {
		return p.Command != "all" && p.Command != command || !slices.ContainsFunc(p.Roles, func(name string) bool { return slices.Contains(groups, name) })
	})
}

// Narrows reports whether this catalog may keep a user's command from rows that an older one, of which t is a table, gives it.
func (c *Catalog) Narrows(old *Catalog, t *Table, user, command string) bool {
	now := c.TableByOID(t.OID)
	if now == nil || !c.Restricts(now, c.Role(user)) {
		return false
	}
	if !old.Restricts(t, old.Role(user)) {
		return true
	}
	lacks := func(list, of []*Policy, restrictive bool) bool {
		return slices.ContainsFunc(of, func(p *Policy) bool { return p.Restrictive == restrictive && !slices.ContainsFunc(list, p.hasEffectOf) })
	}
	before, after := old.PoliciesFor(t, old.Role(user), command), c.PoliciesFor(now, c.Role(user), command)
	return lacks(after, before, false) || lacks(before, after, true)
}

func (p *Policy) hasEffectOf(other *Policy) bool {
	return p.Restrictive == other.Restrictive && p.Using == other.Using && p.Check == other.Check
}
