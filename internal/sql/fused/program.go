// Package fused runs the commonest calls with a quarter of a flat program's instructions: arguments in, and the commit's writes out.
//
// A flat program works on the frames and the Tx of ordinary code, so that it can call any closure at any point. One that needs no such
// closure on its usual way is compiled once more, to a fused program. That has no frames, statements or moves. Its integers are in
// registers, each row is looked up once, and its fields go straight between their bytes and those registers.
//
// It gives up on whatever is unusual, such as an error, with nothing written. The flat program then has the call.
// typed/lower.go makes the Graph from which it is assembled. journal/fused-programs.md has the reasons.
package fused

import (
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// Program is for one goroutine at a time, since it has its registers. Only its Origins may be shared.
type Program struct {
	code  []instruction
	start *instruction
	// params has the register of each parameter.
	params []register
	// sent is the row that the last run has sent, or nil.
	sent []register
	// listed are the sites whose keys follow from the parameters.
	sites  []site
	listed []*site
	// rowAt has the number of each site's row in the Tx, or 0 if the run has yet to come to it.
	rowAt [maxSites]uint8
	registers
	// boxedConstants counts the boxes that last from one run to the next.
	boxedConstants int
	args           []types.Value
}

// register is a byte, so that to use one takes no check of bounds. Register 0 is always NULL, and as a result means that there is none.
type register uint8

const maxRegisters, maxSites = 256, 32

// registers hold integers, booleans, dates and timestamps as they are. Having no pointers, those cost the collector's barriers nothing.
type registers struct {
	kind  [maxRegisters]types.Kind
	n     [maxRegisters]int64
	boxes []types.Value
}

// Beside the kinds that are varints, and NULL, a register may have one of these.
const (
	// Any other value is boxed, and the register has its place among the boxes.
	boxed types.Kind = 0x80 + iota
	// A raw register has the start and the end of a field in the value of a row that is about to be patched.
	raw
)

// maxValue bounds the bytes of a row, a key or a box. So a program need not count its work.
const maxValue = 1 << 10

func (r *registers) get(at register) types.Value {
	if r.kind[at] == boxed {
		return r.boxes[r.n[at]]
	}
	return types.NewVarint(r.kind[at], r.n[at])
}

// set reports false if the value is too large.
func (r *registers) set(at register, v types.Value) bool {
	if kind := v.Kind(); kind.IsVarint() || v.IsNull() {
		r.kind[at], r.n[at] = kind, v.Int()
		return true
	}
	r.kind[at], r.n[at], r.boxes = boxed, int64(len(r.boxes)), append(r.boxes, v)
	return v.Size() <= maxValue
}

type instruction struct {
	op opcode
	// detail is a comparison's Verdicts, or the bits that an integer type has fewer than 64.
	detail   uint8
	to, a, b register
	// site is the number of the one whose row it is for.
	site uint8
	// next follows it, unless it branches to other.
	next, other *instruction
	*operands
}

// operands are those of an instruction that has more than registers.
type operands struct {
	list []register
	call Call
	// The rest is for rows.
	fields []field
	row    rowLayout
	// onlyVarints says that the fields are all varints.
	onlyVarints bool
	access
	// inKey has the leading columns of a key that must be decoded.
	inKey []keyField
	// entry is an index's for the row. old is that for the row as it was, and has no columns if there was none.
	entry, old key
}

// Call is ordinary code that computes a value from others, and touches no row.
type Call func(f *exec.Frame, args []types.Value) types.Value

type opcode uint8

// The Path's method of the same name describes each.
const (
	opGiveUp opcode = iota
	opReturn
	opSend
	opMove
	opAdd
	opSubtract
	opMultiply
	opDivide
	opModulo
	opFit
	opCompare
	opCall
	opBranchOnCompare
	opBranchOnTrue
	opBranchOnFalse
	opBranchOnNull
	// Those from here to opMoveEntry are for rows.
	opRead
	opReadEntry
	opUpdate
	opInsert
	opMoveEntry
	// An opJoin only stands where paths meet, and is never assembled.
	opJoin
)

// Verdicts is a set of the outcomes of comparing two values.
type Verdicts uint8

// The outcomes. It is Unknown if either value is NULL.
const (
	Less Verdicts = 1 << iota
	Equal
	Greater
	Unknown
)

// Begin comes before the parameters are set.
func (p *Program) Begin() { p.boxes = p.boxes[:p.boxedConstants] }

// SetInt sets a parameter.
func (p *Program) SetInt(param int, n int64) {
	at := p.params[param]
	p.kind[at], p.n[at] = types.KindInt, n
}

// Set sets a parameter, and reports false if the program cannot take its value.
func (p *Program) Set(param int, v types.Value) bool { return p.set(p.params[param], v) }

// Sent appends the row that the last run has sent, and reports whether there was one.
func (p *Program) Sent(row []types.Value) (_ []types.Value, sent bool) {
	for _, at := range p.sent {
		row = append(row, p.get(at))
	}
	return row, p.sent != nil
}

// Size returns the number of its instructions.
func (p *Program) Size() int { return len(p.code) }
