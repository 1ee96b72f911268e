package plpgsql

import (
	"slices"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// A RECORD has whatever fields it was last assigned, but statements are compiled before that is known.
// So each assignment in the text gives it a shape, and its slot says at run time which shape it has, or
// is NULL. Shapes share a field that has the same name and type in each, and a read checks that the
// field is one of the present shape's. A loop may bring a shape to the lines above its assignment, so
// a function that seems to want one there is compiled again, with all the shapes known.

func (v *variable) namedTooEarly() bool { return v.early && v.shapes != nil }

// reshape gives a record these fields.
func (c *compiler) reshape(v *variable, columns []plan.Column) {
	known := slices.Concat(v.shapes...)
	fields := make([]*variable, len(columns))
	for i, column := range columns {
		fits := func(f *variable) bool {
			return f.name == column.Name && f.typ == column.Type && f.collation == column.Collation && f.domain == column.Domain && !slices.Contains(fields, f)
		}
		if at := slices.IndexFunc(known, fits); at >= 0 {
			fields[i] = known[at]
		} else {
			fields[i] = &variable{name: column.Name, slot: c.unit.NewSlots(1), typ: column.Type, collation: column.Collation, domain: column.Domain}
		}
	}
	v.fields, v.shape = fields, slices.IndexFunc(v.shapes, func(shape []*variable) bool { return slices.Equal(shape, fields) })
	if v.shape < 0 {
		v.shape, v.shapes = len(v.shapes), append(v.shapes, fields)
	}
}

func fieldNamed(fields []*variable, name string) *variable {
	if i := slices.IndexFunc(fields, func(f *variable) bool { return f.name == name }); i >= 0 {
		return fields[i]
	}
	return nil
}

// field finds a field in the latest shape that has one of that name.
func (v *variable) field(name string) *variable {
	found := fieldNamed(v.fields, name)
	for i := len(v.shapes) - 1; i >= 0 && found == nil; i-- {
		found = fieldNamed(v.shapes[i], name)
	}
	return found
}

func (v *variable) presentShape(f *exec.Frame) int {
	now := f.Slots[v.slot]
	if now.IsNull() {
		v.failUnassigned()
	}
	return int(now.Int())
}

func (v *variable) checkField(field *variable) func(*exec.Frame) {
	likely := slices.IndexFunc(v.shapes, func(shape []*variable) bool { return slices.Contains(shape, field) })
	return func(f *exec.Frame) {
		shape := v.presentShape(f)
		if shape == likely {
			return
		}
		if present := fieldNamed(v.shapes[shape], field.name); present == nil {
			v.failWithout(field.name)
		} else if present != field {
			fail.Unsupported("giving field %q of record %q different types in different branches", field.name, v.name)
		}
	}
}

func (v *variable) failUnassigned() { fail.With("55000", "record %q is not assigned yet", v.name) }

func (v *variable) failWithout(field string) {
	fail.With("42703", "record %q has no field %q", v.name, field)
}

// Fields implements plan.Variables.
func (c *compiler) Fields(name []string) (names []string, fields []plan.Variable) {
	v, _ := c.find(name)
	if v == nil || !v.record {
		return nil, nil
	}
	v.early = v.early || v.shapes == nil
	var check func(*exec.Frame)
	if shape := v.shape; !v.fixed {
		check = func(f *exec.Frame) {
			if v.presentShape(f) != shape {
				fail.Unsupported("using all of record %q, which has different columns in different branches,", v.name)
			}
		}
	}
	for _, field := range v.fields {
		names, fields = append(names, field.name), append(fields, plan.Variable{Slot: field.slot, Type: field.typ, Collation: field.collation, Domain: field.domain, Check: check})
	}
	return names, fields
}

// Marker implements plan.Variables.
func (c *compiler) Marker(name []string) (plan.Variable, bool) {
	v, _ := c.find(name)
	if v == nil || !v.record {
		return plan.Variable{}, false
	}
	return plan.Variable{Slot: v.slot, Type: types.Int8}, true
}
