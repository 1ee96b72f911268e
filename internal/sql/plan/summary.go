package plan

import (
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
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
	// ungrouped says that it only filters.
	ungrouped bool
	zone      portableZone
}

// Fields implements wire.Value.
func (r *reduction) Fields(c *wire.Codec) {
	wire.Slice(c, &r.where)
	wire.Slice(c, &r.keys)
	wire.Slice(c, &r.aggregates)
	wire.String(c, &r.zone.name)
	wire.Flags(c, &r.ungrouped, &r.zone.fixed)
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
	return fail.Must(types.ClusterZones().Load(z.name))
}

// Summarize compiles a program at a store. If it cannot, the rows are sent as they are.
func Summarize(program []byte) store.Summary {
	var decoded reduction
	reducer := new(exec.Reducer)
	if wire.Decode(program, &decoded) == nil {
		_ = fail.Try(func() { reducer = decoded.compile() })
	}
	return reducer
}

func (r *reduction) compile() *exec.Reducer {
	reducer, u := &exec.Reducer{Ungrouped: r.ungrouped}, new(Unit)
	reducer.Where, reducer.Keys = allTrue(u.recompile(reducer, r.where)), evalsOf(u.recompile(reducer, r.keys))
	for _, call := range r.aggregates {
		fn, inputs := fail.Must(builtin.Function(call.op, call.signature)), evalsOf(u.recompile(reducer, call.args))
		requirePortable(fn.Merges())
		a := &exec.Aggregate{Func: fn, Inputs: inputs[:len(fn.Args)]}
		if len(inputs) > len(fn.Args) {
			a.Filter = inputs[len(fn.Args)]
		}
		reducer.Aggregates = append(reducer.Aggregates, a)
	}
	reducer.Begin(&u.Layout, r.zone.load())
	return reducer
}

// boundTo returns the reduction as it is now, for a table's rows.
func (r reduction) boundTo(f *exec.Frame, t *exec.Table) *reduction {
	r.where, r.keys, r.aggregates, r.zone = boundTo(f, t, r.where), boundTo(f, t, r.keys), boundTo(f, t, r.aggregates), portZone(f.Builtin.Zone())
	return &r
}

func (u *Unit) newSummary(r reduction) *exec.Summary {
	return &exec.Summary{States: u.NewSlots(1), Program: func(f *exec.Frame, t *exec.Table) []byte {
		program := wire.Append(nil, r.boundTo(f, t))
		requirePortable(len(program) <= maxProgram)
		return program
	}}
}

// filterOf returns the Summary that only filters, if the step's rows may come in any order.
func (u *Unit) filterOf(step *joinStep) *exec.Summary {
	if !step.path.unordered || len(step.item.stale) > 0 || !u.takes(exec.Summaries) {
		return nil
	}
	r := reduction{ungrouped: true}
	for _, c := range step.path.residual(step.inner) {
		if ported, ok := (porter{step.item, step.item.slots}).port(c); ok {
			r.where = append(r.where, ported)
		}
	}
	if r.where == nil {
		return nil
	}
	return u.newSummary(r)
}

// summarizer finds the reduction for the first table of a grouped block.
type summarizer struct {
	porter
	reduction
	// columns are keys, because something that is not portable reads them.
	columns slots
	// keyed has the expression of each key.
	keyed  []*expr
	merged []*aggregate
}

// summaryOf returns nil if the rest of the block needs every row of the table that a step reads.
func (u *Unit) summaryOf(b *block, step *joinStep) *exec.Summary {
	s := summarizerOf(b, step)
	if s == nil || !u.takes(exec.Summaries) {
		return nil
	}
	for _, a := range s.merged {
		a.Merged = true
	}
	b.summary = u.newSummary(s.reduction)
	return b.summary
}

func summarizerOf(b *block, step *joinStep) *summarizer {
	it, p := step.item, step.path
	if b == nil || p == nil || step.hashed || !p.isScan() || p.ordered || p.clustered || len(it.stale) > 0 {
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
	if !s.tellApart(append(others, b.groupBy...)) || !s.reduces(p) {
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
			s.keys, s.keyed = append(s.keys, ported), append(s.keyed, e)
		} else if e.operation() == isComparison {
			s.tellApart(e.args)
		} else {
			s.columns = s.columns.union(e.refs.without(e.refs.without(s.item.slots)))
		}
	}
	return true
}

// reduces completes the keys, and reports whether rows can agree in them. Unless statistics say otherwise, a join by the
// table's first column is better off with the rows in their order.
func (s *summarizer) reduces(p *path) bool {
	it := s.item
	isJoined := len(s.joined) > len(it.slots)
	if it.keySlots().within(s.columns) || isJoined && !p.unordered && !it.table.Keyless() && s.columns.has(it.row+it.table.Key[0]) {
		return false
	}
	for _, slot := range s.columns {
		e := it.column(slot - it.row)
		ported, _ := s.port(e)
		s.keys, s.keyed = append(s.keys, ported), append(s.keyed, e)
	}
	return true
}
