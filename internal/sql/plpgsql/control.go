package plpgsql

import (
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/plan"
	"tidewater/internal/sql/types"
)

// statements compiles up to the word that ends a block or a branch.
func (c *compiler) statements() action { return c.sequence(c.withFetches(c.schedule())) }

func (c *compiler) schedule() *schedule {
	if c.nesting++; c.nesting > maxNesting {
		fail.With(pgerr.LimitExceeded, "a function's statements may be nested %d deep", maxNesting)
	}
	list, outer := &schedule{settled: map[int]int{}}, c.unit.Lookups
	compile := c.anyStatement
	if c.unit.Early {
		compile = c.earlyStatement
	}
	for !c.at("end", "else", "elsif", "elseif", "when", "exception") {
		c.unit.Lookups = nil
		c.unit.Grow(statementBytes)
		before := len(c.assigned)
		a := compile()
		list.add(a, c.unit.Lookups, c.assigned[before:])
	}
	if c.nesting--; c.nesting == 0 && c.unit.FirstLookups == nil && len(list.fetches) > 0 {
		c.unit.FirstLookups = list.fetches[0]
	}
	c.unit.Lookups = outer
	return list
}

func (c *compiler) anyStatement() action {
	if ahead := c.scanner; ahead.atName() && fail.Try(func() { ahead.dottedName() }) == nil && ahead.at(":=", "=", "[") {
		v := c.target()
		if c.next().Is("[") {
			return c.elementAssignment(v)
		}
		return c.assignment(v)
	}
	var a action
	switch label := c.label(); {
	case c.at("declare", "begin"):
		a = c.blockStatement(label)
	case c.at("loop", "while", "for", "foreach"):
		a = c.loopStatement(label)
	case label != "":
		c.unexpected()
	case c.accept("if"):
		a = c.ifStatement()
	case c.accept("case"):
		a = c.caseStatement()
	case c.at("exit", "continue"):
		a = c.jump()
	case c.accept("return"):
		a = c.returnStatement()
	case c.accept("raise"):
		a = c.raise()
	case c.accept("assert"):
		a = c.assert()
	case c.accept("get"):
		a = c.diagnostics()
	case c.accept("null"):
		a = sequence(nil)
	case c.accept("execute"):
		a = c.executeStatement()
	case c.accept("open"):
		a = c.openStatement()
	case c.at("fetch", "move"):
		a = c.fetchStatement(c.next().Is("fetch"))
	case c.accept("close"):
		a = c.closeStatement()
	case c.at("create", "alter", "drop", "truncate", "grant", "revoke", "comment", "reassign"):
		c.requireLate()
		a = c.discard(c.parseSQL(c.textUntil(";")), false)
	case c.at("commit", "rollback"):
		a = c.endTransaction(c.next().Is("commit"))
	default:
		a = c.sqlStatement()
	}
	c.expect(";")
	return a
}

func (c *compiler) endLabel(label string) {
	if c.atName() {
		if end := c.name(); end != label {
			fail.With(parse.SyntaxError, "end label %q differs from block's label %q", end, label)
		}
	}
}

func (c *compiler) blockStatement(label string) action {
	b := c.enter(label)
	defer c.leave()
	var actions []action
	if c.accept("declare") {
		for !c.at("begin") {
			if c.accept("declare") {
				continue
			}
			actions = append(actions, c.declaration())
		}
	}
	c.expect("begin")
	body := c.statements()
	if c.accept("exception") {
		body, c.hasHandlers = c.handlers(c.program(body)), true
	}
	c.expect("end")
	c.endLabel(label)
	run := c.sequence(append(actions, body))
	if label == "" {
		return run
	}
	return c.rest.block(c.program(run), b.exit)
}

type branch struct {
	test exec.Expr
	body action
}

func choose(branches []branch, otherwise action) action {
	return func(f *exec.Frame) signal {
		for i := range branches {
			f.Spend(statementWork)
			if branches[i].test(f).Bool() {
				return branches[i].body(f)
			}
		}
		if otherwise == nil {
			return proceed
		}
		return otherwise(f)
	}
}

func (c *compiler) branch(test exec.Expr) branch {
	c.expect("then")
	return branch{test, c.statements()}
}

func (c *compiler) ifStatement() action {
	var branches []branch
	for more := true; more; more = c.accept("elsif") || c.accept("elseif") {
		branches = append(branches, c.branch(c.valueUntil(types.Bool, "then")))
	}
	var otherwise action
	if c.accept("else") {
		otherwise = c.statements()
	}
	c.expect("end", "if")
	return c.choose(branches, otherwise)
}

func (c *compiler) caseStatement() action {
	c.enter("")
	defer c.leave()
	var start []action
	prefix, suffix := "", ""
	if !c.at("when") && c.late { // Only a RECORD can hold a value of any type.
		subject := c.declareRow("case subject")
		prefix, suffix = `"case subject".value IN (`, "\n)"
		unit, value := c.unit, c.anyValue(c.textUntil("when"))
		start = append(start, func(f *exec.Frame) signal {
			v, t := value(f)
			storeLate(f, unit, []*variable{subject}, []types.Field{{Name: "value", Type: t}}, []types.Value{v})
			return proceed
		})
	} else if !c.at("when") {
		value, t := c.value(c.textUntil("when"), types.Type{})
		subject := c.declare("case subject", t)
		prefix, suffix = `"case subject" IN (`, "\n)"
		start = append(start, func(f *exec.Frame) signal {
			subject.set(f, value(f))
			return proceed
		})
	}
	var branches []branch
	for c.accept("when") {
		test, _ := c.value(prefix+c.textUntil("then")+suffix, types.Bool)
		branches = append(branches, c.branch(test))
	}
	otherwise := func(*exec.Frame) signal {
		fail.With("20000", "case not found")
		return proceed
	}
	if c.accept("else") {
		otherwise = c.statements()
	}
	c.expect("end", "case")
	return c.sequence(append(start, c.choose(branches, otherwise)))
}

func (c *compiler) jump() action {
	verb, label := c.next(), ""
	if !c.at("when", ";") {
		label = c.name()
	}
	b := c.block
	for b != nil && (label == "" && b.again == 0 || label != "" && b.label != label) {
		b = b.parent
	}
	if b == nil || b.parent == nil || verb.Is("continue") && b.again == 0 {
		fail.With(parse.SyntaxError, "%s has no enclosing loop or block to go to", verb.Text)
	}
	to := b.exit
	if verb.Is("continue") {
		to = b.again
	}
	a := func(*exec.Frame) signal { return to }
	if c.accept("when") {
		return c.choose([]branch{{c.valueUntil(types.Bool, ";"), a}}, nil)
	}
	return a
}

// loop is the body of a loop.
type loop struct {
	*block
	body action
	// counts says that the values of its variable are known beforehand. ahead then has the keys that each
	// turn will read, and that depend on nothing else that changes.
	counts bool
	ahead  []*plan.Lookup
	// takesTurns says that its query locks rows or calls a volatile function, and so must not run far ahead of the body.
	takesTurns bool
	// late, rest and found are its compiler's.
	late  bool
	rest  continuation
	found int
}

// turn runs the body once. If the loop is over, it says with what signal.
func (l *loop) turn(f *exec.Frame) (s signal, over bool) { return l.turnOf(f, l.body) }

func (l *loop) turnOf(f *exec.Frame, body action) (s signal, over bool) {
	f.Tick()
	switch s := body(f); s {
	case proceed, l.again:
		return proceed, false
	case l.exit:
		return proceed, true
	default:
		return s, true
	}
}

func (c *compiler) loopStatement(label string) (a action) {
	l := &loop{block: c.enter(label), late: c.late, rest: c.rest, found: c.found}
	defer c.leave()
	c.signals++
	l.again = c.signals
	switch {
	case c.accept("for"):
		a = c.forLoop(l)
	case c.accept("foreach"):
		a = c.arrayLoop(l)
	default:
		test := func(*exec.Frame) types.Value { return types.NewBool(true) }
		if c.accept("while") {
			test = c.valueUntil(types.Bool, "loop")
		}
		while := &course{loop: l, next: func(f *exec.Frame, _ int) bool { return test(f).Bool() }}
		a = func(f *exec.Frame) signal { return while.from(f, 0, nil) }
	}
	c.expect("loop")
	if l.takesTurns {
		c.requireLate() // Only then can a query stop between its rows.
	}
	body := c.schedule()
	if l.counts {
		l.ahead = body.hoist()
	}
	l.body = c.program(c.sequence(c.withFetches(body)))
	c.expect("end", "loop")
	c.endLabel(label)
	return a
}

func (c *compiler) forLoop(l *loop) action {
	if ahead := *c; ahead.name() != "" && ahead.accept("in") && ahead.atCursor() {
		name := c.name()
		c.expect("in")
		query := c.boundQuery(c.cursorName())
		return c.lateLoop(l, []*variable{c.declareRow(name)}, func(f *exec.Frame, _ int) *result { return query(f, onDemand) }, oneByOne)
	}
	ahead := c.scanner
	ahead.textUntil("..", "loop")
	if ahead.at("loop") {
		return c.queryLoop(l)
	}
	name, sign := c.name(), int64(1)
	c.expect("in")
	if c.accept("reverse") {
		sign = -1
	}
	first := c.valueUntil(types.Int4, "..")
	c.next()
	last, by := c.valueUntil(types.Int4, "by", "loop"), func(*exec.Frame) types.Value { return types.NewInt(1) }
	if c.accept("by") {
		by = c.valueUntil(types.Int4, "loop")
	}
	counter := c.declare(name, types.Int4)
	l.counts = true
	return func(f *exec.Frame) (s signal) {
		from, to, step := first(f), last(f), by(f)
		if from.IsNull() || to.IsNull() || step.IsNull() {
			fail.With("22004", "the bounds and the step of a FOR loop cannot be null")
		}
		if step.Int() <= 0 {
			fail.With("22023", "BY value of FOR loop must be greater than zero")
		}
		turns, stride := int64(0), sign*step.Int()
		if distance := sign * (to.Int() - from.Int()); distance >= 0 {
			turns = distance/step.Int() + 1
		}
		if l.late {
			return l.countLate(f, counter, turns, func(i int64) types.Value { return types.NewInt(from.Int() + i*stride) })
		}
		return l.count(f, counter, turns, func(i int64) types.Value { return types.NewInt(from.Int() + i*stride) })
	}
}

func (c *compiler) queryLoop(l *loop) action {
	targets := c.targets()
	c.expect("in")
	if c.late || c.at("execute") {
		return c.lateLoop(l, targets, c.queryUntil("loop"), c.batches())
	}
	source, found := c.parseSQL(c.textUntil("loop")), c.found
	ending, turned := c.unit.NewSlots(1), c.unit.NewSlots(1)
	return deferred(c.unit, func() func(*exec.Frame) signal {
		s := c.statement(source)
		if !s.ReturnsRows {
			fail.With("42P11", "cannot loop over a statement that returns no rows")
		}
		l.takesTurns = c.unit.MayCallForEachRow() || s.Acts
		// The body must not change what the query finds.
		s.Buffer()
		row := c.storer(s, targets)
		run := s.Bind(func(f *exec.Frame) bool {
			row.store(f, true)
			s, over := l.turn(f)
			f.Slots[ending], f.Slots[turned] = types.NewInt(int64(s)), types.NewBool(true)
			return !over
		})
		return func(f *exec.Frame) signal {
			f.Slots[ending], f.Slots[turned] = types.NewInt(int64(proceed)), types.NewBool(false)
			run(f)
			f.Slots[found] = f.Slots[turned]
			if !f.Slots[turned].Bool() {
				row.store(f, false)
			}
			return signal(f.Slots[ending].Int())
		}
	})
}

func (c *compiler) arrayLoop(l *loop) action {
	v := c.target()
	if c.at("slice") {
		fail.Unsupported("FOREACH with SLICE")
	}
	c.expect("in", "array")
	var array exec.Expr
	if v.record {
		array, v = c.rowsOfArray(v, c.textUntil("loop"))
	} else {
		array = c.valueUntil(fail.Must(types.ArrayOf(v.typ)), "loop")
	}
	l.counts = true
	return func(f *exec.Frame) (s signal) {
		list := array(f)
		if list.IsNull() {
			fail.With("22004", "FOREACH expression must not be null")
		}
		if l.late {
			return l.countLate(f, v, int64(len(list.Array())), func(i int64) types.Value { return list.Array()[i] })
		}
		return l.count(f, v, int64(len(list.Array())), func(i int64) types.Value { return list.Array()[i] })
	}
}
