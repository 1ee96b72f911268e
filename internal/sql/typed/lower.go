package typed

import (
	"slices"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fused"
	"tidewater/internal/sql/types"
)

// A flat program is lowered to a fused one by going through its instructions once, with names for values in place of the values. So moves,
// frames and whatever is known beforehand cost a call nothing. A path that comes to a closure of which nothing is known gives up there.

// An adjudicator lowers a program while all commits wait, and each branch copies all slots.
const maxLoweredSize, maxLoweredSlots = 512, 1024

// state is that of a flat program on some path.
type state struct {
	*fused.Path
	// slots has those of all frames, each from its base on. After a frame's own comes its Count.
	slots []fused.Value
	// frames goes by the depth.
	frames [1 + maxInlined]frameState
}

type frameState struct {
	// behind says that something may have been written which the frame's snapshot does not show. A fused program has only the newest rows.
	behind bool
	// kept is the row that a Patch is to write over, unless it is zero.
	kept fused.Row
}

func (s *state) fork(path *fused.Path) *state { return &state{path, slices.Clone(s.slots), s.frames} }

// frame is one of a flat program's.
type frame struct {
	*exec.Layout
	base   int
	pinned bool
}

type lowering struct {
	*Program
	// arriving has the states of the paths that go on with each instruction.
	arriving [][]*state
	// running are the frames that have been entered, and pushed those that have yet to be. end is the base of the next.
	running, pushed []frame
	end             int
	// hasOwner says that some function has its owner's privileges, which only the flat program follows.
	hasOwner bool
	// loops says that a path has jumped back, which no fused program can.
	loops bool
}

// Lower returns a flat program as a fused one, or nil. It is given the layout of its first frame, and the slot of each parameter in that.
func (p *Program) Lower(layout *exec.Layout, params []int) *fused.Program {
	size := layout.Slots + 1
	for _, l := range p.layouts {
		size += l.Slots + 1
	}
	if len(p.code) > maxLoweredSize || size > maxLoweredSlots {
		return nil
	}
	l := lowering{Program: p, arriving: make([][]*state, len(p.code)), running: []frame{{Layout: layout}}, end: layout.Slots + 1}
	for _, in := range p.code {
		l.hasOwner = l.hasOwner || in.op == opStep && meaning(in.detail) == changesActor
	}
	path, values := fused.Begin(len(params))
	first := &state{Path: path, slots: make([]fused.Value, size)}
	for i, slot := range params {
		first.slots[slot] = values[i]
	}
	first.slots[layout.Slots], l.arriving[0] = path.Constant(types.NewInt(0)), []*state{first}
	for at := range p.code {
		if s := join(l.arriving[at]); s != nil {
			l.lower(int32(at), s)
		}
		l.followFrames(&p.code[at])
	}
	if l.loops {
		return nil
	}
	return path.Assemble()
}

// join returns nil if there is no state.
func join(states []*state) *state {
	if len(states) == 0 {
		return nil
	}
	joined, paths, values := states[0], make([]*fused.Path, len(states)), make([]fused.Value, len(states))
	for i, s := range states {
		paths[i] = s.Path
		for depth, f := range s.frames {
			into := &joined.frames[depth]
			if into.behind = into.behind || f.behind; into.kept != f.kept {
				into.kept = fused.Row{}
			}
		}
	}
	for slot := 0; len(states) > 1 && slot < len(joined.slots); slot++ {
		for i, s := range states {
			values[i] = s.slots[slot]
		}
		joined.slots[slot] = fused.Merge(paths, values)
	}
	joined.Path = fused.Join(paths)
	return joined
}

// followFrames is given every instruction in turn, even one that no path reaches.
func (l *lowering) followFrames(in *instruction) {
	switch in.op {
	case opPush:
		layout := l.layouts[in.index]
		l.pushed, l.end = append(l.pushed, frame{Layout: layout, base: l.end}), l.end+layout.Slots+1
	case opEnter:
		callee := l.pushed[len(l.pushed)-1]
		callee.pinned = in.index != 0
		l.running, l.pushed = append(l.running, callee), l.pushed[:len(l.pushed)-1]
	case opLeave:
		l.running = l.running[:len(l.running)-1]
	}
}

func (l *lowering) frame() frame { return l.running[len(l.running)-1] }

// slotsOf returns the values of the running frame's slots.
func (l *lowering) slotsOf(s *state) []fused.Value { return s.slots[l.frame().base:][:l.frame().Slots] }

func (l *lowering) valueOf(s *state, o Operand) fused.Value {
	if o < 0 {
		return s.Constant(l.constants[^o])
	}
	return l.slotsOf(s)[o]
}

// goOn has a path go from one instruction to another. It passes a test of FOUND there at once, before other paths make that unknown.
func (l *lowering) goOn(s *state, from, to int32) {
	if to <= from {
		l.loops = true
		return
	}
	in := &l.code[to]
	if opJumpIf <= in.op && in.op <= opJumpUnlessNull && l.code[from].op != opEnter && l.code[from].op != opLeave {
		if v, known := s.ConstantOf(l.valueOf(s, in.a)); known {
			if in.takesJump(&v) {
				l.goOn(s, to, in.to)
			} else {
				l.goOn(s, to, in.next)
			}
			return
		}
	}
	l.arriving[to] = append(l.arriving[to], s)
}

// lower goes on with a path by one instruction.
func (l *lowering) lower(at int32, s *state) {
	in := &l.code[at]
	switch in.op {
	case opReturn:
		s.Return(s.slots[l.frame().Slots])
	case opJump:
		l.goOn(s, at, in.to)
	case opJumpIf, opJumpIfFalse, opJumpIfNull, opJumpOnCompare, opJumpIfAnyNull:
		l.goOn(s.fork(l.branch(in, s)), at, in.to)
		l.goOn(s, at, in.next)
	case opJumpUnless, opJumpUnlessFalse, opJumpUnlessNull:
		l.goOn(s.fork(l.branch(in, s)), at, in.next)
		l.goOn(s, at, in.to)
	case opRead:
		l.read(at, s)
	default:
		if l.step(in, s) {
			l.goOn(s, at, in.next)
		} else {
			s.GiveUp()
		}
	}
}

// branch returns the path on which what a jump tests is so.
func (l *lowering) branch(in *instruction, s *state) *fused.Path {
	switch in.op {
	case opJumpIf, opJumpUnless:
		return s.BranchOnTrue(l.valueOf(s, in.a))
	case opJumpIfFalse, opJumpUnlessFalse:
		return s.BranchOnFalse(l.valueOf(s, in.a))
	case opJumpIfNull, opJumpUnlessNull:
		return s.BranchOnNull(l.valueOf(s, in.a))
	case opJumpOnCompare:
		return s.BranchOnCompare(Verdicts(in.detail), l.valueOf(s, in.a), l.valueOf(s, in.b))
	}
	var values []fused.Value
	for _, column := range l.writers[in.index].NotNull {
		value := l.valueOf(s, in.a+Operand(column))
		if v, known := s.ConstantOf(value); !known || v.IsNull() {
			values = append(values, value)
		}
	}
	return s.BranchOnNull(values...)
}

func (l *lowering) read(at int32, s *state) {
	in, own := &l.code[at], &s.frames[len(l.running)-1]
	point := l.points[in.index]
	if own.behind || !fused.CanRead(point) {
		s.GiveUp()
		return
	}
	before := s.fork(nil)
	row, absent := s.Read(point, l.slotsOf(s))
	for _, path := range absent {
		l.goOn(before.fork(path), at, in.to)
	}
	if point.Keeps {
		own.kept = row
	}
	l.goOn(s, at, in.next)
}

// step lowers an instruction that does not branch. It reports false if the path must give up instead.
func (l *lowering) step(in *instruction, s *state) bool {
	depth, slots := len(l.running)-1, l.slotsOf(s)
	own, count := &s.frames[depth], &s.slots[l.frame().base+len(slots)]
	switch in.op {
	case opMove:
		slots[in.to] = l.valueOf(s, in.a)
	case opCopy:
		copy(slots[in.to:][:in.index], slots[in.a:])
	case opAdd, opSubtract, opBinary, opUnary, opCast, opCompare, opEval:
		v, ok := l.compute(in, s)
		slots[in.to] = v
		return ok
	case opFound:
		slots[in.to], slots[in.a] = s.Constant(types.NewBool(in.detail != 0)), s.Constant(types.NewInt(int64(in.detail)))
	case opHasRow, opReport, opPush:
	case opBegin:
		own.behind, *count = own.behind && l.frame().pinned, s.Constant(types.NewInt(0))
	case opCount:
		n, known := s.ConstantOf(*count)
		*count = s.Constant(types.NewInt(n.Int() + 1))
		return known
	case opArgument:
		s.slots[l.pushed[len(l.pushed)-1].base+int(in.to)] = l.valueOf(s, in.a)
	case opEnter:
		s.frames[depth+1] = frameState{behind: in.index != 0 && own.behind}
	case opLeave:
		copy(s.slots[l.running[depth-1].base+int(in.to):][:in.index], slots[in.a:])
		clear(slots) // So that paths need not merge them.
	case opStep:
		if meaning(in.detail) == sendsRow {
			s.Send(slots[in.a:in.b])
		}
		return meaning(in.detail) != unknownStep && (meaning(in.detail) != passesUnlessBehind || !own.behind)
	case opPatch, opInsert:
		return l.write(in, s)
	default:
		return false
	}
	return true
}

func (l *lowering) write(in *instruction, s *state) bool {
	own := s.frames[len(l.running)-1]
	switch {
	case in.op == opInsert && fused.CanWrite(l.writers[in.index]):
		s.Insert(l.writers[in.index], l.slotsOf(s))
	case in.op == opPatch && fused.CanWrite(l.patches[in.index].Writer) && !own.behind && own.kept != fused.Row{}:
		s.Update(l.patches[in.index], own.kept, l.slotsOf(s))
	default:
		return false
	}
	for depth := range s.frames {
		s.frames[depth] = frameState{behind: true}
	}
	return true
}

// compute lowers an instruction that gives a value. It reports false if that may have an effect.
func (l *lowering) compute(in *instruction, s *state) (_ fused.Value, ok bool) {
	if in.op == opEval {
		return l.eval(in, s)
	}
	x := l.valueOf(s, in.a)
	switch in.op {
	case opCompare:
		return s.Compare(Verdicts(in.detail), x, l.valueOf(s, in.b)), true
	case opCast:
		if to := l.narrowed[in.index]; to.IsInteger() {
			s.Fit(x, to)
			return x, true
		}
	case opUnary:
		if fn := l.funcs[in.index]; fn.Name == "-" && takesIntegers(fn) {
			return s.Compute("-", s.Constant(types.NewInt(0)), x, fn.Result), true
		}
	default:
		fn, y := l.funcs[in.index], l.valueOf(s, in.b)
		if fused.Computes(fn.Name) && takesIntegers(fn) {
			return s.Compute(fn.Name, x, y, fn.Result), true
		}
		call := func(f *exec.Frame, args []types.Value) types.Value { return binary(f, fn, &args[0], &args[1]) }
		return s.Call(call, x, y), l.mayCall(fn)
	}
	p := l.Program
	call := func(f *exec.Frame, args []types.Value) types.Value { return p.unary(f, in, args[0]) }
	return s.Call(call, x), in.op == opCast && in.detail != 0 && !l.hasOwner || in.op == opUnary && l.mayCall(l.funcs[in.index])
}

func (l *lowering) mayCall(fn *builtin.Func) bool {
	return fn.Volatility == builtin.Immutable || fn.Volatility == builtin.Stable && !l.hasOwner
}

func takesIntegers(fn *builtin.Func) bool {
	return fn.Result.IsInteger() && !slices.ContainsFunc(fn.Args, func(t types.Type) bool { return !t.IsInteger() })
}

// eval gives a closure a frame of its own, with all the slots that are not NULL.
func (l *lowering) eval(in *instruction, s *state) (_ fused.Value, ok bool) {
	var places []int
	var values []fused.Value
	for slot, v := range l.slotsOf(s) {
		if v != 0 {
			places, values = append(places, slot), append(values, v)
		}
	}
	e, layout := l.exprs[in.index], l.frame().Layout
	return s.Call(func(f *exec.Frame, args []types.Value) types.Value {
		f = f.Push(layout)
		for i, slot := range places {
			f.Slots[slot] = args[i]
		}
		v := e(f)
		f.Pop()
		return v
	}, values...), in.detail != 0 && !l.hasOwner
}
