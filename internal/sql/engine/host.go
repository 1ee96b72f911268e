package engine

import (
	"slices"

	"tidewater/internal/keys"
	"tidewater/internal/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/ddl"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/txn"
)

// host is an Executor as the functions that are bound late see it. It implements plan.Host.
type host struct {
	x *Executor
	// running has the compiled code that is under way, outermost first.
	running []*plan.Unit
	// altered says that the schema has been changed during the present statement.
	altered bool
}

// refresh finds the attempt's schema again, since an exception handler may have undone a change.
func (h *host) refresh() {
	if !h.altered {
		return
	}
	// The engine may have forgotten the version, and decoding it again would give a second copy.
	if id := h.x.run.Get(keys.SchemaVersion, txn.Unchecked); string(id) != h.x.schema.id {
		h.adopt(h.x.engine.schemaOf(h.x.run, false))
	}
}

// adopt moves to a schema in the middle of a statement, which may be acting as a function's owner.
func (h *host) adopt(schema *Schema) {
	x, user := h.x, h.x.run.User
	x.use(schema)
	x.run.Actor = x.schema.Actor(user)
}

func (h *host) current(searchPath string) *Schema {
	h.refresh()
	scope := h.x.viewer.Scope
	scope.SearchPath = searchPath
	return h.x.schema.In(scope, h.x.run.User)
}

func (h *host) Latest(caller *plan.Unit) *plan.Schema { return h.current(caller.SearchPath()).Schema }

func (h *host) Current(caller *plan.Unit) *plan.Schema {
	h.requireMayCompile()
	return h.Latest(caller)
}

func (h *host) requireMayCompile() {
	if h.x.MayCompile != nil {
		fail.If(h.x.MayCompile())
	}
}

func (h *host) Enter(u *plan.Unit) (leave func()) {
	h.running = append(h.running, u)
	return func() {
		i := len(h.running) - 1
		for h.running[i] != u { // Cursors are closed in any order.
			i--
		}
		h.running = slices.Delete(h.running, i, i+1)
	}
}

func (h *host) Alter(caller *plan.Unit, source *parse.Statement) (tag string) {
	if source.Node.GetCreatedbStmt() != nil || source.Node.GetDropdbStmt() != nil {
		fail.With("25001", "CREATE DATABASE and DROP DATABASE cannot be executed from a function")
	}
	h.requireMayCompile()
	h.x.run.Env.Expect(source)
	h.adopt(h.x.schema)
	x, before := h.x, h.current(caller.SearchPath())
	mark := x.run.Mark()
	x.edit(caller.SearchPath(), func(c *ddl.Change) { tag = ddl.Compile(source)(c) })
	x.run.Unwind(mark)
	after := h.current(caller.SearchPath())
	if before.digests[catalog.Global] != after.digests[catalog.Global] {
		x.run.Roles = h.catalog
	}
	h.requireUndisturbed(before, after, mayRevoke(source))
	return tag
}

func (h *host) catalog() *catalog.Catalog {
	h.refresh()
	return h.x.schema.Catalog
}

func mayRevoke(source *parse.Statement) bool {
	grant := source.Node.GetGrantStmt()
	return grant != nil && !grant.IsGrant || source.Node.GetDropOwnedStmt() != nil
}

// requireUndisturbed refuses a change that the running code cannot follow. Compiled for the old definitions, it would
// go on to write rows that no longer fit.
func (h *host) requireUndisturbed(before, after *Schema, revokes bool) {
	changed := h.changed(before, after)
	disturbed := slices.DeleteFunc(slices.Clone(h.running), func(u *plan.Unit) bool { return !reliesOn(changed, u) })
	if len(disturbed) == 0 {
		return
	}
	// A query is admitted once, but its functions at each call, and by the grants that they were compiled with.
	needsAll := func(u *plan.Unit) bool { return !u.Late || !u.OnlyReads() || revokes && u.CallsFunctions() }
	if slices.ContainsFunc(disturbed, needsAll) || reliesOn(before.Catalog.DigestsForReaders().Changed(after.Catalog.DigestsForReaders()), disturbed...) {
		fail.With("55006", "a function cannot change the definition of something that its callers use; change it in a statement of its own")
	}
}

// changed returns the definitions in which two schemas differ.
func (h *host) changed(before, after *Schema) []keys.Definition {
	changed := before.digests.Changed(after.digests)
	// All of a connection's temporary objects have one definition, but code relies only on the names that it looked up.
	if temp := catalog.TempDefinition(h.x.run.Env.Scope().Temp); slices.Contains(changed, temp) {
		changed = before.Catalog.DigestsByName().Changed(after.Catalog.DigestsByName())
	}
	return changed
}

// reliesOn reports whether some code relies on any of the changed definitions but Global.
func reliesOn(changed []keys.Definition, code ...*plan.Unit) bool {
	for _, u := range code {
		for _, d := range u.Definitions() {
			if _, found := slices.BinarySearch(changed, d); found && d != catalog.Global {
				return true
			}
		}
	}
	return false
}

// editor implements ddl.Transaction.
type editor struct {
	*host
	searchPath string
}

func (e editor) Schema() *plan.Schema { return e.current(e.searchPath).Schema }

func (e editor) Store(base *plan.Schema, c *catalog.Catalog) {
	x := e.x
	if e.refresh(); x.schema.Catalog != base.Catalog {
		fail.With(pgerr.Internal, "the statement was refused, since it would undo another change to the schema")
	}
	stored := x.engine.store(x.run, x.schema, c)
	e.adopt(stored)
	e.altered = true
}
