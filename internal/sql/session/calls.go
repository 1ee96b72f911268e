package session

import "tidewater/internal/txn"

// A call has no attempt at its gateway, and so neither a preamble nor anything else that an attempt would find out. This
// file says which programs can do without, and tells the placement of templates when one could not. See txn/placement.go.

// callableBytes returns txn.Options.TemplateBytes for the program, which has been encoded.
func (s *Session) callableBytes() int {
	if s.locks.holder != nil || len(s.draws.runs) > 0 || s.draws.mustClaim {
		return 0
	}
	for i := range s.program.ops {
		if !s.program.ops[i].needsNoAttempt() {
			return 0
		}
	}
	return s.program.templateBytes
}

// needsNoAttempt is false for a schema change, and for a statement whose shape the node has yet to see, or whose labels of enums the session has yet to note.
// An unnamed statement that has some is found out by noteRun.
func (o *op) needsNoAttempt() bool {
	if o.statement != nil && o.statement.fixed != nil || o.kind == opDescribe && o.expect == 0 {
		return false
	}
	p := o.prepared
	return p == nil || o.kind != opDescribe || p.labels == nil && p.retained == nil
}

// noteRun follows a Run that has brought an answer of some kind.
func (s *Session) noteRun(kind recordKind) {
	t := s.txn.Template()
	switch {
	case t == nil:
	case kind.repeats() || s.attemptWasNeeded():
		t.NoteSentBack()
	default:
		s.noteAnswered(t)
	}
}

// attemptWasNeeded reports whether the transaction's attempts have used something that a call would have lacked.
func (s *Session) attemptWasNeeded() bool {
	return len(s.settingsRead) > 0 || s.draws.staysHere || s.usedProcess || s.callableBytes() == 0
}

// noteAnswered is the one place where an answered transaction is counted by its template, whether it took a shortcut or not.
func (s *Session) noteAnswered(t *txn.Template) {
	s.committing = true
	t.NoteAnswered()
}
