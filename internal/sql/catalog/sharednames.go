package catalog

import "slices"

// NameSpaceSetting is the setting of a role that puts it, and its members, in a space of transactions' names. Only a superuser
// gives it, so no grant of a privilege bears on who shares a space: see journal/owners-of-names.md.
const NameSpaceSetting = "tidewater.name_space"

// NameSpaces returns the spaces that have been set for any of some roles.
func (c *Catalog) NameSpaces(roles []string) (spaces []string) {
	for _, s := range c.Settings {
		if s.Name == NameSpaceSetting && slices.Contains(roles, s.Role) {
			spaces = append(spaces, s.Value)
		}
	}
	slices.Sort(spaces)
	return slices.Compact(spaces)
}

// InNameSpaces returns the roles for which one of some spaces has been set, and all their members.
func (c *Catalog) InNameSpaces(spaces []string) (roles []*Role) {
	in := map[string]bool{}
	for _, s := range c.Settings {
		if s.Name == NameSpaceSetting && slices.Contains(spaces, s.Value) {
			in[s.Role] = true
		}
	}
	for known := -1; known < len(roles); {
		known, roles = len(roles), roles[:0]
		for _, r := range c.Roles {
			if in[r.Name] || slices.ContainsFunc(r.MemberOf, func(group string) bool { return in[group] }) {
				in[r.Name], roles = true, append(roles, r)
			}
		}
	}
	return roles
}
