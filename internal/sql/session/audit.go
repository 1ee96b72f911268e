package session

import (
	"cmp"
	"slices"

	"tidewater/internal/base/audit"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/exec"
	"tidewater/internal/txn"
)

// An attempt that is to commit ends its answer with the schema changes that it has made. The gateway gets the answer
// of the one attempt that counted, wherever that ran, and records them.

// appendChanges appends a recordChanges, if the transaction has made any.
func appendChanges(dst []byte, tx txn.Tx) []byte {
	if tx.Pending() == nil || exec.PendingOf(tx).Changes == nil {
		return dst
	}
	dst, start := openRecord(dst, recordChanges)
	for _, c := range changesOf(tx) {
		dst = appendString(appendString(appendString(dst, c.Role), c.Command), c.Statement)
	}
	return closeSized(dst, start, 0)
}

func changesOf(tx txn.Tx) []exec.SchemaChange { return exec.PendingOf(tx).Changes.Reversed() }

func decodeChanges(body []byte) (changes []exec.SchemaChange) {
	for r := (reader{data: body}); len(r.data) > 0; {
		changes = append(changes, exec.SchemaChange{Role: string(r.bytes()), Command: string(r.bytes()), Statement: string(r.bytes())})
	}
	return changes
}

// submission is the schema changes that a session has sent to be committed, as its own latest attempt made them.
type submission struct {
	changes []exec.SchemaChange
	pending *audit.Pending
}

// submitChanges comes before each try at a commit, which its error forbids.
func (s *Session) submitChanges(changes []exec.SchemaChange) error {
	if s.audit == nil || slices.Equal(changes, s.submitted.changes) {
		return nil
	}
	s.task.Pause()
	s.submitted.pending.Withdraw()
	s.submitted = submission{}
	pending, err := s.audit.Prepare(s.changeEvents(changes, inDoubt, 0))
	if err == nil {
		s.submitted = submission{changes, pending}
	}
	return err
}

// changesOfARerun returns those that the adjudicator may yet commit, given those of the session's own attempt. That has
// none if it has failed, and lacks a TRUNCATE that found nothing to do.
func (s *Session) changesOfARerun(own []exec.SchemaChange, failed bool) []exec.SchemaChange {
	changes := own
	for i := range s.program.ops {
		o := &s.program.ops[i]
		if o.kind != opExecute || !o.statement.alters() || !failed && o.statement.Node.GetTruncateStmt() == nil {
			continue
		}
		change := exec.NewSchemaChange(cmp.Or(o.identity.role, s.User()), "", o.statement.Text)
		if !slices.ContainsFunc(own, func(c exec.SchemaChange) bool { return c.Statement == change.Statement }) {
			changes = append(changes, change)
		}
	}
	return changes
}

// auditAnswer records the changes of an answer, before any of it is sent: the client can take as long as it likes to read.
func (s *Session) auditAnswer(answer []byte) {
	for len(answer) > 0 {
		kind, body, rest := nextRecord(answer)
		if answer = rest; kind == recordChanges {
			s.auditChanges(decodeChanges(body))
			s.endSubmission(nil)
		}
	}
}

// endSubmission follows the outcome, and any auditChanges.
func (s *Session) endSubmission(err error) {
	if s.submitted.pending == nil {
		return
	}
	if s.task.Pause(); err != nil && pgerr.From(err).Code == pgerr.CompletionUnknown {
		s.audit.Settle(s.submitted.pending, s.changeEvents(s.submitted.changes, inDoubt, 0))
	}
	s.submitted.pending.Withdraw()
	s.submitted = submission{}
}

// settleSubmission is for a commit that can have made no other changes than those submitted.
func (s *Session) settleSubmission(err error) {
	if err == nil {
		s.auditChanges(s.submitted.changes)
	}
	s.endSubmission(err)
}

// auditChanges records those of the transaction that has just committed.
func (s *Session) auditChanges(changes []exec.SchemaChange) {
	if s.audit != nil && len(changes) > 0 {
		s.task.Pause()
		s.audit.Settle(s.submitted.pending, s.changeEvents(changes, "change", s.txn.Last().Commit))
	}
}

const inDoubt = "change in doubt"

func (s *Session) changeEvents(changes []exec.SchemaChange, kind string, commit clock.Timestamp) (events []audit.Event) {
	client := s.AuditClient()
	for _, c := range changes {
		events = append(events, audit.Event{Kind: kind, Client: client, Role: c.Role, Command: c.Command, Statement: c.Statement, Commit: int64(commit)})
	}
	return events
}

// AuditClient describes the connection for the audit log.
func (s *Session) AuditClient() audit.Client {
	c := audit.Client{User: s.User(), Database: s.databaseName, PID: s.process}
	if c.Application, _ = s.settings.get("application_name"); s.address.IsValid() {
		c.Address = s.address.String()
	}
	return c
}
