package catalog

import (
	"maps"
	"slices"
)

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

// KnownNameSpaces yields every space that a role is in or has left, perhaps several times.
func (c *Catalog) KnownNameSpaces(yield func(string) bool) {
	for _, s := range c.nameSpaceSettings() {
		if !yield(s.Value) {
			return
		}
	}
	for _, spaces := range c.FormerNameSpaces {
		for _, space := range spaces {
			if !yield(space) {
				return
			}
		}
	}
}

func (c *Catalog) nameSpaceSettings() (found []Setting) {
	for _, s := range c.Settings {
		if s.Name == NameSpaceSetting {
			found = append(found, s)
		}
	}
	return found
}

// PastNameSpaces returns the spaces that a role or any of its groups has left. The role may have been dropped.
func (c *Catalog) PastNameSpaces(oid uint32) []string {
	spaces := slices.Clone(c.FormerNameSpaces[oid])
	if role := c.RoleByOID(oid); role != nil && len(c.FormerNameSpaces) > 0 {
		for _, name := range c.Memberships(role) {
			if group := c.Role(name); group != nil {
				spaces = append(spaces, c.FormerNameSpaces[group.OID]...)
			}
		}
	}
	return spaces
}

// NoteFormerNameSpaces brings FormerNameSpaces and BorrowedUntil up to date, given the catalog before a change.
func (c *Catalog) NoteFormerNameSpaces(before *Catalog) {
	if c.PlacesRolesLike(before) {
		return
	}
	past, present := before.nameSpacesByRole(), c.nameSpacesByRole()
	c.noteBorrowers(before, past, present)
	for oid, was := range past {
		now, exists := present[oid]
		if exists && !slices.Equal(was, now) { // It may be leaving the group that remembers for it.
			was = slices.Concat(was, before.PastNameSpaces(oid))
		}
		left := slices.DeleteFunc(slices.Concat(was, c.FormerNameSpaces[oid]), func(space string) bool { return slices.Contains(now, space) })
		slices.Sort(left)
		// The names of a dropped role that never changed its space say all that there is to know. So logins that come and go leave nothing.
		if left = slices.Compact(left); len(left) == 0 || !exists && len(left) == 1 {
			delete(c.FormerNameSpaces, oid)
			continue
		}
		if c.FormerNameSpaces == nil {
			c.FormerNameSpaces = map[uint32][]string{}
		}
		c.FormerNameSpaces[oid] = left
	}
}

// noteBorrowers begins an era if a role gets a space, and could until now be taken by a login that had one. A login in several
// is a pool with a new tenant: it was told of no other role's commit.
func (c *Catalog) noteBorrowers(before *Catalog, past, present map[uint32][]string) {
	maps.DeleteFunc(c.BorrowedUntil, func(oid uint32, _ int) bool { _, exists := present[oid]; return !exists })
	hasEntered := func(r *Role) bool { return r != nil && len(past[r.OID]) == 0 && len(present[r.OID]) > 0 }
	if !slices.ContainsFunc(before.Roles, hasEntered) {
		return
	}
	era := c.NameEra + 1
	for _, login := range before.Roles {
		if !login.Login || len(past[login.OID]) != 1 {
			continue
		}
		for _, name := range before.Memberships(login) {
			if role := before.Role(name); hasEntered(role) {
				if c.BorrowedUntil == nil {
					c.BorrowedUntil = map[uint32]int{}
				}
				c.NameEra, c.BorrowedUntil[role.OID] = era, era
			}
		}
	}
}

// nameSpacesByRole has an entry for each role's OID.
func (c *Catalog) nameSpacesByRole() map[uint32][]string {
	byName, set := make(map[string]*Role, len(c.Roles)), map[string][]string{}
	for _, r := range c.Roles {
		byName[r.Name] = r
	}
	for _, s := range c.nameSpaceSettings() {
		set[s.Role] = []string{s.Value}
	}
	all := make(map[uint32][]string, len(c.Roles))
	var spacesOf func(*Role) []string
	spacesOf = func(r *Role) []string {
		spaces, known := all[r.OID]
		if known {
			return spaces
		}
		all[r.OID], spaces = nil, slices.Clone(set[r.Name])
		for _, name := range r.MemberOf {
			if group := byName[name]; group != nil {
				spaces = append(spaces, spacesOf(group)...)
			}
		}
		slices.Sort(spaces)
		all[r.OID] = slices.Compact(spaces)
		return all[r.OID]
	}
	for _, r := range c.Roles {
		spacesOf(r)
	}
	return all
}
