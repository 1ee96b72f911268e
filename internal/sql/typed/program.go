// Package typed is a register machine for the straight parts of statements and functions: reads and writes of one row by its
// key, arithmetic, tests and assignments. They run as a flat list of instructions, and not as closures nested fifteen deep.
//
// A program works on the slots of the ordinary code that it stands for. So the two mix at any point: what has no
// instruction is a call of its closure, and an instruction that meets something unusual, such as an overflow or a
// failed check, gives up before it has written and leaves that step to the closure. No instruction makes an error of its own.
//
// A flat program is a whole statement of a client, with the functions that it calls: see flat.go.
// journal/typed-programs.md and journal/flat-programs.md have the reasons.
package typed

import (
	"unsafe"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fused"
	"tidewater/internal/sql/types"
)

// Program never changes, so goroutines may share it. Only a flat one has jumps backwards.
type Program struct {
	code      []instruction
	constants []types.Value
	exprs     []exec.Expr
	steps     []exec.Step
	actions   []Action
	casts     []Cast
	// narrowed has the result of each cast that is between integers.
	narrowed []types.Type
	funcs    []*builtin.Func
	starts   []*exec.Start
	points   []*exec.Point
	patches  []*exec.Patch
	writers  []*exec.Writer
	layouts  []*exec.Layout
}

// Signal says where control goes after a function's statement. 0 is on to the next.
type Signal int

// Action is a statement of a function.
type Action = func(f *exec.Frame) Signal

// Cast converts a value that is not NULL.
type Cast func(f *exec.Frame, v types.Value) types.Value

// Operand is a slot, or a constant if it is negative.
type Operand int32

type instruction struct {
	op opcode
	// detail is a comparison's Verdicts, the bits that an integer type has fewer than 64, or a step's meaning.
	// For an opCast or an opEval, it is 1 if that has no effect.
	detail uint8
	work   uint16
	// to is the slot of the result, or the place to jump to.
	to   int32
	a, b Operand
	// index is a place in one of the Program's lists.
	index int32
	// next is the place of the instruction that follows, unless this one jumps.
	next int32
}

type opcode uint8

// The Builder's method of the same name describes each.
const (
	opMove opcode = iota
	opCopy
	opAdd
	opSubtract
	opUnary
	opBinary
	opCast
	opCompare
	opEval
	opJump
	opJumpIf
	opJumpUnless
	opJumpIfFalse
	opJumpUnlessFalse
	opJumpIfNull
	opJumpUnlessNull
	opJumpOnCompare
	opJumpIfAnyNull
	opStep
	opAct
	opStart
	opRead
	opPatch
	opInsert
	opFound
	opHasRow
	opReport
	opReturn

	// Only flat programs have the rest.
	opBegin
	opCount
	opPush
	opArgument
	opEnter
	opLeave
	opCalleeAct
)

// Verdicts is a set of the outcomes of comparing two values.
type Verdicts = fused.Verdicts

// The outcomes. It is Unknown if either value is NULL.
const Less, Equal, Greater, Unknown = fused.Less, fused.Equal, fused.Greater, fused.Unknown

// meaning is what is known of an opStep's closure.
type meaning uint8

// The Builder's Send, TestUnchanged and actAs describe them.
const (
	unknownStep meaning = iota
	sendsRow
	passesUnlessBehind
	changesActor
)

// ID tells a closure from all others. Whoever notes how to compile a closure notes its ID too, so the note lapses by
// itself when other code wraps or replaces the closure.
type ID struct{ closure unsafe.Pointer }

// IDOf returns the ID of a closure.
func IDOf[F ~func(A) R, A, R any](closure F) ID {
	return ID{*(*unsafe.Pointer)(unsafe.Pointer(&closure))}
}
