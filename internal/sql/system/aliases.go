package system

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// alias is a type such as regclass, whose values are OIDs that are read and shown as names.
type alias struct {
	typ types.Type
	// find raises an error of the code missing if there is no such thing. name returns "" then.
	find    func(r reader, name string) uint32
	missing pgerr.Code
	name    func(r reader, oid uint32) string
}

func aliasFunctions() (all []plan.Native) {
	for _, a := range []alias{
		{types.Regclass, func(r reader, name string) uint32 { return r.relationNamed(name).oid }, "42P01", relationName},
		{types.Regtype, findType, undefinedObject, func(r reader, oid uint32) string { return r.knownTypeName(types.Type{OID: oid}) }},
		{types.Regproc, findFunction, undefinedFunction, functionName},
		{types.Regprocedure, findFunction, undefinedFunction, functionSignature},
		{types.Regoper, findOperator, undefinedFunction, nameless}, {types.Regoperator, findOperator, undefinedFunction, nameless},
		{types.Regnamespace, func(r reader, name string) uint32 { return r.schemaNamed(oneName(name)).OID }, undefinedSchema, schemaName},
		{types.Regrole, func(r reader, name string) uint32 { return r.roleNamed(oneName(name)).OID }, undefinedObject, roleName},
	} {
		in, out := plan.AliasFunctions(a.typ)
		all = append(all,
			lookup(in, a.typ, a.read, types.Text), lookup(out, types.Text, a.show, a.typ), lookup("to_"+a.typ.Name(), a.typ, a.try, types.Text))
	}
	format := lookup("format_type", types.Text, formatType, types.OID, types.Int4)
	format.Strict = false
	return append(all, format)
}

const undefinedObject, undefinedFunction, undefinedSchema pgerr.Code = "42704", "42883", "3F000"

func (a alias) read(r reader, args arguments) any {
	text := args[0].Text()
	if oid, err := strconv.ParseUint(choose(text == "-", "0", text), 10, 32); err == nil {
		return uint32(oid)
	}
	return a.find(r, text)
}

func (a alias) try(r reader, args arguments) (oid any) {
	err := fail.Try(func() { oid = a.find(r, args[0].Text()) })
	if err != nil && !slices.Contains([]pgerr.Code{a.missing, undefinedSchema}, pgerr.From(err).Code) {
		fail.Raise(err)
	}
	return oid
}

func (a alias) show(r reader, args arguments) any {
	if args.oid(0) == 0 {
		return "-"
	}
	return cmp.Or(a.name(r, args.oid(0)), strconv.FormatInt(args[0].Int(), 10))
}

// knownTypeName is "" for an OID that is no type's.
func (r reader) knownTypeName(t types.Type) string {
	if _, known := r.typeText(t); !known {
		return ""
	}
	return r.typeName(t)
}

func formatType(r reader, args arguments) any {
	if args[0].IsNull() {
		return nil
	}
	t := types.WithTypmod(args.oid(0), choose(args[1].IsNull(), -1, args[1].Int()))
	name, known := r.typeText(t)
	switch {
	case t.OID == 0:
		return "-"
	case !known:
		return "???"
	case !args[1].IsNull() && !t.IsUsers() && t.Category() != 0:
		return r.schema.TypeName(t)
	}
	return name
}

func oneName(text string) string {
	names, ok := parse.SplitNames(text, '.')
	if !ok || len(names) != 1 {
		fail.With("42602", "invalid name syntax")
	}
	return names[0]
}

func (r reader) relationNamed(text string) *relation {
	name := plan.ParseRelationName(text)
	if name.Schemaname != "" && !r.schema.HasSchema(name.Schemaname) {
		r.schemaNamed(name.Schemaname)
	}
	in, _ := r.schema.Locate(name)
	found := catalog.Find(r.all, func(rel *relation) bool { return rel.name == name.Relname && rel.Namespace == in })
	if found == nil {
		fail.With("42P01", "relation %q does not exist", strings.Join(plan.NameParts(name), "."))
	}
	return found
}

func relationName(r reader, oid uint32) string {
	if rel := r.relation[oid]; rel != nil {
		return r.schema.RelationText(rel.Namespace, rel.name)
	}
	return ""
}

func (r reader) parser() parse.Parser { return parse.For(r.frame.Task.Caller()) }

func findType(r reader, text string) uint32 {
	cast := fail.Must(r.parser().Expr("CAST(NULL AS " + text + "\n)")).GetTypeCast()
	if cast == nil {
		fail.With(parse.SyntaxError, "invalid type name %q", text)
	}
	parts := parse.Names(cast.TypeName.Names)
	for oid, name := range pseudoTypes {
		if name == parts[len(parts)-1] {
			return oid
		}
	}
	if t := r.schema.Find(plan.RelationName(parts)); t != nil {
		if _, err := types.Lookup(t.Name, nil, false); err != nil {
			return types.RowOf(t.OID).OID + uint32(min(len(cast.TypeName.ArrayBounds), 1))
		}
	}
	declared := plan.NewUnit(r.schema).DeclaredType(cast.TypeName)
	return declared.Declared().OID
}

// findFunction takes a name, with or without the types of the arguments.
func findFunction(r reader, text string) uint32 {
	object := fail.Must(r.parser().One("DROP ROUTINE " + text)).Node.GetDropStmt().GetObjects()[0].GetObjectWithArgs()
	parts := parse.Names(object.Objname)
	name := parts[len(parts)-1]
	if oid := ioFunctionOID(name); oid != 0 {
		return oid
	}
	args := each(object.Objargs, func(n *pg.Node) types.Type {
		return new(plan.NewUnit(r.schema).DeclaredType(n.GetTypeName())).Declared().Base()
	})
	for _, in := range r.schema.Path(r.schema.Qualifier(parts)) {
		found := slices.DeleteFunc(slices.Clone(r.functions), func(f *catalog.Function) bool {
			return f.Name != name || f.Namespace != in || !object.ArgsUnspecified && !slices.Equal(f.DeclaredArgs(), args)
		})
		if len(found) > 1 {
			fail.With("42725", "more than one function named %q", name)
		}
		if len(found) == 1 {
			return found[0].OID
		}
	}
	if builtin.Exists(name) {
		fail.Unsupported("the OID of the built-in function %s", name)
	}
	fail.With(undefinedFunction, "function %q does not exist", text)
	return 0
}

func findOperator(_ reader, text string) uint32 {
	fail.Unsupported("the OID of the operator %s", text)
	return 0
}

func nameless(reader, uint32) string { return "" }

func functionName(r reader, oid uint32) string {
	if i := int(oid) - firstIOFunctionOID; i >= 0 && i < len(ioFunctions()) {
		return ioFunctions()[i]
	}
	if f := r.function[oid]; f != nil {
		return r.schema.FunctionText(f)
	}
	return ""
}

func functionSignature(r reader, oid uint32) string {
	if f := r.function[oid]; f != nil {
		return r.schema.FunctionText(f) + "(" + strings.Join(each(f.DeclaredArgs(), r.typeName), ",") + ")"
	}
	return functionName(r, oid)
}

func (db *inventory) schemaNamed(name string) *catalog.Schema {
	s := catalog.Find(db.schemas(), func(s *catalog.Schema) bool { return s.Name == name })
	if s == nil {
		fail.With(undefinedSchema, "schema %q does not exist", name)
	}
	return s
}

func schemaName(r reader, oid uint32) string {
	if name := r.plainSchemaName(oid); name != "" {
		return builtin.QuoteIdentifier(name)
	}
	return ""
}

func (db *inventory) roleNamed(name string) *catalog.Role {
	role := catalog.Find(db.roles(), func(r *catalog.Role) bool { return r.Name == name })
	if role == nil {
		fail.With(undefinedObject, "role %q does not exist", name)
	}
	return role
}

func roleName(r reader, oid uint32) string {
	if role := r.roleByOID(oid); role != nil {
		return builtin.QuoteIdentifier(role.Name)
	}
	return ""
}
