package plpgsql

import (
	"slices"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// A variable that is declared with a composite type is a record. A parameter of one keeps its row as one value.

// partsOf returns a target for each field of such a parameter.
func (c *compiler) partsOf(whole *variable) (parts []*variable) {
	var fields []types.Field
	for i, column := range c.unit.FieldsOfType(whole.typ) {
		fields = append(fields, types.Field{Name: column.Name, Type: column.Type})
		test := c.unit.DomainTest(column.Domain)
		parts = append(parts, &variable{name: column.Name, slot: c.unit.NewSlots(1), typ: column.Type, accept: func(f *exec.Frame, v types.Value) types.Value {
			if test != nil {
				v = test(f, v)
			}
			values := make([]types.Value, len(fields))
			if row := f.Slots[whole.slot]; !row.IsNull() {
				copy(values, row.Row().Values)
			}
			values[i] = v
			whole.set(f, f.Made(fail.Must(types.NewRow(fields, values))))
			return v
		}})
	}
	return parts
}

// partOfComposite returns the target that a name such as parameter.field means, or nil.
func (c *compiler) partOfComposite(name []string) *variable {
	if len(name) < 2 {
		return nil
	}
	whole, _ := c.find(name[:len(name)-1])
	if whole == nil || whole.record || !whole.typ.IsComposite() {
		return nil
	}
	parts := c.partsOf(whole)
	i := slices.IndexFunc(parts, func(part *variable) bool { return part.name == name[len(name)-1] })
	if i < 0 {
		whole.failWithout(name[len(name)-1])
	}
	c.assigned = append(c.assigned, whole)
	return parts[i]
}

// rowsOfArray compiles the array of a FOREACH whose variable is a record. It returns a target that takes each element apart.
func (c *compiler) rowsOfArray(v *variable, text string) (array exec.Expr, element *variable) {
	element, unit, clear := &variable{name: v.name, slot: c.unit.NewSlots(1)}, c.unit, v.clear()
	if c.late {
		value := c.anyValue(text)
		element.accept = func(f *exec.Frame, given types.Value) types.Value {
			if given.IsNull() {
				clear(f)
			} else {
				storeLate(f, unit, []*variable{v}, given.Row().Fields, given.Row().Values)
			}
			return given
		}
		return func(f *exec.Frame) types.Value {
			list, t := value(f)
			plan.RequireRow(t.Elem())
			return list
		}, element
	}

	array, t := c.value(text, types.Type{})
	if plan.RequireRow(t.Elem()); !t.Elem().IsComposite() {
		fail.Unsupported("FOREACH over an array of records that have no composite type")
	}
	columns := unit.FieldsOfType(t.Elem())
	first := unit.NewSlots(len(columns))
	fields := c.storer(&plan.Statement{Columns: columns, First: first}, []*variable{v})
	element.accept = func(f *exec.Frame, given types.Value) types.Value {
		if given.IsNull() {
			clear(f)
			return given
		}
		copy(f.Slots[first:][:len(columns)], given.Row().Values)
		fields.store(f, true)
		return given
	}
	return array, element
}
