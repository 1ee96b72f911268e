package plan

import (
	"slices"

	"tidewater/internal/sql/builtin"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/typed"
	"tidewater/internal/sql/types"
)

// operation is what an expression's closure does with its args.
type operation uint8

const (
	// Only the closure itself can do an unknownOperation.
	unknownOperation operation = iota
	givesConstant
	readsSlot
	callsBuiltin
	casts
	// callsRoutine has instructions only in a flat program.
	callsRoutine
	isComparison
	isAnd
	isOr
	isNot
	testsNull
	testsNotNull
)

// exprForm lets an expression be compiled to instructions, for as long as its closure is the one that was described.
type exprForm struct {
	of        typed.ID
	operation operation
	fn        *builtin.Func
	cast      typed.Cast
	guard     *guard
}

// does describes a new expression.
func (e *expr) does(form exprForm) *expr {
	e.form, e.form.of = form, typed.IDOf(e.eval)
	return e
}

func (e *expr) operation() operation {
	if e.form.of != typed.IDOf(e.eval) {
		return unknownOperation
	}
	return e.form.operation
}

// called returns the built-in function that the expression calls with its args, or nil.
func (e *expr) called() *builtin.Func {
	if e.form.of != typed.IDOf(e.eval) {
		return nil
	}
	return e.form.fn
}

// formOfCall gives an operation to the calls that have an instruction.
func formOfCall(fn *builtin.Func) exprForm {
	exact := fn.Result == types.Numeric && len(fn.Args) == 2 && slices.Contains([]string{"+", "-", "*"}, fn.Name)
	direct := len(fn.Args) == 1 && fn.Unary != nil || len(fn.Args) == 2 && fn.Binary != nil
	if fn.Strict && direct && (fn.Work == nil || exact) {
		return exprForm{operation: callsBuiltin, fn: fn}
	}
	return exprForm{fn: fn}
}

// neverFails reports whether nobody could tell if the expression were left out.
func (e *expr) neverFails() bool {
	operation := e.operation()
	return operation != unknownOperation && operation != callsBuiltin && operation != casts && operation != callsRoutine && allNeverFail(e.args)
}

func allNeverFail(list []*expr) bool {
	return !slices.ContainsFunc(list, func(e *expr) bool { return !e.neverFails() })
}

const (
	// temporaries is how many slots a unit has for the operands of instructions. What needs more is left to its closure.
	temporaries = 4
	// maxTypedSize bounds the expressions that are compiled. Their trees may share parts, which instructions cannot.
	maxTypedSize = 64
)

// Typed reports whether the unit's code is compiled to typed programs too. What is compiled as it runs is seldom run twice.
func (u *Unit) Typed() bool { return !u.Late && u.takes(exec.TypedPrograms) }

// emitter compiles a unit's expressions to instructions.
type emitter struct {
	*typed.Builder
	// The slots from free to end hold no operand.
	free, end int
}

// emitter returns one that has yet to be given a builder. The unit's frames must not be in use yet, since it may add slots.
func (u *Unit) emitter() emitter {
	if u.endOfTemporaries == 0 {
		u.endOfTemporaries = u.NewSlots(temporaries) + temporaries
	}
	return emitter{free: u.endOfTemporaries - temporaries, end: u.endOfTemporaries}
}

func (m emitter) to(b *typed.Builder) emitter {
	m.Builder = b
	return m
}

// operationOf is e's, unless the expression is too large or too deep.
func (m emitter) operationOf(e *expr) operation {
	if e.size > maxTypedSize || m.end-m.free < min(len(e.args), 2) {
		return unknownOperation
	}
	return e.operation()
}

// operand returns where e's value is, and takes a temporary slot if it has to be computed.
func (m *emitter) operand(e *expr) typed.Operand {
	switch operation := e.operation(); {
	case operation == givesConstant:
		return m.Constant(e.value)
	case operation == readsSlot:
		return typed.Operand(e.slot)
	}
	m.value(m.free, e)
	m.free++
	return typed.Operand(m.free - 1)
}

// value computes e. Only its last instruction writes the slot, so e may read that.
func (m emitter) value(slot int, e *expr) {
	switch operation := m.operationOf(e); {
	case operation == givesConstant, operation == readsSlot:
		m.Move(slot, m.operand(e))
	case operation == callsRoutine && m.inlines(e.routine, e.form.guard):
		m.call(e.routine, e.args, slot, 1)
	case operation == casts:
		m.Cast(slot, e.form.cast, m.operand(e.args[0]), e.args[0].typ, e.made, !e.volatile)
	case operation == callsBuiltin && len(e.args) == 1:
		m.Unary(slot, e.form.fn, m.operand(e.args[0]))
	case operation == callsBuiltin:
		m.Binary(slot, e.form.fn, m.operand(e.args[0]), m.operand(e.args[1]))
	case operation == isComparison:
		m.Compare(slot, e.verdicts(typed.True), m.operand(e.args[0]), m.operand(e.args[1]))
	default:
		m.Spend(e.debt * nodeWork)
		m.Eval(slot, e.eval, e.op != "" && e.size <= maxTypedSize && e.effectless())
	}
}

// verdicts returns the outcomes for which a comparison is True, or False.
func (e *expr) verdicts(truth typed.Truth) (set typed.Verdicts) {
	for i, holds := range verdicts[e.op] {
		if holds == (truth == typed.True) {
			set |= typed.Less << i
		}
	}
	return set
}

// branch jumps if whether a condition has a truth, which is True or False, is as given.
func (m emitter) branch(to *typed.Label, e *expr, truth typed.Truth, has bool) {
	switch operation := m.operationOf(e); operation {
	case isComparison:
		set := e.verdicts(truth)
		if !has {
			set = ^set
		}
		m.JumpOnCompare(to, set, m.operand(e.args[0]), m.operand(e.args[1]))
		return
	case isNot:
		m.branch(to, e.args[0], typed.True+typed.False-truth, has)
		return
	case testsNull, testsNotNull:
		m.JumpOn(to, m.operand(e.args[0]), typed.Null, has == ((operation == testsNull) == (truth == typed.True)))
		return
	case isAnd, isOr:
		// One term is enough to make an OR true, or an AND false. Otherwise a NULL settles the jump, though SQL would go on.
		if oneDecides := (operation == isOr) == (truth == typed.True); oneDecides || allNeverFail(e.args[1:]) {
			m.branchOnTerms(to, e.args, truth, has, oneDecides)
			return
		}
	}
	m.JumpOn(to, m.operand(e), truth, has)
}

// branchOnTerms is branch for a condition that has the truth if one of its terms does, or else only if all do.
func (m emitter) branchOnTerms(to *typed.Label, terms []*expr, truth typed.Truth, has, oneDecides bool) {
	var past typed.Label
	decided, last := to, len(terms)-1
	if has != oneDecides {
		decided = &past
	}
	for _, term := range terms[:last] {
		m.branch(decided, term, truth, oneDecides)
	}
	m.branch(to, terms[last], truth, has)
	m.Place(&past)
}

// TypedValue is an expression of a function that can be compiled to instructions.
type TypedValue struct {
	e *expr
	m emitter
}

// Emit computes the value into a slot.
func (v *TypedValue) Emit(b *typed.Builder, slot int) { v.m.to(b).value(slot, v.e) }

// EmitTest jumps unless the value is true.
func (v *TypedValue) EmitTest(b *typed.Builder, otherwise *typed.Label) {
	if eval := v.e.eval; v.m.end == 0 {
		b.Step(func(f *exec.Frame) bool { return eval(f).Bool() }, otherwise)
		return
	}
	v.m.to(b).branch(otherwise, v.e, typed.True, false)
}

// Untyped returns the form of a closure that is simply called.
func Untyped(eval exec.Expr) *TypedValue { return &TypedValue{e: &expr{eval: eval}} }

// TypedValueOf returns the form of a closure. It has instructions of its own if Value or Convert has just returned that closure.
func (u *Unit) TypedValueOf(eval exec.Expr) *TypedValue {
	e := u.lastValue
	if e == nil || typed.IDOf(e.eval) != typed.IDOf(eval) {
		e = &expr{eval: eval}
	}
	return &TypedValue{e, u.emitter()}
}

// Slot is Convert for a value that needs no conversion.
func (u *Unit) Slot(slot int, t types.Type) exec.Expr { return u.noted(slotExpr(variable, slot, t)) }

// Constant is the same for a constant.
func (u *Unit) Constant(v types.Value, t types.Type) exec.Expr { return u.noted(constantExpr(v, t)) }

func (u *Unit) noted(e *expr) exec.Expr {
	if u.NotesValues {
		u.lastValue = e
	}
	return e.eval
}
