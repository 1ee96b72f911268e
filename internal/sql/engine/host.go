package engine

import (
	"slices"

	"tidewater/internal/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/ddl"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
)

// host is an Executor as the functions that are bound late see it. It implements plan.Host.
type host struct {
	x *Executor
	// running has the compiled code that is under way, outermost first.
	running []*plan.Unit
	// altered says that a function has changed the schema during the present statement.
	altered bool
}

// refresh finds the attempt's schema again, since an exception handler may have undone a change.
func (h *host) refresh() {
	if x := h.x; h.altered {
		user := x.run.User
		x.use(x.engine.schemaOf(x.run, false))
		x.run.Actor = x.schema.Actor(user)
	}
}

func (h *host) current(caller *plan.Unit) *Schema {
	if h.x.MayCompile != nil {
		fail.If(h.x.MayCompile())
	}
	h.refresh()
	scope := h.x.viewer.Scope
	scope.SearchPath = caller.SearchPath()
	return h.x.schema.In(scope, h.x.run.User)
}

func (h *host) Current(caller *plan.Unit) *plan.Schema { return h.current(caller).Schema }

func (h *host) Enter(u *plan.Unit) (leave func()) {
	depth := len(h.running)
	h.running = append(h.running, u)
	return func() { h.running = slices.Delete(h.running, depth, len(h.running)) }
}

func (h *host) Alter(caller *plan.Unit, source *parse.Statement) {
	if source.Node.GetCreatedbStmt() != nil || source.Node.GetDropdbStmt() != nil {
		fail.With("25001", "CREATE DATABASE and DROP DATABASE cannot be executed from a function")
	}
	x, before := h.x, h.current(caller)
	mark := x.run.Mark()
	h.altered = true
	after := x.edit(before, func(c *ddl.Change) { ddl.Compile(source)(c) })
	x.run.Unwind(mark)
	h.refresh()

	// Code that has been compiled for the old definitions would go on to write rows that no longer fit.
	for _, u := range h.running {
		used := slices.DeleteFunc(u.Definitions(), func(d keys.Definition) bool { return d == catalog.Global })
		if !before.digests.Agree(after.digests, used) {
			fail.With("55006", "a function cannot change the definition of something that its callers use; change it in a statement of its own")
		}
	}
}
