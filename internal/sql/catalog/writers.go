package catalog

import (
	"iter"
	"maps"
	"slices"
)

// This file tells which roles work on the same data. Names of transactions go by that where no name space has been set: see journal/owners-of-names.md.

// writers yields the owner of an object, and the roles that have themselves been granted a way to change data through it.
func writers(owner string, grants Grants) iter.Seq[string] {
	return func(yield func(string) bool) {
		for grantee, held := range grants {
			if grantee != Public && held.Privileges()&(Insert|Update|Delete|Truncate|Execute) != 0 && !yield(grantee) {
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
	for owner, grants := range c.accessLists {
		for writer := range writers(owner, grants) {
			if writer == role {
				return true
			}
		}
	}
	return false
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
