package plan

import (
	"math"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

func (u *Unit) subscript(n *pg.A_Indirection, s *scope) *expr {
	e := u.expr(n.Arg, s)
	for _, step := range n.Indirection {
		indices := step.GetAIndices()
		switch {
		case indices == nil:
			e = u.selectField(e, step.GetString_())
		case indices.IsSlice && (len(n.Indirection) > 1 || !e.typ.IsArray()):
			fail.Unsupported("a slice of anything but an array of one dimension")
		case indices.IsSlice:
			e = slice(e, u.subscriptOf(indices.Lidx, math.MinInt32, s), u.subscriptOf(indices.Uidx, math.MaxInt32, s))
		case e.typ == types.Name:
			e = byteOfName(e, u.subscriptOf(indices.Uidx, 0, s))
		case e.typ == types.JSONB:
			e = u.member(e, u.known(u.expr(indices.Uidx, s)))
		case e.typ.IsArray():
			e = element(e, u.subscriptOf(indices.Uidx, 0, s))
		default:
			fail.With("42804", "cannot subscript type %s because it does not support subscripting", e.typ)
		}
	}
	return e
}

// member compiles a subscript of jsonb. Unlike ->, it is a key or a position as the document needs, whatever its type.
func (u *Unit) member(document, step *expr) *expr {
	if step.typ.Category() != 'S' && step.typ != types.Int4 && step.typ != types.Int2 {
		fail.With("42804", "subscript type %s is not supported; a jsonb subscript must be an integer or a text", step.typ)
	}
	path := arrayOf(fail.Must(types.ArrayOf(types.Text)), []*expr{u.coerce(step, types.Text, builtin.Explicit, "")})
	return u.binary("#>", document, path, -1)
}

func element(array, index *expr) *expr {
	return compose("element", array.typ.Elem(), func(f *exec.Frame) types.Value {
		list, i := array.eval(f), index.eval(f)
		first := int64(builtin.LowerBound(array.typ, list))
		if list.IsNull() || i.IsNull() || i.Int() < first || i.Int()-first >= int64(len(list.Array())) {
			return types.Null
		}
		return list.Array()[i.Int()-first]
	}, array, index).modifiedAs(array.storedType().Elem())
}

func (u *Unit) subscriptOf(n *pg.Node, omitted int64, s *scope) *expr {
	if n == nil {
		return constantExpr(types.NewInt(omitted), types.Int4)
	}
	return u.coerce(u.expr(n, s), types.Int4, builtin.Assignment, "an array subscript")
}

func slice(array, from, to *expr) *expr {
	return compose("slice", fail.Must(types.ArrayOf(array.typ.Elem())), func(f *exec.Frame) types.Value {
		list, low, high := array.eval(f), from.eval(f), to.eval(f)
		if list.IsNull() || low.IsNull() || high.IsNull() {
			return types.Null
		}
		first := int64(builtin.LowerBound(array.typ, list))
		end := max(0, min(high.Int()-first+1, int64(len(list.Array()))))
		return types.NewArray(list.Array()[min(max(0, low.Int()-first), end):end])
	}, array, from, to).modifiedAs(array.storedType())
}

// byteOfName compiles a subscript of a name, which PostgreSQL takes for an array of 64 bytes.
func byteOfName(name, index *expr) *expr {
	return compose("byte", types.QChar, func(f *exec.Frame) types.Value {
		text, i := name.eval(f), index.eval(f)
		if text.IsNull() || i.IsNull() || i.Int() < 0 || i.Int() >= int64(types.Name.Len()) {
			return types.Null
		}
		return types.FirstByte(text.Text()[min(int(i.Int()), len(text.Text())):])
	}, name, index)
}
