// Package plan resolves the names and types of a statement, chooses how to read each table, and
// compiles the result to the closures of package exec.
//
// There are no statistics. A plan follows from the keys and indexes that fit, so it is the same at
// every node and on every day. Errors are raised through package fail.
package plan

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/pgerr"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
)

// Library is what a schema has beside its catalog.
type Library struct {
	// Functions and Views are known by names with a schema, such as tidewater.changes. A view is a
	// set-returning function without arguments.
	Functions, Views []Native
	// Compile compiles the body of a user's function in u, whose first slots are the arguments and
	// then the results. A set-returning function gives its rows to Frame.Return instead.
	Compile func(u *Unit, def *catalog.Function) func(f *exec.Frame)
}

// Native is a function written in Go. Its frame is that of a user's function.
type Native struct {
	catalog.Function
	// Local says that it must run on the client's own node.
	Local bool
	// ReadsCatalog says that Run needs the catalog, which it is otherwise not given.
	ReadsCatalog bool
	Run          func(c *catalog.Catalog, f *exec.Frame)
}

// Schema is one version of the catalog, with its functions compiled as they are needed. It is safe
// for concurrent use.
type Schema struct {
	Catalog *catalog.Catalog

	library  *Library
	tables   map[string]*exec.Table
	routines map[string][]*Routine
	views    map[string]*Routine
	roles    map[string]*catalog.Role
	// parsed maps the text of a stored expression to its tree.
	parsed sync.Map
}

// NewSchema prepares a catalog, which must not change afterwards.
func NewSchema(c *catalog.Catalog, library *Library) *Schema {
	s := &Schema{Catalog: c, library: library, tables: map[string]*exec.Table{}, routines: map[string][]*Routine{}, views: map[string]*Routine{}}
	s.roles = map[string]*catalog.Role{}
	for _, role := range c.Roles {
		s.roles[role.Name] = role
	}
	for _, def := range c.Tables {
		s.tables[def.Name] = exec.NewTable(def)
	}
	for _, def := range c.Functions {
		name := "public." + def.Name
		s.routines[name] = append(s.routines[name], &Routine{Def: def, schema: s})
	}
	for i := range library.Functions {
		n := &library.Functions[i]
		s.routines[n.Name] = append(s.routines[n.Name], &Routine{Def: &n.Function, schema: s, native: n})
	}
	for i := range library.Views {
		n := &library.Views[i]
		s.views[n.Name] = &Routine{Def: &n.Function, schema: s, native: n}
	}
	return s
}

func (s *Schema) parse(text string) *pg.Node {
	node, ok := s.parsed.Load(text)
	if !ok {
		node, _ = s.parsed.LoadOrStore(text, fail.Must(parse.Expr(text)))
	}
	return node.(*pg.Node)
}

// searchPath returns the full names that a name may stand for, in the order in which to try them.
func searchPath(schema, name string) []string {
	if schema != "" {
		return []string{schema + "." + name}
	}
	return []string{"pg_catalog." + name, "public." + name}
}

// isSchema reports whether a name's qualifier, if it has one, is a schema that exists.
func isSchema(qualifier string) bool {
	return slices.Contains([]string{"", "public", "pg_catalog", "information_schema", "tidewater"}, qualifier)
}

func requireSchema(name []*pg.Node) string {
	schema := qualifier(parse.Names(name))
	if !isSchema(schema) {
		fail.With("3F000", "schema %q does not exist", schema)
	}
	return schema
}

// builtinName returns the name of a type or an operator, which only pg_catalog has.
func builtinName(list []*pg.Node, missing pgerr.Code) string {
	if schema := requireSchema(list); schema != "" && schema != "pg_catalog" {
		fail.With(missing, "%s.%s does not exist", schema, lastName(list))
	}
	return lastName(list)
}

// Routine is a function that can be called.
type Routine struct {
	Def *catalog.Function

	schema *Schema
	native *Native
	// unit and run are written under compiling, and never again once compiled is set.
	compiling sync.Mutex
	compiled  atomic.Bool
	unit      *Unit
	run       func(f *exec.Frame)
}

// compile is put off until a plan needs the function. A caller needs only its signature, so
// recursion needs no care.
func (r *Routine) compile() {
	if r.compiled.Load() {
		return
	}
	r.compiling.Lock()
	defer r.compiling.Unlock()
	if r.compiled.Load() {
		return
	}
	r.unit = NewUnit(r.schema)
	r.unit.NewSlots(len(r.Def.Args) + len(r.Def.Results))
	if r.native != nil {
		var c *catalog.Catalog
		r.unit.Local, r.unit.ReadsCatalog = r.native.Local, r.native.ReadsCatalog
		if r.native.ReadsCatalog {
			c = r.schema.Catalog
		}
		r.run = func(f *exec.Frame) { r.native.Run(c, f) }
	} else if err := fail.Try(func() { r.run = r.schema.library.Compile(r.unit, r.Def) }); err != nil {
		fail.IfTransient(err)
		r.run = func(*exec.Frame) { fail.Raise(err) }
	} else if r.Def.SecurityDefiner {
		r.run = r.asOwner(r.run)
	}
	r.compiled.Store(true)
}

// Effects is what a statement or a function may do.
type Effects struct {
	// Writes covers reading for update too: either needs an adjudicator.
	Writes bool
	// Local is set by functions that must run on the client's own node.
	Local bool
	// UsesTables is set by any statement that names one.
	UsesTables bool
	// ReadsCatalog is set by the views and functions that may depend on any definition.
	ReadsCatalog bool
}

// AllEffects returns the effects of the unit and of every function that it can reach.
func (u *Unit) AllEffects() Effects { return withCalls(u.Effects, u.calls) }

func withCalls(all Effects, calls []*Routine) Effects {
	for _, r := range reachable(calls) {
		e := r.unit.Effects
		all = Effects{all.Writes || e.Writes, all.Local || e.Local, all.UsesTables || e.UsesTables, all.ReadsCatalog || e.ReadsCatalog}
	}
	return all
}

// reachable compiles and returns all the functions to which calls lead. It must not be used while a
// function is being compiled, since it may reach that function.
func reachable(calls []*Routine) []*Routine {
	reached := slices.Clone(calls)
	for i := 0; i < len(reached); i++ {
		reached[i].compile()
		for _, r := range reached[i].unit.calls {
			if !slices.Contains(reached, r) {
				reached = append(reached, r)
			}
		}
	}
	return reached
}

// Find returns the user's table of that name, or nil.
func (s *Schema) Find(name *pg.RangeVar) *exec.Table {
	if name.Schemaname != "" && name.Schemaname != "public" {
		return nil
	}
	return s.tables[name.Relname]
}

// Table returns the user's table of that name.
func (s *Schema) Table(name *pg.RangeVar) *exec.Table {
	t := s.Find(name)
	if t == nil {
		if s.Catalog.HasRelation(name.Relname) && name.Schemaname == "" {
			fail.With("42809", "%q is an index", name.Relname)
		}
		if name.Schemaname == "information_schema" || name.Schemaname == "pg_catalog" && strings.HasPrefix(name.Relname, "pg_") {
			fail.Unsupported("the system view %s.%s", name.Schemaname, name.Relname)
		}
		fail.With("42P01", "relation %q does not exist", strings.TrimPrefix(name.Schemaname+"."+name.Relname, "."))
	}
	return t
}

// ColumnOf returns the ordinal of a column that must exist.
func ColumnOf(t *catalog.Table, name string) int {
	i := t.Column(name)
	if i < 0 {
		fail.With("42703", "column %q of relation %q does not exist", name, t.Name)
	}
	return i
}

// With returns the schema of another catalog, with the same library.
func (s *Schema) With(c *catalog.Catalog) *Schema { return NewSchema(c, s.library) }

// Verify compiles a function's body, and raises what is wrong with it. It returns the unit, and the body.
func (s *Schema) Verify(def *catalog.Function) (*Unit, func(f *exec.Frame)) {
	u := NewUnit(s)
	u.NewSlots(len(def.Args) + len(def.Results))
	return u, s.library.Compile(u, def)
}
