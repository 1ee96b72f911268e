package plpgsql

import (
	"errors"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
)

// A function that is bound late has an early form too, for the adjudicator, which is compiled whole like any other function. It gives its
// transaction back to the gateway when it comes to a statement that needs late binding, or that did not compile. Up to there, the schema
// is as it was when the function began, so both forms mean the same.

// giveUp does not return beside the adjudicator, and an early form runs nowhere else.
func giveUp(f *exec.Frame) { f.Env.NeedGateway() }

// earlyFunction compiles the early form. If a declaration or a loop needs late binding, that gives up at once.
func (c *compiler) earlyFunction() (run func(*exec.Frame)) {
	if err := fail.Try(func() { run = c.wholeFunction() }); err != nil {
		fail.IfTransient(err)
		c.unit.Body = nil
		return giveUp
	}
	return run
}

// earlyStatement is anyStatement in an early form.
func (c *compiler) earlyStatement() (a action) {
	start := c.scanner
	if c.at("<", "declare", "begin", "loop", "while", "for", "foreach", "if", "case") {
		return c.anyStatement()
	}
	if err := fail.Try(func() { a = c.anyStatement() }); !errors.Is(err, errBindLate) {
		fail.If(err)
		return a
	}
	c.scanner = start
	c.textUntil(";")
	c.expect(";")
	return func(f *exec.Frame) signal {
		giveUp(f)
		return returned
	}
}
