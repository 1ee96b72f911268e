package plan

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// A row that is a value has the type record, unless it has been cast to a composite type. Where the planner can tell a row's fields it remembers
// them, so that one can be selected again.

// rowValue returns some values as one. It is NULL if witness is, unless that is nil.
func (u *Unit) rowValue(row []binding, witness *expr) *expr {
	requireNarrow(len(row))
	fields, columns := make([]types.Field, len(row)), make([]Column, len(row))
	for i, b := range row {
		fields[i], columns[i] = types.Field{Name: b.name, Type: b.value.typ}, Column{Name: b.name, Type: b.value.typ, Collation: b.value.collation.name, Domain: b.value.domain}
		if b.value.typ == types.Record {
			columns[i].inner = new(u.fieldsOf(b.value))
		}
		if t := scalarOf(b.value.typ); t.IsAlias() && !slices.Contains(u.aliasesInRows, t) {
			u.aliasesInRows = append(u.aliasesInRows, t)
		}
	}
	if witness == nil {
		witness = constantExpr(types.NewBool(true), types.Bool)
	}
	args := append(valuesOf(row), witness)
	evals := evalsOf(args)
	e := compose(fmt.Sprintf("row %q", fields), types.Record, func(f *exec.Frame) types.Value {
		if evals[len(fields)](f).IsNull() {
			return types.Null
		}
		values, size := make([]types.Value, len(fields)), 0
		for i := range values {
			values[i] = evals[i](f)
			size += values[i].Size()
			exec.RequireSize(size)
		}
		return f.Made(fail.Must(types.NewRow(fields, values)))
	}, args...)
	e.fields = columns
	return e
}

func (q *query) bindings() []binding { return namesOf("", nil, q.columns, q.first).columns }

// Spread puts the fields of the statement's one column, which is a row, in that column's place. It returns
// the slot that still has the whole row. If the fields are not known, they must turn out to be of the expected types.
func (s *Statement) Spread(expected []types.Type) (whole int) {
	if len(s.Columns) != 1 {
		fail.With(parse.SyntaxError, "the expression for a row has %d columns", len(s.Columns))
	}
	RequireRow(s.Columns[0].Type)
	record := slotExpr(column, s.First, s.Columns[0].Type)
	fields := s.unit.fieldsOf(record)
	if fields == nil {
		fields = s.expect(expected)
	}
	row := make([]binding, len(fields))
	for i, field := range fields {
		row[i] = binding{field.Name, fieldAt(record, fields, i)}
	}
	q := s.unit.project(s.rel, row)
	s.Columns, s.First, s.rel = q.columns, q.first, q.rel
	return record.slot
}

// Split is Spread for a statement whose one column is the text of a row with so many fields, each of which is a text.
func (s *Statement) Split(count int) (whole int) {
	whole, first := s.First, s.unit.NewSlots(count)
	s.Columns, s.First = slices.Repeat([]Column{{Type: types.Text}}, count), first
	s.rel.source = exec.Filter(s.rel.source, func(f *exec.Frame) bool {
		if text := f.Slots[whole]; !text.IsNull() {
			f.Handle(text.Size())
			copy(f.Slots[first:], fail.Must(types.SplitRow(text.Text(), count)))
		}
		return true
	})
	return whole
}

// expect makes the statement check that the fields of its one column are of some types, and returns them.
func (s *Statement) expect(expected []types.Type) (fields []Column) {
	refuse := func() {
		fail.Unsupported("assigning or returning a row whose columns are not known at that place, unless they have the target's types,")
	}
	if expected == nil {
		refuse()
	}
	slot := s.First
	s.rel.source = exec.Filter(s.rel.source, func(f *exec.Frame) bool {
		fits := func(field types.Field, t types.Type) bool { return field.Type.Is(t) }
		if row := f.Slots[slot]; !row.IsNull() && !slices.EqualFunc(row.Row().Fields, expected, fits) {
			refuse()
		}
		return true
	})
	for _, t := range expected {
		fields = append(fields, Column{Type: t.Base()})
	}
	return fields
}

// RequireRow fails unless a type is that of rows.
func RequireRow(t types.Type) {
	if !t.IsRow() {
		fail.With("42804", "a row is needed, but the expression is of type %s", t)
	}
}

// rowMembers compiles the members of a row constructor, of which a star stands for several.
func (u *Unit) rowMembers(n *pg.RowExpr, s *scope) (members []*expr) {
	u.followMembers(n, s)
	for _, arg := range n.Args {
		if ref := arg.GetColumnRef(); isStar(ref) {
			members = append(members, valuesOf(u.star(ref, s))...)
		} else {
			members = append(members, u.expr(arg, s))
		}
		requireNarrow(len(members))
	}
	return members
}

func (u *Unit) anonymousRow(members []*expr) *expr {
	row := make([]binding, len(members))
	for i, e := range members {
		open := e.kind == untyped && u.Params[e.value.Int()].Type == types.Unknown
		row[i] = binding{name: fmt.Sprint("f", i+1), value: u.known(e)}
		if open {
			u.textSoFar = append(u.textSoFar, int(e.value.Int()))
		}
	}
	made := u.rowValue(row, nil)
	made.members = members
	return made
}

// wholeValue returns a relation's row or a function's record as one value, or nil if there is none of that name.
func (u *Unit) wholeValue(name []string, s *scope) *expr {
	if _, owner := u.relationNamed(name, s); owner != nil { // A row is one value, of which grouping sets make no part NULL.
		defer func(sets *groupingSets) { owner.groupingSets = sets }(owner.groupingSets)
		owner.groupingSets = nil
	}
	row := u.asWhole(func() []binding { return u.wholeRow(name, s) })
	if row == nil {
		return nil
	}
	if r, _ := u.relationNamed(name, s); r != nil && u.defining() != nil {
		u.definer.wholeRows = append(u.definer.wholeRows, r.oid)
		u.definer.inWholeJoins = append(u.definer.inWholeJoins, r.parts...)
	}
	if r, owner := u.relationNamed(name, s); r != nil && r.witness != nil {
		return u.relationsRow(r, row, u.use(r.witness, s, owner))
	} else if r != nil {
		return u.relationsRow(r, row, nil)
	}
	if marker, ok := u.Variables.Marker(name); ok {
		return u.rowValue(row, variableExpr(marker))
	}
	return u.rowValue(row, nil)
}

// relationsRow is rowValue. The row of a table or a view has that one's names, though an alias's names select its fields.
// Before format 11 it had the aliases, and an index may hold what a function has made of those. Then only the aliases that a stored
// text got to keep a column out of a join did not show.
func (u *Unit) relationsRow(r *relation, row []binding, witness *expr) *expr {
	aliased := u.rowValue(row, witness)
	if r.oid == 0 || r.renamed == 0 {
		return aliased
	}
	if u.schema.Catalog.Format < wire.Format11 && !slices.ContainsFunc(row, func(b binding) bool { return isOutsideJoin(b.name) }) {
		return aliased
	}
	row = slices.Clone(row)
	for i := range r.renamed {
		row[i].name = r.own[i].Name
	}
	e := u.rowValue(row, witness)
	if u.schema.Catalog.Format < wire.Format11 {
		e.fields = aliased.fields
		return e
	}
	for i := range r.renamed {
		e.fields[i].otherName, aliased.fields[i].otherName = aliased.fields[i].Name, e.fields[i].Name
	}
	e.aliased = aliased.fields
	return e
}

// fieldsOf returns the fields of the row that e is, or nil if they are not known.
func (u *Unit) fieldsOf(e *expr) []Column {
	if e.typ.IsComposite() {
		return u.FieldsOfType(e.typ)
	}
	if e.kind == column {
		return u.records[e.slot]
	}
	return e.fields
}

// fieldsAsWritten is fieldsOf for (x).name and (x).*, which go by the aliases if x names a table.
func (u *Unit) fieldsAsWritten(e *expr) []Column {
	if e.aliased != nil {
		return e.aliased
	}
	return u.fieldsOf(e)
}

// FieldsOfOutput returns the fields of an output parameter that is a table's row.
func (u *Unit) FieldsOfOutput(p catalog.Param) []Column {
	return FieldsLike(u.tableByOID(p.Table).Columns)
}

// FieldsLike returns the fields of a row that has some columns.
func FieldsLike(columns []catalog.Column) (fields []Column) {
	for _, c := range columns {
		fields = append(fields, Column{Name: c.Name, Type: c.Type, Collation: c.Collation, Domain: c.Domain})
	}
	return fields
}

// oneOf gives an expression whose value is that of one of some branches their fields, if they agree.
func (u *Unit) oneOf(e *expr, branches []*expr) *expr {
	var fields []Column
	for _, branch := range branches {
		own := u.fieldsOf(branch)
		switch {
		case branch.kind == constant: // which for a row is NULL
		case own == nil, fields != nil && !slices.EqualFunc(fields, own, sameField):
			return e
		case fields == nil:
			fields = slices.Clone(own)
		default:
			for i := range fields {
				if fields[i].Domain != own[i].Domain {
					fields[i].Domain = 0
				}
			}
		}
	}
	e.fields = fields
	return e
}

func sameField(a, b Column) bool {
	a.Domain, a.inner = b.Domain, b.inner
	return a == b
}

// selectField compiles (record).name.
func (u *Unit) selectField(record *expr, name string) *expr {
	u.takesRowApart()
	fields := u.fieldsAsWritten(record)
	i := slices.IndexFunc(fields, func(c Column) bool { return c.Name == name })
	if i < 0 { // A view or a function from before format 11 may select by an alias anywhere.
		i = slices.IndexFunc(fields, func(c Column) bool { return c.otherName == name })
	}
	_, noType := types.Lookup(name, nil, false)
	switch {
	case i < 0 && (builtin.Exists(name) || noType == nil && !record.typ.IsRow()):
		fail.Unsupported("calling the function %s as if it were a field", name)
	case !record.typ.IsRow():
		fail.With("42809", "column notation .%s applied to type %s, which is not a composite type", name, record.typ)
	case fields == nil || name == "":
		fail.Unsupported("selecting a field of a row whose columns are not known at that place")
	case i < 0 && record.typ.IsComposite():
		fail.With("42703", "column %q not found in data type %s", name, u.typeName(record.typ))
	case i < 0:
		fail.With("42703", "could not identify column %q in record data type", name)
	}
	return fieldAt(record, fields, i).in(collated{name: fields[i].Collation})
}

func fieldAt(record *expr, fields []Column, i int) *expr {
	return compose(fmt.Sprint("field ", i), fields[i].Type, func(f *exec.Frame) types.Value {
		v := record.eval(f)
		if v.IsNull() {
			return types.Null
		}
		row := v.Row()
		if i >= len(row.Fields) || row.Fields[i].Type.Kind() != fields[i].Type.Kind() {
			fail.With("42804", "the type of a row has been altered since the row was made")
		}
		return row.Values[i]
	}, record).ofDomain(fields[i].Domain)
}

// expandRecord compiles (record).* in a select list, and returns nil if n is something else.
func (u *Unit) expandRecord(n *pg.A_Indirection, s *scope) (bindings []binding) {
	if len(n.GetIndirection()) != 1 || n.Indirection[0].GetAStar() == nil {
		return nil
	}
	if row := u.rowNamed(n.Arg, s); len(row) > 0 {
		return row
	}
	record := u.expr(n.Arg, s)
	u.takesRowApart()
	fields := u.fieldsAsWritten(record)
	for i, field := range fields {
		bindings = append(bindings, binding{name: field.Name, value: fieldAt(record, fields, i)})
	}
	return bindings
}

// recordIsNull tests that all of a record's fields are NULL, or that none is.
func recordIsNull(record *expr, want bool) *expr {
	return compose(fmt.Sprint("fields are null ", want), types.Bool, func(f *exec.Frame) types.Value {
		v := record.eval(f)
		if v.IsNull() {
			return types.NewBool(want)
		}
		return types.NewBool(!slices.ContainsFunc(v.Row().Values, func(field types.Value) bool { return field.IsNull() != want }))
	}, record)
}

// operands compiles the two sides of a comparison. Two row constructors are compared field by field, and
// one that meets a row value becomes one too.
func (u *Unit) operands(leftNode, rightNode *pg.Node, s *scope) (left, right []*expr) {
	left, right = u.row(leftNode, s), u.row(rightNode, s)
	switch leftRow, rightRow := leftNode.GetRowExpr() != nil, rightNode.GetRowExpr() != nil; {
	case leftRow && !rightRow && rightNode.GetSubLink() == nil:
		left = []*expr{u.rowLike(left, right[0])}
	case rightRow && !leftRow:
		right = []*expr{u.rowLike(right, left[0])}
	}
	return left, right
}

// rowLike makes a row that is compared with another, and gives it that one's type if that is composite.
func (u *Unit) rowLike(members []*expr, other *expr) *expr {
	row := u.anonymousRow(members)
	if !other.typ.IsComposite() {
		return row
	}
	if len(members) != len(u.FieldsOfType(other.typ)) {
		fail.With("42804", "cannot compare record types with different numbers of columns")
	}
	return u.coerce(row, other.typ, builtin.Implicit, "")
}
