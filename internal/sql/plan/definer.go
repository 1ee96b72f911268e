package plan

import (
	"slices"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
)

// asOwner makes the body of a SECURITY DEFINER function run with its owner's privileges.
func (r *Routine) asOwner(run func(*exec.Frame)) func(*exec.Frame) {
	owner := r.schema.Actor(r.Def.Owner)
	return func(f *exec.Frame) {
		caller := f.Actor
		defer func() { f.Actor = caller }()
		if f.Actor = owner; f.Newer != nil {
			f.Actor = r.presentOwner(f, owner, caller)
		}
		if f.Roles != nil && f.User == owner.User {
			if role := f.Roles().Role(owner.User); role != nil && !role.Superuser {
				f.Role = role
			}
		}
		if f.Take != nil {
			f.Outside(func() func() {
				definer := f.Actor
				f.Actor = caller
				return func() { f.Actor = definer }
			})
		}
		run(f)
	}
}

// presentOwner returns who a function runs as in a transaction whose snapshot is older than the catalog. The transaction has the
// old body, so it gains no rights by a new owner, but it loses those that the function has lost.
func (r *Routine) presentOwner(f *exec.Frame, former, caller exec.Actor) exec.Actor {
	now := catalog.Find(f.Newer.Functions, func(def *catalog.Function) bool { return def.OID == r.Def.OID })
	if now == nil {
		now = catalog.Find(f.Newer.Functions, func(def *catalog.Function) bool {
			return def.Namespace == r.Def.Namespace && def.Name == r.Def.Name && slices.Equal(def.ArgTypes(), r.Def.ArgTypes())
		})
	}
	present := caller
	if now != nil && now.SecurityDefiner {
		present = r.schema.Actor(now.Owner)
		if role := f.Newer.Role(now.Owner); present.Role == nil && role != nil && !role.Superuser {
			present.Role = role // The snapshot may lack it, and would then take it for a superuser.
		}
	}
	if f.Newer.Owns(f.Newer.Role(present.User), former.User) {
		return former
	}
	if now == nil || now.Body != r.Def.Body { // Nobody has asked for the old body to run with the new owner's rights.
		f.RefuseOutdated(r.Def.Object())
	}
	return present
}
