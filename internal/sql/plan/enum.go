package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"strings"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// enum returns the enum that t is, or is an array of.
func (u *Unit) enum(t types.Type) *catalog.Enum {
	def := u.schema.Catalog.EnumOf(t)
	if def == nil || def.Database != u.schema.at.Database { // A client may declare a parameter with any OID.
		fail.With("42704", "type with OID %d does not exist", t.OID)
	}
	u.relyOnRelation(def.Namespace, def.Name)
	u.uses(def.OID)
	return def
}

// enumNamed returns the enum that a type's name means, or nil.
func (u *Unit) enumNamed(parts []string) *catalog.Enum {
	return u.enumIn(u.Path, parts)
}

func (u *Unit) enumIn(path func(qualifier string) []catalog.Namespace, parts []string) *catalog.Enum {
	name := parts[len(parts)-1]
	if schema := qualifier(parts); schema != "" && !catalog.IsSystemSchema(schema) { // It may be denied, as in calledIn.
		u.relyOnRelation(u.schema.Namespace(schema), name)
		u.relyOnRelation(u.schema.Namespace(schema), strings.TrimPrefix(name, "_"))
	}
	for _, in := range path(u.schema.Qualifier(parts)) {
		if _, err := types.Lookup(name, nil, false); in.Schema == catalog.CatalogSchema && err == nil {
			break
		}
		u.relyOnSearch(catalog.RelationName(name), qualifier(parts), in.Schema)
		if def := u.schema.Catalog.Enum(in, name); def != nil {
			u.noteTypeSource(qualifier(parts), def.Object())
			return def
		}
	}
	return nil
}

func (u *Unit) enumType(def *catalog.Enum, written *pg.TypeName) types.Type {
	u.QualifyName(&written.Names, def.Schema)
	u.followName(def.Object(), &written.Names)
	switch {
	case len(written.Typmods) > 0:
		fail.With(parse.SyntaxError, "type modifier is not allowed for type %q", def.Name)
	case len(written.ArrayBounds) > 0:
		return fail.Must(types.ArrayOf(def.Type()))
	}
	return def.Type()
}

// enumCalled returns the enum whose name a call of one argument has, unless some function has that name too.
func (u *Unit) enumCalled(n *pg.FuncCall) *catalog.Enum {
	plain := len(n.Args) == 1 && n.Args[0].GetNamedArgExpr() == nil && !n.FuncVariadic && n.Over == nil && !isAggregateSyntax(n)
	if !plain || u.history() != nil || u.schema.HasBuiltin(lastName(n.Funcname)) || len(u.candidatesOf(n).routines) > 0 {
		return nil
	}
	if _, oid := u.calledIn(n); oid != 0 {
		return nil
	}
	return u.enumIn(u.pathOfCalls, parse.Names(n.Funcname))
}

// enumCast compiles stage('new') as 'new'::stage, and has it stored so. It returns nil for any other call.
func (u *Unit) enumCast(node *pg.Node, s *scope) (e *expr) {
	n := node.GetFuncCall()
	def := u.enumCalled(n)
	if def == nil {
		return nil
	}
	u.RequireFormat11("the name of an enum as a function")
	cast := &pg.TypeCast{Arg: n.Args[0], TypeName: &pg.TypeName{Names: n.Funcname, Typemod: -1}}
	to, arg := u.enumType(def, cast.TypeName), u.expr(cast.Arg, s)
	if arg.typ != types.Unknown && arg.typ != to && arg.typ.Category() != 'S' {
		u.failAt(n.Location, "42883", "function %s(%s) does not exist", def.Name, arg.typ)
	}
	if d := u.defining(); d != nil {
		d.edit(func() { node.Node = &pg.Node_TypeCast{TypeCast: cast} })
	}
	u.at(n.Location, func() { e = u.coerce(arg, to, builtin.Explicit, "") })
	return e
}

// Ranker returns what makes a value of t from one that has only a label, as types.ParseText gives it. It is
// nil if t has no enum.
func (u *Unit) Ranker(t types.Type) func(types.Value) (types.Value, error) {
	if !t.HasEnum() {
		return nil
	}
	def := u.enum(t)
	values := make(map[string]types.Value, len(def.Labels))
	for _, label := range def.Labels {
		values[label.Name] = types.NewEnum(label.Rank, label.Name)
	}
	rank := func(v types.Value) (types.Value, error) {
		ranked, ok := values[v.Label()]
		if !ok && !v.IsNull() {
			return v, pgerr.New("22P02", "invalid input value for enum %s: %q", def.Name, v.Label())
		}
		return ranked, nil
	}
	if t.IsEnum() {
		return rank
	}
	return func(array types.Value) (types.Value, error) {
		if array.IsNull() {
			return array, nil
		}
		return types.MapArray(array, rank)
	}
}

// Cast is builtin.Cast for the catalog's types too.
func (u *Unit) Cast(from, to types.Type, context builtin.Context) (builtin.Conversion, bool) {
	conversion, ok := builtin.Cast(from, to, context)
	if u.schema.before(wire.Spoken.Newest) {
		conversion = builtin.CastInFormat(conversion, to, u.schema.format())
	}
	if to.Mod != 0 {
		u.notePadding(to)
	}
	if read := conversion.Convert; ok && read != nil && to.HasEnum() {
		rank := u.Ranker(to)
		conversion.Convert = func(env builtin.Env, v types.Value) (types.Value, error) {
			v, err := read(env, v)
			if err != nil {
				return v, err
			}
			return rank(v)
		}
	}
	return conversion, ok
}

// ranked returns a value that has come from the client as one of its type.
func (u *Unit) ranked(e *expr) *expr {
	rank := u.Ranker(e.typ)
	if rank == nil {
		return e
	}
	return compose("rank", e.typ, func(f *exec.Frame) types.Value { return fail.Must(rank(e.eval(f))) }, e)
}

// relabeled gives the values of an enum the labels that their ranks now have.
func (u *Unit) relabeled(e *expr) *expr {
	def := u.schema.Catalog.EnumOf(e.typ)
	if def == nil {
		return e
	}
	labels := map[string]string{}
	for _, label := range def.Labels {
		labels[label.Rank] = label.Name
	}
	relabel := func(v types.Value) (types.Value, error) { return types.NewEnum(v.Rank(), labels[v.Rank()]), nil }
	return compose("relabel", e.typ, func(f *exec.Frame) types.Value {
		switch v := e.eval(f); {
		case v.IsNull():
			return v
		case e.typ.IsArray():
			return fail.Must(types.MapArray(v, relabel))
		default:
			return fail.Must(relabel(v))
		}
	}, e)
}

// Relabel is for a value that a variable has kept while the schema changed. It gives each value of an enum in there the
// label that its rank has now. With another it would equal none of its type.
func (s *Schema) Relabel(f *exec.Frame, v types.Value, t types.Type) types.Value {
	f.Tick()
	switch {
	case v.IsNull():
		return v
	case t.IsArray() && (t.HasEnum() || t.Elem() == types.Record):
		return fail.Must(types.MapArray(v, func(elem types.Value) (types.Value, error) { return s.Relabel(f, elem, t.Elem()), nil }))
	case t == types.Record:
		fields, values := v.Row().Fields, slices.Clone(v.Row().Values)
		for i := range values {
			values[i] = s.Relabel(f, values[i], fields[i].Type)
		}
		return fail.Must(types.NewRow(fields, values))
	case !t.HasEnum():
		return v
	}
	def := s.Catalog.EnumOf(t)
	if def == nil {
		return v
	}
	f.Spend(len(def.Labels))
	i := slices.IndexFunc(def.Labels, func(l catalog.Label) bool { return l.Rank == v.Rank() })
	if i < 0 {
		fail.With("22P02", "invalid input value for enum %s: %q", def.Name, v.Label())
	}
	return types.NewEnum(v.Rank(), def.Labels[i].Name)
}

// typeName names a type for an error.
func (u *Unit) typeName(t types.Type) string {
	switch def := u.schema.Catalog.EnumOf(t); {
	case def == nil:
		return t.Base().String()
	case t.IsArray():
		return def.Name + "[]"
	default:
		return def.Name
	}
}

// enumCall compiles enum_first, enum_last and enum_range, and returns nil for any other call.
func (u *Unit) enumCall(name string, args []*expr) *expr {
	if len(args) == 0 || len(args) > 2 {
		return nil
	}
	t := args[0].typ
	if t == types.Unknown {
		t = args[len(args)-1].typ
	}
	if !t.IsEnum() || len(args) == 2 && name != "enum_range" {
		return nil
	}
	var all []types.Value
	for _, label := range u.enum(t).Labels {
		all = append(all, types.NewEnum(label.Rank, label.Name))
	}
	switch {
	case name == "enum_range":
		return u.enumRange(t, all, args)
	case len(all) == 0:
		fail.With("55000", "enum %s contains no values", u.typeName(t))
	case name == "enum_first":
		return untilAltered(name, all[0], t)
	}
	return untilAltered(name, all[len(all)-1], t)
}

// untilAltered returns a value that ADD VALUE may change. It is no constant, so that no index can rest on it.
func untilAltered(op string, v types.Value, t types.Type) *expr {
	return compose(op, t, func(*exec.Frame) types.Value { return v }).mark(builtin.Stable)
}

func (u *Unit) enumRange(t types.Type, all []types.Value, bounds []*expr) *expr {
	array := fail.Must(types.ArrayOf(t))
	if len(bounds) == 1 {
		return untilAltered("enum_range", types.NewArray(all), array)
	}
	bounds = u.arguments([]types.Type{t, t}, bounds)
	return compose("enum_range", array, func(f *exec.Frame) types.Value {
		low, high := bounds[0].eval(f), bounds[1].eval(f)
		var within []types.Value
		for _, v := range all {
			f.Tick()
			if (low.IsNull() || types.Compare(low, v) <= 0) && types.Compare(v, high) <= 0 {
				within = append(within, v)
			}
		}
		return types.NewArray(within)
	}, bounds...).mark(builtin.Stable)
}
