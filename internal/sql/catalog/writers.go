package catalog

import (
	"iter"
	"maps"
	"slices"
)

// This file tells which roles work on the same data. Names of transactions go by that: see journal/owners-of-names.md.
// A grant is the word of its object's owner, and needs nobody's consent. So only a superuser's counts by itself.

const writing = Insert | Update | Delete | Truncate | Execute

// access is the access list of a table, view or function.
type access struct {
	owner  string
	grants Grants
	// lendsNothing says that it is a function which runs with its caller's rights.
	lendsNothing bool
}

// writers yields the object's owner, and the roles that have themselves been granted a way to change data through it.
func (a access) writers() iter.Seq[string] {
	return func(yield func(string) bool) {
		for grantee, held := range a.grants {
			if grantee != Public && held.Privileges()&writing != 0 && !yield(grantee) {
				return
			}
		}
		yield(a.owner)
	}
}

func (a access) letsWrite(role string) bool {
	return role == a.owner || a.grants[role].Privileges()&writing != 0
}

// accessLists yields those of the objects that other connections can use.
func (c *Catalog) accessLists(yield func(access) bool) {
	for _, t := range c.Tables {
		if !t.Temporary() && !yield(access{t.Owner, t.Grants, false}) {
			return
		}
	}
	for _, v := range c.Views {
		if !v.Temporary() && !yield(access{v.Owner, v.Grants, false}) {
			return
		}
	}
	for _, f := range c.Functions {
		if !f.Temporary() && !yield(access{f.Owner, f.Grants, !f.SecurityDefiner}) {
			return
		}
	}
}

// IsSuperuser reports whether an object's owner is one.
func (c *Catalog) IsSuperuser(owner string) bool {
	r := c.Role(owner)
	return r == nil || r.Superuser
}

// WriteGrantors returns the owners of the objects through which a role gives its members a right of its own to change data.
func (c *Catalog) WriteGrantors(role string) (owners []string) {
	for a := range c.accessLists {
		if a.letsWrite(role) && !slices.Contains(owners, a.owner) {
			owners = append(owners, a.owner)
		}
	}
	return owners
}

// Colleagues returns the roles that write through an object on which any of the given roles has been granted something.
// The object must be a superuser's, unless those can write through no other owner's: then they have no request of their own
// that the owner has no say in. The objects that they own do not count, since they could grant them to any stranger.
func (c *Catalog) Colleagues(roles []string) []string {
	var writesThrough []string
	for a := range c.accessLists {
		if !a.lendsNothing && (a.letsWrite(Public) || slices.ContainsFunc(roles, a.letsWrite)) && !slices.Contains(writesThrough, a.owner) {
			writesThrough = append(writesThrough, a.owner)
		}
	}
	found := map[string]bool{}
	for a := range c.accessLists {
		if slices.Contains(roles, a.owner) || !slices.ContainsFunc(roles, func(role string) bool { return a.grants[role] != 0 }) {
			continue
		}
		if slices.ContainsFunc(writesThrough, func(owner string) bool { return owner != a.owner }) && !c.IsSuperuser(a.owner) {
			continue
		}
		for writer := range a.writers() {
			if !slices.Contains(roles, writer) {
				found[writer] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(found))
}
