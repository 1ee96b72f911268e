package plan

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// There is no type for rows. Where a function's several results must be one value, that is their text,
// and the planner remembers its fields, so that one can be selected again.

func rowObject(row []binding) *expr {
	fields := valuesOf(row)
	fieldTypes, values := typesOf(fields), arrayOf(types.Type{}, fields).eval
	var names []string
	for _, b := range row {
		names = append(names, b.name)
	}
	return compose(fmt.Sprintf("to_jsonb %q", names), types.JSONB, func(f *exec.Frame) types.Value {
		return f.Made(types.ObjectOf(names, fieldTypes, values(f).Array(), f.Env.Zone()))
	}, fields...).mark(builtin.Stable)
}

// recordText returns several results as the text that PostgreSQL shows for a record.
func recordText(fields []*expr) *expr {
	quoter := strings.NewReplacer(`"`, `""`, `\`, `\\`)
	return compose("record", types.Text, func(f *exec.Frame) types.Value {
		shown, size := make([]string, len(fields)), 0
		for i, field := range fields {
			if v := field.eval(f); !v.IsNull() {
				shown[i] = string(types.AppendText(nil, field.typ, v, f.Env.Zone()))
				size += len(shown[i])
				exec.RequireSize(size)
				if shown[i] == "" || strings.ContainsAny(shown[i], "\"\\(), \t\n\r") {
					shown[i] = `"` + quoter.Replace(shown[i]) + `"`
				}
			}
		}
		return f.Made(types.NewText("(" + strings.Join(shown, ",") + ")"))
	}, fields...)
}

// RecordText returns the text of a function's record, or nil if there is none of that name.
func (u *Unit) RecordText(name string) exec.Expr {
	if fields := u.wholeRow(name, nil); fields != nil {
		return recordText(valuesOf(fields)).eval
	}
	return nil
}

// fieldsOf returns the fields of a function's results that e holds, or nil.
func (u *Unit) fieldsOf(e *expr) []Column {
	if e.kind == column {
		return u.records[e.slot]
	}
	return e.fields
}

// selectField compiles (record).name.
func (u *Unit) selectField(record *expr, name string) *expr {
	fields := u.fieldsOf(record)
	if fields == nil || name == "" {
		fail.Unsupported("selecting a field of a composite value, other than one of a function's results by its name,")
	}
	i := slices.IndexFunc(fields, func(c Column) bool { return c.Name == name })
	if i < 0 {
		fail.With("42703", "could not identify column %q in record data type", name)
	}
	t := fields[i].Type
	return compose(fmt.Sprint("field ", i), t, func(f *exec.Frame) types.Value {
		v := record.eval(f)
		if v.IsNull() {
			return v
		}
		f.Handle(v.Size())
		if text, ok := fieldText(v.Text(), i); ok {
			return f.Made(fail.Must(types.ParseText(t, text, f.Env.Zone())))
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
	for _, field := range u.fieldsOf(record) {
		bindings = append(bindings, binding{field.Name, u.selectField(record, field.Name)})
	}
	return bindings
}

// recordIsNull tests that all of a record's fields are NULL, or that none is.
func recordIsNull(record *expr, width int, want bool) *expr {
	return compose(fmt.Sprint("fields are null ", want), types.Bool, func(f *exec.Frame) types.Value {
		v := record.eval(f)
		if v.IsNull() {
			return types.NewBool(want)
		}
		for i := range width {
			f.Handle(v.Size())
			if _, present := fieldText(v.Text(), i); present == want {
				return types.NewBool(false)
			}
		}
		return types.NewBool(true)
	}, record)
}

// fieldText returns a field of what recordText made, unless it is NULL.
func fieldText(record string, wanted int) (text string, ok bool) {
	var field []byte
	quoted := false
	for i := 1; i < len(record)-1 && wanted >= 0; i++ {
		switch c := record[i]; {
		case c == ',' && !quoted:
			wanted--
		case quoted && (c == '"' || c == '\\') && record[i+1] == c:
			i++
			if wanted == 0 {
				field = append(field, c)
			}
		case c == '"':
			quoted, ok = !quoted, ok || wanted == 0
		case wanted == 0:
			field, ok = append(field, c), true
		}
	}
	return string(field), ok
}
