package engine

import (
	"tidewater/internal/sql/exec"
)

// Pause is a DO or a CALL between two of its transactions: see exec.Pause.
type Pause struct {
	*exec.Pause
	// Plan is the one with which the statement began, and must go on.
	Plan *Plan
	// held is as in an exec.Termination. altered says that the schema has changed since the Plan was made.
	held    int
	altered bool
}

// Procedure says how an Executor runs a DO or a CALL.
type Procedure struct {
	// Refusal is why it may not end its transaction, or nil if it may.
	Refusal error
	// From, if not nil, is where it goes on. To is set by the run, if that has paused.
	From, To *Pause
}

// MayPause reports whether the statement may come to a COMMIT or a ROLLBACK.
func (p *Plan) MayPause() bool { return p.Local && (p.tag.Command == "DO" || p.tag.Command == "CALL") }

func (x *Executor) runProcedure(p *Plan, f *exec.Frame) {
	run, from := x.run, x.Procedure.From
	run.Termination = exec.Termination{Depth: 1, Refusal: x.Procedure.Refusal}
	defer func() { run.Termination = exec.Termination{} }()
	switch {
	case from != nil:
		x.host.altered = from.altered || !x.schema.SameVersion(p.schema) // Its variables may have outdated labels of enums.
		run.Interrupt()                                                  // Each of its transactions may be too short to look for itself.
		run.Pop()
		run.Keeping(from.held, func() { f = run.Resume(from.Pause) })
		if p.ReturnsRows {
			send(f, f.Slots[from.Arguments:][:len(p.Columns)])
		}
	case p.tag.Command == "CALL":
		run.PassingPauses(1, func() { p.body(f) })
	default:
		p.body(f)
	}
	if t := &run.Termination; t.Pause != nil {
		x.Procedure.To = &Pause{t.Pause, p, t.Held, x.host.altered}
	}
}
