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

// ever returns the spaces that any of some roles is in, or has been in.
func (r roles) ever(oids ...uint32) (spaces []string) {
	for _, oid := range oids {
		spaces = slices.Concat(spaces, r.present(oid), r.c.FormerNameSpaces[oid])
	}
	return ordered(spaces)
}

// reach returns the spaces in which a giver may have given a copy of its request.
func (r roles) reach(g Giver) []string { return r.ever(g.Acting, r.holder(g)) }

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
