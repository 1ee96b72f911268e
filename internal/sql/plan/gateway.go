package plan

import (
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
)

// Some code can run only at its client's own node: it asks about the connection, waits, or compiles as it goes. A function that could
// come to such code, but does not, runs beside the adjudicator like any other. So that is decided as it runs. See journal/unreached-branches.md.

// atGateway is for the body of a routine that is itself Local.
func atGateway(run func(*exec.Frame)) func(*exec.Frame) {
	return func(f *exec.Frame) {
		f.Env.NeedGateway()
		run(f)
	}
}

// needsGateway reports whether a compiled routine must be entered by atGateway. One that is bound late says so at the statements that need it.
func (r *Routine) needsGateway() bool {
	return r.unit.Local && !r.unit.BoundLate && (r.native == nil || !r.native.Anywhere)
}

// here returns the compiled form of the routine that the frame's attempt can run. Nothing is compiled beside the adjudicator,
// so a function that is bound late runs there in an early form, which gives up at the statements that made it so.
func (r *Routine) here(f *exec.Frame) *Routine {
	if r.compile(); !r.unit.BoundLate || !HostOf(f).CompiledOnly() {
		return r
	}
	if early := r.early.Load(); early != nil {
		return early
	}
	HostOf(f).Prepare(func() {
		early := &Routine{Def: r.Def, schema: r.schema, collation: r.collation, build: r.build, isEarly: true}
		if fail.Try(func() { reachable([]*Routine{early}) }) == nil {
			r.early.Store(early)
		}
	})
	return nil
}

// ReadyMemo is Memo for a statement that may be running beside the adjudicator.
func ReadyMemo[T any](f *exec.Frame, s *Schema, name string, build func() T) T {
	if HostOf(f).CompiledOnly() {
		if made, ok := s.library.memos.of(s).made.Load(name); ok {
			return made.(T)
		}
		HostOf(f).Prepare(func() { _ = fail.Try(func() { Memo(s, name, build) }) })
	}
	return Memo(s, name, build)
}
