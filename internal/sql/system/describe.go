package system

import (
	"slices"
	"strconv"
	"strings"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// lookup defines a function of pg_catalog that consults the catalog. Its last arguments may have defaults.
func lookup(name string, result types.Type, value func(c *plan.Schema, args []types.Value) any, args []types.Type, defaults ...string) plan.Native {
	n := scalar(name, result, nil, args...)
	for i, text := range defaults {
		n.Args[len(args)-len(defaults)+i].Default = text
	}
	n.ReadsCatalog = true
	n.Run = func(c *plan.Schema, f *exec.Frame) { f.Slots[len(args)] = valueOf(value(c, f.Slots)) }
	return n
}

func always(v any) func(*plan.Schema, []types.Value) any {
	return func(*plan.Schema, []types.Value) any { return v }
}

// describingFunctions are those with which psql turns OIDs into text.
func describingFunctions() []plan.Native {
	oid, text := []types.Type{types.OID}, []types.Type{types.Text}
	return []plan.Native{
		lookup("pg_get_userbyid", types.Name, userByID, oid),
		lookup("pg_get_indexdef", types.Text, indexDefinition, []types.Type{types.OID, types.Int4, types.Bool}, "0", "false"),
		lookup("pg_get_constraintdef", types.Text, constraintDefinition, []types.Type{types.OID, types.Bool}, "false"),
		lookup("pg_get_function_arguments", types.Text, ofFunction(arguments), oid),
		lookup("pg_get_function_identity_arguments", types.Text, ofFunction(identityArguments), oid),
		lookup("pg_get_function_result", types.Text, ofFunction(result), oid),
		// Expressions are stored as text already.
		lookup("pg_get_expr", types.Text, func(_ *plan.Schema, args []types.Value) any { return args[0].Text() },
			[]types.Type{types.Text, types.OID, types.Bool}, "false"),
		lookup("pg_table_is_visible", types.Bool, always(true), oid),
		lookup("pg_function_is_visible", types.Bool, always(true), oid),
		lookup("pg_type_is_visible", types.Bool, always(true), oid),
		lookup("pg_relation_is_publishable", types.Bool, always(false), oid),
		lookup("pg_get_statisticsobjdef_columns", types.Text, always(nil), oid),
		lookup("obj_description", types.Text, always(nil), []types.Type{types.OID, types.Name}, "''"),
		lookup("shobj_description", types.Text, always(nil), []types.Type{types.OID, types.Name}),
		lookup("pg_get_function_sqlbody", types.Text, always(nil), oid),
		lookup("col_description", types.Text, always(nil), []types.Type{types.OID, types.Int4}),
		// No node knows how large a table is without reading it, so sizes are NULL.
		lookup("pg_table_size", types.Int8, always(nil), []types.Type{types.Regclass}),
		lookup("pg_size_pretty", types.Text, prettySize, []types.Type{types.Int8}),
		scalar("pg_size_pretty", types.Text, func(*exec.Frame) types.Value {
			fail.Unsupported("pg_size_pretty of a numeric (cast it to bigint)")
			return types.Null
		}, types.Numeric),
		lookup("pg_encoding_to_char", types.Name, always("UTF8"), []types.Type{types.Int4}),
		lookup("current_schemas", fail.Must(types.ArrayOf(types.Name)), func(s *plan.Schema, args []types.Value) any {
			return append([]string{}, s.SearchPath(args[0].Bool())...)
		}, []types.Type{types.Bool}),
		lookup("to_regclass", types.Regclass, relationNamed, text),
		lookup(plan.RegclassIn, types.Regclass, func(c *plan.Schema, args []types.Value) any {
			oid := relationNamed(c, args)
			if oid == nil {
				fail.With("42P01", "relation %q does not exist", args[0].Text())
			}
			return oid
		}, text),
		lookup(plan.RegclassOut, types.Text, func(c *plan.Schema, args []types.Value) any {
			r, ok := relationByOID(c, args[0])
			return choose(ok, builtin.QuoteIdentifier(r.name), strconv.FormatInt(args[0].Int(), 10))
		}, []types.Type{types.Regclass}),
	}
}

// prettySize uses the first unit that needs no more than 10,239 of itself, as PostgreSQL does.
func prettySize(_ *plan.Schema, args []types.Value) any {
	size := args[0].Int()
	if -10240 < size && size < 10240 {
		return strconv.FormatInt(size, 10) + " bytes"
	}
	halves, units := size/512, []string{"kB", "MB", "GB", "TB", "PB"}
	for len(units) > 1 && max(halves, -halves) >= 2*10240-1 {
		halves, units = halves/1024, units[1:]
	}
	return strconv.FormatInt(halves-halves/2, 10) + " " + units[0]
}

func relationNamed(c *plan.Schema, args []types.Value) any {
	if oid, err := strconv.ParseUint(args[0].Text(), 10, 32); err == nil {
		return uint32(oid)
	}
	name := plan.ParseRelationName(args[0].Text())
	in, _ := c.Locate(name)
	o, ok := c.Catalog.Relation(in, name.Relname)
	return choose[any](ok, o.OID, nil)
}

func userByID(c *plan.Schema, args []types.Value) any {
	for _, role := range c.Catalog.Roles {
		if int64(role.OID) == args[0].Int() {
			return role.Name
		}
	}
	return choose(args[0].Int() == founderOID, catalog.Founder, "unknown (OID="+strconv.FormatInt(args[0].Int(), 10)+")")
}

func indexDefinition(c *plan.Schema, args []types.Value) any {
	switch r, ok := relationByOID(c, args[0]); {
	case !ok || r.index == nil:
		return nil
	case args[1].Int() == 0:
		return r.indexDefinition(choose(args[2].Bool(), "", "public."))
	case args[1].Int() < 0 || args[1].Int() > int64(len(r.index.Columns)):
		return ""
	default:
		return r.indexColumn(r.index.Columns[args[1].Int()-1])
	}
}

func constraintDefinition(c *plan.Schema, args []types.Value) any {
	for _, k := range constraints(c) {
		if int64(k.oid) == args[0].Int() {
			return k.definition
		}
	}
	return nil
}

func ofFunction(describe func(*catalog.Function) any) func(*plan.Schema, []types.Value) any {
	return func(c *plan.Schema, args []types.Value) any {
		for _, f := range functions(c) {
			if int64(f.OID) == args[0].Int() {
				return describe(f)
			}
		}
		return nil
	}
}

func declaration(p catalog.Param) string {
	return choose(p.Name == "", "", builtin.QuoteIdentifier(p.Name)+" ") + p.Type.String()
}

func arguments(f *catalog.Function) any         { return parameterList(f, true) }
func identityArguments(f *catalog.Function) any { return parameterList(f, false) }

// parameterList shows the outputs of a set-returning function in its result instead, as TABLE does.
func parameterList(f *catalog.Function, defaults bool) string {
	var list []string
	among := func(params []catalog.Param, p catalog.Param) bool {
		return f.Outputs && p.Name != "" && slices.ContainsFunc(params, func(q catalog.Param) bool { return q.Name == p.Name })
	}
	for _, p := range f.Args {
		mode := choose(among(f.Results, p), "INOUT ", choose(f.Procedure, "IN ", ""))
		list = append(list, mode+declaration(p)+choose(defaults && p.Default != "", " DEFAULT "+p.Default, ""))
	}
	for _, p := range f.Results {
		if f.Outputs && !f.Set && !among(f.Args, p) {
			list = append(list, "OUT "+declaration(p))
		}
	}
	return strings.Join(list, ", ")
}

func result(f *catalog.Function) any {
	switch {
	case f.Procedure:
		return nil
	case f.Set && (f.Outputs || len(f.Results) > 1):
		var list []string
		for _, p := range f.Results {
			list = append(list, declaration(p))
		}
		return "TABLE(" + strings.Join(list, ", ") + ")"
	case len(f.Results) > 1:
		return "record"
	}
	return choose(f.Set, "SETOF ", "") + f.Results[0].Type.String()
}
