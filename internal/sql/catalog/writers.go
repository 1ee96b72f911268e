package catalog

import (
	"iter"
	"maps"
	"slices"

	"tidewater/internal/base/keys"
)

// This file tells which roles work on the same data. Names of transactions go by that where no name space has been set: see journal/owners-of-names.md.

// writing are the privileges by which data can be changed.
const writing = Insert | Update | Delete | Truncate | Execute

// writers yields the owner of an object, and the roles that have themselves been granted a way to change data through it.
func writers(owner string, grants Grants) iter.Seq[string] {
	return func(yield func(string) bool) {
		for grantee, held := range grants {
			if grantee != Public && held.Privileges()&writing != 0 && !yield(grantee) {
				return
			}
		}
		yield(owner)
	}
}

// accessLists yields the owner and the grants of each table, view and function that other connections can use.
func (c *Catalog) accessLists(yield func(string, Grants) bool) {
	for _, t := range c.Tables {
		if !t.Temporary() && !yield(t.Owner, t.Grants) {
			return
		}
	}
	for _, v := range c.Views {
		if !v.Temporary() && !yield(v.Owner, v.Grants) {
			return
		}
	}
	for _, f := range c.Functions {
		if !f.Temporary() && !yield(f.Owner, f.Grants) {
			return
		}
	}
}

// LetsWrite reports whether a role gives its members a right of its own to change data.
func (c *Catalog) LetsWrite(role string) bool {
	for range c.OwnersThatLetWrite(role) {
		return true
	}
	return false
}

// OwnersThatLetWrite yields the owner of each object through which a role has such a right.
func (c *Catalog) OwnersThatLetWrite(role string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for owner, grants := range c.accessLists {
			if (owner == role || role != Public && grants[role].Privileges()&writing != 0) && !yield(owner) {
				return
			}
		}
	}
}

// AreBeyond reports whether a transaction has written a lasting table, and none that any of some roles could have: by its own
// privileges, or by those of the owner of a view or a function that it may use.
func (c *Catalog) AreBeyond(written iter.Seq[keys.Table], roles []*Role) bool {
	ids := map[keys.Table]bool{}
	for id := range written {
		ids[id] = true
	}
	roles, found := c.withProxies(roles), false
	for _, t := range c.Tables {
		if t.Temporary() || !slices.ContainsFunc(t.IDs(), func(id keys.Table) bool { return ids[id] }) {
			continue
		}
		for found = true; t != nil; t = c.wholeOf(t) {
			if c.anyMayWrite(roles, t.Owner, t.Grants) {
				return false
			}
		}
	}
	return found
}

func (c *Catalog) wholeOf(t *Table) *Table {
	if t.Bound == nil {
		return nil
	}
	return c.TableByOID(t.Bound.Of)
}

// withProxies adds the owners whose privileges some roles can borrow.
func (c *Catalog) withProxies(roles []*Role) []*Role {
	roles = slices.Clone(roles)
	borrow := func(owner string, grants Grants) {
		if proxy := c.Role(owner); !slices.Contains(roles, proxy) && c.anyMayWrite(roles, owner, grants) {
			roles = append(roles, proxy)
		}
	}
	for known := 0; known < len(roles); {
		known = len(roles)
		for _, v := range c.Views {
			borrow(v.Owner, v.Grants)
		}
		for _, f := range c.Functions {
			if f.SecurityDefiner {
				borrow(f.Owner, f.Grants)
			}
		}
	}
	return roles
}

func (c *Catalog) anyMayWrite(roles []*Role, owner string, grants Grants) bool {
	return slices.ContainsFunc(roles, func(r *Role) bool {
		return slices.ContainsFunc([]Privileges{Insert, Update, Delete, Truncate, Execute}, func(p Privileges) bool { return c.Allows(r, p, owner, grants) })
	})
}

// Colleagues returns the roles that write through an object on which any of the given roles has been granted something.
// The objects that those own do not count, since they could grant them to any stranger.
func (c *Catalog) Colleagues(roles []string) []string {
	found := map[string]bool{}
	for owner, grants := range c.accessLists {
		if slices.Contains(roles, owner) || !slices.ContainsFunc(roles, func(role string) bool { return grants[role] != 0 }) {
			continue
		}
		for writer := range writers(owner, grants) {
			if !slices.Contains(roles, writer) {
				found[writer] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(found))
}
