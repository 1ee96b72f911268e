package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// jsonRecord is what a call of jsonb_to_record, jsonb_populate_recordset or one of their kin makes of an object. Only the query
// can tell its columns. The document is the call's last argument, and the row that it populates, if any, the first.
type jsonRecord struct {
	columns []Column
	// set says that the document is an array of objects.
	set bool
}

// jsonRecordCall returns nil for any other function. declared is the column definition list of an entry of FROM.
func (u *Unit) jsonRecordCall(n *pg.FuncCall, declared []*pg.Node, s *scope) *call {
	name := lastName(n.Funcname)
	stem, set := strings.CutSuffix(name, "set")
	family, form, _ := strings.Cut(stem, "_")
	populates := form == "populate_record"
	if !isJSONRecordFunction(name) || !u.meansBuiltin(n, s) {
		return nil
	}
	c := &call{name: name, record: &jsonRecord{columns: u.declaredColumns(declared), set: set}}
	if populates && len(n.Args) == 2 {
		c.args = []*expr{u.populated(n.Args[0], c.record, s)}
	} else if populates || len(n.Args) != 1 {
		u.failAt(n.Location, "42883", "function %s does not take %d arguments", name, len(n.Args))
	}
	document, documentType := u.expr(n.Args[len(n.Args)-1], s), fail.Must(types.Lookup(family, nil, false))
	if document.typ != documentType && document.typ != types.Unknown {
		u.failAt(n.Location, "42883", "function %s takes %s, not %s", name, documentType, document.typ)
	}
	if c.record.columns == nil {
		u.failAt(n.Location, parse.SyntaxError, `a column definition list is required for functions returning "record"`)
	}
	c.args = append(c.args, u.coerce(document, documentType, builtin.Implicit, "the argument"))
	return c
}

// declaredRows compiles an entry of FROM that has a column definition list. n is nil if that is no call.
func (u *Unit) declaredRows(n *pg.FuncCall, declared []*pg.Node, s *scope) *query {
	var c *call
	if n != nil {
		c = u.jsonRecordCall(n, declared, s)
	}
	if c == nil {
		fail.Unsupported("a column definition list, but for jsonb_to_record and its kin,")
	}
	return u.recordRows(c)
}

func (u *Unit) declaredColumns(list []*pg.Node) (columns []Column) {
	requireNarrow(len(list))
	for _, n := range list {
		def := n.GetColumnDef()
		if slices.ContainsFunc(columns, func(c Column) bool { return c.Name == def.Colname }) {
			fail.With("42701", "column name %q specified more than once", def.Colname)
		}
		declared := u.DeclaredType(def.TypeName)
		collation := u.DomainCollation(declared.Domain)
		if def.CollClause != nil {
			collation = u.CollationNamed(def.CollClause.Collname, declared.Type)
		}
		columns = append(columns, Column{Name: def.Colname, Type: declared.Type, Collation: collation, Domain: declared.Domain})
	}
	return columns
}

// populated compiles the row whose values stay where the object has none, and gives the record its columns.
func (u *Unit) populated(n *pg.Node, record *jsonRecord, s *scope) *expr {
	base, fields := constantExpr(types.Null, types.Record), u.columnsOfNull(n.GetTypeCast())
	if fields == nil {
		if base = u.expr(n, s); !base.typ.IsRow() {
			fail.With("42804", "the first argument must be a row, but is of type %s", base.typ)
		}
		u.takesRowApart()
		fields = u.fieldsOf(base)
	}
	switch {
	case fields != nil && u.defining() != nil:
		fail.Unsupported("populating a row in a view or a definition (use jsonb_to_record with a list of columns)")
	case base.domain != 0:
		fail.Unsupported("populating a value of a domain")
	case fields != nil && record.columns != nil:
		fail.With(parse.SyntaxError, "a column definition list is redundant for a row whose columns are known")
	case fields != nil:
		record.columns = fields
	case record.columns == nil || base.kind != constant:
		fail.Unsupported("populating a row whose columns are not known at that place")
	}
	return base
}

// columnsOfNull returns the columns of the table in NULL::table, and nil for any other expression.
func (u *Unit) columnsOfNull(cast *pg.TypeCast) (columns []Column) {
	if !cast.GetArg().GetAConst().GetIsnull() || len(cast.TypeName.ArrayBounds) > 0 {
		return nil
	}
	name := RelationName(parse.Names(cast.TypeName.Names))
	columns = FieldsLike(u.RowType(name))
	if def := u.enumNamed(NameParts(name)); def != nil {
		u.QualifyName(&cast.TypeName.Names, def.Schema)
	} else if columns != nil {
		in, _ := u.Locate(name)
		u.QualifyName(&cast.TypeName.Names, in.Schema)
	}
	return columns
}

// recordOf returns the row that a call makes of one object. Each field is read from its text.
func (u *Unit) recordOf(c *call, object *expr) *expr {
	columns, base := c.record.columns, constantExpr(types.Null, types.Record)
	if len(c.args) > 1 {
		base = c.args[0]
	}
	text, first := u.NewSlots(1), u.NewSlots(len(columns))
	var fields []builtin.Field
	var read, absent []exec.Expr
	for _, column := range columns {
		value := u.coerce(slotExpr(variable, text, builtin.MemberType(column.Type)), column.Type.Base(), builtin.Explicit, "")
		fields = append(fields, builtin.Field{Name: column.Name, Type: column.Type})
		read = append(read, u.withinDomain(u.coerce(value, column.Type, builtin.Assignment, ""), column.Domain).eval)
		absent = append(absent, u.withinDomain(constantExpr(types.Null, column.Type), column.Domain).eval)
	}
	membersOf, baseOf := u.apply(builtin.MemberTexts(object.typ, fields), object).eval, base.eval
	row := u.rowValue(namesOf("", nil, columns, first).columns, nil).eval
	e := compose(c.op(), types.Record, func(f *exec.Frame) types.Value {
		old, members := baseOf(f), membersOf(f)
		if members.IsNull() {
			return old
		}
		for i, member := range members.Array() {
			switch {
			case !member.IsNull():
				f.Slots[text] = member.Array()[0]
				f.Slots[first+i] = read[i](f)
			case !old.IsNull():
				f.Slots[first+i] = old.Row().Values[i]
			default:
				f.Slots[first+i] = absent[i](f)
			}
		}
		return row(f)
	}, base, object).mark(builtin.Stable)
	e.fields = columns
	return e
}

// recordRows is callRows for such a call.
func (u *Unit) recordRows(c *call) *query {
	objects, object := oneRow(), c.args[len(c.args)-1]
	if c.record.set {
		elements := fail.Must(builtin.Function(object.typ.Name()+"_array_elements", []types.Type{object.typ}))
		q := u.callRows(&call{name: c.name, args: []*expr{object}, builtin: elements})
		objects, object = q.rel, q.output(0)
	}
	record := slotExpr(column, u.NewSlots(1), types.Record)
	objects.source = exec.Project(objects.source, record.slot, []exec.Expr{u.recordOf(c, object).eval})
	var fields []binding
	for i, column := range c.record.columns {
		fields = append(fields, binding{column.Name, fieldAt(record, c.record.columns, i).in(collated{name: column.Collation})})
	}
	q := u.project(objects, fields)
	q.outer = refsOf(c.args)
	return q
}

func isJSONRecordFunction(name string) bool {
	family, form, _ := strings.Cut(strings.TrimSuffix(name, "set"), "_")
	return (family == "json" || family == "jsonb") && (form == "to_record" || form == "populate_record")
}
