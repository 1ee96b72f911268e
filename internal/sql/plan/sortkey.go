package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/collation"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// Values always compare by their bytes. Where a language's collation orders them, their sort keys are compared in their place.
// Equality never needs that.

// keyer makes the sort keys of some values. It is nil if they are their own.
type keyer struct {
	// name tells it from those that make other keys.
	name string
	key  func(types.Value) types.Value
}

// keyerOf returns the keyer for the order of an expression's values.
func (u *Unit) keyerOf(e *expr) *keyer {
	row := e
	if e.typ.IsArray() && len(e.args) > 0 && e.args[0].typ == types.Record { // It is made of such rows.
		row = e.args[0]
	}
	return u.keyer(e.typ, e.collation.name, u.fieldsOf(row))
}

// keyer is keyerOf for a type and its collation, or for a row with those of its fields that are known.
func (u *Unit) keyer(t types.Type, c catalog.Collation, fields []Column) *keyer {
	switch scalar := scalarOf(t); {
	case scalar.IsComposite():
		return u.rowKeyer(u.FieldsOfType(scalar))
	case scalar.IsRow():
		return u.rowKeyer(fields)
	case !isCollatable(t):
		return nil
	}
	return textKeyer(languageOf(c, t, u.schema.Database))
}

// languageOf returns the language in which a collation orders a type in a database, or nil.
func languageOf(c catalog.Collation, t types.Type, in *catalog.Database) *collation.Language {
	if RequireCollation(c); c == "" && in != nil && scalarOf(t) != types.Name {
		c = in.Language()
	}
	if !c.OfLanguage() {
		return nil
	}
	return collation.Named(string(c))
}

func textKeyer(l *collation.Language) *keyer {
	if l == nil {
		return nil
	}
	return &keyer{l.Name, ofEach(func(v types.Value) types.Value {
		if v.Kind() == types.KindPadded {
			return types.NewBytes(l.Key(strings.TrimRight(v.Text(), " ")))
		}
		return types.NewBytes(l.Key(v.Text()))
	})}
}

// ofEach extends a function to NULL and to arrays.
func ofEach(key func(types.Value) types.Value) (each func(types.Value) types.Value) {
	return func(v types.Value) types.Value {
		switch {
		case v.IsNull():
			return v
		case v.Kind() == types.KindArray:
			return fail.Must(types.MapArray(v, func(elem types.Value) (types.Value, error) { return each(elem), nil }))
		}
		return key(v)
	}
}

// rowKeyer takes the database's collation for fields that it is not told of.
func (u *Unit) rowKeyer(fields []Column) *keyer {
	var usual *keyer
	if fields == nil {
		usual = u.keyer(types.Text, "", nil)
	}
	keyers, name := make([]*keyer, len(fields)), ""
	for i, field := range fields {
		var inner []Column
		if field.inner != nil {
			inner = *field.inner
		}
		if keyers[i] = u.keyer(field.Type, field.Collation, inner); keyers[i] != nil {
			name += fmt.Sprintf("%d(%s)", i, keyers[i].name)
		}
	}
	if name == "" && usual == nil {
		return nil
	}
	k := &keyer{name: "row " + name}
	k.key = ofEach(func(v types.Value) types.Value {
		row := v.Row()
		values := slices.Clone(row.Values)
		for i, field := range row.Fields {
			switch {
			case i < len(keyers) && keyers[i] != nil:
				values[i] = keyers[i].key(values[i])
			case usual != nil && isCollatable(field.Type) && scalarOf(field.Type) != types.Name:
				values[i] = usual.key(values[i])
			case usual != nil && scalarOf(field.Type).IsRow():
				values[i] = k.key(values[i])
			}
		}
		return fail.Must(types.NewRow(row.Fields, values))
	})
	return k
}

// of returns the sort key of an expression.
func (k *keyer) of(e *expr) *expr {
	if k == nil {
		return e
	}
	t, eval := types.Bytea, e.eval
	if scalarOf(e.typ).IsRow() {
		t = e.typ
	} else if e.typ.IsArray() {
		t = arrayType(t)
	}
	key := compose("sort key "+k.name, t, func(f *exec.Frame) types.Value {
		v := eval(f)
		f.Spend(collation.Work(v.Size()))
		return f.Made(k.key(v))
	}, e)
	key.keyer = k
	return key
}

func (u *Unit) sortKeyOf(e *expr) *expr { return u.keyerOf(e).of(e) }

// unkeyed returns that of which e is the sort key, or else e. The two are equal in the same rows.
func (e *expr) unkeyed() *expr {
	if e.keyer != nil {
		return e.args[0]
	}
	return e
}

// comparands returns two operands as a comparison must see them.
func (u *Unit) comparands(op string, args []*expr, c collated) []*expr {
	if op == "=" || op == "<>" {
		return args
	}
	k := u.keyerOf(args[0].in(c))
	if k == nil && scalarOf(args[1].typ).IsRow() {
		k = u.keyerOf(args[1])
	}
	return []*expr{k.of(args[0]), k.of(args[1])}
}

// keyedOrder returns the block's ORDER BY as an index would have to have it.
func (b *block) keyedOrder() []sortKey {
	order := slices.Clone(b.orderBy)
	for i := range order {
		order[i].value = b.keyers[i].of(order[i].value)
	}
	return order
}

// keyedFacts restates the equalities of a value in terms of its sort key, which an index holds.
func keyedFacts(facts []fact, key *expr) (keyed []fact) {
	for _, f := range facts {
		if (f.op == "=" || f.op == "in" || f.op == "is null") && f.subject.same(key.unkeyed()) {
			f.subject, f.value = key, key.keyer.of(f.value)
			keyed = append(keyed, f)
		}
	}
	return keyed
}

// indexKey returns what an index holds of a value. One that keeps values apart holds the text itself, so that a
// foreign key can look for it. So does one that is declared for patterns or for equality.
func (u *Unit) indexKey(t *exec.Table, index *catalog.Index, c catalog.IndexColumn, value *expr) *expr {
	if index.Unique || index.Constraint || index.Hash || index.Method != "" || strings.HasSuffix(c.Class, "_pattern_ops") || value.typ.Category() != 'S' {
		return value
	}
	return textKeyer(languageOf(indexCollation(c, value), value.typ, u.schema.Catalog.Database(t.Database))).of(value)
}

func indexCollation(c catalog.IndexColumn, value *expr) catalog.Collation {
	if c.Collation == catalog.DefaultCollation || !isCollatable(value.typ) {
		return ""
	}
	return cmp.Or(c.Collation, value.collation.name)
}

// OrdersByLanguage reports whether a column's order is not that of its bytes.
func (u *Unit) OrdersByLanguage(c catalog.Column) bool {
	return u.keyer(c.Type, c.Collation, nil) != nil
}
