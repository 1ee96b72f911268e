package plpgsql

import (
	"strconv"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
)

// executeStatement compiles what follows EXECUTE.
func (c *compiler) executeStatement() action {
	c.requireLate()
	command := c.valueUntil(types.Text, "into", "using", ";")
	var targets []*variable
	var args []argument
	rules := intoRules{tally: setsRowCount, discards: true, dynamic: true}
	for !c.at(";") {
		switch {
		case targets == nil && c.accept("into"):
			rules.strict = c.accept("strict")
			targets = c.targets()
		case args == nil && c.at("using"):
			args = c.using("into", ";")
		default:
			c.unexpected()
		}
	}
	return c.lateInto(c.dynamic(command, args), targets, rules)
}

// executeUntil compiles EXECUTE in the place of a query.
func (c *compiler) executeUntil(end string) producer {
	c.requireLate()
	command := c.valueUntil(types.Text, "using", end)
	return c.dynamic(command, c.using(end))
}

// argument is an expression with its own type.
type argument func(f *exec.Frame) (types.Value, types.Type)

func (c *compiler) using(ends ...string) (args []argument) {
	for more := c.accept("using"); more; more = c.accept(",") {
		args = append(args, c.anyValue(c.textUntil(append(ends, ",")...)))
	}
	return args
}

// dynamic returns the producer of a command that is computed. It sees its arguments, and no variable.
func (c *compiler) dynamic(command exec.Expr, args []argument) producer {
	first := c.unit.NewSlots(len(args))
	return func(f *exec.Frame, limit int) *result {
		f.Env.NeedGateway()
		text := command(f)
		if text.IsNull() {
			fail.With("22004", "query string argument of EXECUTE is null")
		}
		names := &compiler{unit: c.unit, def: c.def, block: &block{variables: map[string]*variable{}}, late: true, running: true}
		for i, arg := range args {
			v := &variable{slot: first + i}
			f.Slots[v.slot], v.typ = arg(f)
			names.block.variables["$"+strconv.Itoa(i+1)] = v
		}
		f.Spend(compileWork + parseWorkPerByte*len(text.Text()))
		r, sources := new(result), fail.Must(parse.For(f.Task.Caller()).Parse(text.Text()))
		if (limit == onDemand || limit == inTurns) && len(sources) > 1 {
			fail.With("42P11", "cannot open multi-query plan as cursor")
		}
		for _, source := range sources {
			r = names.lateStatement(source)(f, limit)
		}
		return r
	}
}

const parseWorkPerByte = 100
