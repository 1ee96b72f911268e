package fused

import (
	"slices"

	"tidewater/internal/base/keys"
)

// maxNodes bounds the time that a program takes to make, and to run.
const maxNodes = 1 << 14

// assembler leaves out of a Graph what nothing uses, and gives its values registers.
type assembler struct {
	*Graph
	program *Program
	// used and registers go by the values. count is that of the registers so far.
	used      []bool
	registers []register
	count     int
	// fails says that there are too many registers, or a constant is too large.
	fails bool
}

// Assemble returns the program, all of whose paths must have ended. It is nil if that is too large, or can never finish.
func (g *Graph) Assemble() *Program {
	if len(g.sites) > maxSites || len(g.nodes) > maxNodes || !slices.ContainsFunc(g.nodes, func(n *node) bool { return n.op == opReturn }) {
		return nil
	}
	a := &assembler{Graph: g, program: new(Program), used: make([]bool, len(g.values)), registers: make([]register, len(g.values))}
	for _, n := range slices.Backward(g.nodes) {
		a.noteUses(n)
	}
	for _, v := range g.params {
		a.program.params = append(a.program.params, a.register(v))
	}
	// The first instruction gives up, for all the paths that do.
	places, kept := map[*node]int{}, []*node(nil)
	for _, n := range g.nodes {
		if a.isNeeded(n) && n.op != opGiveUp {
			kept = append(kept, n)
			places[n] = len(kept)
		}
	}
	p := a.program
	p.code = make([]instruction, 1+len(kept))
	instructionOf := func(n *node) *instruction {
		for n != nil && !a.isNeeded(n) {
			n = n.next
		}
		return &p.code[places[n]]
	}
	p.start = instructionOf(g.first)
	for _, n := range kept {
		in := instructionOf(n)
		*in = a.instruction(n)
		in.next, in.other = instructionOf(n.next), instructionOf(n.other)
	}
	a.makeSites()
	if p.boxedConstants = len(p.boxes); a.fails {
		return nil
	}
	return p
}

// isNeeded reports whether a node has an effect, may fail, or sets a value that is used.
func (a *assembler) isNeeded(n *node) bool {
	return n.op != opJoin && (n.op != opMove && n.op != opCompare || a.used[n.to])
}

// noteUses must have been given all the nodes that can follow.
func (a *assembler) noteUses(n *node) {
	if !a.isNeeded(n) {
		return
	}
	uses := slices.Concat([]Value{n.a, n.b}, n.list, n.old.columns, n.entry.columns)
	if n.op >= opRead {
		uses = append(uses, a.sites[n.site].columns...)
	}
	for i := 0; n.op != opRead && i < len(n.fields); i++ {
		uses = append(uses, n.fields[i].value, n.fields[i].old)
	}
	for _, v := range uses {
		a.used[v] = true
	}
}

func (a *assembler) register(v Value) register {
	if v == 0 || a.registers[v] != 0 {
		return a.registers[v]
	}
	if a.count++; a.count >= maxRegisters {
		a.fails = true
		return 0
	}
	a.registers[v] = register(a.count)
	if value, known := a.ConstantOf(v); known && !a.program.set(a.registers[v], value) {
		a.fails = true
	}
	return a.registers[v]
}

// ifUsed is register for a value that a read may leave out.
func (a *assembler) ifUsed(v Value) register {
	if !a.used[v] {
		return 0
	}
	return a.register(v)
}

func (a *assembler) key(k keyNode) key {
	made := key{table: k.table}
	for i, v := range k.columns {
		made.columns = append(made.columns, keyColumn{a.register(v), k.orders[i]})
	}
	return made
}

func (a *assembler) instruction(n *node) instruction {
	in := instruction{op: n.op, detail: n.detail, site: n.site, to: a.register(n.to), a: a.register(n.a), b: a.register(n.b)}
	if n.op < opRead && n.op != opSend && n.op != opCall && n.op != opBranchOnNull {
		return in
	}
	o := &operands{list: make([]register, 0, len(n.list)), call: n.call}
	for _, v := range n.list {
		o.list = append(o.list, a.register(v))
	}
	if in.operands = o; n.op < opRead {
		return in
	}
	o.access, o.old, o.entry, o.row = n.access, a.key(n.old), a.key(n.entry), layoutOf(len(n.fields))
	// A read stops after the last field, and the last column of the key, that is used.
	fields, columns := 0, 0
	for i, f := range n.fields {
		made := field{kind: f.kind, varint: f.kind.IsVarint(), value: a.ifUsed(f.value), old: a.ifUsed(f.old)}
		if f.set {
			made.column = keys.Column(i)
		}
		if o.fields = append(o.fields, made); n.op != opRead || made.value != 0 || made.old != 0 {
			fields = i + 1
		}
	}
	for i, f := range n.inKey {
		if o.inKey = append(o.inKey, keyField{f.typ, a.ifUsed(f.to)}); a.used[f.to] {
			columns = i + 1
		}
	}
	o.fields, o.inKey = o.fields[:fields], o.inKey[:columns]
	o.onlyVarints = !slices.ContainsFunc(o.fields, func(f field) bool { return !f.varint })
	return in
}
