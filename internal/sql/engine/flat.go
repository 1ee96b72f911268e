package engine

import (
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fused"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/typed"
	"tidewater/internal/sql/types"
)

// Flat is a plan as one flat program: see package typed. It is for the executor that has made it, on a txn.FlatTx,
// and holds for as long as that may Repeat.
type Flat struct {
	*Plan
	program *typed.Program
	actor   exec.Actor
}

// whyNotFlat returns what keeps a statement from being a flat program, or "".
func whyNotFlat(u *plan.Unit, s *plan.Statement) string {
	switch effects := u.AllEffects(); {
	case s == nil || s.Command == "CALL":
		return "it is no query, INSERT, UPDATE, DELETE or MERGE"
	case effects.Local && u.Analysis == 0:
		return "it may need its connection"
	case effects.ReadsCatalog:
		return "it reads the catalog"
	case u.Unpredictable() != "":
		return "it needs a watchdog"
	}
	return ""
}

func explainFlat(u *plan.Unit, s *plan.Statement) string {
	if reason := whyNotFlat(u, s); reason != "" {
		return "Flat: no, since " + reason
	}
	if !s.AllTyped() {
		return "Flat: while its scans are short, and with slower steps for what is not typed"
	}
	return "Flat: yes"
}

// Flatten returns a plan that has just been run as a flat program, or nil. It reads the locks of the plan's tables.
func (x *Executor) Flatten(p *Plan) *Flat {
	if !p.unit.Typed() || whyNotFlat(p.unit, p.statement) != "" {
		return nil
	}
	defer x.run.Finish()
	b, s := typed.Flat(x.run.Push(&p.unit.Layout)), p.statement
	first, end := s.First, s.First+len(s.Columns)
	switch {
	case !s.Inlines(true):
		b.Do(func(f *exec.Frame) bool {
			p.body(f)
			return true
		})
	case !s.ReturnsRows:
		s.EmitAll(b, nil)
	default:
		s.EmitAll(b, func(enough *typed.Label) {
			b.Send(func(f *exec.Frame) bool { return send(f, f.Slots[first:end]) }, first, end, enough)
		})
	}
	return &Flat{p, b.Program(), x.run.Actor}
}

// Fused returns a new fused program that does the same, or nil.
func (f *Flat) Fused() *fused.Program {
	var params []int
	for _, param := range f.unit.Params {
		params = append(params, param.Slot)
	}
	return f.program.Lower(&f.unit.Layout, params)
}

// HasLiterals reports whether CastLiterals does anything.
func (p *Plan) HasLiterals() bool { return len(p.enums)+len(p.unit.Conversions) > 0 }

// Tag returns that of a run which has counted so many rows.
func (f *Flat) Tag(rows int64) Tag {
	tag := f.tag
	tag.Rows = rows
	return tag
}

// BeginFused returns a frame for the ordinary code that fused programs call. It must be followed by EndFlat.
func (x *Executor) BeginFused() *exec.Frame {
	x.run.Flat = true
	return x.run.Push(&noSlots)
}

var noSlots exec.Layout

// Size returns the number of its instructions.
func (f *Flat) Size() int { return f.program.Size() }

// RunFlat is Run, but raises its errors. The last of a call must be followed by EndFlat.
func (x *Executor) RunFlat(flat *Flat, params []types.Value, sink Sink) Tag {
	x.run.Sink, x.run.Flat = sink, true
	f := x.frame(flat.Plan, params)
	flat.program.Run(f)
	tag := flat.Tag(f.Count)
	x.run.Pop()
	return tag
}

// EndFlat follows some RunFlat, of which the last may have failed.
func (x *Executor) EndFlat(last *Flat, failed bool) {
	x.run.Flat = false
	if x.run.Finish(); failed {
		x.run.ForgetReactions()
		x.run.Actor = last.actor
	}
}
