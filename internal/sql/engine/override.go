package engine

import "tidewater/internal/sql/exec"

// Override is that of exec.Run, for an Env's Configure. It raises its errors.
func (x *Executor) Override(o exec.Override) { x.run.Override(o) }

// Overridden returns the value that a function of the running statement has given to a parameter, if one has.
func (x *Executor) Overridden(name string) (string, bool) { return x.run.Overridden(name) }

// TakeOverrides follows Run or Settle, and returns what functions have left set.
func (x *Executor) TakeOverrides() []exec.Override { return x.run.TakeOverrides() }

// Env returns that of the running statement, with what its functions have set.
func (x *Executor) Env() Env { return x.run.Env }
