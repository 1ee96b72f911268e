package system

import (
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/changefeed"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// alteration returns the new_row of an alter in tidewater.changes. It has all that is needed to bring a copy's rows up to date.
func alteration(r changefeed.Redefinition) types.Value {
	was := map[int]string{}
	for i, column := range r.Before.Columns {
		was[placeOf(r.Before, i)] = column.Name
	}
	var kept, added jsonFields
	for i, column := range r.After.Columns {
		if name, had := was[placeOf(r.After, i)]; had {
			kept.add(column.Name, types.Text, types.NewText(name))
		} else {
			added.add(column.Name, column.Type, missingValue(column))
		}
	}
	var key []types.Value
	for _, ordinal := range r.After.Key {
		key = append(key, types.NewText(r.After.Columns[ordinal].Name))
	}
	var all jsonFields
	all.add("was", types.Text, types.NewText(nameInFeed(r.Before)))
	all.add("kept", types.JSONB, kept.object())
	all.add("added", types.JSONB, added.object())
	all.add("key", fail.Must(types.ArrayOf(types.Text)), types.NewArray(key))
	return all.object()
}

// missingValue returns that of a column in the rows which are older than it.
func missingValue(c catalog.Column) types.Value {
	if c.Missing == nil {
		return types.Null
	}
	v, _, err := types.DecodeValue(c.Missing)
	return fail.Must(v, err)
}

// placeOf returns a number that a column keeps when others are dropped.
func placeOf(t *catalog.Table, ordinal int) int {
	place := ordinal
	for _, dropped := range t.Dropped {
		if dropped.Before <= ordinal {
			place++
		}
	}
	return place
}

type jsonFields struct {
	names  []string
	types  []types.Type
	values []types.Value
}

func (f *jsonFields) add(name string, t types.Type, v types.Value) {
	f.names, f.types, f.values = append(f.names, name), append(f.types, t), append(f.values, v)
}

func (f *jsonFields) object() types.Value { return types.ObjectOf(f.names, f.types, f.values, nil) }
