package exec

import (
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
)

// An open transaction keeps its snapshot's definitions, but has only those of its privileges that Run.Newer still gives.

// NewestRole returns the actor's role as it is now, or nil for a superuser.
func (r *Run) NewestRole() *catalog.Role {
	if r.Newer == nil {
		return r.Role
	}
	if r.roleIsGone(r.User) {
		return new(catalog.Role)
	}
	return r.Newer.Role(r.User)
}

// roleIsGone reports whether a role has been dropped since the snapshot, also if it has a namesake now.
func (r *Run) roleIsGone(name string) bool {
	before, now := r.Catalog.Role(name), r.Newer.Role(name)
	gone := before != nil && (now == nil || now.OID != before.OID)
	if gone {
		r.RefuseIfOwn(before.OID)
	}
	return gone
}

// Revoked reports whether the actor has lost a privilege since the snapshot.
func (r *Run) Revoked(privilege catalog.Privileges, old catalog.Object) bool {
	return r.RevokedFrom(r.User, privilege, old)
}

// RevokedFrom is Revoked for any role, such as a view's owner.
func (r *Run) RevokedFrom(user string, privilege catalog.Privileges, old catalog.Object) bool {
	if r.Newer == nil {
		return false
	}
	if r.roleIsGone(user) {
		return true
	}
	role := r.Newer.Role(user)
	if o, exists := r.Newer.Find(old); exists {
		revoked := !r.Newer.AllowsOn(role, privilege, o)
		if revoked {
			r.RefuseIfOwn(old.OID)
		}
		return revoked
	}
	if r.outlivesDrop(role, privilege, old) {
		return false
	}
	// Most likely nothing was revoked, and a new snapshot will do without the object. But READ ONLY is promised no 40001.
	if !r.Env.ReadOnly() && !r.roleIsGone(*old.Owner) {
		fail.With(pgerr.SerializationFailure, "could not serialize access: %s has been dropped since the transaction began", old)
	}
	return true
}

// RefuseOutdated ends a statement that would use rights which an object's old definition had, and its new one has not.
func (r *Run) RefuseOutdated(o catalog.Object) {
	if r.Env.ReadOnly() { // It is promised no 40001.
		fail.With("42501", "permission denied for %s, which has changed since the transaction began", o)
	}
	fail.With(pgerr.SerializationFailure, "could not serialize access: %s has changed since the transaction began", o)
}

// RequireSameOwner comes before a table's own code runs as its owner.
func (r *Run) RequireSameOwner(old catalog.Object) {
	if r.Newer == nil {
		return
	}
	if now, exists := r.Newer.Find(old); exists && !r.Newer.Owns(r.Newer.Role(*now.Owner), *old.Owner) {
		r.RefuseOutdated(old)
	}
}

// RefuseIfOwn comes before a refusal that goes by what has an OID in Newer. If the transaction has given out that OID itself, then so has
// a rival, for another object. Only one of them can commit.
func (r *Run) RefuseIfOwn(oid uint32) {
	if r.Opened != nil && oid >= r.Opened.NextOID {
		fail.With(pgerr.SerializationFailure, "could not serialize access: another transaction has changed the schema too")
	}
}

// outlivesDrop reports whether a role keeps a privilege on an object that Newer lacks. Nothing tells who had it when it was
// dropped. So it takes a superuser, or the same privilege on what a migration has put in the object's place.
func (r *Run) outlivesDrop(role *catalog.Role, privilege catalog.Privileges, old catalog.Object) bool {
	if role == nil || role.Superuser || old.In != nil && old.In.Temporary() {
		return true
	}
	for o := range r.Newer.Objects() {
		samePlace := o.In == old.In || o.In != nil && old.In != nil && *o.In == *old.In
		if samePlace && o.Kind == old.Kind && o.Name == old.Name && r.Newer.AllowsOn(role, privilege, o) {
			return true
		}
	}
	return false
}
