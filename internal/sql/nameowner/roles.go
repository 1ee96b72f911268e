package nameowner

import (
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
)

// roles reads a catalog as a cluster's format has it. Spaces count from format 11.
type roles struct {
	c      *catalog.Catalog
	format wire.Format
}

// memberships returns a role and all that it is in, or nothing if it has been dropped.
func (r roles) memberships(oid uint32) []string {
	if role := r.c.RoleByOID(oid); role != nil {
		return r.c.Memberships(role)
	}
	return nil
}

func (r roles) oidsIf(names []string, keep func(*catalog.Role) bool) (oids []uint32) {
	for _, name := range names {
		if role := r.c.Role(name); role != nil && keep(role) {
			oids = append(oids, role.OID)
		}
	}
	return oids
}

func (r roles) groups(oid uint32) []uint32 {
	return r.oidsIf(r.memberships(oid), func(role *catalog.Role) bool { return role.OID != oid })
}

// logins returns a giver's login and those that it is a member of, whose requests it may mean.
func (r roles) logins(g Giver) []uint32 {
	all := append(r.memberships(g.Login), r.memberships(g.Acting)...)
	return append(r.oidsIf(all, func(role *catalog.Role) bool { return role.Login }), g.Login)
}

// loginsInNoSpace returns those among a role's groups. To the others it is tied by their spaces.
func (r roles) loginsInNoSpace(oid uint32) []uint32 {
	return r.oidsIf(r.memberships(oid), func(role *catalog.Role) bool { return role.Login && role.OID != oid && len(r.present(role.OID)) == 0 })
}

// writers returns a giver, its login first, and the groups from which it inherits a right to write. Their other members may send copies.
func (r roles) writers(g Giver) []uint32 {
	return append([]uint32{g.Login}, r.oidsIf(r.memberships(g.Acting), func(role *catalog.Role) bool {
		return role.OID != g.Login && (role.OID == g.Acting || r.c.LetsWrite(role.Name))
	})...)
}

func (r roles) colleagues(of []string) (oids []uint32) {
	for _, name := range r.c.Colleagues(of) {
		oid := uint32(0)
		if role := r.c.Role(name); role != nil {
			oid = role.OID
		}
		oids = append(oids, oid)
	}
	return oids
}

func (r roles) present(oid uint32) []string {
	if r.format < wire.Format11 {
		return nil
	}
	return r.c.NameSpaces(r.memberships(oid))
}

// holder returns the role by which a giver is in its spaces. One that it has taken does not take it out of its login's.
func (r roles) holder(g Giver) uint32 {
	if g.Acting == g.Login || len(r.present(g.Acting)) > 0 {
		return g.Acting
	}
	return g.Login
}

func (r roles) spacesOf(g Giver) []string { return r.present(r.holder(g)) }

// loginSpaces returns the space that has been set for a login itself, if it has taken a role. Those of its groups do not count, since
// a pool's login is in every tenant's.
func (r roles) loginSpaces(g Giver) []string {
	if g.Acting == g.Login || r.format < wire.Format11 {
		return nil
	}
	if login := r.c.RoleByOID(g.Login); login != nil {
		return r.c.NameSpaces([]string{login.Name})
	}
	return nil
}

// passedOver returns the spaces of a login that has taken a role. Its requests are not in those, but it may be an office that asks
// after another login's.
func (r roles) passedOver(g Giver) []string {
	if g.Acting == g.Login {
		return nil
	}
	return r.ever(g.Login)
}

// actsAs reports whether a role is a giver's login, the role that it has taken, or a login that this is a member of.
func (r roles) actsAs(g Giver, oid uint32) bool {
	return oid == g.Login || slices.Contains(r.logins(Giver{g.Acting, g.Acting}), oid)
}

// ever returns the spaces that any of some roles or their groups is in, or has been in.
func (r roles) ever(oids ...uint32) (spaces []string) {
	for _, oid := range oids {
		spaces = slices.Concat(spaces, r.present(oid), r.c.PastNameSpaces(oid))
	}
	return ordered(spaces)
}

// reach returns the spaces in which a giver may have given a copy of its request.
func (r roles) reach(g Giver) []string { return r.ever(g.Acting, r.holder(g)) }

// borrowed returns the spaces of a giver's login, if the giver has gone by those since an era, for want of its own.
func (r roles) borrowed(g Giver, since int) []string {
	if since < r.c.BorrowedUntil[g.Acting] {
		return r.ever(g.Login)
	}
	return nil
}

// heirs returns the spaces of the roles that have left some spaces, if no role is in those any more. That is how a space is renamed.
func (r roles) heirs(of []string) (spaces []string) {
	if len(r.c.FormerNameSpaces) == 0 || len(r.c.InNameSpaces(of)) > 0 {
		return nil
	}
	for oid, left := range r.c.FormerNameSpaces {
		if overlap(left, of) {
			spaces = append(spaces, r.present(oid)...)
		}
	}
	return ordered(spaces)
}

func (r roles) isDropped(oid uint32) bool { return oid != 0 && r.c.RoleByOID(oid) == nil }

func (r roles) isSuperuser(oid uint32) bool {
	role := r.c.RoleByOID(oid)
	return oid == 0 || role != nil && role.Superuser
}

func ordered(spaces []string) []string {
	slices.Sort(spaces)
	return slices.Compact(spaces)
}

func overlap[T comparable](a, b []T) bool {
	return slices.ContainsFunc(a, func(x T) bool { return slices.Contains(b, x) })
}

func includes[T comparable](all, some []T) bool {
	return !slices.ContainsFunc(some, func(x T) bool { return !slices.Contains(all, x) })
}
