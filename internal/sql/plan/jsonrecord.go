package plan

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// jsonRecords compiles jsonb_to_record, jsonb_populate_recordset and their kin in FROM, whose columns only the
// query can tell. It returns nil for any other function.
func (u *Unit) jsonRecords(n *pg.RangeFunction, fn *pg.FuncCall, s *scope) *query {
	name := lastName(fn.Funcname)
	family, form, _ := strings.Cut(strings.TrimSuffix(name, "set"), "_")
	if family != "json" && family != "jsonb" || len(u.candidatesOf(fn).routines) > 0 {
		return nil
	}
	var columns []Column
	switch {
	case form == "to_record" && len(fn.Args) == 1:
		if columns = u.declaredColumns(n.Coldeflist); columns == nil {
			fail.With(parse.SyntaxError, "a column definition list is required for functions returning \"record\"")
		}
	case form == "populate_record" && len(fn.Args) == 2 && len(n.Coldeflist) == 0:
		columns = u.columnsOfNull(fn.Args[0])
	default:
		return nil
	}
	text := u.coerce(u.expr(fn.Args[len(fn.Args)-1], s), fail.Must(types.Lookup(family, nil, false)), builtin.Implicit, "the argument")
	document := u.coerce(text, types.JSONB, builtin.Assignment, "")
	objects := u.project(oneRow(), []binding{{value: document}})
	if strings.HasSuffix(name, "set") {
		objects = u.callRows(&call{name: name, args: []*expr{document}, builtin: fail.Must(builtin.Function("jsonb_array_elements", []types.Type{types.JSONB}))})
	}
	fields := make([]binding, len(columns))
	for i, c := range columns {
		fields[i] = binding{c.Name, u.jsonField(objects.output(0), c)}
	}
	q := u.project(objects.rel, fields)
	q.outer = document.refs
	return q
}

func (u *Unit) declaredColumns(list []*pg.Node) (columns []Column) {
	for _, n := range list {
		columns = append(columns, Column{Name: n.GetColumnDef().Colname, Type: u.TypeOf(n.GetColumnDef().TypeName)})
	}
	return columns
}

// columnsOfNull returns those of the table in NULL::table.
func (u *Unit) columnsOfNull(n *pg.Node) (columns []Column) {
	cast := n.GetTypeCast()
	if cast.GetArg().GetAConst().GetIsnull() && u.defining() == nil {
		for _, c := range u.RowType(RelationName(parse.Names(cast.TypeName.Names))) {
			columns = append(columns, Column{Name: c.Name, Type: c.Type, Collate: c.Collate})
		}
	}
	if columns == nil {
		fail.Unsupported("populating a record in a view, or from anything but NULL::table,")
	}
	return columns
}

// jsonField reads a column from an object, by way of its text.
func (u *Unit) jsonField(object *expr, c Column) *expr {
	textType := types.Text
	if c.Type.IsArray() {
		textType = fail.Must(types.ArrayOf(textType))
	}
	isJSON := scalarOf(c.Type) == types.JSON || scalarOf(c.Type) == types.JSONB
	textOf := func(d *types.Document) types.Value {
		switch {
		case d == nil || d.Shape == types.JSONNull:
			return types.Null
		case d.Shape == types.JSONString && !isJSON:
			return d.Scalar
		}
		return types.NewText(string(d.AppendText(nil)))
	}
	text := compose("json field "+c.Name, textType, func(f *exec.Frame) types.Value {
		v := object.eval(f)
		if v.IsNull() {
			return v
		}
		if v.JSON().Shape != types.JSONObject {
			fail.With("22023", "cannot make a record of a JSON %s", v.JSON().Shape)
		}
		field := v.JSON().Field(c.Name)
		switch {
		case !c.Type.IsArray() || field == nil || field.Shape == types.JSONNull:
			return f.Made(textOf(field))
		case field.Shape == types.JSONString:
			return f.Made(fail.Must(types.ParseText(textType, field.Scalar.Text(), nil)))
		case field.Shape != types.JSONArray:
			fail.With("22P02", "expected JSON array for %q", c.Name)
		}
		elems := make([]types.Value, len(field.Elems))
		for i, elem := range field.Elems {
			if elem.Shape == types.JSONArray && !isJSON {
				fail.Unsupported("a multidimensional array")
			}
			elems[i] = textOf(elem)
		}
		return f.Made(types.NewArray(elems))
	}, object)
	return u.coerce(u.coerce(text, c.Type.Base(), builtin.Explicit, ""), c.Type, builtin.Assignment, "")
}
