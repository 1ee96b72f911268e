package system

import (
	_ "embed"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

//go:embed relations.txt
var declarations string

// row is a row of a system relation, by column. A column that is left out is NULL, except that in a
// catalog a boolean is false and a number 0.
type row map[string]any

func (r row) with(more row) row {
	maps.Copy(r, more)
	return r
}

// reader is who looks at a database's catalog.
type reader struct {
	*inventory
	schema *plan.Schema
	frame  *exec.Frame
}

func readerOf(s *plan.Schema, f *exec.Frame) reader { return reader{inventoryOf(s), s, f} }

type (
	// A catalog's rows are the same for all, and are made once for each version of the schema.
	catalogRows func(db *inventory, emit func(row))
	// A view's rows may depend on the reader's privileges, search path and settings.
	viewRows func(r reader, emit func(row))
)

// firstViewOID begins the numbers of the system views, which PostgreSQL does not fix.
const firstViewOID = 12000

// systemRelations are those of relations.txt.
var systemRelations = sync.OnceValue(func() (all []*relation) {
	for _, block := range strings.Split(declarations, "\n\n")[1:] {
		head, columns, _ := strings.Cut(block, "\n")
		full, number, _ := strings.Cut(head, " ")
		r := &relation{kind: tableKind, owner: catalog.Founder, oid: uint32(fail.Must(strconv.Atoi(number)))}
		r.Schema, r.name, _ = strings.Cut(full, ".")
		if r.oid == 0 {
			r.kind, r.oid = viewKind, firstViewOID+uint32(len(all))
		}
		for column := range strings.SplitSeq(columns, ",") {
			words := strings.Fields(column)
			r.columns = append(r.columns, catalog.Column{Name: words[0], Type: declaredType(words[1])})
		}
		all = append(all, r)
	}
	return all
})

func declaredType(word string) types.Type {
	if word == "yes_or_no" {
		return fail.Must(types.Lookup("varchar", []int32{3}, false))
	}
	name, array := strings.CutSuffix(word, "[]")
	return fail.Must(types.Lookup(name, nil, array))
}

// Views returns pg_catalog and information_schema.
func Views() (views []plan.Native) {
	catalogs, computed := catalogs(), pgViews()
	maps.Copy(computed, standardViews())
	for _, r := range systemRelations() {
		// They are Local, since describing a definition compiles it, which an adjudicator must not wait for.
		n := plan.Native{Function: catalog.Function{Name: r.Schema + "." + r.name, Set: true, Volatility: "stable"}, ReadsCatalog: true, Local: true}
		for _, column := range r.columns {
			n.Results = append(n.Results, param(column.Name, column.Type))
		}
		if r.kind == tableKind {
			n.Results = append(n.Results, param(plan.TableOID, types.OID))
		}
		switch {
		case catalogs[r.name] != nil:
			n.Run, n.Anywhere = r.serveCatalog(catalogs[r.name]), true
		case computed[r.name] != nil:
			n.Run = func(s *plan.Schema, f *exec.Frame) {
				computed[r.name](readerOf(s, f), func(values row) {
					f.Tick()
					f.Return(r.values(values)...)
				})
			}
		default:
			n.Run = func(*plan.Schema, *exec.Frame) {}
		}
		views = append(views, n)
	}
	return views
}

func (r *relation) serveCatalog(fill catalogRows) func(*plan.Schema, *exec.Frame) {
	return func(s *plan.Schema, f *exec.Frame) {
		f.Stream = slices.Values(plan.ReadyMemo(f, s, r.name, func() (rows [][]types.Value) {
			fill(inventoryOf(s), func(values row) { rows = append(rows, r.values(values)) })
			return rows
		}))
	}
}

func (r *relation) values(given row) []types.Value {
	values := make([]types.Value, len(r.columns), len(r.columns)+1)
	for i, column := range r.columns {
		switch v, ok := given[column.Name]; {
		case ok || r.kind == viewKind:
			values[i] = valueOf(v)
		case column.Type == types.Bool:
			values[i] = types.NewBool(false)
		case column.Type.Kind() == types.KindInt:
			values[i] = types.NewInt(0)
		}
	}
	if r.kind == tableKind {
		values = append(values, valueOf(r.oid))
	}
	return values
}

func valueOf(v any) types.Value {
	switch v := v.(type) {
	case nil:
		return types.Null
	case types.Value:
		return v
	case bool:
		return types.NewBool(v)
	case int:
		return types.NewInt(int64(v))
	case int64:
		return types.NewInt(v)
	case uint32:
		return types.NewInt(int64(v))
	case float64:
		return types.NewFloat(v)
	case string:
		return types.NewText(v)
	case []int:
		return arrayOf(v)
	case []uint32:
		return arrayOf(v)
	case []string:
		return arrayOf(v)
	}
	panic("system: a value of no known type")
}

// arrayOf returns NULL for nil.
func arrayOf[T any](list []T) types.Value {
	if list == nil {
		return types.Null
	}
	return types.NewArray(each(list, func(v T) types.Value { return valueOf(v) }))
}

// each never returns nil.
func each[From, To any](list []From, convert func(From) To) []To {
	converted := make([]To, len(list))
	for i, v := range list {
		converted[i] = convert(v)
	}
	return converted
}

// orNull returns text, or NULL if it is empty.
func orNull(text string) any { return choose[any](text == "", nil, text) }

func choose[T any](condition bool, yes, no T) T {
	if condition {
		return yes
	}
	return no
}
