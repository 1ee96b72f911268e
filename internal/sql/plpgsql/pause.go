package plpgsql

import (
	"slices"
	"strings"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/parse"
)

// COMMIT and ROLLBACK give the signal paused: see exec.Pause. On its way out, each statement around them adds what it has
// left to do to the frame's continuation. The procedure then keeps that, with a copy of its variables. It is bound late,
// since the schema may change between its transactions.

// continuation is the place in a frame's State of the action that goes on after a pause.
type continuation int

// extend puts a statement's own rest around that of the statements within it.
func (k continuation) extend(f *exec.Frame, around func(inner action) action) signal {
	f.State[k] = around(f.State[k].(action))
	return paused
}

// mayPause reports whether the body is a DO block's, or that of a procedure that leaves nothing to restore.
func (c *compiler) mayPause() bool {
	d := c.def
	return (d.Name == "" || d.Procedure) && d.Language != "sql" && !d.SecurityDefiner && d.SearchPath == nil && len(d.Settings) == 0
}

// endTransaction compiles what follows COMMIT or ROLLBACK. A chain changes nothing, since a procedure cannot SET TRANSACTION.
func (c *compiler) endTransaction(commits bool) action {
	if !c.accept("and", "chain") {
		c.accept("and", "no", "chain")
	}
	if !c.mayPause() {
		return func(*exec.Frame) signal {
			fail.Raise(exec.ErrInvalidTermination)
			return proceed
		}
	}
	c.requireLate()
	k := c.rest
	return func(f *exec.Frame) signal {
		f.Env.NeedGateway()
		f.BeginPause(commits)
		f.State[k] = sequence(nil)
		return paused
	}
}

func (k continuation) sequence(actions []action) action {
	return func(f *exec.Frame) signal {
		for i, a := range actions {
			f.Spend(statementWork)
			if s := a(f); s == paused {
				return k.extend(f, func(inner action) action { return k.sequence(slices.Concat([]action{inner}, actions[i+1:])) })
			} else if s != proceed {
				return s
			}
		}
		return proceed
	}
}

// block runs the body of one that has a label.
func (k continuation) block(body action, exit signal) action {
	return func(f *exec.Frame) signal {
		switch s := body(f); s {
		case exit:
			return proceed
		case paused:
			return k.extend(f, func(inner action) action { return k.block(inner, exit) })
		default:
			return s
		}
	}
}

// course is one run of a loop that may pause.
type course struct {
	*loop
	// next readies a turn, and reports whether there is one.
	next func(f *exec.Frame, turn int) bool
	// hold, if not nil, comes before a pause, after which next may use nothing of the transaction. end, if not nil, follows the last turn.
	hold, end func(f *exec.Frame)
}

// from takes the turns from one on. unfinished, if not nil, is what is left of that one.
func (c *course) from(f *exec.Frame, turn int, unfinished action) (s signal) {
	for over := false; !over && (unfinished != nil || c.next(f, turn)); turn, unfinished = turn+1, nil {
		if unfinished == nil {
			unfinished = c.body
		}
		if s, over = c.turnOf(f, unfinished); s == paused {
			return c.pause(f, turn)
		}
	}
	if c.end != nil {
		c.end(f)
	}
	return s
}

func (c *course) pause(f *exec.Frame, turn int) signal {
	if c.hold != nil {
		pause := f.Termination.Pause
		f.Termination.Pause = nil // A procedure that the query's functions call has not paused.
		f.WithoutPauses(func() { c.hold(f) })
		f.Termination.Pause = pause
	}
	return c.rest.extend(f, func(inner action) action {
		return func(f *exec.Frame) signal { return c.from(f, turn, inner) }
	})
}

// activation runs a function's body, or what is left of it, and then finish.
func (c *compiler) activation(body action, finish func(*exec.Frame, signal)) func(f *exec.Frame) {
	return c.relabeling(closingCursors(func(f *exec.Frame) {
		if s := body(f); s != paused {
			finish(f, s)
			return
		}
		// Its cursors are closed, so none of the State is needed.
		slots, rest := slices.Clone(f.Slots), c.activation(f.State[c.rest].(action), finish)
		f.Termination.Pause.Arguments = len(c.def.Args)
		f.Termination.Pause.Resume = func(r *exec.Run) *exec.Frame {
			f := r.Push(&c.unit.Layout)
			copy(f.Slots, slots)
			rest(f)
			return f
		}
	}))
}

// call lets a CALL pause its caller too. The procedure's frame is so many levels deeper.
func (k continuation) call(levels int, call action) action {
	return func(f *exec.Frame) (s signal) {
		if f.PassingPauses(levels, func() { s = call(f) }); f.Termination.Pause == nil {
			return s
		}
		resume := f.Termination.Pause.Resume
		f.State[k] = k.call(1, func(f *exec.Frame) signal {
			resume(f.Run)
			f.Pop()
			return proceed
		})
		return paused
	}
}

// mayEndTransactions reports whether a text has COMMIT or ROLLBACK, or calls a procedure that may. It errs towards yes.
func (c *compiler) mayEndTransactions(text string, seen map[string]bool) bool {
	lexer, calling, name := parse.Lexer{Text: text}, false, ""
	for t := lexer.Next(); t.Kind != parse.End; t = lexer.Next() {
		switch {
		case t.Is("commit"), t.Is("rollback"):
			return true
		case !calling:
			calling = t.Is("call")
		case !t.Is("("):
			name = strings.ReplaceAll(strings.Trim(t.Text, `"`), `""`, `"`)
		default:
			if calling = false; seen[name] {
				continue
			}
			seen[name] = true
			if slices.ContainsFunc(c.unit.BodiesOfProcedures(name), func(body string) bool { return c.mayEndTransactions(body, seen) }) {
				return true
			}
		}
	}
	return false
}
