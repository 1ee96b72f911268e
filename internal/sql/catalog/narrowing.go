package catalog

import "slices"

// AreBeyond tells what some roles can write now. That says what they could write earlier only if no right has been taken away
// since. So the schema changes that take one are numbered. They are the narrowings.

// way is an object through which a role may write without owning all that it writes.
type way struct {
	Object
	// whole is the table of which it is a partition, or 0.
	whole uint32
}

// ways yields the lasting tables, views and SECURITY DEFINER functions.
func (c *Catalog) ways(yield func(way) bool) {
	for _, t := range c.Tables {
		w := way{Object: t.Object()}
		if t.Bound != nil {
			w.whole = t.Bound.Of
		}
		if !t.Temporary() && !yield(w) {
			return
		}
	}
	for _, v := range c.Views {
		if !v.Temporary() && !yield(way{Object: v.Object()}) {
			return
		}
	}
	for _, f := range c.Functions {
		if f.SecurityDefiner && !f.Temporary() && !yield(way{Object: f.Object()}) {
			return
		}
	}
}

// admitsAllOf reports whether whoever could write through an earlier version still can, by the same name.
func (w way) admitsAllOf(was way) bool {
	for grantee, held := range *was.Grants {
		if held.Privileges()&writing&^(*w.Grants)[grantee].Privileges() != 0 {
			return false
		}
	}
	return w.Name == was.Name && *w.In == *was.In && *w.Owner == *was.Owner && w.whole == was.whole
}

// NoteNarrowing brings Narrowings up to date, given the catalog before a change.
func (c *Catalog) NoteNarrowing(before *Catalog) {
	number := c.LastNarrowing() + 1
	note := func(owner *Role) {
		if c.Narrowings == nil {
			c.Narrowings = map[uint32]int{}
		}
		if owner == nil {
			c.Narrowings[0] = number
		} else {
			c.Narrowings[owner.OID] = number
		}
	}
	ways := make(map[uint32]way, len(c.Tables))
	for w := range c.ways {
		ways[w.OID] = w
	}
	for was := range before.ways {
		if w, exists := ways[was.OID]; !exists {
			note(c.Role(*was.Owner))
		} else if !w.admitsAllOf(was) {
			note(c.Role(*w.Owner))
		}
	}
	roles := make(map[uint32]*Role, len(c.Roles))
	for _, r := range c.Roles {
		roles[r.OID] = r
	}
	for _, was := range before.Roles {
		r := roles[was.OID]
		if r == nil && c.Narrowings[was.OID] != 0 || r != nil && !r.inheritsAllOf(was) {
			delete(c.Narrowings, was.OID)
			note(nil)
		}
	}
}

func (r *Role) inheritsAllOf(was *Role) bool {
	hasLeft := func(group string) bool { return !slices.Contains(r.MemberOf, group) }
	return (r.Superuser || !was.Superuser) && !slices.ContainsFunc(was.MemberOf, hasLeft)
}

// LastNarrowing returns the number of the last, or 0.
func (c *Catalog) LastNarrowing() (number int) {
	for _, n := range c.Narrowings {
		number = max(number, n)
	}
	return number
}

// MayHaveLostRights reports whether a narrowing after some number concerns any object but those of some roles, which can still write them.
func (c *Catalog) MayHaveLostRights(roles []uint32, since int) bool {
	for owner, number := range c.Narrowings {
		if number > since && !slices.Contains(roles, owner) {
			return true
		}
	}
	return false
}
