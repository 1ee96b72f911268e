package plan

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// InsufficientPrivilege is the SQLSTATE of a refusal.
const InsufficientPrivilege pgerr.Code = "42501"

// guard holds the privileges that a statement or a call needs. All roles share a plan, so they are
// checked when it runs. A plan is used only while the roles and its grants stay the same, so each
// role has to pass only once.
type guard struct {
	catalog *catalog.Catalog
	needs   []need
	// refusal is set if the owner of a view lacks a privilege that it needs.
	refusal error
	// passed has the roles' names. It is replaced, not changed, and a name that a race loses passes again.
	passed atomic.Pointer[map[string]bool]
	// latest is the role that passed last, which spares most checks the map.
	latest atomic.Pointer[catalog.Role]
	// schemas are those through which names have been found. Only a newer catalog can refuse their use.
	schemas []catalog.Object
	cleared atomic.Pointer[clearance]
	// views has what the owners of the statement's views need, which a newer catalog can refuse too.
	views []viewNeeds
}

type viewNeeds struct {
	view  *catalog.View
	needs []need
}

// checkNewer goes by whose privileges the view has now, or the one that has taken its place. Without either it keeps its owner.
func (v viewNeeds) checkNewer(f *exec.Frame) {
	user := v.view.Owner
	now := catalog.Find(f.Newer.Views, func(other *catalog.View) bool { return other.OID == v.view.OID })
	switch now = cmp.Or(now, f.Newer.View(v.view.Namespace, v.view.Name)); {
	case now != nil && now.SecurityInvoker:
		user = f.User
	case now != nil:
		user = now.Owner
	}
	for _, n := range v.needs {
		if f.RevokedFrom(user, n.privilege, n.object) {
			f.RefuseIfOwn(v.view.OID)
			fail.With(InsufficientPrivilege, "permission denied for %s", n.object)
		}
	}
}

type need struct {
	privilege catalog.Privileges
	object    catalog.Object
}

func (g *guard) check(f *exec.Frame) {
	if g.refusal != nil || f.Vet != nil || f.Origin != nil || f.Roles != nil || f.Newer != nil {
		g.checkFully(f)
	} else if f.Role != nil && len(g.needs) > 0 {
		g.checkRole(f.Role)
	}
}

func (g *guard) checkFully(f *exec.Frame) {
	fail.If(g.refusal)
	if f.Vet != nil {
		g.vet(f.Vet)
	}
	if f.Origin != nil {
		actor, newer := f.Actor, f.Newer
		defer func() { f.Actor, f.Newer = actor, newer }()
		f.Actor, f.Newer = f.Origin.Actor, f.Origin.Newer
	}
	switch {
	case f.Roles != nil && f.Origin == nil:
		g.checkAfresh(f)
	case f.Role != nil && len(g.needs) > 0:
		g.checkRole(f.Role)
	}
	if f.Newer != nil {
		g.checkNewer(f)
	}
}

func (g *guard) vet(vet func(catalog.Object)) {
	for _, n := range g.needs {
		vet(n.object)
	}
	for _, v := range g.views {
		for _, n := range v.needs {
			vet(n.object)
		}
	}
}

// VetTypes comes before the unit runs. A planted type runs no code, but its errors show the values that it refuses.
func (u *Unit) VetTypes(f *exec.Frame) {
	for i := 0; f.Vet != nil && i < len(u.typeSources); i++ {
		f.Vet(u.typeSources[i])
	}
}

// CompileVetted is for a text that a running function has made, and so may have a row's values in it. If that does
// not compile, then nothing is vetted by running it, yet the error may show what a planted object's type has refused.
func (u *Unit) CompileVetted(f *exec.Frame, compile func()) {
	if f.Vet == nil {
		compile()
		return
	}
	var found []catalog.Object
	u.found = func(o catalog.Object) { found = append(found, o) }
	err := fail.Try(compile)
	if u.found = nil; err != nil {
		fail.IfTransient(err)
		for _, o := range slices.Concat(u.typeSources, found) {
			f.Vet(o)
		}
		fail.Raise(err)
	}
}

// checkAfresh is for code that has outlived the roles or the grants that it was compiled with. It goes by no earlier answer, and
// leaves none, since the change may be undone.
func (g *guard) checkAfresh(f *exec.Frame) {
	now := f.Roles()
	require := func(role *catalog.Role, needs []need) {
		for _, n := range needs {
			if role != nil && now != g.catalog {
				n.object = f.Present(n.object)
			}
			if !now.AllowsOn(role, n.privilege, n.object) {
				fail.With(InsufficientPrivilege, "permission denied for %s", n.object)
			}
		}
	}
	// A user that has been dropped keeps what it had, since no role at all means a superuser.
	require(cmp.Or(now.Role(f.User), f.Role), g.needs)
	for _, v := range g.views {
		if !v.view.SecurityInvoker {
			require(now.Role(v.view.Owner), v.needs)
		}
	}
}

type clearance struct {
	catalog *catalog.Catalog
	user    string
}

// checkNewer refuses what has been revoked since the transaction's snapshot.
func (g *guard) checkNewer(f *exec.Frame) {
	now := clearance{f.Newer, f.User}
	if last := g.cleared.Load(); last != nil && *last == now {
		return
	}
	for _, n := range g.needs {
		if f.Revoked(n.privilege, n.object) {
			fail.With(InsufficientPrivilege, "permission denied for %s", n.object)
		}
	}
	for _, schema := range g.schemas {
		if f.Revoked(catalog.Usage, schema) {
			fail.With(InsufficientPrivilege, "permission denied for %s", schema)
		}
	}
	for _, v := range g.views {
		v.checkNewer(f)
	}
	g.cleared.Store(&now)
}

func (g *guard) checkRole(role *catalog.Role) {
	if g.latest.Load() == role {
		return
	}
	before := g.passed.Load()
	if before != nil && (*before)[role.Name] {
		return
	}
	for _, n := range g.needs {
		if !g.catalog.AllowsOn(role, n.privilege, n.object) {
			fail.With(InsufficientPrivilege, "permission denied for %s", n.object)
		}
	}
	passed := map[string]bool{role.Name: true}
	if before != nil {
		maps.Copy(passed, *before)
	}
	g.passed.Store(&passed)
	g.latest.Store(role)
}

// Need notes that the statement that is being compiled needs a privilege on an object.
func (u *Unit) Need(privilege catalog.Privileges, o catalog.Object) {
	u.guard.needs = append(u.guard.needs, need{privilege, o})
	if d := u.schema.Database; u.naming != asStored && !o.In.Temporary() {
		u.guard.schemas = append(u.guard.schemas, d.SchemaObject(d.Schema(o.In.Schema)))
	}
}

func (u *Unit) need(privilege string, t *exec.Table) {
	if t.Materialized != nil {
		u.useMaterialized(t, privilege)
	}
	u.Need(catalog.PrivilegeNamed(privilege), t.Object())
}

// needToCall is for expressions whose calls will not be made, and so cannot check for themselves. It is the user who
// needs EXECUTE, also within a view.
func (u *Unit) needToCall(list []*expr) {
	for _, e := range list {
		if e.kind == invoked {
			u.usersGuard.needs = append(u.usersGuard.needs, e.routine.guard().needs...)
		}
		u.needToCall(e.args)
	}
}

// Authorize refuses a role that may not run the statement. The step that Bind returns does so itself.
func (s *Statement) Authorize(f *exec.Frame) { s.guard.check(f) }

// guard returns the privileges that a call needs. Of the database's own functions only the change
// feed is guarded here.
func (r *Routine) guard() *guard {
	g := &guard{catalog: r.schema.Catalog}
	if r.native == nil {
		g.needs = []need{{catalog.Execute, r.Def.Object()}}
	} else if feed := r.schema.Database.Feed(); r.Def.Name == feed.Name {
		g.needs = []need{{catalog.Execute, feed}}
	}
	return g
}

// ActAs gives a run the privileges of a table's owner, until the function that it returns is called.
// Whoever rebuilds a table or an index runs the owner's expressions, and must not lend them its own.
func (s *Schema) ActAs(run *exec.Run, owner string) (restore func()) {
	actor, rebuilding := run.Actor, run.Rebuilding
	run.Actor, run.Rebuilding = s.Actor(owner), true
	return func() { run.Actor, run.Rebuilding = actor, rebuilding }
}

// compileFor compiles a part of the statement as if its owner had sent it: with the owner's schemas, and with the owner as
// the invoker of its views. The part may run only inside the function that is returned.
func (u *Unit) compileFor(owner string, compile func()) (asOwner func(f *exec.Frame, part func())) {
	defer func(schema *Schema, outer, users *guard) { u.schema, u.guard, u.usersGuard = schema, outer, users }(u.schema, u.guard, u.usersGuard)
	schema, owners := u.schema.seenBy(owner), &guard{catalog: u.schema.Catalog}
	u.schema, u.guard, u.usersGuard = schema, owners, owners
	compile()
	return func(f *exec.Frame, part func()) {
		defer schema.ActAs(f.Run, owner)()
		owners.check(f)
		part()
	}
}

// lent is for an expression of a table that runs as its owner, but by the search path of the Borrower, who could plant something
// there. It may use only what belongs to roles that have the owner's rights already, or whose functions the table's own texts call.
func (u *Unit) lent(t *exec.Table, value exec.Expr) exec.Expr {
	var trusted []string
	for _, r := range u.calls {
		if r.native == nil && r.build == nil {
			trusted = append(trusted, r.Def.Owner)
		}
	}
	if trusted == nil || value == nil {
		return value
	}
	trusted = append(trusted, t.Owner)
	c := u.schema.Catalog
	return func(f *exec.Frame) types.Value {
		if c.Owns(f.Borrower, t.Owner) {
			return value(f)
		}
		outer := f.Vet
		defer func() { f.Vet = outer }()
		f.Vet = func(o catalog.Object) {
			if outer != nil {
				outer(o)
			}
			if !slices.ContainsFunc(trusted, func(role string) bool { return c.Owns(c.Role(*o.Owner), role) }) {
				fail.With(InsufficientPrivilege, "must be owner of table %s, since its index or generated column would use %s as that owner", t.Name, o)
			}
		}
		return value(f)
	}
}

// Actor returns the privileges of a user, who is a superuser if there is no such role.
func (v *version) Actor(user string) exec.Actor {
	if role := v.roles[user]; role != nil && !role.Superuser {
		return exec.Actor{User: user, Role: role}
	}
	return exec.Actor{User: user}
}

// RoleOID returns 0 if the catalog has no role of that name.
func (s *Schema) RoleOID(name string) uint32 {
	if role := s.roles[name]; role != nil {
		return role.OID
	}
	return 0
}
