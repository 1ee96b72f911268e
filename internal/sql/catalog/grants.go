package catalog

import (
	"cmp"
	"maps"
	"slices"

	"tidewater/internal/base/wire"
)

// Grants holds what has been granted on an object, by grantee. Its owner needs no grant.
type Grants map[string]Grant

// Grant has a grantee's Privileges, and above those its place in the access list. That is 0 before format 10, and in the
// grants with which an object begins.
type Grant uint64

const placeShift = 32

// Privileges returns what has been granted.
func (g Grant) Privileges() Privileges { return Privileges(g & (1<<placeShift - 1)) }

// Place rises in the order in which grantees have joined an access list.
func (g Grant) Place() uint32 { return uint32(g >> placeShift) }

// Grant adds to a grantee's privileges. A new grantee goes last.
func (c *Catalog) Grant(grants Grants, grantee string, more Privileges) {
	if _, listed := grants[grantee]; !listed && more != 0 && c.Format >= wire.Format10 {
		var last uint32
		for _, g := range grants {
			last = max(last, g.Place())
		}
		grants[grantee] = Grant(last+1) << placeShift
	}
	grants[grantee] |= Grant(more)
}

// Revoke takes from a grantee's privileges. One that has none left loses its place.
func (grants Grants) Revoke(grantee string, fewer Privileges) {
	if grants[grantee] &^= Grant(fewer); grants[grantee].Privileges() == 0 {
		delete(grants, grantee)
	}
}

// Grantees returns them by their places, and then by their names.
func (grants Grants) Grantees() []string {
	return slices.SortedFunc(maps.Keys(grants), func(a, b string) int {
		return cmp.Or(cmp.Compare(grants[a].Place(), grants[b].Place()), cmp.Compare(a, b))
	})
}

// ToPublic returns the grants of an object on which everybody has some privileges from the start.
func ToPublic(p Privileges) Grants { return Grants{Public: Grant(p)} }
