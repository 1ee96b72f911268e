package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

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
}

// definer collects what compiling a text has found.
type definer struct {
	// next has the names that are to be written.
	next  *catalog.Catalog
	edits []func()
	uses  []catalog.Dependency
	// wholes is what it uses only as parts of whole rows.
	wholes []catalog.Dependency
	// columns are those of a query.
	columns []Column
}

// defining returns nil unless the text that is being compiled is the one that is being defined.
func (u *Unit) defining() *definer {
	if u.naming != qualifying {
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
		q := u.query(n.GetSubLink().Subselect.GetSelectStmt(), nil, queryOptions{})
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
func (s *Schema) CompileStored(kind Stored, text string) {
	u := NewUnit(s)
	u.AsStored(func() { u.compileStored(kind, s.parseStored(kind, text)) })
}

func (s *Schema) define(env builtin.Env, kind Stored, n *pg.Node, next *catalog.Catalog) (string, *definer) {
	d := &definer{next: next}
	n = s.Qualify(env, n, func(u *Unit, n *pg.Node) {
		u.definer = d
		u.compileStored(kind, n)
	})
	for _, edit := range d.edits {
		edit()
	}
	text := fail.Must(parse.Deparse(n))
	if kind.Query {
		text = strings.TrimSuffix(strings.TrimPrefix(text, "("), ")")
	}
	return text, d
}

// Define returns an expression as the catalog stores it.
func (s *Schema) Define(env builtin.Env, kind Stored, n *pg.Node) string {
	text, _ := s.define(env, kind, n, s.Catalog)
	return text
}

// Uses returns what a text of the catalog names.
func (s *Schema) Uses(kind Stored, text string) []catalog.Dependency {
	d := &definer{next: s.Catalog}
	plain := s.In(exec.Scope{Database: s.Database.OID, SearchPath: catalog.PublicSchema}, catalog.Founder)
	plain.Qualify(inUTC{}, s.parseStored(kind, text), func(u *Unit, n *pg.Node) {
		u.definer = d
		u.compileStored(kind, n)
	})
	return d.uses
}

// DefineView returns a view with its query, columns and uses.
func (s *Schema) DefineView(env builtin.Env, query *pg.Node) *catalog.View {
	kind, link := Stored{Query: true}, &pg.SubLink{SubLinkType: pg.SubLinkType_EXPR_SUBLINK, Subselect: query}
	text, d := s.define(env, kind, &pg.Node{Node: &pg.Node_SubLink{SubLink: link}}, s.Catalog)
	if err := fail.Try(func() { s.CompileStored(kind, text) }); err != nil {
		fail.Unsupported("a view whose columns cannot all be named (%v)", err)
	}
	v := &catalog.View{Query: text, Uses: d.uses}
	for _, c := range d.columns {
		v.Columns = append(v.Columns, catalog.Column{Name: c.Name, Type: c.Type})
	}
	return v
}

// Requalify returns a stored text with the names that what it means has in another version of the catalog.
func (s *Schema) Requalify(env builtin.Env, kind Stored, text string, next *catalog.Catalog) string {
	plain := s.In(exec.Scope{Database: s.Database.OID, SearchPath: catalog.PublicSchema}, catalog.Founder)
	text, _ = plain.define(env, kind, s.parseStored(kind, text), next)
	return text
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
		d.edits = append(d.edits, func() { write(now.In.Schema, now.Name) })
	}
}

// followEntry is follow for an entry of FROM, which keeps the name by which the query knows it.
func (u *Unit) followEntry(o catalog.Object, n *pg.RangeVar) {
	u.follow(o, func(schema, name string) {
		if n.Alias == nil && name != n.Relname {
			n.Alias = &pg.Alias{Aliasname: n.Relname}
		}
		n.Schemaname, n.Relname = schema, name
	})
}

// followName is follow for a dotted name.
func (u *Unit) followName(o catalog.Object, dotted *[]*pg.Node) {
	u.follow(o, func(schema, name string) { *dotted = []*pg.Node{pg.MakeStrNode(schema), pg.MakeStrNode(name)} })
}

// followLabel keeps up a literal that is an enum's label.
func (u *Unit) followLabel(literal *pg.String, t types.Type) {
	d := u.defining()
	if d == nil || literal == nil || !t.IsEnum() {
		return
	}
	if i := u.enum(t).Label(literal.Sval); i >= 0 {
		d.edits = append(d.edits, func() { literal.Sval = d.next.EnumOf(t).Labels[i].Name })
	}
}

// reference returns a name for a column that no later change can make ambiguous, or nil if it has none.
func (d *definer) reference(column *expr, from *scope) []*pg.Node {
	for s := from; s != nil; s = s.parent {
		for _, r := range s.relations {
			i := slices.IndexFunc(r.columns, func(b binding) bool { return b.value == column })
			if i < 0 {
				continue
			}
			qualifier := d.nameOf(&r, from)
			if qualifier == nil {
				continue
			}
			name := r.columns[i].name
			if r.oid != 0 && i >= r.renamed {
				name = d.next.ColumnsOf(r.oid)[i].Name
			}
			if s.noSubqueries && len(s.relations) == 1 {
				return []*pg.Node{pg.MakeStrNode(name)}
			}
			return append(qualifier, pg.MakeStrNode(name))
		}
	}
	return nil
}

// nameOf returns the dotted name of a relation, or nil if it has none. It needs its schema if a nearer one hides it.
func (d *definer) nameOf(r *relation, from *scope) []*pg.Node {
	if nearest, _ := from.findRelation(r.name); r.name != "" && slices.Equal(nearest.columns, r.columns) {
		return []*pg.Node{pg.MakeStrNode(r.name)}
	}
	for now := range d.next.Objects() {
		if r.schema == "" || r.oid == 0 || now.OID != r.oid {
			continue
		}
		if now.Name != r.name {
			fail.Unsupported("renaming %q, which a view names where another relation of that name hides it,", r.name)
		}
		return []*pg.Node{pg.MakeStrNode(now.In.Schema), pg.MakeStrNode(now.Name)}
	}
	return nil
}

// followStar keeps up the schema in the name of a whole row.
func (u *Unit) followStar(ref *pg.ColumnRef, s *scope) {
	d, last := u.defining(), len(ref.Fields)-1
	if d == nil || last < 2 {
		return
	}
	r, _ := u.relationNamed(u.starred(ref, s), s)
	if name := d.nameOf(r, s); name != nil {
		d.edits = append(d.edits, func() { ref.Fields = append(name, ref.Fields[last]) })
	}
}

func (u *Unit) followColumn(ref *pg.ColumnRef, column *expr, s *scope) {
	if d := u.defining(); d != nil {
		if fields := d.reference(column, s); fields != nil {
			d.edits = append(d.edits, func() { ref.Fields = fields })
		}
	}
}

// followTargets spells out the stars of a select list, and has each entry keep its name.
func (u *Unit) followTargets(stmt *pg.SelectStmt, s *scope) {
	d := u.defining()
	if d == nil {
		return
	}
	var list []*pg.Node
	for _, n := range stmt.TargetList {
		target := n.GetResTarget()
		ref := target.Val.GetColumnRef()
		if !isStar(ref) {
			name, _ := columnName(target.Val)
			d.edits = append(d.edits, func() {
				if now, _ := columnName(target.Val); target.Name == "" && now != name {
					target.Name = name
				}
			})
			list = append(list, n)
			continue
		}
		for _, b := range u.star(ref, s) {
			fields := d.reference(b.value, s)
			if fields == nil {
				fields = []*pg.Node{pg.MakeStrNode(b.name)}
			}
			list = append(list, pg.MakeResTargetNodeWithVal(pg.MakeColumnRefNode(fields, 0), 0))
		}
	}
	d.edits = append(d.edits, func() { stmt.TargetList = list })
}
