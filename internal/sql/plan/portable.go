package plan

import (
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// A portable expression can be compiled by a node that has no catalog. That uses the very functions which compiled it
// the first time, so it cannot come to mean something else.

// maxPortable bounds the nodes of one.
const maxPortable = 256

type portableKind uint8

const (
	// An operand keeps its value throughout a scan, so the gateway evaluates it.
	portableOperand portableKind = iota
	portableColumn
	portableCall
	portableCast
	portableComparison
	portableMembership
	// A construct is one of those in constructs.
	portableConstruct
)

// constructs has the expressions that their op and their args tell all of.
var constructs = map[string]func(args []*expr) *expr{
	"and":         func(args []*expr) *expr { return and(args...) },
	"or":          func(args []*expr) *expr { return or(args...) },
	"not":         func(args []*expr) *expr { return negate(args[0]) },
	"is null":     func(args []*expr) *expr { return isNull(args[0], true) },
	"is not null": func(args []*expr) *expr { return isNull(args[0], false) },
	"coalesce":    coalesceOf,
	"case": func(args []*expr) *expr {
		return caseOf(nil, args[:len(args)/2], args[:len(args)/2], args[len(args)/2:])
	},
}

type portable struct {
	kind portableKind
	// op, typ and made are those of an expr.
	op        string
	typ, made types.Type
	args      []portable
	// signature has the types that a call takes.
	signature []types.Type
	// data is an operand's value or a column's place. bound makes it, of operand or ordinal.
	data    []byte
	operand exec.Expr
	ordinal int
}

// porter makes portable the expressions of one table of a join.
type porter struct {
	item *item
	// joined has the slots of all the join's inputs.
	joined slots
}

func (p porter) port(e *expr) (_ portable, ok bool) {
	out := portable{op: e.op, typ: e.typ, made: e.made}
	switch {
	case !e.effectless() || scalarOf(e.typ) == types.Record:
		return out, false
	case !e.refs.meets(p.joined):
		out.kind, out.op, out.operand = portableOperand, "", e.eval
		return out, true
	case e.kind == column:
		out.kind, out.op, out.ordinal = portableColumn, "", e.slot-p.item.row
		return out, e.operation() == readsSlot && out.ordinal >= 0 && out.ordinal < len(p.item.table.Columns)
	case e.kind == membership:
		out.kind, ok = portableMembership, !e.args[1].refs.meets(p.joined)
	case e.size > maxPortable:
	case e.operation() == isComparison:
		out.kind, ok = portableComparison, true
	case e.operation() == casts:
		// The context of a cast matters only to the length of a text.
		out.kind, ok = portableCast, needsNoCatalog(e.made, e.args[0].typ) && (e.made.Mod == 0 || e.made.Is(types.Numeric))
	case e.called() != nil:
		out.kind, out.signature, ok = portableCall, e.called().Args, isPortable(e.called())
	case e.kind == computed:
		// A CASE with a subject has an even number of arguments.
		out.kind, ok = portableConstruct, constructs[e.op] != nil && (e.op != "case" || len(e.args)%2 == 1)
	}
	if ok {
		out.args, ok = p.portAll(e.args)
	}
	return out, ok
}

func (p porter) portAll(list []*expr) (all []portable, ok bool) {
	all = make([]portable, len(list))
	for i, e := range list {
		if all[i], ok = p.port(e); !ok {
			return nil, false
		}
	}
	return all, true
}

func needsNoCatalog(list ...types.Type) bool {
	return !slices.ContainsFunc(list, func(t types.Type) bool { return t.HasEnum() || scalarOf(t).IsAlias() })
}

// isPortable reports whether a function's name and signature lead back to it.
func isPortable(fn *builtin.Func) bool {
	found, err := builtinNamed(fn.Name, fn.Args)
	return err == nil && !fn.Pinned && slices.Equal(found.Args, fn.Args) && found.Result == fn.Result && needsNoCatalog(fn.Args...)
}

func builtinNamed(name string, signature []types.Type) (*builtin.Func, error) {
	switch {
	case builtin.Exists(name):
	case len(signature) == 1:
		return builtin.Operator(name, types.Type{}, signature[0])
	case len(signature) == 2:
		return builtin.Operator(name, signature[0], signature[1])
	}
	return builtin.Function(name, signature)
}

// boundTo returns a list with the present values of its operands, and the places of its columns in a table.
func boundTo(f *exec.Frame, t *exec.Table, list []portable) []portable {
	list = slices.Clone(list)
	for i := range list {
		switch p := &list[i]; p.kind {
		case portableOperand:
			v := p.operand(f)
			requirePortable(v.Size() <= 16*maxProgram)
			p.data = types.AppendValue(nil, v)
		case portableColumn:
			place, ok := t.Codec.Place(p.ordinal)
			requirePortable(ok)
			p.data = place.Append(nil)
		default:
			p.args = boundTo(f, t, p.args)
		}
	}
	return list
}

// requirePortable raises an error that no client sees, since the rows are then read as they are.
func requirePortable(ok bool) {
	if !ok {
		fail.With(pgerr.Internal, "an expression cannot be evaluated in the stores")
	}
}

func typeFields(c *wire.Codec, t *types.Type) {
	wire.Int(c, &t.OID)
	wire.Int(c, &t.Mod)
}

// Fields implements wire.Value.
func (p *portable) Fields(c *wire.Codec) {
	wire.Int(c, &p.kind)
	wire.String(c, &p.op)
	typeFields(c, &p.typ)
	typeFields(c, &p.made)
	wire.Each(c, &p.signature, typeFields)
	wire.Bytes(c, &p.data)
	wire.Slice(c, &p.args)
}

// recompile returns expressions that read the current row of r.
func (u *Unit) recompile(r *exec.Reducer, list []portable) []*expr {
	all := make([]*expr, len(list))
	for i := range list {
		e := *u.recompileOne(r, &list[i], u.recompile(r, list[i].args))
		e.typ, all[i] = list[i].typ, &e
	}
	return all
}

func (u *Unit) recompileOne(r *exec.Reducer, p *portable, args []*expr) *expr {
	switch p.kind {
	case portableOperand:
		v, _, err := types.DecodeValue(p.data)
		fail.If(err)
		return constantExpr(v, p.typ)
	case portableColumn:
		place, _, err := types.DecodePlace(p.data)
		fail.If(err)
		return compose("stored", p.typ, r.Column(place, p.typ))
	case portableCall:
		fn := fail.Must(builtinNamed(p.op, p.signature))
		return compose(p.op, fn.Result, u.caller(fn, evalsOf(args)), args...)
	case portableCast:
		conversion, ok := builtin.Cast(args[0].typ, p.made, builtin.Explicit)
		requirePortable(ok && conversion.Convert != nil)
		return converted(args[0], p.made, conversion)
	case portableComparison:
		return compared(p.op, args)
	case portableMembership:
		requirePortable(!args[1].value.IsNull() && len(args[1].value.Array()) > 0)
		return compose(p.op, types.Bool, search(handled(args[0].eval), args[1].value.Array()), args...)
	}
	requirePortable(p.kind == portableConstruct && constructs[p.op] != nil)
	return constructs[p.op](args)
}
