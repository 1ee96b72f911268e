package engine

import (
	"slices"

	"tidewater/internal/base/keys"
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
	h.refresh()
	scope := h.x.viewer.Scope
	scope.SearchPath = caller.SearchPath()
	return h.x.schema.In(scope, h.x.run.User)
}

func (h *host) Current(caller *plan.Unit) *plan.Schema { return h.current(caller).Schema }

func (h *host) RequireGateway() { fail.If(h.x.RequireGateway()) }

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
	temp := x.viewer.Scope.Temp
	actsOnCommit := func(t *catalog.Table) bool {
		return t.Schema == temp && (t.OnCommit == catalog.DropTable || t.OnCommit == catalog.DeleteRows)
	}
	if x.Tidies != nil && !x.Tidies() && slices.ContainsFunc(after.Catalog.Tables, actsOnCommit) {
		fail.Unsupported("ON COMMIT in a function, before the connection itself has created such a table,")
	}

	// All code relies on the temporary objects as a whole, which matters here only if it has named one.
	tempNames := append(namesIn(before.Catalog, temp), namesIn(after.Catalog, temp)...)
	for _, u := range h.running {
		used := u.Definitions()
		namesTemp := slices.ContainsFunc(tempNames, func(d keys.Definition) bool { return slices.Contains(used, d) })
		used = slices.DeleteFunc(used, func(d keys.Definition) bool {
			return d == catalog.Global || d == catalog.TempDefinition(temp) && !namesTemp
		})
		if !before.image.Digests.Agree(after.image.Digests, used) {
			fail.With("55006", "a function cannot change the definition of something that its callers use; change it in a statement of its own")
		}
	}
}

// namesIn returns the definitions on which a look-up of any object of a schema relies.
func namesIn(c *catalog.Catalog, schema string) (all []keys.Definition) {
	for o := range c.Objects() {
		switch {
		case o.In == nil || o.In.Schema != schema:
		case o.Kind == "function":
			all = append(all, catalog.FunctionDefinition(o.In.Database, o.Name))
		default:
			all = append(all, catalog.RelationDefinition(o.In.Database, o.Name))
		}
	}
	return all
}
