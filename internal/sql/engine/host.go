package engine

import (
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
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
	// running has the compiled code that is under way.
	running []*plan.Unit
	// suspended has the queries that write nothing and are between two rows, where none of their functions is under way.
	suspended []*plan.Unit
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

// pathOf returns a unit's search path. That of a DO block, which is the outermost, follows the block's own SET.
func (h *host) pathOf(caller *plan.Unit) string {
	if path, set := h.x.run.Overridden("search_path"); set && len(h.running) > 0 && h.running[0] == caller {
		return path
	}
	return caller.SearchPath()
}

func (h *host) Latest(caller *plan.Unit) *plan.Schema { return h.current(h.pathOf(caller)).Schema }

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
	return func() { h.running = withoutLast(h.running, u) }
}

func (h *host) Suspend(u *plan.Unit) (resume func()) {
	h.running, h.suspended = withoutLast(h.running, u), append(h.suspended, u)
	return func() { h.running, h.suspended = append(h.running, u), withoutLast(h.suspended, u) }
}

func withoutLast(list []*plan.Unit, u *plan.Unit) []*plan.Unit {
	i := len(list) - 1
	for list[i] != u { // Cursors are closed in any order.
		i--
	}
	return slices.Delete(list, i, i+1)
}

func (h *host) Alter(caller *plan.Unit, source *parse.Statement) (tag string) {
	if source.Node.GetCreatedbStmt() != nil || source.Node.GetDropdbStmt() != nil {
		fail.With("25001", "CREATE DATABASE and DROP DATABASE cannot be executed from a function")
	}
	h.x.run.RefuseInReadOnly("a schema change")
	h.requireMayCompile()
	h.x.run.Env.Expect(source)
	h.adopt(h.x.schema)
	x, before := h.x, h.current(h.pathOf(caller))
	mark := x.run.Mark()
	x.edit(h.pathOf(caller), func(c *ddl.Change) { tag = ddl.Compile(source)(c) })
	x.run.Unwind(mark)
	x.run.NoteStatement(tag, source.Text)
	after := h.current(h.pathOf(caller))
	if !before.agreesGlobally(after) {
		x.run.Roles = h.catalog
	}
	h.requireUndisturbed(before, after, mayRevoke(source))
	return tag
}

func (h *host) Altered() bool { return h.altered }

func (h *host) catalog() *catalog.Catalog {
	h.refresh()
	return h.x.schema.Catalog
}

func mayRevoke(source *parse.Statement) bool {
	grant := source.Node.GetGrantStmt()
	return grant != nil && !grant.IsGrant || source.Node.GetDropOwnedStmt() != nil
}

var errDisturbs = pgerr.New("55006", "a function cannot change the definition of something that its callers use; change it in a statement of its own")

// requireUndisturbed refuses a change that the running code cannot follow. Compiled for the old definitions, it would
// go on to write rows that no longer fit.
func (h *host) requireUndisturbed(before, after *Schema, revokes bool) {
	changed := h.changed(before, after)
	concerned := func(code []*plan.Unit) []*plan.Unit {
		return slices.DeleteFunc(slices.Clone(code), func(u *plan.Unit) bool { return !meet(changed, u.Definitions()) })
	}
	running, suspended := concerned(h.running), concerned(h.suspended)
	if len(running)+len(suspended) == 0 {
		return
	}
	was, now := before.Catalog.ForReaders(), after.Catalog.ForReaders()
	forReaders := was.DigestsByName().Changed(now.DigestsByName())
	for _, u := range running {
		// A query is admitted once, but its functions at each call, and one that is under way by the grants that it was compiled with.
		if !u.Late || !u.OnlyReads() || revokes && u.CallsFunctions() || meet(forReaders, u.Definitions()) {
			fail.Raise(errDisturbs)
		}
	}
	// A suspended query's volatile functions are compiled again. The others go on to see its tables as they were.
	was.Tables, now.Tables = nil, nil
	besideTables := was.DigestsByName().Changed(now.DigestsByName())
	for _, u := range suspended {
		if own, ofReaders := u.KeptDefinitions(); meet(forReaders, own) || meet(besideTables, ofReaders) {
			fail.Raise(errDisturbs)
		}
	}
	h.x.run.Roles, h.x.run.Outdated = h.catalog, true
}

// changed returns the definitions in which two schemas differ.
func (h *host) changed(before, after *Schema) []keys.Definition {
	changed := before.image.Digests.Changed(after.image.Digests)
	// All of a connection's temporary objects have one definition, but code relies only on the names that it looked up.
	if temp := catalog.TempDefinition(h.x.run.Env.Scope().Temp); slices.Contains(changed, temp) {
		changed = before.Catalog.DigestsByName().Changed(after.Catalog.DigestsByName())
	}
	return changed
}

// meet reports whether any of some definitions but Global is among those that have changed.
func meet(changed, definitions []keys.Definition) bool {
	return slices.ContainsFunc(definitions, func(d keys.Definition) bool {
		_, found := slices.BinarySearch(changed, d)
		return found && d != catalog.Global
	})
}

// editor implements ddl.Transaction.
type editor struct {
	*host
	searchPath string
}

func (e editor) Schema() *plan.Schema { return e.current(e.searchPath).Schema }

func (e editor) Copy(base *plan.Schema) *catalog.Catalog {
	x, c := e.x, catalog.Clone(base.Catalog)
	if x.schema.id == "" { // Left to Migrate, this would conflict with the application's next schema change.
		c.Format = x.engine.Format()
		c.RowFormat = c.Format
	}
	return c
}

func (e editor) Store(base *plan.Schema, c *catalog.Catalog, check func(size int)) {
	x := e.x
	if e.refresh(); x.schema.Catalog != base.Catalog {
		fail.With(pgerr.Internal, "the statement was refused, since it would undo another change to the schema")
	}
	x.engine.keepFormerNameSpaces(x.run, base.Catalog, c)
	if c.Format >= wire.Format12 {
		c.NoteNarrowing(base.Catalog)
	}
	image := x.schema.image.Next(c)
	if x.schema.id == "" { // The format alone is no change, and a restore needs a cluster without a catalog.
		if _, alike := compare(x.schema.image.Next(e.Copy(base)), image); alike {
			image = x.schema.image
		}
	}
	check(image.Size())
	x.awaitLoaders(image)
	stored := x.engine.store(x.run, x.schema, image)
	e.adopt(stored)
	e.altered = true
}
