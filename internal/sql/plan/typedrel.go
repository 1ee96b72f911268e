package plan

import (
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/typed"
)

// emitRow compiles the making of at most one row. The instructions jump to none, or go on with the row in its slots.
type emitRow func(m emitter, none *typed.Label)

// relForm lets a rel be compiled to instructions, for as long as its source is the one that was described.
type relForm struct {
	of   typed.ID
	emit emitRow
	// target is the table of a write. Its writers are admitted before the instructions of emit.
	target *catalog.Table
	// many says that emit loops, which only a flat program can: a later jump to its label none asks for the next row.
	many bool
}

func (r rel) isTyped() bool { return r.form.emit != nil && r.form.of == typed.IDOf(r.source) }

// does describes a new source.
func (r rel) does(emit emitRow) rel {
	r.form = relForm{of: typed.IDOf(r.source), emit: emit}
	return r
}

// loops is does for a source of several rows.
func (r rel) loops(emit emitRow) rel {
	r = r.does(emit)
	r.form.many = true
	return r
}

// isOneRead reports whether instructions make at most one row, and write none.
func (r rel) isOneRead() bool { return r.isTyped() && r.form.target == nil && !r.form.many }

// followedBy gives r a source that runs the present one, and then does with each row what emit does.
func (r rel) followedBy(source exec.Source, emit emitRow) rel {
	if first := r.form.emit; r.isTyped() {
		r.form.of, r.form.emit = typed.IDOf(source), func(m emitter, none *typed.Label) {
			first(m, none)
			emit(m, none)
		}
	}
	r.source = source
	return r
}

// nest gives r the rows of inner for each of its own.
func (r rel) nest(inner rel) rel {
	source := exec.Nest(r.source, inner.source)
	if inner.isOneRead() {
		return r.followedBy(source, inner.form.emit)
	}
	r.source = source
	return r
}

// orNulls is exec.OrNulls.
func (u *Unit) orNulls(r rel, slots []int) rel {
	isTyped, emit := r.isOneRead(), r.form.emit
	if r.source = exec.OrNulls(&u.Layout, r.source, slots); !isTyped {
		return r
	}
	return r.does(func(m emitter, _ *typed.Label) {
		var none, end typed.Label
		emit(m, &none)
		m.Jump(&end)
		m.Place(&none)
		for _, slot := range slots {
			m.value(slot, nullExpr)
		}
		m.Place(&end)
	})
}

// limited is Limit.Apply.
func (r rel) limited(l *exec.Limit) rel {
	isTyped, emit := r.isOneRead(), r.form.emit
	if r = r.then("Limit", l.Apply(r.source)); !isTyped {
		return r
	}
	return r.does(func(m emitter, none *typed.Label) {
		m.Step(l.Begin, none)
		emit(m, none)
		m.Step(l.PassesFirst, none)
	})
}

// assigning is exec.Assign.
func assigning(first int, values []*expr) emitRow {
	return func(m emitter, _ *typed.Label) {
		for i, e := range values {
			m.value(first+i, e)
		}
	}
}

// stepping has the ordinary code do a step.
func stepping(step exec.Step) emitRow {
	return func(m emitter, none *typed.Label) { m.Step(step, none) }
}

// readingPoint is the Rows of an access of one row, whose equalities have these values.
func readingPoint(it *item, a *exec.Access, values []*expr) emitRow {
	return func(m emitter, none *typed.Label) {
		p := &exec.Point{Access: a, First: a.ID(), Decoded: a.Want, Keeps: it.patched != nil}
		if p.Keeps {
			p.Decoded = it.patched
		}
		for i, e := range values {
			slot := e.slot
			if e.operation() != readsSlot {
				slot = a.Scratch + i
				m.value(slot, e)
			}
			if p.Key = append(p.Key, slot); !allNeverFail(values[i+1:]) {
				m.JumpOn(none, typed.Operand(slot), typed.Null, true)
			}
		}
		if a.Split != nil {
			splitPoint(p, values)
		} else {
			p.Known = knownColumns(p, values)
		}
		m.Read(p, none)
	}
}

// knownColumns returns exec.Point.Known.
func knownColumns(p *exec.Point, values []*expr) []int {
	known := []int{}
	for i, column := range p.Table.Key {
		switch t := p.Table.Columns[column].Type; {
		case !p.Decoded[column] || !t.KeyKeepsValue():
			column = -1
		case p.Index != nil || values[i].typ.Kind() != t.Kind():
			return nil
		}
		if p.Index == nil {
			known = append(known, column)
		}
	}
	if n := len(p.Table.Columns); p.Table.Keyless() || len(p.Decoded) > n && p.Decoded[n] {
		return nil
	}
	return known
}

// settleTyped follows all of a statement but its reactions, and has a program make its row if that can be.
func (s *Statement) settleTyped() {
	u := s.unit
	if !u.Typed() || !s.rel.isTyped() || u.changing != nil || u.acting != nil {
		return
	}
	form, m := s.rel.form, u.emitter()
	if s.typed, s.emitter = form, m; form.many {
		return
	}
	s.rel.source = func(next exec.Step) exec.Step {
		const enough = 1
		var b typed.Builder
		var none, stop typed.Label
		form.emit(m.to(&b), &none)
		b.Step(next, &stop)
		b.Place(&none)
		b.Return(0)
		b.Place(&stop)
		b.Return(enough)
		program, target := b.Program(), form.target
		return func(f *exec.Frame) bool {
			if target != nil {
				f.AdmitWriter(target)
			}
			return program.Run(f) != enough
		}
	}
}

// Typed reports whether instructions make the statement's row.
func (s *Statement) Typed() bool { return s.typed.emit != nil && !s.typed.many }

// Inlines reports whether Emit can take the place of Bind, in a flat program or else in any.
func (s *Statement) Inlines(flat bool) bool {
	if s.start == nil || s.inlined != typed.IDOf(s.rel.source) {
		return false
	}
	return flat || s.Typed() && !s.reacts && s.firstState == s.endOfStates
}

// Emit compiles the statement into a larger program, and leaves Frame.Count at 0. rows adds what follows the making of a row,
// and must place the label, to which the statement jumps when it has no row. Unless it is Typed, a jump there asks for the next.
func (s *Statement) Emit(b *typed.Builder, rows func(none *typed.Label)) {
	first, end := s.firstState, s.endOfStates
	if b.Start(s.start); first != end {
		b.Do(func(f *exec.Frame) bool {
			clear(f.State[first:end])
			return true
		})
	}
	if s.reacts {
		b.Do(exec.BeginReacting)
	}
	none := new(typed.Label)
	s.typed.emit(s.emitter.to(b), none)
	if rows(none); s.reacts {
		b.Do(exec.EndReacting)
	}
}

// EmitAll is Emit for a caller that takes all rows, and counts them. each may be nil, and may jump to the end of the statement.
func (s *Statement) EmitAll(b *typed.Builder, each func(enough *typed.Label)) {
	s.Emit(b, func(none *typed.Label) {
		var enough typed.Label
		if b.Count(); each != nil {
			each(&enough)
		}
		if s.typed.many {
			b.Jump(none)
		}
		b.Place(none)
		b.Place(&enough)
	})
}
