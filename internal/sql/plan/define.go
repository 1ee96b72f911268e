package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// Stored text names things, and must go on meaning the same things when columns are added or names
// change. Only the compiler knows what a name means. So the text is compiled, each name that is resolved
// leaves an edit of its place in the tree, and the edited tree is stored.

// Stored says what a text in the catalog is.
type Stored struct {
	Query bool
	// Table is the OID of the table whose row an expression sees, or whose two rows if OldAndNew.
	Table     uint32
	OldAndNew bool
	// Type is what the value is assigned to, if it is.
	Type types.Type
	// Body is the function whose body a query is, if it is.
	Body *catalog.Function
}

// definer collects what compiling a text has found.
type definer struct {
	// present is the catalog in which names are looked up, and next has those that are to be written.
	present, next *catalog.Catalog
	query         bool
	// history is set for a text of an earlier release.
	history History
	// unaliases is set by Unalias, and unaliased once that has something to edit.
	unaliases, unaliased bool
	// interrupt is that of the statement for which the text is compiled.
	interrupt Interrupt
	// A part of the tree may be compiled twice, so an edit must bear being made twice.
	edits []func()
	uses  []catalog.Dependency
	// wholes is what it uses only as parts of whole rows.
	wholes []catalog.Dependency
	// columns are those of a query.
	columns []Column
	// casts is set by WithCasts.
	casts *implicitCasts
	// run is set by BindAliases, and looks them up.
	run *exec.Run

	// These are follow.go's.
	pinned  []string
	names   map[*binding]nextNames
	targets map[*pg.Node][]*pg.Node
	members []*pg.ColumnRef
	// wholeRows has the OIDs of the relations whose rows are used as values, which would show their aliases.
	wholeRows []uint32
	apart     []uint32
	// inWholeJoins has the OIDs of the parts of the joins whose rows are used as values.
	inWholeJoins []uint32
}

func (d *definer) edit(edit func()) { d.edits = append(d.edits, edit) }

// defining returns nil unless the text that is being compiled is the one that is being defined.
func (u *Unit) defining() *definer {
	if !u.naming.writes() {
		return nil
	}
	return u.definer
}

// A query is kept as a subquery would be written, so that it can be treated as an expression.
func (s *Schema) parseStored(kind Stored, text string) *pg.Node {
	if kind.Query {
		return s.parse("(" + text + ")")
	}
	return s.parse(text)
}

func (u *Unit) compileStored(kind Stored, n *pg.Node) {
	if kind.Query {
		u.begin(nil)
		var opts queryOptions
		if kind.Body != nil {
			u.NewSlots(len(kind.Body.Args))
			u.Variables, opts.hints = parameters{kind.Body}, []types.Type{kind.Body.Results[0].Type}
		}
		q := u.query(n.GetSubLink().Subselect.GetSelectStmt(), nil, opts)
		if len(u.written) > 0 {
			fail.Unsupported("a statement that writes, in the WITH of a view,")
		}
		if d := u.defining(); d != nil {
			d.columns = q.columns
		}
		return
	}
	in := &scope{clause: defaultClause, noSubqueries: true}
	if kind.Table != 0 {
		t := u.tableByOID(kind.Table)
		in.clause, in.names = "a table's definition", tableNames(t, t.Name, u.NewSlots(len(t.Columns)))
		if kind.OldAndNew {
			in.names = tableNames(t, "old", u.NewSlots(len(t.Columns))).and(tableNames(t, "new", u.NewSlots(len(t.Columns))))
		}
	}
	if e := u.expr(n, in); kind.Type.OID != 0 {
		u.coerce(e, kind.Type, builtin.Assignment, "the column")
	}
}

// CompileStored raises what is wrong with a text of the catalog.
func (s *Schema) CompileStored(kind Stored, text string, interrupt Interrupt) {
	u := NewUnit(s)
	u.Interruptibly(interrupt, func() { u.AsStored(func() { u.compileStored(kind, s.parseStored(kind, text)) }) })
}

// collect returns a copy of a tree, with whose places d's edits deal.
func (s *Schema) collect(env builtin.Env, how naming, n *pg.Node, d *definer, compile func(u *Unit, n *pg.Node)) *pg.Node {
	d.present, d.names, d.targets = s.Catalog, map[*binding]nextNames{}, map[*pg.Node][]*pg.Node{}
	u, n := NewUnit(s), proto.CloneOf(n)
	u.naming, u.author, u.definer = how, env, d
	u.Interruptibly(d.interrupt, func() { compile(u, n) })
	return n
}

// text makes the edits, and returns what has become of the tree.
func (d *definer) text(n *pg.Node) string {
	for _, edit := range d.edits {
		edit()
	}
	text := fail.Must(parse.Deparse(n))
	if d.query {
		return unbracketed(text)
	}
	return text
}

func unbracketed(query string) string { return strings.TrimSuffix(strings.TrimPrefix(query, "("), ")") }

func compilerOf(kind Stored) func(u *Unit, n *pg.Node) {
	return func(u *Unit, n *pg.Node) {
		u.definer.query = kind.Query
		u.compileStored(kind, n)
	}
}

// define looks names up by the search path. That is done once for a text, when its author writes it.
func (s *Schema) define(env builtin.Env, kind Stored, n *pg.Node, interrupt Interrupt) (string, *definer) {
	if kind.Query {
		n = &pg.Node{Node: &pg.Node_SubLink{SubLink: &pg.SubLink{SubLinkType: pg.SubLinkType_EXPR_SUBLINK, Subselect: n}}}
	}
	d := &definer{next: s.Catalog, interrupt: interrupt}
	return d.text(s.collect(env, qualifying, n, d, compilerOf(kind))), d
}

func (s *Schema) redefine(kind Stored, text string, d *definer) string {
	return d.text(s.collect(inUTC{}, requalifying, s.parseStored(kind, text), d, compilerOf(kind)))
}

// Define returns an expression or a query as the catalog stores it, and what it names.
func (s *Schema) Define(env builtin.Env, kind Stored, n *pg.Node, interrupt Interrupt) (string, []catalog.Dependency) {
	text, d := s.define(env, kind, n, interrupt)
	return text, d.uses
}

// DefineExpr is Define for an expression over a row of t, which need not be in the catalog yet, or for a
// default if t is nil. to is the type that its value is assigned to, if it is.
func (s *Schema) DefineExpr(env builtin.Env, t *catalog.Table, n *pg.Node, to types.Type, interrupt Interrupt) (string, []catalog.Dependency) {
	d := &definer{next: s.Catalog, interrupt: interrupt}
	text := d.text(s.collect(env, qualifying, n, d, compilerOver(t, to)))
	return text, d.uses
}

func compilerOver(t *catalog.Table, to types.Type) func(u *Unit, n *pg.Node) {
	return func(u *Unit, n *pg.Node) {
		in := &scope{clause: defaultClause, noSubqueries: true}
		if t != nil {
			in.clause, in.names = "a table's definition", namesOf(t.Name, nil, columnsOf(exec.NewTable(t)), u.NewSlots(len(t.Columns))).in(t.Schema, nil)
		}
		if e := u.expr(n, in); e.typ == types.Unknown && to.OID != 0 {
			u.coerce(e, to, builtin.Assignment, "the column")
		}
	}
}

// Uses returns what a text of the catalog names. Of one that cannot be compiled it returns a part.
func (s *Schema) Uses(kind Stored, text string, interrupt Interrupt) []catalog.Dependency {
	d := &definer{next: s.Catalog, interrupt: interrupt}
	fail.IfTransient(fail.Try(func() { s.collect(inUTC{}, requalifying, s.parseStored(kind, text), d, compilerOf(kind)) }))
	return d.uses
}

// ResultTypes returns those of the columns of a stored query.
func (s *Schema) ResultTypes(kind Stored, text string, interrupt Interrupt) (all []types.Type) {
	d := &definer{next: s.Catalog, interrupt: interrupt}
	s.collect(inUTC{}, requalifying, s.parseStored(kind, text), d, compilerOf(kind))
	for _, column := range d.columns {
		all = append(all, column.Type)
	}
	return all
}

// DefineView returns a view with its query, columns and uses.
func (s *Schema) DefineView(env builtin.Env, query *pg.Node, materialized bool, interrupt Interrupt) *catalog.View {
	kind := Stored{Query: true}
	text, d := s.define(env, kind, query, interrupt)
	if err := fail.Try(func() { s.CompileStored(kind, text, interrupt) }); err != nil {
		fail.IfTransient(err)
		fail.Unsupported("a view whose columns cannot all be named (%v)", err)
	}
	v := &catalog.View{Query: text, Uses: d.uses}
	for _, c := range d.columns {
		if materialized {
			c.Type = c.StoredType()
		}
		v.Columns = append(v.Columns, catalog.Column{Name: c.Name, Type: c.Type, Collation: c.Collation})
	}
	return v
}

// Requalify returns a stored text with the names that what it means has in another version of the catalog.
func (s *Schema) Requalify(kind Stored, text string, next *catalog.Catalog, interrupt Interrupt) string {
	return s.redefine(kind, text, &definer{next: next, interrupt: interrupt})
}

// uses notes that a text depends on an object, and on some of its columns.
func (u *Unit) uses(oid uint32, columns ...int) {
	d := u.defining()
	if d == nil {
		return
	}
	i := slices.IndexFunc(d.uses, func(use catalog.Dependency) bool { return use.OID == oid })
	if i < 0 {
		i, d.uses = len(d.uses), append(d.uses, catalog.Dependency{OID: oid})
	}
	d.uses[i].Columns = slots(d.uses[i].Columns).union(columns)
}

// asWhole compiles a whole row. As in PostgreSQL, that follows its table, and so depends on none of the columns.
func (u *Unit) asWhole(compile func() []binding) []binding {
	d := u.defining()
	if d == nil {
		return compile()
	}
	named := d.uses
	d.uses = nil
	row := compile()
	d.uses, d.wholes = named, append(d.wholes, d.uses...)
	return row
}

// takesRowApart notes that a field of some row is selected, which may be any column of the whole rows so far.
func (u *Unit) takesRowApart() {
	if d := u.defining(); d != nil {
		for _, use := range d.wholes {
			u.uses(use.OID, use.Columns...)
		}
	}
}

// follow notes that the text names an object, and has write put its new name there.
func (u *Unit) follow(o catalog.Object, write func(schema, name string)) {
	d := u.defining()
	if d == nil {
		return
	}
	u.uses(o.OID)
	if now, ok := d.next.Find(o); ok {
		d.edit(func() { write(now.In.Schema, now.Name) })
	}
}

// followName is follow for a dotted name.
func (u *Unit) followName(o catalog.Object, dotted *[]*pg.Node) {
	u.follow(o, func(schema, name string) { *dotted = nameNodes(schema, name) })
}

// followLabel keeps up a literal that is an enum's label, or an array of them.
func (u *Unit) followLabel(literal *pg.String, t types.Type) {
	if literal == nil || !t.HasEnum() {
		return
	}
	if u.EnumLiterals == nil {
		u.EnumLiterals = map[*pg.String]types.Type{}
	}
	u.EnumLiterals[literal] = t
	if d := u.defining(); d != nil {
		def, written := u.enum(t), literal.Sval
		d.edit(func() { literal.Sval = def.Relabel(written, t, d.next.EnumOf(t)) })
	}
}
