package typed

import (
	"slices"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

const (
	// instructionWork is what the ordinary code counts for a node of an expression.
	instructionWork = 8
	// reportEvery bounds the work that a program does between two reports of it.
	reportEvery = 1024
)

// Builder assembles a Program. The zero value is empty.
type Builder struct {
	p Program
	// owed is work for the next instruction to count, and unreported that of those since the last opReport.
	owed, unreported int
	// jumps has the places of the instructions that may jump.
	jumps []int
	// flat is nil unless the program is to be flat.
	flat *linking
}

// Label is a later place in the program. The zero value is ready.
type Label struct {
	jumps []int
	// loop is set by Loop.
	loop *Turn
}

func (b *Builder) add(in instruction) {
	if b.unreported > reportEvery {
		b.p.code, b.unreported = append(b.p.code, instruction{op: opReport}), 0
	}
	in.work, b.owed = uint16(instructionWork+b.owed), 0
	b.p.code, b.unreported = append(b.p.code, in), b.unreported+int(in.work)
}

func (b *Builder) jump(to *Label, in instruction) {
	b.add(in)
	at := len(b.p.code) - 1
	if b.jumps = append(b.jumps, at); to.loop != nil {
		b.p.code[at].to = to.loop.at
	} else {
		to.jumps = append(to.jumps, at)
	}
}

func keep[T any](list *[]T, member T) int32 {
	*list = append(*list, member)
	return int32(len(*list) - 1)
}

// Place puts a label before the next instruction. It must follow all the jumps to that label.
func (b *Builder) Place(l *Label) {
	for _, at := range l.jumps {
		b.p.code[at].to = int32(len(b.p.code))
	}
}

// Program returns the result, which gives the signal 0 at its end.
func (b *Builder) Program() *Program {
	b.Return(0)
	p := b.p
	p.code = slices.Clone(p.code)
	for i := range p.code[:len(p.code)-1] {
		p.code[i].next = p.landing(int32(i + 1))
	}
	for _, i := range b.jumps {
		p.code[i].to = p.landing(p.code[i].to)
	}
	return &p
}

// landing returns where control comes to from a place, past any jumps that need no test and count no work but their own.
func (p *Program) landing(at int32) int32 {
	for p.code[at].op == opJump && p.code[at].work == instructionWork {
		at = p.code[at].to
	}
	return at
}

// Spend counts a little work.
func (b *Builder) Spend(work int) {
	if b.owed += work; b.owed > reportEvery {
		b.add(instruction{op: opReport})
	}
}

// Constant returns an operand with a value.
func (b *Builder) Constant(v types.Value) Operand { return ^Operand(keep(&b.p.constants, v)) }

// Move sets a slot.
func (b *Builder) Move(to int, from Operand) {
	if Operand(to) != from {
		b.add(instruction{op: opMove, to: int32(to), a: from})
	}
}

// Copy sets a run of slots.
func (b *Builder) Copy(to, from, count int) {
	b.add(instruction{op: opCopy, to: int32(to), a: Operand(from), index: int32(count)})
}

// Unary calls a strict function that has no Work.
func (b *Builder) Unary(to int, fn *builtin.Func, x Operand) {
	b.add(instruction{op: opUnary, to: int32(to), a: x, index: keep(&b.p.funcs, fn)})
}

// Binary calls a strict function. Its Work, if it has any, must be small for values that hold no memory.
func (b *Builder) Binary(to int, fn *builtin.Func, x, y Operand) {
	in := instruction{op: opBinary, to: int32(to), a: x, b: y, index: keep(&b.p.funcs, fn)}
	if fn.Result.IsInteger() && fn.Args[0].IsInteger() && fn.Args[1].IsInteger() {
		switch in.detail = uint8(64 - 8*fn.Result.Len()); fn.Name {
		case "+":
			in.op = opAdd
		case "-":
			in.op = opSubtract
		}
	}
	b.add(in)
}

// Cast converts a value of one type to another, unless it is NULL.
func (b *Builder) Cast(to int, cast Cast, x Operand, from, result types.Type, effectless bool) {
	if !from.IsInteger() || from == result {
		result = types.Unknown
	}
	b.p.narrowed = append(b.p.narrowed, result)
	b.add(instruction{op: opCast, detail: bit(effectless), to: int32(to), a: x, index: keep(&b.p.casts, cast)})
}

func bit(set bool) uint8 { return uint8(types.NewBool(set).Int()) }

// Compare gives whether the outcome is among the verdicts, or NULL if it is Unknown.
func (b *Builder) Compare(to int, verdicts Verdicts, x, y Operand) {
	b.add(instruction{op: opCompare, detail: uint8(verdicts), to: int32(to), a: x, b: y})
}

// Eval has ordinary code compute a value.
func (b *Builder) Eval(to int, e exec.Expr, effectless bool) {
	b.add(instruction{op: opEval, detail: bit(effectless), to: int32(to), index: keep(&b.p.exprs, e)})
}

// Jump goes to a label.
func (b *Builder) Jump(to *Label) { b.jump(to, instruction{op: opJump}) }

// Truth is one of the three values of a condition. Any value that is not NULL is other than Null.
type Truth uint8

// The values.
const (
	True Truth = iota
	False
	Null
)

// JumpOn jumps if whether x has the truth is as given.
func (b *Builder) JumpOn(to *Label, x Operand, truth Truth, has bool) {
	op := opJumpIf + 2*opcode(truth)
	if !has {
		op++
	}
	b.jump(to, instruction{op: op, a: x})
}

// JumpOnCompare jumps if the outcome is among the verdicts.
func (b *Builder) JumpOnCompare(to *Label, verdicts Verdicts, x, y Operand) {
	b.jump(to, instruction{op: opJumpOnCompare, detail: uint8(verdicts), a: x, b: y})
}

// JumpIfAnyNull jumps if the new row fails a NOT NULL.
func (b *Builder) JumpIfAnyNull(to *Label, w *exec.Writer) {
	b.jump(to, instruction{op: opJumpIfAnyNull, a: Operand(w.New), index: keep(&b.p.writers, w)})
}

// Step runs ordinary code, and jumps if that returns false.
func (b *Builder) Step(step exec.Step, otherwise *Label) {
	b.jump(otherwise, instruction{op: opStep, index: keep(&b.p.steps, step)})
}

// Send is Step for one that gives the client the slots from first to end, as the statement's row.
func (b *Builder) Send(step exec.Step, first, end int, enough *Label) {
	b.jump(enough, instruction{op: opStep, detail: uint8(sendsRow), a: Operand(first), b: Operand(end), index: keep(&b.p.steps, step)})
}

// TestUnchanged is Step for one that does nothing and returns true, unless something has been written since its statement's snapshot.
func (b *Builder) TestUnchanged(step exec.Step, otherwise *Label) {
	b.jump(otherwise, instruction{op: opStep, detail: uint8(passesUnlessBehind), index: keep(&b.p.steps, step)})
}

// Act runs an ordinary statement, and ends the program with any signal but 0.
func (b *Builder) Act(a Action) {
	if exit := b.exit(); exit != nil {
		b.jump(exit, instruction{op: opCalleeAct, index: keep(&b.p.actions, a)})
	} else {
		b.add(instruction{op: opAct, index: keep(&b.p.actions, a)})
	}
}

// Start begins a statement.
func (b *Builder) Start(s *exec.Start) {
	if b.Passes(s.Admit) {
		b.add(instruction{op: opBegin})
	} else {
		b.add(instruction{op: opStart, index: keep(&b.p.starts, s)})
	}
}

// Read reads a row, and jumps if there is none.
func (b *Builder) Read(p *exec.Point, absent *Label) {
	b.jump(absent, instruction{op: opRead, index: keep(&b.p.points, p)})
}

// Patch updates the row that has been read, or jumps with nothing written.
func (b *Builder) Patch(p *exec.Patch, gaveUp *Label) {
	b.jump(gaveUp, instruction{op: opPatch, index: keep(&b.p.patches, p)})
}

// Insert writes a row that has been validated.
func (b *Builder) Insert(w *exec.Writer) {
	b.add(instruction{op: opInsert, index: keep(&b.p.writers, w)})
}

// Found sets the slots of a function's FOUND and ROW_COUNT to say that there was one row, or none.
func (b *Builder) Found(found, rowCount int, rows uint8) {
	b.add(instruction{op: opFound, detail: rows, to: int32(found), a: Operand(rowCount)})
}

// HasRow sets Frame.HasRow.
func (b *Builder) HasRow() { b.add(instruction{op: opHasRow}) }

// Return ends the program, or the function that is being made a part of it.
func (b *Builder) Return(s Signal) {
	if exit := b.exit(); exit != nil {
		b.Jump(exit)
	} else {
		b.add(instruction{op: opReturn, index: int32(s)})
	}
}

// Do runs ordinary code.
func (b *Builder) Do(step exec.Step) {
	var next Label
	b.Step(step, &next)
	b.Place(&next)
}
