package plan

import (
	"maps"
	"sync/atomic"

	"tidewater/internal/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
)

// InsufficientPrivilege is the SQLSTATE of a refusal.
const InsufficientPrivilege pgerr.Code = "42501"

// guard holds the privileges that a statement or a call needs. All roles share a plan, so they are
// checked when it runs. A plan is used only while the roles and its grants stay the same, so each
// role has to pass only once.
type guard struct {
	catalog *catalog.Catalog
	needs   []need
	// passed has the roles' names. It is replaced, not changed, and a name that a race loses passes again.
	passed atomic.Pointer[map[string]bool]
}

type need struct {
	privilege catalog.Privileges
	// object is for the error, such as "table cards".
	object, owner string
	grants        catalog.Grants
}

func (g *guard) check(f *exec.Frame) {
	if f.Role != nil && len(g.needs) > 0 {
		g.checkRole(f.Role)
	}
}

func (g *guard) checkRole(role *catalog.Role) {
	before := g.passed.Load()
	if before != nil && (*before)[role.Name] {
		return
	}
	for _, n := range g.needs {
		if !g.catalog.Allows(role, n.privilege, n.owner, n.grants) {
			fail.With(InsufficientPrivilege, "permission denied for %s", n.object)
		}
	}
	passed := map[string]bool{role.Name: true}
	if before != nil {
		maps.Copy(passed, *before)
	}
	g.passed.Store(&passed)
}

func (g *guard) needSystem(privilege catalog.Privileges, object string) {
	g.needs = append(g.needs, need{privilege, object, catalog.Founder, g.catalog.SystemGrants(object)})
}

func (g *guard) needInSchema(n need) {
	if len(g.needs) == 0 {
		g.needSystem(catalog.Usage, catalog.PublicSchema)
	}
	g.needs = append(g.needs, n)
}

// need notes that the statement that is being compiled needs a privilege on a table.
func (u *Unit) need(privilege string, t *exec.Table) {
	u.guard.needInSchema(need{catalog.PrivilegeNamed(privilege), "table " + t.Name, t.Owner, t.Grants})
}

// Authorize refuses a role that may not run the statement. The step that Bind returns does so itself.
func (s *Statement) Authorize(f *exec.Frame) { s.guard.check(f) }

// guard returns the privileges that a call needs. Of the database's own functions only the change
// feed is guarded here.
func (r *Routine) guard() *guard {
	g := &guard{catalog: r.schema.Catalog}
	if object := "function " + r.Def.Name; r.native == nil {
		g.needInSchema(need{catalog.Execute, object, r.Def.Owner, r.Def.Grants})
	} else if object == catalog.ChangesFunction {
		g.needSystem(catalog.Execute, object)
	}
	return g
}

// asOwner makes the body of a SECURITY DEFINER function run with its owner's privileges.
func (r *Routine) asOwner(run func(*exec.Frame)) func(*exec.Frame) {
	owner := r.schema.Actor(r.Def.Owner)
	return func(f *exec.Frame) {
		caller := f.Actor
		defer func() { f.Actor = caller }()
		f.Actor = owner
		run(f)
	}
}

// Actor returns the privileges of a user, who is a superuser if there is no such role.
func (s *Schema) Actor(user string) exec.Actor {
	if role := s.roles[user]; role != nil && !role.Superuser {
		return exec.Actor{User: user, Role: role}
	}
	return exec.Actor{User: user}
}

// HasRole reports whether the catalog has a role of that name.
func (s *Schema) HasRole(name string) bool { return s.roles[name] != nil }
