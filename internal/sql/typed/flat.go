package typed

import (
	"slices"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
)

// A flat program is all of a client's statement in one list of instructions, for the calls of one template beside an adjudicator.
// It is made by the code that makes any other program, from the same plan, but for one role and one state of the schema's
// keys. So privileges and table locks are checked once, as it is built, and the functions that it calls become a part of it.

// Functions are made a part of a program up to a depth of maxInlined, while that has fewer than maxFlatSize instructions.
const maxInlined, maxFlatSize = 4, 1024

// linking is what a Builder knows of a flat program.
type linking struct {
	// frame is one in which checks can be made.
	frame *exec.Frame
	// inside has the functions whose instructions are being added, and exits the end of each.
	inside []*Function
	exits  []*Label
}

// Function is one that can be made a part of a flat program.
type Function struct {
	Layout *exec.Layout
	// Emit adds the instructions of its body.
	Emit func(*Builder)
	// Strict says that it is not run if an argument is NULL, and Stable that it reads in its caller's snapshot.
	Strict, Stable bool
	// Owner is set if it has that role's privileges.
	Owner *exec.Actor
	// Args counts its arguments, which have its first slots. Its results have the next.
	Args int
}

// Flat returns a builder of a flat program, for the role and the schema that a frame has.
func Flat(f *exec.Frame) *Builder { return &Builder{flat: &linking{frame: f}} }

// IsFlat reports whether the program is to be flat.
func (b *Builder) IsFlat() bool { return b.flat != nil }

// Passes reports whether a check can be left out, since the program is flat and passes it now. One that fails
// must stay, since it is an error only if it is reached.
func (b *Builder) Passes(check func(*exec.Frame)) bool {
	return b.flat != nil && fail.Try(func() { check(b.flat.frame) }) == nil
}

// Size returns the number of instructions.
func (p *Program) Size() int { return len(p.code) }

// Count adds a row to Frame.Count.
func (b *Builder) Count() { b.add(instruction{op: opCount}) }

// exit returns the end of the function that is being made a part of the program, or nil.
func (b *Builder) exit() *Label {
	if b.flat == nil || len(b.flat.exits) == 0 {
		return nil
	}
	return b.flat.exits[len(b.flat.exits)-1]
}

// Inlines reports whether Call can take a function, which may be nil.
func (b *Builder) Inlines(fn *Function) bool {
	l := b.flat
	return l != nil && fn != nil && len(l.inside) < maxInlined && len(b.p.code) < maxFlatSize && !slices.Contains(l.inside, fn)
}

// Call runs a function, and copies some of its results to the slots from to on. argument computes each of those in turn.
func (b *Builder) Call(fn *Function, argument func(i int) Operand, to, results int) {
	l, depth := b.flat, uint8(len(b.flat.inside))
	b.add(instruction{op: opPush, index: keep(&b.p.layouts, fn.Layout)})
	for i := range fn.Args {
		b.add(instruction{op: opArgument, to: int32(i), a: argument(i)})
	}
	enter := instruction{op: opEnter, detail: depth}
	if fn.Stable {
		enter.index = 1
	}
	b.add(enter)
	var skipped, exit Label
	for i := 0; fn.Strict && i < fn.Args; i++ {
		b.JumpOn(&skipped, Operand(i), Null, true)
	}
	caller := l.frame.Actor
	b.actAs(fn.Owner)
	l.inside, l.exits = append(l.inside, fn), append(l.exits, &exit)
	fn.Emit(b)
	l.inside, l.exits = l.inside[:depth], l.exits[:depth]
	if b.Place(&exit); fn.Owner != nil {
		b.actAs(&caller)
	}
	b.Place(&skipped)
	b.add(instruction{op: opLeave, detail: depth, to: int32(to), a: Operand(fn.Args), index: int32(results)})
}

// Body adds the statements of a function. Those that return come to what follows.
func (b *Builder) Body(statements func()) {
	exits := b.flat.exits
	outer, end := exits[len(exits)-1], new(Label)
	exits[len(exits)-1] = end
	statements()
	b.flat.exits[len(exits)-1] = outer
	b.Place(end)
}

// actAs gives what follows the privileges of an actor, unless that is nil.
func (b *Builder) actAs(actor *exec.Actor) {
	if actor == nil {
		return
	}
	b.flat.frame.Actor = *actor
	b.Do(func(f *exec.Frame) bool {
		f.Actor = *actor
		return true
	})
	b.p.code[len(b.p.code)-1].detail = uint8(changesActor)
}

// Turn is the place at which a loop makes its next row.
type Turn struct{ at int32 }

// BeginTurn returns the place of the next instruction.
func (b *Builder) BeginTurn() *Turn {
	turn := &Turn{int32(len(b.p.code))}
	b.add(instruction{op: opReport})
	return turn
}

// Loop sends all later jumps to the label back to a turn. So whatever would have been left with no row asks for the next.
func (l *Label) Loop(turn *Turn) { l.loop = turn }
