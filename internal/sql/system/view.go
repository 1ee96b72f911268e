package system

import (
	"strings"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// row is a row of a view, by column. A column that is left out is false or 0, or else NULL.
type row map[string]any

// view defines a view. columns is a list such as "oid oid, relname name, relacl text[]", and rows is
// nil for a view of things that Tidewater does not have.
func view(name, columns string, rows func(c *plan.Schema, emit func(row))) plan.Native {
	if !strings.Contains(name, ".") {
		name = "pg_catalog." + name
	}
	n := plan.Native{Function: catalog.Function{Name: name, Set: true, Volatility: "stable"}}
	for column := range strings.SplitSeq(columns, ",") {
		words := strings.Fields(column)
		typeName, array := strings.CutSuffix(words[1], "[]")
		n.Results = append(n.Results, param(words[0], fail.Must(types.Lookup(typeName, nil, array))))
	}
	results := n.Results
	n.ReadsCatalog = true
	n.Run = func(c *plan.Schema, f *exec.Frame) {
		if rows == nil {
			return
		}
		values := make([]types.Value, len(results))
		rows(c, func(r row) {
			for i, column := range results {
				v, given := r[column.Name]
				values[i] = valueOf(v)
				if given {
					continue
				}
				if column.Type == types.Bool {
					values[i] = types.NewBool(false)
				} else if column.Type.Kind() == types.KindInt {
					values[i] = types.NewInt(0)
				}
			}
			f.Return(values...)
		})
	}
	return n
}

func valueOf(v any) types.Value {
	switch v := v.(type) {
	case bool:
		return types.NewBool(v)
	case int:
		return types.NewInt(int64(v))
	case uint32:
		return types.NewInt(int64(v))
	case float64:
		return types.NewFloat(v)
	case string:
		return types.NewText(v)
	case []int:
		return arrayOf(v)
	case []string:
		return arrayOf(v)
	}
	return types.Null
}

func arrayOf[T any](list []T) types.Value {
	if list == nil {
		return types.Null
	}
	elems := make([]types.Value, len(list))
	for i, v := range list {
		elems[i] = valueOf(v)
	}
	return types.NewArray(elems)
}

// orNull returns text, or NULL if it is empty.
func orNull(text string) any {
	if text == "" {
		return nil
	}
	return text
}

func choose[T any](condition bool, yes, no T) T {
	if condition {
		return yes
	}
	return no
}
