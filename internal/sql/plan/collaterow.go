package plan

import (
	"slices"
	"sync"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/collation"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// The planner cannot always tell a row's fields, so a row that is a value carries their collations with it.

// Field returns the column as a field of such a row.
func (c Column) Field() types.Field {
	field := types.Field{Name: c.Name, Type: c.Type}
	if c.Collate != (catalog.Collate{}) && Collatable(c.Type) {
		field.Collation = c.Collate
	}
	return field
}

// CollateOf returns a field's collation.
func CollateOf(field types.Field) catalog.Collate {
	c, _ := field.Collation.(catalog.Collate)
	return c
}

// requireFieldsAgree refuses to compare two rows of which only one would have a sort key in some place.
func requireFieldsAgree(left, right []Column) {
	for i := range min(len(left), len(right)) {
		if left[i].Collate.Rules != right[i].Collate.Rules {
			fail.With("42P22", "could not determine which collation to use for string comparison")
		}
	}
}

// rowKey returns a row with sort keys in the place of the fields whose rules matter.
func rowKey(e *expr, matter func(collation.Rules) bool) *expr {
	needsKey := func(field types.Field) bool { return field.Type == types.Record || matter(CollateOf(field).Rules) }
	if e.kind == constant || e.fields != nil && !slices.ContainsFunc(e.fields, func(c Column) bool { return needsKey(c.Field()) }) {
		return e
	}
	var sorters sync.Map
	var keyed func(f *exec.Frame, v types.Value) types.Value
	keyed = func(f *exec.Frame, v types.Value) types.Value {
		if v.IsNull() || !slices.ContainsFunc(v.Row().Fields, needsKey) {
			return v
		}
		fields, values := v.Row().Fields, slices.Clone(v.Row().Values)
		for i, field := range fields {
			switch f.Tick(); {
			case field.Type == types.Record:
				values[i] = keyed(f, values[i])
			case needsKey(field) && !values[i].IsNull():
				rules := CollateOf(field).Rules
				key, known := sorters.Load(rules)
				if !known {
					key, _ = sorters.LoadOrStore(rules, sortKeyOf(rules))
				}
				f.Spend(collation.Work(values[i].Size()))
				values[i] = fail.Must(key.(func(types.Value) (types.Value, error))(values[i]))
			}
		}
		return f.Made(fail.Must(types.NewRow(fields, values)))
	}
	return compose("row key", types.Record, func(f *exec.Frame) types.Value { return keyed(f, e.eval(f)) }, e)
}
