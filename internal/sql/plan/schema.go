// Package plan resolves the names and types of a statement, chooses how to read each table, and
// compiles the result to the closures of package exec.
//
// A plan that is kept follows from the keys and indexes that fit, so it is the same at every node and on every day.
// Only one that is made for a single run has Statistics. Errors are raised through package fail.
package plan

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/typed"
)

// Library is what a schema has beside its catalog.
type Library struct {
	// Format returns the cluster's. It counts only for NoCatalog, which stands in until one has been stored.
	Format    func() wire.Format
	NoCatalog *catalog.Catalog
	// Functions and Views are known by names with a schema, such as tidewater.changes. A view is a
	// set-returning function without arguments.
	Functions, Views []Native
	// Compile compiles the body of a user's function in u, whose first slots are the arguments and
	// then the results. A set-returning function gives its rows to Frame.Return instead.
	Compile func(u *Unit, def *catalog.Function) func(f *exec.Frame)

	Shortcuts exec.Shortcuts

	memos            memos
	indexing         sync.Once
	functions, views map[string][]*Native
}

func (l *Library) index() {
	byName := func(list []Native) map[string][]*Native {
		index := map[string][]*Native{}
		for i := range list {
			index[list[i].Name] = append(index[list[i].Name], &list[i])
		}
		return index
	}
	l.functions, l.views = byName(l.Functions), byName(l.Views)
}

func (l *Library) view(schema, name string) *Native {
	if found := l.views[schema+"."+name]; found != nil {
		return found[0]
	}
	return nil
}

// Native is a function written in Go. Its frame is that of a user's function.
type Native struct {
	catalog.Function
	// Local says that it must run on the client's own node.
	Local, Writes, Locks bool
	// Draws says that it takes a value from a sequence, and SeesDraws that it tells which have been taken so far.
	Draws, SeesDraws bool
	// ReadsCatalog says that Run needs the schema, which it is otherwise not given.
	ReadsCatalog bool
	// ReadsScope says that it is given one only for its Scope, and so relies on no definition.
	ReadsScope bool
	// ReadsSettings says that it answers from the connection's settings.
	ReadsSettings bool
	// OneRow says that it is a Set only so that it can give no row for a NULL. Nobody need ask it for a second.
	OneRow bool
	// OfFormat10 says that the releases before that format lack it, and so does OfFormat11.
	OfFormat10, OfFormat11 bool
	Run                    func(s *Schema, f *exec.Frame)
}

// version is one version of the catalog, made ready for lookups.
type version struct {
	Catalog *catalog.Catalog

	library   *Library
	tables    map[qualified]*exec.Table
	functions map[qualified][]*catalog.Function
	roles     map[string]*catalog.Role
	// parsed maps the text of a stored expression to its tree, while parsedText is within maxParsedText.
	parsed        sync.Map
	parsedText    atomic.Int64
	family        atomic.Pointer[family]
	findingTakers sync.Once
	takers        takers
	// stored is set while a statement edits the catalog. It is the version from which that began.
	stored *Schema
}

type qualified struct {
	in   catalog.Namespace
	name string
}

// Schema is one version of the catalog as it is seen from one database and search path, with its
// functions compiled as they are needed. It is safe for concurrent use.
type Schema struct {
	*version
	// Database is nil if it has been dropped.
	Database *catalog.Database
	// Viewpoint is the same for the schemas, of any version, that look for names in the same places.
	Viewpoint string

	at       viewpoint
	kin      *family
	listed   []string
	routines routineCache[*catalog.Function]
	internal routineCache[internalKey]
}

// NewSchema prepares a catalog, which must not change afterwards. It is seen from DefaultScope.
func NewSchema(c *catalog.Catalog, library *Library) *Schema { return newSchema(c, library, nil) }

// newSchema takes over what it can of the tables of another version, which must not be one that is being edited.
func newSchema(c *catalog.Catalog, library *Library, known map[qualified]*exec.Table) *Schema {
	library.indexing.Do(library.index)
	v := &version{
		Catalog: c, library: library,
		tables: make(map[qualified]*exec.Table, len(c.Tables)), functions: map[qualified][]*catalog.Function{}, roles: map[string]*catalog.Role{},
	}
	for _, role := range c.Roles {
		v.roles[role.Name] = role
	}
	for _, def := range c.Tables {
		name := qualified{def.Namespace, def.Name}
		switch t := known[name]; {
		case t != nil && t.Table == def:
			v.tables[name] = t
		case t != nil && def.HasRowsOf(t.Table):
			v.tables[name] = &exec.Table{Table: def, Codec: t.Codec}
		default:
			v.tables[name] = exec.NewTable(def)
		}
	}
	v.linkPartitions()
	for _, def := range c.Functions {
		name := qualified{def.Namespace, def.Name}
		v.functions[name] = append(v.functions[name], def)
	}
	v.family.Store(new(family))
	return v.schema(v.family.Load(), v.viewpointOf(DefaultScope, catalog.Founder))
}

func (s *Schema) routine(def *catalog.Function, native *Native) *Routine {
	return s.routines.intern(def, &Routine{Def: def, schema: s, native: native})
}

// routinesIn returns the users' or the library's functions of a name.
func (s *Schema) routinesIn(in catalog.Namespace, name string) (all []*Routine) {
	if catalog.IsSystemSchema(in.Schema) {
		for _, n := range s.library.functions[in.Schema+"."+name] {
			all = append(all, s.routine(&n.Function, n))
		}
	}
	for _, def := range s.functions[qualified{in, name}] {
		all = append(all, s.routine(def, nil))
	}
	return all
}

// maxParsedText is for one version of the catalog. A tree can take 300 times the memory of its text.
const maxParsedText = 128 << 10

func (s *Schema) parse(text string) *pg.Node {
	if node, ok := s.parsed.Load(text); ok {
		return node.(*pg.Node)
	}
	node := fail.Must(parse.Expr(text))
	if s.parsedText.Load()+int64(len(text)) <= maxParsedText {
		s.parsedText.Add(int64(len(text)))
		s.parsed.Store(text, node)
	}
	return node
}

// builtinName returns the name of a type or an operator, which only pg_catalog has.
func (u *Unit) builtinName(list []*pg.Node, missing pgerr.Code) string {
	if schema := u.schema.requireSchema(list); schema != "" && schema != "pg_catalog" {
		fail.With(missing, "%s.%s does not exist", schema, lastName(list))
	}
	return lastName(list)
}

// Routine is a function that can be called.
type Routine struct {
	Def *catalog.Function

	schema *Schema
	native *Native
	// collation is that of its arguments. collated maps others to the forms of the function that have those.
	collation catalog.Collation
	collated  sync.Map
	// build, if set, compiles the body in place of the library.
	build func(u *Unit) func(*exec.Frame)
	// unit and run are written under compiling, and never again once compiled is set.
	compiling sync.Mutex
	compiled  atomic.Bool
	unit      *Unit
	run       func(f *exec.Frame)
	// inlined is set with them, if it can be made a part of a flat program.
	inlined *typed.Function
	// paid says that routineMemory counts it. compiling guards that too.
	paid bool
}

// compile is put off until a plan needs the function. A caller needs only its signature, so
// recursion needs no care.
func (r *Routine) compile() { r.compileUnless(nil) }

func (r *Routine) compileUnless(interrupt Interrupt) {
	if r.compiled.Load() {
		return
	}
	r.compiling.Lock()
	defer r.compiling.Unlock()
	if r.compiled.Load() {
		return
	}
	in := r.schema
	if stored := in.stored; stored != nil && r.build == nil {
		in = stored.version.schema(stored.kin, in.at)
	}
	r.unit = NewUnit(in.forBody(r.Def))
	r.unit.Collation = r.collation
	r.unit.NewSlots(len(r.Def.Args) + len(r.Def.Results))
	if r.native != nil {
		var s *Schema
		r.unit.Effects = Effects{Writes: r.native.Writes, Locks: r.native.Locks, Local: r.native.Local, ReadsCatalog: r.native.ReadsCatalog, ReadsSettings: r.native.ReadsSettings}
		r.unit.UsesTables = r.native.SeesDraws
		if r.native.ReadsCatalog || r.native.ReadsScope {
			s = r.schema
		}
		r.run = func(f *exec.Frame) { r.native.Run(s, f) }
	} else if err := r.tryBody(interrupt); err != nil {
		fail.IfTransient(err)
		r.run = func(*exec.Frame) { fail.Raise(err) }
	} else if r.inlined = r.inlining(); r.Def.SecurityDefiner {
		r.run = r.asOwner(r.run)
	}
	r.compiled.Store(true)
}

func (r *Routine) tryBody(interrupt Interrupt) (err error) {
	r.unit.Interruptibly(interrupt, func() { err = fail.Try(func() { r.run = r.body() }) })
	return err
}

func (r *Routine) body() func(*exec.Frame) {
	if r.build != nil {
		return r.build(r.unit)
	}
	return r.unit.compileBody(r.Def)
}

func (u *Unit) compileBody(def *catalog.Function) func(*exec.Frame) {
	if def.Bound {
		u.naming = asStored
	}
	return u.schema.withSettings(def, u.schema.library.Compile(u, def))
}

// Host is whoever runs the statement, for the functions that compile as they run.
type Host interface {
	// Current returns the attempt's schema, with the changes that it has made, as a unit's code sees it.
	Current(caller *Unit) *Schema
	// Latest is Current for the database's own code, which may also run beside an adjudicator.
	Latest(caller *Unit) *Schema
	// Alter carries out a schema change, and returns its command tag.
	Alter(caller *Unit, source *parse.Statement) (tag string)
	// Altered reports whether the present statement has changed the schema, also if that has been undone.
	Altered() bool
	// Enter says that a unit's code is running, until leave is called.
	Enter(u *Unit) (leave func())
	// Suspend says that a query that has entered, and writes nothing itself, is between two rows until resume is called.
	Suspend(u *Unit) (resume func())
}

// HostOf returns the host of a frame's statement.
func HostOf(f *exec.Frame) Host { return f.Host.(Host) }

// SearchPath returns the setting by which the unit looks names up.
func (u *Unit) SearchPath() string { return u.schema.at.SearchPath }

// Effects is what a statement or a function may do.
type Effects struct {
	// Writes covers reading for update too: either needs an adjudicator.
	Writes bool
	// Locks is set by FOR UPDATE and its kin.
	Locks bool
	// Local is set by functions that must run on the client's own node.
	Local bool
	// ReadsSettings is set by current_setting, whose answer may change between two rows of a cursor.
	ReadsSettings bool
	// UsesTables is set by any statement that names one, and by currval, which also sees how far its caller has come.
	UsesTables bool
	// ReadsCatalog is set by the views and functions that may depend on any definition.
	ReadsCatalog bool
	// Draws is set by nextval of a sequence that is named.
	Draws bool
	// Acts is set by whatever else shows when it is run, or can tell, such as a notice or currval.
	Acts bool
}

// AllEffects returns the effects of the unit and of every function that it can reach.
func (u *Unit) AllEffects() Effects { return withCalls(u.Effects, u.calls) }

func withCalls(all Effects, calls []*Routine) Effects {
	for _, r := range reachable(calls) {
		e := r.unit.Effects
		all = Effects{
			Writes: all.Writes || e.Writes, Locks: all.Locks || e.Locks, Local: all.Local || e.Local, ReadsSettings: all.ReadsSettings || e.ReadsSettings,
			UsesTables: all.UsesTables || e.UsesTables, ReadsCatalog: all.ReadsCatalog || e.ReadsCatalog, Draws: all.Draws || e.Draws, Acts: all.Acts || e.Acts,
		}
	}
	return all
}

// reachable compiles and returns all the functions to which calls lead. It must not be used while a
// function is being compiled, since it may reach that function.
func reachable(calls []*Routine) []*Routine { return reachableUnless(nil, calls) }

func reachableUnless(interrupt Interrupt, calls []*Routine) []*Routine {
	reached := slices.Clone(calls)
	for i := 0; i < len(reached); i++ {
		reached[i].compileUnless(interrupt)
		for _, r := range reached[i].unit.calls {
			if !slices.Contains(reached, r) {
				reached = append(reached, r)
			}
		}
	}
	return reached
}

// Find returns the user's table of that name, or nil.
func (s *Schema) Find(name *pg.RangeVar) *exec.Table { return NewUnit(s).Find(name) }

// Table returns the user's table of that name.
func (s *Schema) Table(name *pg.RangeVar) *exec.Table { return NewUnit(s).Table(name) }

// ColumnOf returns the ordinal of a column that must exist.
func ColumnOf(t *catalog.Table, name string) int {
	i := t.Column(name)
	if i < 0 {
		fail.With("42703", "column %q of relation %q does not exist", name, t.Name)
	}
	return i
}

// With returns the schema of another catalog, with the same library and viewpoint.
func (s *Schema) With(c *catalog.Catalog) *Schema { return s.Sharing(c, s) }

// Sharing is With for a catalog that has most of its objects in common with that of another schema.
func (s *Schema) Sharing(c *catalog.Catalog, like *Schema) *Schema {
	next := newSchema(c, s.library, like.tables)
	return next.version.schema(next.kin, s.at)
}

// Editing is With for a catalog that a statement has yet to store. The bodies of functions are compiled in s, since
// a table that is being rewritten has its rows only there.
func (s *Schema) Editing(c *catalog.Catalog) *Schema {
	next := s.With(c)
	next.stored = s
	return next
}

// Verify compiles a function's body, and raises what is wrong with it. It returns the unit, and the body.
func (s *Schema) Verify(def *catalog.Function, interrupt Interrupt) (u *Unit, body func(f *exec.Frame)) {
	u = NewUnit(s.forBody(def))
	if def.Trigger {
		def, u.Trigger = asTrigger(def, nil)
	}
	u.NewSlots(len(def.Args) + len(def.Results))
	u.Interruptibly(interrupt, func() { body = u.compileBody(def) })
	return u, body
}

// BodiesOfProcedures returns those of all that have a name, in any case and any schema.
func (u *Unit) BodiesOfProcedures(name string) (bodies []string) {
	u.CheckInterrupt()
	for _, f := range u.schema.Catalog.Functions {
		if f.Procedure && strings.EqualFold(f.Name, name) {
			bodies = append(bodies, f.Body)
		}
	}
	return bodies
}
