package plan

import (
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/storage/store"
)

// maxProgram bounds the bytes of a reduction, which goes with each request to a store.
const maxProgram = 64 << 10

// reduction is the program of an exec.Summary.
type reduction struct {
	// keys are all that the query can tell of a row that passes where, beside the aggregates.
	where, keys []portable
	// Each of the aggregates is a call, with its FILTER as one more argument.
	aggregates []portable
	zone       portableZone
}

// Fields implements wire.Value.
func (r *reduction) Fields(c *wire.Codec) {
	wire.Slice(c, &r.where)
	wire.Slice(c, &r.keys)
	wire.Slice(c, &r.aggregates)
	wire.String(c, &r.zone.name)
	wire.Bool(c, &r.zone.fixed)
	wire.Fixed(c, &r.zone.offset)
}

// portableZone is a time zone. The zero value is the nil one.
type portableZone struct {
	name string
	// The name of a zone that never changes need not tell its offset.
	fixed  bool
	offset int64
}

func portZone(zone *time.Location) portableZone {
	if zone == nil {
		return portableZone{}
	}
	moment := time.Unix(0, 0).In(zone)
	if start, end := moment.ZoneBounds(); start.IsZero() && end.IsZero() {
		name, offset := moment.Zone()
		return portableZone{name, true, int64(offset)}
	}
	return portableZone{name: zone.String()}
}

func (z portableZone) load() *time.Location {
	switch {
	case z.fixed:
		return time.FixedZone(z.name, int(z.offset))
	case z.name == "":
		return nil
	}
	return fail.Must(time.LoadLocation(z.name))
}

// Summarize compiles a program at a store. If it cannot, the rows are sent as they are.
func Summarize(program []byte) store.Summary {
	r, u := new(exec.Reducer), new(Unit)
	if fail.Try(func() {
		var decoded reduction
		fail.If(wire.Decode(program, &decoded))
		r.Where, r.Keys = allTrue(u.recompile(r, decoded.where)), evalsOf(u.recompile(r, decoded.keys))
		for _, call := range decoded.aggregates {
			fn, inputs := fail.Must(builtin.Function(call.op, call.signature)), evalsOf(u.recompile(r, call.args))
			requirePortable(fn.Merges())
			a := &exec.Aggregate{Func: fn, Inputs: inputs[:len(fn.Args)]}
			if len(inputs) > len(fn.Args) {
				a.Filter = inputs[len(fn.Args)]
			}
			r.Aggregates = append(r.Aggregates, a)
		}
		r.Begin(&u.Layout, decoded.zone.load())
	}) != nil {
		return new(exec.Reducer)
	}
	return r
}

// summarizer finds the reduction for the first table of a grouped block.
type summarizer struct {
	porter
	reduction
	// columns are keys, because something that is not portable reads them.
	columns slots
	merged  []*aggregate
}

// summaryOf returns nil if the rest of the block needs every row of the table that a step reads.
func (u *Unit) summaryOf(b *block, step *joinStep) *exec.Summary {
	s := summarizerOf(b, step)
	if s == nil {
		return nil
	}
	for _, a := range s.merged {
		a.Merged = true
	}
	r := s.reduction
	b.summary = &exec.Summary{States: u.NewSlots(1), Program: func(f *exec.Frame, t *exec.Table) []byte {
		program := wire.Append(nil, &reduction{boundTo(f, t, r.where), boundTo(f, t, r.keys), boundTo(f, t, r.aggregates), portZone(f.Builtin.Zone())})
		requirePortable(len(program) <= maxProgram)
		return program
	}}
	return b.summary
}

func summarizerOf(b *block, step *joinStep) *summarizer {
	it, p := step.item, step.path
	if b == nil || p == nil || step.hashed || p.index != nil || p.point() || p.ordered || p.clustered || len(it.stale) > 0 {
		return nil
	}
	s := &summarizer{porter: porter{it, b.from.slots()}}
	others := slices.DeleteFunc(slices.Clone(b.from.where), func(c *expr) bool { return slices.Contains(step.inner, c) })
	for _, c := range p.residual(step.inner) {
		if ported, ok := s.port(c); ok {
			s.where = append(s.where, ported)
		} else {
			others = append(others, c)
		}
	}
	for _, other := range b.from.items {
		if other.outer.meets(s.joined) || other.table == nil && (other.query == nil || other.query.volatile) {
			return nil
		}
		others = append(others, other.on...)
	}
	for _, a := range b.scope.aggregates {
		switch {
		case s.merge(a):
		case a.Func.IgnoresRepeats() || a.Distinct && a.Func.Merges():
			others = append(others, a.result.args...)
		default:
			return nil
		}
	}
	if !s.tellApart(append(others, b.groupBy...)) || !s.reduces() {
		return nil
	}
	return s
}

// merge has the stores compute an aggregate, if they can.
func (s *summarizer) merge(a *aggregate) bool {
	if !a.Func.Merges() || a.Distinct || a.Order != nil || a.demand.calls || !isPortable(a.Func) {
		return false
	}
	args, ok := s.portAll(a.result.args)
	if ok {
		s.aggregates = append(s.aggregates, portable{kind: portableCall, op: a.Func.Name, signature: a.Func.Args, args: args})
		s.merged = append(s.merged, a)
	}
	return ok
}

// tellApart adds keys, so that the rows of a group agree in these expressions. It reports false if one must be evaluated for every row.
func (s *summarizer) tellApart(list []*expr) bool {
	for _, e := range list {
		if !e.effectless() {
			return false
		}
		if !e.refs.meets(s.item.slots) {
			continue
		}
		if ported, ok := s.port(e); ok && e.kind != column {
			s.keys = append(s.keys, ported)
		} else if e.operation() == isComparison {
			s.tellApart(e.args)
		} else {
			s.columns = s.columns.union(e.refs.without(e.refs.without(s.item.slots)))
		}
	}
	return true
}

// reduces completes the keys, and reports whether rows can agree in them. A join by the table's first column
// is better off with the rows in their order.
func (s *summarizer) reduces() bool {
	it := s.item
	isJoined := len(s.joined) > len(it.slots)
	if it.keySlots().within(s.columns) || isJoined && !it.table.Keyless() && s.columns.has(it.row+it.table.Key[0]) {
		return false
	}
	for _, slot := range s.columns {
		ported, _ := s.port(it.column(slot - it.row))
		s.keys = append(s.keys, ported)
	}
	return true
}
