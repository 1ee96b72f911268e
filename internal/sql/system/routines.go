package system

import (
	"cmp"
	"slices"
	"strings"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// The values of pg_proc.proargmodes.
const (
	inMode, outMode, inOutMode, tableMode, variadicMode = "i", "o", "b", "t", "v"
)

var modeWords = map[string]string{inMode: "IN", outMode: "OUT", inOutMode: "INOUT", tableMode: "OUT", variadicMode: "IN"}

type parameter struct {
	catalog.Param
	mode string
}

func parameters(f *catalog.Function) []parameter {
	return each(f.Parameters(), func(p catalog.Parameter) parameter {
		switch {
		case f.Variadic && p.Arg == len(f.Args)-1:
			return parameter{p.Param, variadicMode}
		case p.Result < 0:
			return parameter{p.Param, inMode}
		case p.Arg >= 0:
			return parameter{p.Param, inOutMode}
		}
		return parameter{p.Param, choose(f.ReturnsTable, tableMode, outMode)}
	})
}

func (db *inventory) resultType(f *catalog.Function) types.Type {
	switch {
	case f.Trigger:
		return types.Type{OID: triggerOID}
	case db.relation[f.RowType] != nil:
		return types.RowOf(f.RowType)
	case len(f.Results) > 1 || f.Procedure && f.Outputs:
		return types.Record
	}
	return f.Results[0].Declared()
}

func functionRows(db *inventory, emit func(row)) {
	for _, name := range ioFunctions() {
		emit(row{
			"oid": ioFunctionOID(name), "proname": name, "pronamespace": catalogSchemaOID, "proowner": founderOID, "prolang": internalOID, "procost": 1.0,
			"prorows": 0.0, "prokind": "f", "provolatile": "s", "proparallel": "s", "prorettype": types.Void.OID, "proargtypes": []uint32{}, "prosrc": name,
		})
	}
	for _, f := range db.functions {
		params := parameters(f)
		defaults := each(f.Args, func(p catalog.Param) nodeTree { return nodeTree{Expr: p.Default, Type: p.Type} })
		defaults = slices.DeleteFunc(defaults, func(n nodeTree) bool { return n.Expr == "" })
		r := row{
			"oid": f.OID, "proname": f.Name, "pronamespace": db.schemaOID(f.Namespace), "proowner": db.roleOID(f.Owner),
			"prolang": choose(f.Language == "sql", sqlOID, plpgsqlOID), "procost": 100.0, "prorows": choose(f.Set, 1000.0, 0),
			"prokind": choose(f.Procedure, "p", "f"), "prosecdef": f.SecurityDefiner, "proisstrict": f.Strict, "proretset": f.Set,
			"provolatile": f.Volatility[:1], "proparallel": "u", "pronargs": len(f.Args), "pronargdefaults": len(defaults), "prorettype": db.resultType(f).OID,
			"proargtypes": each(f.Args, func(p catalog.Param) uint32 { return p.Declared().OID }), "proargdefaults": treeOf(defaults...),
			"prosrc": choose(f.Bound, "", f.Body), "proacl": accessList(onFunction, f.Owner, f.Grants),
		}
		if f.Variadic {
			r["provariadic"] = f.Args[len(f.Args)-1].Type.Elem().OID
		}
		if f.Outputs || f.Variadic {
			r["proallargtypes"] = each(params, func(p parameter) uint32 { return p.Declared().OID })
			r["proargmodes"] = each(params, func(p parameter) string { return p.mode })
		}
		if names := each(params, func(p parameter) string { return p.Name }); cmp.Or(names...) != "" {
			r["proargnames"] = names
		}
		if f.Bound {
			r["prosqlbody"] = treeOf(nodeTree{Expr: f.Body})
		}
		config := each(f.Settings, func(s catalog.FunctionSetting) string { return s.Name + "=" + s.Value })
		if f.SearchPath != nil {
			config = append([]string{"search_path=" + *f.SearchPath}, config...)
		}
		if len(config) > 0 {
			r["proconfig"] = config
		}
		emit(r)
	}
}

func (r reader) declaration(p catalog.Param) string {
	return choose(p.Name == "", "", builtin.QuoteIdentifier(p.Name)+" ") + r.typeName(p.Declared())
}

// parameterList leaves the columns of RETURNS TABLE to the result.
func (r reader) parameterList(f *catalog.Function, defaults bool) string {
	var list []string
	for _, p := range parameters(f) {
		mode := choose(p.mode == variadicMode, "VARIADIC", modeWords[p.mode])
		text := choose(p.mode != inMode || f.Procedure, mode+" ", "") + r.declaration(p.Param)
		if defaults && p.Default != "" {
			text += " DEFAULT " + r.expression(nil, p.Default, p.Type, false)
		}
		if p.mode != tableMode {
			list = append(list, text)
		}
	}
	return strings.Join(list, ", ")
}

func (r reader) functionResult(f *catalog.Function) string {
	// A table whose rows it returned may have been dropped, which leaves only its columns.
	if f.ReturnsTable || f.Set && f.RowType != 0 && r.relation[f.RowType] == nil {
		return "TABLE(" + strings.Join(each(f.Results, r.declaration), ", ") + ")"
	}
	return choose(f.Set, "SETOF ", "") + r.typeName(r.resultType(f))
}

func (r reader) functionDefinition(f *catalog.Function) string {
	kind := choose(f.Procedure, "procedure", "function")
	lines := []string{"CREATE OR REPLACE " + strings.ToUpper(kind) + " " + plan.FullName(f.Namespace, f.Name) + "(" + r.parameterList(f, true) + ")"}
	if !f.Procedure {
		lines = append(lines, " RETURNS "+r.functionResult(f))
	}
	lines = append(lines, " LANGUAGE "+f.Language)
	options := choose(f.Volatility == "volatile", "", " "+strings.ToUpper(f.Volatility)) + choose(f.Strict, " STRICT", "") + choose(f.SecurityDefiner, " SECURITY DEFINER", "")
	if options != "" {
		lines = append(lines, options)
	}
	if f.SearchPath != nil {
		schemas, _ := parse.SplitNames(*f.SearchPath, ',')
		lines = append(lines, " SET search_path TO "+cmp.Or(strings.Join(each(schemas, quoteLiteral), ", "), "''"))
	}
	for _, s := range f.Settings {
		lines = append(lines, " SET "+builtin.QuoteIdentifier(s.Name)+" TO "+quoteLiteral(s.Value))
	}
	if f.Bound {
		return strings.Join(append(lines, standardBody(f)), "\n") + "\n"
	}
	tag := "$" + kind
	for strings.Contains(f.Body, tag) {
		tag += "x"
	}
	return strings.Join(append(lines, "AS "+tag+"$"+f.Body+tag+"$"), "\n") + "\n"
}

func quoteLiteral(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }
