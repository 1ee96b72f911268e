package plan

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
)

// slots is a sorted set of slots. Its methods do not change it.
type slots []int

func (s slots) has(slot int) bool {
	_, ok := slices.BinarySearch(s, slot)
	return ok
}

func (s slots) union(t slots) slots {
	if len(t) == 0 {
		return s
	}
	if len(s) == 0 {
		return t
	}
	all := slices.Concat(s, t)
	slices.Sort(all)
	return slices.Compact(all)
}

func (s slots) without(t slots) slots { return slices.DeleteFunc(slices.Clone(s), t.has) }
func (s slots) meets(t slots) bool    { return slices.ContainsFunc(s, t.has) }
func (s slots) within(t slots) bool {
	return !slices.ContainsFunc(s, func(slot int) bool { return !t.has(slot) })
}

// binding is a name for a value of the current row.
type binding struct {
	name  string
	value *expr
}

func (b binding) column() Column {
	return Column{Name: b.name, Type: b.value.typ, Origin: b.value.origin, Collation: b.value.collation.name, Domain: b.value.domain, modified: b.value.modified}
}

// relation is an entry of a FROM clause, as a qualified name sees it.
type relation struct {
	name string
	// schema is set if it goes by the name that it has in the catalog, and not by an alias.
	schema  string
	columns []binding
	// slots are those of the inputs that it stands for.
	slots slots
	// hidden are its system columns.
	hidden []binding
	// scalar says that it is a function of one column, for which its name stands too.
	scalar bool
	// join says that it is a join with an alias, and so has the columns of several. parts has their OIDs.
	join  bool
	parts []uint32
	// witness, if not nil, is NULL only if an outer join has found no row.
	witness *expr
	// oid is that of the table or the view that it is, or 0. An alias has renamed so many of its columns.
	oid     uint32
	renamed int
	// own has the columns under the names that they have without the alias.
	own []Column
}

// names is what some entries of a FROM clause make visible.
type names struct {
	relations []relation
	// columns are those that need no qualifier, in the order of *.
	columns []binding
}

func (n names) and(other names) names {
	for _, r := range other.relations {
		// Relations of two schemas may have one name, as long as no alias hides where they are.
		clashes := func(q relation) bool {
			return q.name == r.name && (q.schema == "" || r.schema == "" || q.schema == r.schema)
		}
		if slices.ContainsFunc(n.relations, clashes) {
			fail.With("42712", "table name %q specified more than once", r.name)
		}
	}
	return names{slices.Concat(n.relations, other.relations), slices.Concat(n.columns, other.columns)}
}

func (n names) relation(name string) *relation {
	for i := range n.relations {
		if n.relations[i].name == name {
			return &n.relations[i]
		}
	}
	return nil
}

// isShared reports whether several relations have a name.
func (n names) isShared(name string) bool {
	first := slices.IndexFunc(n.relations, func(r relation) bool { return r.name == name })
	return first >= 0 && (names{relations: n.relations[first+1:]}).relation(name) != nil
}

// namesOf names the columns that lie in the slots from first on.
func namesOf(name string, alias *pg.Alias, columns []Column, first int) names {
	renamed := parse.Names(alias.GetColnames())
	if alias != nil {
		name = alias.Aliasname
	}
	if len(renamed) > len(columns) {
		fail.With("42P10", "table %q has %d columns available but %d columns specified", name, len(columns), len(renamed))
	}
	bindings := make([]binding, len(columns))
	for i, c := range columns {
		if i < len(renamed) {
			c.Name = renamed[i]
		}
		bindings[i] = binding{c.Name, slotExpr(column, first+i, c.Type).in(collated{name: c.Collation}).ofDomain(c.Domain)}
		bindings[i].value.op, bindings[i].value.origin, bindings[i].value.modified = name+"."+c.Name, c.Origin, c.modified
	}
	return names{[]relation{{name: name, columns: bindings, renamed: len(renamed), own: columns}}, bindings}
}

// of says which table or view the one relation is.
func (n names) of(oid uint32) names {
	n.relations[0].oid = oid
	return n
}

// in says which schema the one relation is in, unless an alias hides that.
func (n names) in(schema string, alias *pg.Alias) names {
	if alias == nil {
		n.relations[0].schema = schema
	}
	return n
}

func tableNames(t *exec.Table, name string, row int) names {
	return namesOf(name, nil, columnsOf(t), row).of(t.OID).in(t.Schema, nil)
}

// scope is one level of a query.
type scope struct {
	parent *scope
	names
	ctes map[string]*cte
	// defining is the one of them that is being compiled.
	defining *cte
	// outer has the slots of enclosing levels that this one, or one inside it, reads.
	outer slots
	// repeats says that its query runs for each outer row, though it reads none.
	repeats bool
	// beside is set on a subquery in FROM, and has the slots that LATERAL shows to it, or to such a subquery around it.
	beside slots
	// beyondOuterJoin has the slots of the entries that come before the innermost outer join that is being compiled.
	beyondOuterJoin slots
	// uses counts how often its columns have been named. Slots cannot tell, since a view's column may be a constant.
	uses int

	// clause names the clause being compiled, if it may have no aggregates.
	clause     string
	aggregates []*aggregate
	// isInserted says that the query gives the rows of an INSERT, and so is run once.
	isInserted bool
	// isShown is set while what is compiled goes into a result that is shown.
	isShown bool
	// hasKeys says that the query has GROUP BY.
	hasKeys bool
	// groupingSets is set while what is compiled is for their groups. groupingArgs has the arguments of GROUPING so far.
	groupingSets *groupingSets
	groupingArgs []*expr
	// ordering is set in ORDER BY and DISTINCT ON, where even a volatile aggregate is that of the select list.
	ordering bool
	// sets collects the set-returning calls, where allowSets says that there may be any.
	allowSets bool
	sets      []setCall
	// noSubqueries is set for the expressions that the catalog stores.
	noSubqueries bool
	// windows are those of the calls so far, and namedWindows is the WINDOW clause.
	windows      []*window
	namedWindows map[string]*pg.WindowDef
	windowCalls  int
}

func (s *scope) runsForEachOuterRow() bool { return len(s.outer) > 0 || s.repeats }

// within runs f with other names visible.
func (s *scope) within(visible names, f func()) {
	saved := s.names
	s.names = visible
	f()
	s.names = saved
}

// reach records that s reads slots that belong to owner.
func (s *scope) reach(owner *scope, read slots) {
	for ; s != owner; s = s.parent {
		s.outer = s.outer.union(read)
	}
}

// enclosingUses adds up the uses of all enclosing levels.
func (s *scope) enclosingUses() (n int) {
	for s = s.parent; s != nil; s = s.parent {
		n += s.uses
	}
	return n
}

func (u *Unit) use(e *expr, from, owner *scope) *expr {
	if owner != nil {
		owner.uses++
	}
	for _, slot := range e.refs {
		u.used[slot] = true
	}
	u.dependOnColumn(e)
	if e.origin.Table != 0 {
		u.uses(e.origin.Table, e.origin.Ordinal)
	}
	e = u.asKey(e, owner)
	if from.reach(owner, e.refs); from != owner {
		u.outerUses = append(u.outerUses, e)
	}
	return e
}

// qualifier returns the relation that a dotted name starts with.
func qualifier(parts []string) string {
	if len(parts) < 2 {
		return ""
	}
	return parts[len(parts)-2]
}

func (s *scope) findRelation(name string) (*relation, *scope) {
	for ; s != nil; s = s.parent {
		if r := s.relation(name); r != nil {
			return r, s
		}
	}
	return nil, nil
}

// relationNamed finds what a dotted name means. One with a schema passes over all other relations of that name.
func (u *Unit) relationNamed(name []string, s *scope) (*relation, *scope) {
	schema, last := u.schema.Qualifier(name), name[len(name)-1]
	for ; s != nil; s = s.parent {
		if schema == "" && s.isShared(last) {
			fail.With("42P09", "table reference %q is ambiguous", last)
		}
		for i := range s.relations {
			if r := &s.relations[i]; r.name == last && (schema == "" || r.schema == u.schema.Namespace(schema).Schema) {
				return r, s
			}
		}
	}
	return nil, nil
}

// starred returns the name before a star.
func (u *Unit) starred(ref *pg.ColumnRef, s *scope) []string {
	name := parse.Names(ref.Fields[:len(ref.Fields)-1])
	if len(name) > 1 && u.source == nil {
		// Earlier versions left the schema of a star in the catalog as it was written, whatever became of it.
		if r, _ := u.relationNamed(name, s); r == nil {
			return name[len(name)-1:]
		}
	}
	return name
}

func (u *Unit) pick(bindings []binding, name string, location int32) *expr {
	var found *expr
	for _, b := range bindings {
		if b.name == name {
			if found != nil {
				u.failAt(location, "42702", "column reference %q is ambiguous", name)
			}
			found = b.value
		}
	}
	return found
}

func (u *Unit) findColumn(parts []string, location int32, s *scope) *expr {
	name := parts[len(parts)-1]
	if len(parts) > 1 {
		if r, owner := u.relationNamed(parts[:len(parts)-1], s); r != nil {
			if e := cmp.Or(u.pick(r.columns, name, location), u.pick(r.hidden, name, location)); e != nil {
				return u.use(e, s, owner)
			}
		}
		return nil
	}
	for owner := s; owner != nil; owner = owner.parent {
		if e := u.pick(owner.columns, name, location); e != nil {
			return u.use(e, s, owner)
		}
		var hidden []binding
		for _, r := range owner.relations {
			hidden = append(hidden, r.hidden...)
		}
		if e := u.pick(hidden, name, location); e != nil {
			return u.use(e, s, owner)
		}
	}
	return nil
}

func isStar(ref *pg.ColumnRef) bool {
	return ref != nil && ref.Fields[len(ref.Fields)-1].GetAStar() != nil
}

func (u *Unit) columnRef(ref *pg.ColumnRef, s *scope) *expr {
	if isStar(ref) {
		u.asWhole(func() []binding { return u.star(ref, s) }) // which fails if there is no such row
		u.followWholeRow(ref, u.starred(ref, s), s)
		return u.wholeValue(u.starred(ref, s), s)
	}
	parts := parse.Names(ref.Fields)
	e := u.findColumn(parts, ref.Location, s)
	if u.Variables != nil && (e == nil || u.Variables.Conflict() != UseColumn) {
		if v, ok := u.Variables.Lookup(parts); ok {
			if e != nil && u.Variables.Conflict() != UseVariable {
				fail.With("42702", "column reference %q is ambiguous: it could be a PL/pgSQL variable or a table column", strings.Join(parts, "."))
			}
			u.pinName(lastName(ref.Fields))
			return variableExpr(v)
		}
	}
	if e != nil {
		u.followColumn(ref, e, s)
		return e
	}
	RefuseSystemColumn(new(catalog.Table), parts[len(parts)-1])
	if len(parts) == 1 {
		if r, owner := s.findRelation(parts[0]); r != nil && r.scalar {
			u.followColumn(ref, r.columns[0].value, s)
			return u.use(r.columns[0].value, s, owner)
		}
		if s.clause == defaultClause {
			fail.Unsupported("a column reference in a DEFAULT expression")
		}
		if row := u.wholeValue(parts, s); row != nil {
			u.followWholeRow(ref, parts, s)
			return row
		}
		u.failAt(ref.Location, "42703", "column %q does not exist", parts[0])
	}
	if r, _ := u.relationNamed(parts[:len(parts)-1], s); r == nil {
		if field := u.fieldOfVariable(parts); field != nil {
			return field
		}
		if u.Variables != nil {
			if _, isRecord := u.Variables.Marker(parts); isRecord { // under its block's label
				return u.wholeValue(parts, s)
			}
		}
		u.failAt(ref.Location, "42P01", "missing FROM-clause entry for table %q", qualifier(parts))
	}
	u.failAt(ref.Location, "42703", "column %s does not exist", strings.Join(parts, "."))
	return nil
}

// wholeRow returns the columns of a relation or the fields of a record, or nil.
func (u *Unit) wholeRow(name []string, s *scope) []binding {
	if r, owner := u.relationNamed(name, s); r != nil {
		u.takesWholeRow = true
		for _, b := range r.columns {
			u.use(b.value, s, owner)
		}
		return u.asKeys(r.columns, owner)
	}
	var bindings []binding
	if u.Variables != nil {
		if v, ok := u.Variables.Lookup(name); ok && v.Type.IsComposite() {
			for _, field := range u.FieldsOfType(v.Type) {
				bindings = append(bindings, binding{field.Name, u.selectField(variableExpr(v), field.Name)})
			}
		}
		names, fields := u.Variables.Fields(name)
		for i, field := range fields {
			bindings = append(bindings, binding{names[i], variableExpr(field)})
		}
	}
	return bindings
}

// star expands * or name.*.
func (u *Unit) star(ref *pg.ColumnRef, s *scope) []binding {
	if name := u.starred(ref, s); len(name) > 0 {
		bindings := u.wholeRow(name, s)
		if bindings == nil {
			u.failAt(ref.Location, "42P01", "missing FROM-clause entry for table %q", name[len(name)-1])
		}
		return bindings
	}
	if len(s.relations) == 0 {
		u.failAt(ref.Location, parse.SyntaxError, "SELECT * with no tables specified is not valid")
	}
	for _, b := range s.columns {
		u.use(b.value, s, s)
	}
	return u.asKeys(s.columns, s)
}
