package exec

import (
	"slices"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/fail"
)

// A DO or a CALL ends a transaction by pausing: it returns, and leaves a continuation. Its session commits, and then runs
// that as another one-message transaction. So each is tried again after a conflict, from where it began: journal/procedures.md.

// InvalidTermination is the SQLSTATE of a COMMIT or a ROLLBACK where none may be.
const InvalidTermination pgerr.Code = "2D000"

// ErrInvalidTermination is the usual such error.
var ErrInvalidTermination = &pgerr.Error{
	Code: InvalidTermination, Message: "invalid transaction termination",
	Hint: "Only a DO or a CALL outside a transaction block may do that, and not within a function, a block that has EXCEPTION, or a procedure that has SET or SECURITY DEFINER.",
}

// Pause is where a DO or a CALL stands after a COMMIT or a ROLLBACK. It never changes once its statement has returned.
type Pause struct {
	Commits bool
	// Resume pushes the frame of the outermost procedure that has returned so far, and runs the rest of it. It may be called many times.
	Resume func(r *Run) *Frame
	// Arguments is how many of that frame's slots come before its results.
	Arguments int
	overrides []Override
}

// Termination is the part of a Run that has to do with pauses. The zero value allows none.
type Termination struct {
	// Depth is that of the one frame that may pause. Refusal, if not nil, is why even that one may not.
	Depth   int
	Refusal error
	// Pause is set from a COMMIT or a ROLLBACK until the statement has returned.
	Pause *Pause
	// Held is the memory of the rows that loops keep across it.
	Held int
	// committed are the settings that the statement's earlier transactions have left.
	committed []Override
}

// BeginPause is for COMMIT and ROLLBACK. A setting stays only if it was for the session, and has been committed.
func (r *Run) BeginPause(commits bool) {
	t := &r.Termination
	if t.Depth != r.depth {
		fail.Raise(ErrInvalidTermination)
	}
	fail.If(t.Refusal)
	kept := r.Termination.committed
	if _, list := r.overrides(); commits {
		kept = slices.DeleteFunc(slices.Clone(list), func(o Override) bool { return o.Extent != BeyondCommit })
	}
	t.Pause = &Pause{Commits: commits, overrides: kept}
}

// Resume goes on from a pause, and returns the outermost frame.
func (r *Run) Resume(p *Pause) *Frame {
	r.Termination.committed = p.overrides
	r.setOverrides(p.overrides)
	return p.Resume(r)
}

// PassingPauses runs a call, whose frame is so many levels deeper. It may pause if its caller may.
func (r *Run) PassingPauses(levels int, call func()) {
	if t := &r.Termination; t.Depth == r.depth {
		t.Depth += levels
		defer func() { t.Depth -= levels }()
	}
	call()
}

// WithoutPauses runs work in which the transaction may not end.
func (r *Run) WithoutPauses(work func()) {
	defer func(depth int) { r.Termination.Depth = depth }(r.Termination.Depth)
	r.Termination.Depth = 0
	work()
}
