package plan

import (
	"slices"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// The text of most values follows from the value. That of a regclass and its kin needs the catalog, and
// that of an interval the session, of which packages types and builtin know nothing. So the planner has
// such a value replaced by its text wherever that is about to be taken.

// AliasFunctions names the functions of pg_catalog that convert between an alias of oid and its text.
func AliasFunctions(t types.Type) (in, out string) { return t.Name() + "in", t.Name() + "out" }

func (u *Unit) systemCall(name string, arg *expr) *expr {
	found := u.schema.routinesIn(u.schema.Namespace(catalog.CatalogSchema), name)
	return u.callValue(&call{name: name, routine: found[0], args: []*expr{arg}})
}

// textCast returns nil unless it is given a cast between text and one of those types.
func (u *Unit) textCast(e *expr, to types.Type, context builtin.Context) *expr {
	fromText := e.typ == types.Unknown || e.typ.Category() == 'S' && (context != builtin.Implicit || to == types.Regclass)
	switch {
	case fromText && scalarOf(to).IsAlias():
		e.needValue()
		if e.typ == types.Unknown {
			u.followAlias(e.written, to)
		}
		in, _ := AliasFunctions(scalarOf(to))
		if !to.IsArray() {
			return u.systemCall(in, u.coerce(e, types.Text, builtin.Implicit, ""))
		}
		names := u.coerce(e, fail.Must(types.ArrayOf(types.Text)), builtin.Explicit, "")
		return u.eachElement(names, to, func(name *expr) *expr { return u.systemCall(in, name) })
	case context == builtin.Implicit || scalarOf(to).Category() != 'S' || to.IsArray() && !e.typ.IsArray():
		return nil
	}
	text := u.shown(e)
	if text == e {
		return nil
	}
	conversion, _ := builtin.Cast(e.typ, to, context)
	return compose("cast", to, func(f *exec.Frame) types.Value {
		if v := text.eval(f); !v.IsNull() {
			return f.Convert(f.Builtin, conversion.Convert, builtin.CastWork(e.typ, to), v)
		}
		return types.Null
	}, text)
}

func scalarOf(t types.Type) types.Type {
	if t.IsArray() {
		return t.Elem()
	}
	return t
}

// eachElement maps the elements of an array that are not NULL.
func (u *Unit) eachElement(array *expr, result types.Type, convert func(*expr) *expr) *expr {
	slot := u.NewSlots(1)
	elem := convert(slotExpr(variable, slot, array.typ.Elem()))
	return compose("each", result, func(f *exec.Frame) types.Value {
		list := array.eval(f)
		if list.IsNull() {
			return list
		}
		return f.Made(fail.Must(types.MapArray(list, func(v types.Value) (types.Value, error) {
			f.Slots[slot] = v
			return elem.eval(f), nil
		})))
	}, array, elem)
}

// shown returns an expression of the same type, whose values are good only for their text.
func (u *Unit) shown(e *expr) *expr {
	if u.hasNames(e.typ) {
		e = u.named(e)
	}
	if !e.typ.MayHoldInterval() || u.sameForAll {
		return e
	}
	value := e.eval
	return compose("styled", e.typ, func(f *exec.Frame) types.Value {
		if f.Env.ISOIntervals() {
			return types.InISO8601(value(f))
		}
		return value(f)
	}, e)
}

// ShowsByCast reports whether the text of a type's values may need the catalog or the session, and so a compiled cast.
func ShowsByCast(t types.Type) bool { return scalarOf(t).IsAlias() || t.MayHoldInterval() }

// shownTo returns the arguments of a function as it needs them.
func (u *Unit) shownTo(fn *builtin.Func, args []*expr) []*expr {
	args = slices.Clone(args)
	for i := 0; i < len(args) && fn.TakesText(); i++ {
		args[i] = u.shown(args[i])
	}
	return args
}

// hasNames reports whether a value of some type may hold a regclass or one of its kin.
func (u *Unit) hasNames(t types.Type) bool {
	return scalarOf(t).IsAlias() || scalarOf(t).IsRow() && len(u.aliasesInRows) > 0
}

// namedInRows is named for a row, which says only at run time what its fields are.
func (u *Unit) namedInRows(e *expr) *expr {
	slot, names := u.NewSlots(1), map[types.Type]exec.Expr{}
	for _, t := range u.aliasesInRows {
		names[t] = u.named(slotExpr(variable, slot, t)).eval
	}
	var name func(f *exec.Frame, t types.Type, v types.Value) types.Value
	name = func(f *exec.Frame, t types.Type, v types.Value) types.Value {
		f.Tick()
		switch {
		case v.IsNull():
		case names[t] != nil:
			f.Slots[slot] = v
			return names[t](f)
		case t.IsArray() && (names[t.Elem()] != nil || t.Elem().IsRow()):
			return fail.Must(types.MapArray(v, func(elem types.Value) (types.Value, error) { return name(f, t.Elem(), elem), nil }))
		case t.IsRow():
			fields, values := v.Row().Fields, slices.Clone(v.Row().Values)
			for i, field := range fields {
				values[i] = name(f, field.Type, values[i])
			}
			return fail.Must(types.NewRow(fields, values))
		}
		return v
	}
	return compose("named", e.typ, func(f *exec.Frame) types.Value { return f.Made(name(f, e.typ, e.eval(f))) }, e).mark(builtin.Stable)
}

func (u *Unit) named(e *expr) *expr {
	switch {
	case scalarOf(e.typ).IsRow():
		return u.namedInRows(e)
	case e.typ.IsArray():
		return u.eachElement(e, e.typ, u.named)
	}
	_, out := AliasFunctions(e.typ)
	oid, fill := u.hold(e)
	name := u.systemCall(out, oid).eval
	return compose("named", e.typ, func(f *exec.Frame) types.Value {
		if v := fill(f); !v.IsNull() {
			return types.NewNamed(v, name(f))
		}
		return types.Null
	}, e).mark(builtin.Stable)
}

// ShowNames gives the names to a result's columns of type regclass and its kin.
func (s *Statement) ShowNames() {
	isAlias := func(c Column) bool { return s.unit.hasNames(c.Type) }
	if !slices.ContainsFunc(s.Columns, isAlias) {
		return
	}
	values := make([]*expr, len(s.Columns))
	for i, c := range s.Columns {
		if values[i] = slotExpr(variable, s.First+i, c.Type); isAlias(c) {
			values[i] = s.unit.named(values[i])
		}
	}
	s.First = s.unit.NewSlots(len(values))
	s.rel.source = exec.Project(s.rel.source, s.First, evalsOf(values))
}
