package typed

import (
	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

func (p *Program) at(slots []types.Value, o Operand) *types.Value {
	if o >= 0 {
		return &slots[o]
	}
	return &p.constants[^o]
}

// Run runs the program in a frame of the unit that it was compiled in.
func (p *Program) Run(f *exec.Frame) Signal {
	code, s, work := p.code, f.Slots, 0
	var callers [maxInlined]*exec.Frame
	for next := int32(0); ; {
		in, jump := &code[next], false
		next, work = in.next, work+int(in.work)
		switch in.op {
		case opMove:
			s[in.to] = *p.at(s, in.a)
		case opCopy:
			copy(s[in.to:][:in.index], s[in.a:])
		case opAdd, opSubtract:
			x, y := p.at(s, in.a), p.at(s, in.b)
			n, ok := builtin.AddInts(x.Int(), y.Int())
			if in.op == opSubtract {
				n, ok = builtin.SubtractInts(x.Int(), y.Int())
			}
			if spare := in.detail & 63; ok && n<<spare>>spare == n && !x.IsNull() && !y.IsNull() {
				s[in.to] = types.NewInt(n)
				continue
			}
			fallthrough
		case opBinary:
			s[in.to] = binary(f, p.funcs[in.index], p.at(s, in.a), p.at(s, in.b))
		case opUnary, opCast:
			s[in.to] = p.unary(f, in, *p.at(s, in.a))
		case opCompare:
			s[in.to] = judge(Verdicts(in.detail), compare(f, p.at(s, in.a), p.at(s, in.b)))
		case opEval:
			s[in.to] = p.exprs[in.index](f)
		case opJump:
			jump = true
		case opJumpIf, opJumpUnless, opJumpIfFalse, opJumpUnlessFalse, opJumpIfNull, opJumpUnlessNull:
			jump = in.takesJump(p.at(s, in.a))
		case opJumpIfAnyNull:
			for _, column := range p.writers[in.index].NotNull {
				jump = jump || s[int(in.a)+column].IsNull()
			}
		case opJumpOnCompare:
			jump = Verdicts(in.detail)&compare(f, p.at(s, in.a), p.at(s, in.b)) != 0
		case opStep:
			jump = !p.steps[in.index](f)
		case opAct:
			if signal := p.actions[in.index](f); signal != 0 {
				f.Spend(work)
				return signal
			}
		case opStart:
			p.starts[in.index].Run(f)
		case opRead:
			jump = !p.points[in.index].Read(f)
		case opPatch:
			jump = !p.patches[in.index].Write(f)
		case opInsert:
			p.writers[in.index].Insert(f)
		case opFound:
			s[in.to], s[in.a] = types.NewBool(in.detail != 0), types.NewInt(int64(in.detail))
		case opHasRow:
			f.HasRow = true
		case opReport:
			f.Spend(work)
			work = 0
		case opReturn:
			f.Spend(work)
			return Signal(in.index)
		case opBegin:
			f.BeginStatement()
			f.Count = 0
		case opCount:
			f.Count++
		case opPush:
			f.Push(p.layouts[in.index])
		case opArgument:
			f.Newest().Slots[in.to] = *p.at(s, in.a)
		case opEnter:
			callers[in.detail], f = f, f.Newest()
			if s = f.Slots; in.index != 0 {
				f.Pin(callers[in.detail].Snapshot())
			}
		case opLeave:
			f = callers[in.detail]
			copy(f.Slots[in.to:][:in.index], s[in.a:])
			s = f.Slots
			f.Pop()
		case opCalleeAct:
			jump = p.actions[in.index](f) != 0
		}
		if jump {
			next = in.to
		}
	}
}

// takesJump is for an instruction that tests the truth of one value.
func (in *instruction) takesJump(v *types.Value) bool {
	switch in.op {
	case opJumpIf, opJumpUnless:
		return v.Bool() == (in.op == opJumpIf)
	case opJumpIfFalse, opJumpUnlessFalse:
		return isFalse(v) == (in.op == opJumpIfFalse)
	}
	return v.IsNull() == (in.op == opJumpIfNull)
}

func isFalse(v *types.Value) bool { return !v.Bool() && !v.IsNull() }

func (p *Program) unary(f *exec.Frame, in *instruction, x types.Value) types.Value {
	switch {
	case x.IsNull():
		return x
	case in.op == opCast:
		return p.casts[in.index](f, x)
	}
	return fail.Must(p.funcs[in.index].Unary(f.Builtin, x))
}

func binary(f *exec.Frame, fn *builtin.Func, x, y *types.Value) types.Value {
	switch {
	case x.IsNull() || y.IsNull():
		return types.Null
	case fn.Work != nil && (x.Address() != nil || y.Address() != nil):
		return f.Call(fn, []types.Value{*x, *y})
	}
	return fail.Must(fn.Binary(f.Builtin, *x, *y))
}

func compare(f *exec.Frame, x, y *types.Value) Verdicts {
	switch {
	case x.IsNull() || y.IsNull():
		return Unknown
	case x.Kind() != types.KindInt || y.Kind() != types.KindInt:
		f.Handle(x.Size())
		f.Handle(y.Size())
		return Less << (1 + max(-1, min(1, types.Compare(*x, *y))))
	case x.Int() < y.Int():
		return Less
	case x.Int() > y.Int():
		return Greater
	}
	return Equal
}

func judge(v, outcome Verdicts) types.Value {
	if outcome == Unknown {
		return types.Null
	}
	return types.NewBool(v&outcome != 0)
}
