package plan

import (
	"cmp"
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

// All rows that are values have the type record. Where the planner can tell a row's fields it remembers
// them, so that one can be selected again.

// rowValue returns some values as one. It is NULL if witness is, unless that is nil.
func (u *Unit) rowValue(row []binding, witness *expr) *expr {
	requireNarrow(len(row))
	fields, columns := make([]types.Field, len(row)), make([]Column, len(row))
	for i, b := range row {
		fields[i], columns[i] = types.Field{Name: b.name, Type: b.value.typ}, Column{Name: b.name, Type: b.value.typ, Collation: b.value.collation.name}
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
	record := slotExpr(column, s.First, types.Record)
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
	if t != types.Record {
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
		row[i] = binding{name: fmt.Sprint("f", i+1), value: u.known(e)}
	}
	return u.rowValue(row, nil)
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
	if u.definer != nil && u.definer.unaliases { // The aliases select, as before format 11. Each field tells its own name too.
		for i := range r.renamed {
			aliased.fields[i].otherName = r.own[i].Name
		}
		aliased.aliased = aliased.fields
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
func (u *Unit) FieldsOfOutput(p catalog.Param) (fields []Column) {
	for _, column := range u.tableByOID(p.Table).Columns {
		fields = append(fields, Column{Name: column.Name, Type: column.Type, Collation: column.Collation})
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
		case own == nil, fields != nil && !slices.Equal(fields, own):
			return e
		default:
			fields = own
		}
	}
	e.fields = fields
	return e
}

// selectField compiles (record).name.
func (u *Unit) selectField(record *expr, written *pg.String) *expr {
	u.takesRowApart()
	fields, name := u.fieldsAsWritten(record), written.GetSval()
	i := slices.IndexFunc(fields, func(c Column) bool { return c.Name == name })
	if i < 0 { // A view or a function from before format 11 may select by an alias anywhere.
		i = slices.IndexFunc(fields, func(c Column) bool { return c.otherName == name })
	}
	_, noType := types.Lookup(name, nil, false)
	switch {
	case i < 0 && (builtin.Exists(name) || noType == nil && record.typ != types.Record):
		fail.Unsupported("calling the function %s as if it were a field", name)
	case record.typ != types.Record:
		fail.With("42809", "column notation .%s applied to type %s, which is not a composite type", name, record.typ)
	case fields == nil || name == "":
		fail.Unsupported("selecting a field of a row whose columns are not known at that place")
	case i < 0:
		fail.With("42703", "could not identify column %q in record data type", name)
	}
	if d := u.defining(); d != nil && d.unaliases && record.aliased == nil && isMisleading(fields, i) {
		d.unaliased = true
		d.edit(func() { written.Sval = fields[i].otherName })
	}
	return fieldAt(record, fields, i).in(collated{name: fields[i].Collation})
}

// isMisleading reports whether a field's alias is the own name of another, which format 11 would select by it.
func isMisleading(fields []Column, i int) bool {
	own := func(c Column) string { return cmp.Or(c.otherName, c.Name) }
	first := slices.IndexFunc(fields, func(c Column) bool { return own(c) == fields[i].Name })
	return first >= 0 && first != i
}

func fieldAt(record *expr, fields []Column, i int) *expr {
	return compose(fmt.Sprint("field ", i), fields[i].Type, func(f *exec.Frame) types.Value {
		if v := record.eval(f); !v.IsNull() {
			return v.Row().Values[i]
		}
		return types.Null
	}, record)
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
		left = []*expr{u.anonymousRow(left)}
	case rightRow && !leftRow:
		right = []*expr{u.anonymousRow(right)}
	}
	return left, right
}
