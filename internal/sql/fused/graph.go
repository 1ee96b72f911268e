package fused

import (
	"slices"

	"tidewater/internal/sql/types"
)

// Graph is a program that is being made. Each of its values is set in one place, and it has no loops. The zero value is not ready.
type Graph struct {
	// nodes are in an order in which each comes before all that can follow it.
	nodes  []*node
	first  *node
	values []valueInfo
	params []Value
	// sites has the key of each. One that is the value of an index's entry has no table.
	sites []keyNode
}

// Value is one of a Graph's. The zero Value is NULL.
type Value int32

type valueInfo struct {
	source   valueSource
	constant types.Value
}

type valueSource uint8

const (
	constant valueSource = iota
	parameter
	computed
)

// node is an instruction, with values in place of registers.
type node struct {
	op          opcode
	detail      uint8
	to, a, b    Value
	list        []Value
	next, other *node
	call        Call
	rowNode
}

// Path is a way through a Graph so far. It must be ended, or joined with others.
type Path struct {
	*Graph
	// end is where its next node goes.
	end **node
	// decoded has the reads that have found their rows on this path, with no write since.
	decoded []*node
}

// Begin returns the start of a new Graph, and its parameters.
func Begin(params int) (*Path, []Value) {
	g := &Graph{values: []valueInfo{{}}}
	for range params {
		g.params = append(g.params, g.value(valueInfo{source: parameter}))
	}
	return &Path{Graph: g, end: &g.first}, g.params
}

func (g *Graph) value(info valueInfo) Value {
	g.values = append(g.values, info)
	return Value(len(g.values) - 1)
}

func (g *Graph) computed() Value { return g.value(valueInfo{source: computed}) }

// Constant returns the Value of one.
func (g *Graph) Constant(v types.Value) Value {
	if v.IsNull() || v.Kind().IsVarint() {
		isSame := func(i valueInfo) bool {
			return i.source == constant && i.constant.Kind() == v.Kind() && i.constant.Int() == v.Int()
		}
		if at := slices.IndexFunc(g.values, isSame); at >= 0 {
			return Value(at)
		}
	}
	return g.value(valueInfo{constant: v})
}

// ConstantOf returns what a value is, if that is known.
func (g *Graph) ConstantOf(v Value) (_ types.Value, known bool) {
	return g.values[v].constant, g.values[v].source == constant
}

func (p *Path) add(n node) *node {
	p.nodes = append(p.nodes, &n)
	*p.end, p.end = &n, &n.next
	return &n
}

func (p *Path) branch(n node) *Path { return &Path{p.Graph, &p.add(n).other, slices.Clone(p.decoded)} }

// GiveUp ends the path.
func (p *Path) GiveUp() { p.add(node{op: opGiveUp}) }

// Return ends the path, with the count of its statement's rows.
func (p *Path) Return(count Value) { p.add(node{op: opReturn, a: count}) }

// Send makes some values the statement's only row.
func (p *Path) Send(row []Value) { p.add(node{op: opSend, list: slices.Clone(row)}) }

// Merge returns a value that is, on each of some paths that are about to be joined, the one at the same place.
func Merge(paths []*Path, values []Value) Value {
	if !slices.ContainsFunc(values, func(v Value) bool { return v != values[0] }) {
		return values[0]
	}
	merged := paths[0].computed()
	for i, p := range paths {
		p.add(node{op: opMove, to: merged, a: values[i]})
	}
	return merged
}

// Join makes some paths one.
func Join(paths []*Path) *Path {
	meeting := paths[0].add(node{op: opJoin})
	for _, p := range paths[1:] {
		*p.end = meeting
		paths[0].decoded = slices.DeleteFunc(paths[0].decoded, func(n *node) bool { return !slices.Contains(p.decoded, n) })
	}
	return paths[0]
}

var arithmetic = map[string]opcode{"+": opAdd, "-": opSubtract, "*": opMultiply, "/": opDivide, "%": opModulo}

// Computes reports whether Compute has an operator.
func Computes(operator string) bool { return arithmetic[operator] != 0 }

// Compute applies an operator to two integers, and gives up unless the result is of a type.
func (p *Path) Compute(operator string, x, y Value, result types.Type) Value {
	return p.add(node{op: arithmetic[operator], detail: spareBits(result), to: p.computed(), a: x, b: y}).to
}

// Fit gives up unless an integer is of a type.
func (p *Path) Fit(x Value, t types.Type) { p.add(node{op: opFit, detail: spareBits(t), a: x}) }

func spareBits(integer types.Type) uint8 { return uint8(64 - 8*integer.Len()) }

// Compare gives whether the outcome is among the verdicts, or NULL if it is Unknown.
func (p *Path) Compare(verdicts Verdicts, x, y Value) Value {
	return p.add(node{op: opCompare, detail: uint8(verdicts), to: p.computed(), a: x, b: y}).to
}

// Call has ordinary code compute a value.
func (p *Path) Call(call Call, args ...Value) Value {
	return p.add(node{op: opCall, to: p.computed(), list: args, call: call}).to
}

// BranchOnCompare returns the path that is taken if the outcome is among the verdicts.
func (p *Path) BranchOnCompare(verdicts Verdicts, x, y Value) *Path {
	return p.branch(node{op: opBranchOnCompare, detail: uint8(verdicts), a: x, b: y})
}

// BranchOnTrue returns the path that is taken if a condition is true.
func (p *Path) BranchOnTrue(x Value) *Path { return p.branch(node{op: opBranchOnTrue, a: x}) }

// BranchOnFalse returns the path that is taken if a condition is false.
func (p *Path) BranchOnFalse(x Value) *Path { return p.branch(node{op: opBranchOnFalse, a: x}) }

// BranchOnNull returns the path that is taken if any of some values is NULL.
func (p *Path) BranchOnNull(values ...Value) *Path {
	return p.branch(node{op: opBranchOnNull, list: values})
}
