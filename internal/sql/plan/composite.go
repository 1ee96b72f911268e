package plan

import (
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// relationType resolves the name of a table or a view as that of a type.
func (u *Unit) relationType(written *pg.TypeName) types.Type {
	u.RequireFormat11("a table's row as a type")
	name := RelationName(parse.Names(written.Names))
	in, _ := u.Locate(name)
	o, _ := u.schema.Catalog.Relation(in, name.Relname)
	u.QualifyName(&written.Names, in.Schema)
	u.followName(o, &written.Names)
	switch t := types.RowOf(o.OID); {
	case len(written.Typmods) > 0:
		fail.With(parse.SyntaxError, "type modifier is not allowed for type %q", o.Name)
	case len(written.ArrayBounds) > 0:
		return arrayType(t)
	}
	return types.RowOf(o.OID)
}

// attributes returns the fields of a composite type.
func (u *Unit) attributes(t types.Type) []catalog.Column {
	o, found := u.schema.Catalog.DefinerOf(t)
	if !found || o.In.Database != u.schema.at.Database { // A client may declare a parameter with any OID.
		fail.With("42704", "type with OID %d does not exist", t.OID)
	}
	u.relyOnRelation(*o.In, o.Name)
	columns := u.schema.Catalog.ColumnsOf(o.OID)
	for _, c := range columns {
		if u.notePadding(c.Type); scalarOf(c.Type).IsAlias() {
			fail.Unsupported("a composite value with a field of type %s", c.Type)
		}
	}
	return columns
}

// FieldsOfType returns those of a composite type.
func (u *Unit) FieldsOfType(t types.Type) []Column { return FieldsLike(u.attributes(t)) }

// rowMaker returns the fields of a composite type, and what makes a row of it by converting a value for each.
func (u *Unit) rowMaker(t types.Type) (fields []types.Field, build func(env builtin.Env, value func(i int) (types.Value, error)) (types.Value, error)) {
	for _, c := range u.attributes(t) {
		fields = append(fields, types.Field{Name: c.Name, Type: c.Type})
	}
	return fields, func(env builtin.Env, value func(i int) (types.Value, error)) (_ types.Value, err error) {
		values := make([]types.Value, len(fields))
		for i := range values {
			if values[i], err = value(i); err != nil {
				return types.Null, err
			}
		}
		return types.NewRow(fields, values)
	}
}

// completers returns the Completer of each of some fields.
func (u *Unit) completers(fields []types.Field) (all []builtin.Unary) {
	for _, field := range fields {
		all = append(all, u.Completer(field.Type))
	}
	return all
}

// rowReader is the Completer of a composite type.
func (u *Unit) rowReader(t types.Type) builtin.Unary {
	fields, build := u.rowMaker(t)
	complete := u.completers(fields)
	return func(env builtin.Env, input types.Value) (types.Value, error) {
		if input.IsNull() || input.Kind() == types.KindRow {
			return input, nil
		}
		var zone *time.Location
		if env != nil {
			zone = env.Zone()
		}
		isBinary := input.Kind() == types.KindBytes
		parts, err := types.SplitRow(input.Text(), len(fields))
		if isBinary {
			parts, err = types.SplitBinaryRow(input.Text(), fields)
		}
		if err != nil {
			return types.Null, err
		}
		return build(env, func(i int) (v types.Value, err error) {
			switch {
			case parts[i].IsNull():
				return types.Null, nil
			case isBinary:
				v, err = types.ParseBinary(fields[i].Type, []byte(parts[i].Text()))
			default:
				v, err = types.ParseInOrder(fields[i].Type, parts[i].Text(), zone, builtin.ReadsDayFirst(env))
			}
			if err != nil || complete[i] == nil {
				return v, err
			}
			return complete[i](env, v)
		})
	}
}

// rowCast converts a record, whose fields only it knows, to a composite type.
func (u *Unit) rowCast(to types.Type, context builtin.Context) builtin.Conversion {
	fields, build := u.rowMaker(to)
	complete, name := u.completers(fields), u.typeName(to)
	nested := make([]builtin.Conversion, len(fields))
	for i, field := range fields {
		if from := types.Record; scalarOf(field.Type).IsComposite() {
			if field.Type.IsArray() {
				from = arrayType(from)
			}
			nested[i], _ = u.Cast(from, field.Type, context)
		}
	}
	return builtin.Conversion{Volatility: builtin.Stable, Convert: func(env builtin.Env, record types.Value) (types.Value, error) {
		row := record.Row()
		if len(row.Fields) != len(fields) {
			return types.Null, errCannotCastRow(name)
		}
		return build(env, func(i int) (v types.Value, err error) {
			from, v := row.Fields[i].Type, row.Values[i]
			cast, ok := builtin.Cast(from, fields[i].Type, max(context, builtin.Assignment))
			switch {
			case v.IsNull():
				return v, nil
			case !ok:
				return v, errCannotCastRow(name)
			case scalarOf(from) == types.Record && nested[i].Convert != nil:
				return nested[i].Convert(env, v)
			case cast.Convert == nil:
				return v, nil
			}
			if v, err = cast.Convert(env, v); err != nil || complete[i] == nil {
				return v, err
			}
			return complete[i](env, v)
		})
	}}
}

func errCannotCastRow(to string) error {
	return pgerr.New("42846", "cannot cast type record to %s", to)
}

// asComposite casts a row constructor, whose literals then take the types of their fields. It returns nil for anything else.
func (u *Unit) asComposite(e *expr, to types.Type, context builtin.Context) *expr {
	if e.members == nil || !to.IsComposite() {
		return nil
	}
	fields := u.FieldsOfType(to)
	if len(fields) != len(e.members) {
		fail.Raise(errCannotCastRow(u.typeName(to)))
	}
	row := make([]binding, len(fields))
	for i, field := range fields {
		if m := e.members[i]; m.kind == untyped && slices.Contains(u.textSoFar, int(m.value.Int())) {
			u.Params[m.value.Int()].Type = types.Unknown
		}
		if _, ok := builtin.Cast(e.members[i].typ, field.Type, context); !ok {
			fail.Raise(errCannotCastRow(u.typeName(to)))
		}
		row[i] = binding{field.Name, u.withinDomain(u.coerce(e.members[i], field.Type, context, "a field"), field.Domain)}
	}
	made := *u.rowValue(row, nil)
	made.typ, made.made = to, to
	return &made
}

// spreadComposite gives a function in FROM a column for each field, if its one column is of a composite type.
func (u *Unit) spreadComposite(q *query) (_ *query, did bool) {
	if len(q.columns) != 1 || !q.columns[0].Type.IsComposite() {
		return q, false
	}
	whole := q.output(0)
	fields := u.fieldsOf(whole)
	row := make([]binding, len(fields))
	for i, field := range fields {
		row[i] = binding{field.Name, fieldAt(whole, fields, i)}
	}
	spread := u.project(q.rel, row)
	spread.outer = q.outer
	return spread, true
}

// fieldOfVariable resolves name.field for a function's variable of a composite type, and returns nil for any other name.
func (u *Unit) fieldOfVariable(parts []string) *expr {
	if u.Variables == nil {
		return nil
	}
	v, ok := u.Variables.Lookup(parts[:len(parts)-1])
	if !ok || !v.Type.IsComposite() {
		return nil
	}
	return u.selectField(variableExpr(v), parts[len(parts)-1])
}

// exprFor is expr for a value that is about to be cast. The parameters in a row constructor then take the types of their fields.
func (u *Unit) exprFor(n *pg.Node, to types.Type, context builtin.Context, s *scope) *expr {
	if n.GetRowExpr() == nil || len(n.GetRowExpr().Args) == 0 || !to.IsComposite() {
		return u.expr(n, s)
	}
	return u.asComposite(&expr{members: u.rowMembers(n.GetRowExpr(), s)}, to, context)
}

// settleParam notes a use of a parameter, after which a cast of its row no longer changes its type.
func (u *Unit) settleParam(i int) {
	u.textSoFar = slices.DeleteFunc(u.textSoFar, func(open int) bool { return open == i })
}
