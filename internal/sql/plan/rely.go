package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// Compiled code is right only for as long as the definitions that went into it stay as they are. So
// a Unit looks names up only through the methods here, which note them, whether or not they are found.

// Definitions returns all that the unit relies on, with the functions that it can reach, unless
// AllEffects says ReadsCatalog. Like AllEffects, it must not be used while a function is being compiled.
func (u *Unit) Definitions() []keys.Definition {
	all := append([]keys.Definition{catalog.Global}, u.definitions...)
	for _, r := range reachable(u.calls) {
		all = append(all, r.unit.definitions...)
	}
	slices.Sort(all)
	return slices.Clip(slices.Compact(all))
}

func (u *Unit) relyOn(d keys.Definition) {
	if !slices.Contains(u.definitions, d) {
		u.definitions = append(u.definitions, d)
	}
}

// Find is Schema.Find.
func (u *Unit) Find(name *pg.RangeVar) *exec.Table {
	u.relyOn(catalog.RelationDefinition(name.Relname))
	return u.schema.Find(name)
}

// Table is Schema.Table.
func (u *Unit) Table(name *pg.RangeVar) *exec.Table {
	u.relyOn(catalog.RelationDefinition(name.Relname))
	return u.schema.Table(name)
}

// routines returns the users' and the library's functions that have a call's name.
func (u *Unit) routines(n *pg.FuncCall) []*Routine {
	schema, name := qualifier(parse.Names(n.Funcname)), lastName(n.Funcname)
	if schema == "" || schema == "public" {
		u.relyOn(catalog.FunctionDefinition(name))
	}
	var all []*Routine
	for _, full := range searchPath(schema, name) {
		all = append(all, u.schema.routines[full]...)
	}
	return all
}

// TypeOf resolves the name of a type, which may be table.column%TYPE.
func (u *Unit) TypeOf(name *pg.TypeName) types.Type {
	names := parse.Names(name.Names)
	last := names[len(names)-1]
	if name.PctType && len(names) > 1 {
		t := u.Table(&pg.RangeVar{Relname: names[len(names)-2]})
		return t.Columns[ColumnOf(t.Table, last)].Type
	}
	if strings.HasSuffix(last, "serial") || strings.HasPrefix(last, "serial") {
		fail.Unsupported("type %s, which needs a sequence (use uuid with DEFAULT gen_random_uuid()),", last)
	}
	if last == "regproc" { // Drivers only compare it with pg_type's columns, for which a name will do.
		return types.Name
	}
	if _, err := types.Lookup(last, nil, false); err != nil && len(names) == 1 &&
		(u.Find(&pg.RangeVar{Relname: last}) != nil || u.schema.views["pg_catalog."+last] != nil) {
		fail.Unsupported("a table's row as a type")
	}
	var mods []int32
	for _, mod := range name.Typmods {
		if mod.GetAConst().GetIval() == nil {
			fail.With(parse.SyntaxError, "type modifiers must be simple constants or identifiers")
		}
		mods = append(mods, mod.GetAConst().GetIval().Ival)
	}
	return fail.Must(types.Lookup(builtinName(name.Names, "42704"), mods, len(name.ArrayBounds) > 0))
}
