package nameowner

import (
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
)

// An adjudicator of this release sends a name back if its text has any fate. One of 0.3.0 does so only if the fate's list meets
// the request's, and otherwise commits. So until format 12 it may run only the requests for which that comes to the same.

// ListsSuffice reports whether 0.3.0 sees every fate that would refuse the giver's name, of those that this catalog can give rise to.
func (j *Judge) ListsSuffice() bool {
	switch {
	case j.Giver == Giver{}: // Every false of a space lists it.
		return true
	case len(j.spaces) == 0:
		return !j.hasSpaces() && includes(j.writers(j.Giver), j.ownLogins)
	}
	return !j.isTiedByAMove() && !j.isTiedByALogin() && !j.isTiedByAGroup()
}

func (r roles) hasSpaces() bool {
	for range r.c.KnownNameSpaces {
		return r.format >= wire.Format11
	}
	return false
}

func (j *Judge) isTiedByAMove() bool {
	for _, left := range j.c.FormerNameSpaces {
		if overlap(left, j.spaces) {
			return true
		}
	}
	return len(j.c.BorrowedUntil) > 0 || !includes(j.spaces, j.reached)
}

// isTiedByALogin reports whether a space is set for the giver's login that is not its own, or its own for a login that is in another too.
func (j *Judge) isTiedByALogin() bool {
	return !includes(j.spaces, j.loginSpaces(j.Giver)) || slices.ContainsFunc(j.c.Settings, func(s catalog.Setting) bool {
		if s.Name != catalog.NameSpaceSetting || !slices.Contains(j.spaces, s.Value) {
			return false
		}
		role := j.c.Role(s.Role)
		return role != nil && role.Login && len(role.MemberOf) > 0 && len(j.present(role.OID)) > 1
	})
}

// isTiedByAGroup reports whether a login in no space may write through one of the giver's groups.
func (j *Judge) isTiedByAGroup() bool {
	groups := slices.DeleteFunc(j.writers(j.Giver), func(oid uint32) bool { return len(j.present(oid)) > 0 })
	return len(groups) > 0 && slices.ContainsFunc(j.c.Roles, func(role *catalog.Role) bool {
		return role.Login && len(j.present(role.OID)) == 0 && overlap(groups, append(j.groups(role.OID), role.OID))
	})
}
