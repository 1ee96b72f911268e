package session

import (
	"slices"
	"strings"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/nameowner"
	"tidewater/internal/txn"
)

// naming is the names of a session's transactions.
type naming struct {
	// name is this transaction's, with its owners, and nextName is tidewater.next_name.
	name, nextName string
	// giver is who the session was when the transaction took its name.
	giver          *identity
	lastAsker      *lastAsker
	lastDelegation *lastDelegation
	// nextNameIsLocal says that SET LOCAL gave that, so that no later transaction may have it.
	nextNameIsLocal bool
}

// errZeroInName keeps a text from bringing owners of its own.
var errZeroInName = pgerr.New("22021", "a transaction's name cannot have a zero byte")

// setNextName is SET tidewater.next_name.
func (s *Session) setNextName(name string, local bool) error {
	late := s.executed && name != ""
	switch {
	case len(name) > maxNameBytes:
		return pgerr.New(pgerr.LimitExceeded, "the transaction's name has %d bytes, and the limit is %d", len(name), maxNameBytes)
	case strings.Contains(name, "\x00"):
		return errZeroInName
	case late && local: // It could name no transaction, and its outcome would be false whatever became of this one.
		return pgerr.New(activeTransaction, "SET LOCAL %s must come before the transaction's first statement", nextNameSetting)
	}
	if s.nextName, s.nextNameIsLocal = name, local; late {
		s.warn(activeTransaction, "this transaction has already run a statement, so the name is for the next one")
	}
	return nil
}

// lastingName returns what tidewater.next_name is once the transaction has ended.
func (s *Session) lastingName() string {
	if s.nextNameIsLocal {
		return ""
	}
	return s.nextName
}

// rollBackNextName follows ROLLBACK TO. A name that the transaction has taken stays its own.
func (s *Session) rollBackNextName(to naming) {
	if s.nextName, s.nextNameIsLocal = to.nextName, to.nextNameIsLocal; s.name != to.name {
		s.nextName = ""
	}
}

// spendName gives tidewater.next_name to this transaction, unless it was set too late for that. It is called for real work, and
// for an error, which may have kept real work from running: the name must not then make the next transaction pass for this one.
func (s *Session) spendName() {
	s.counts = true
	if !s.executed && s.nextName != "" {
		s.own(s.nextName)
		s.nextName = ""
	}
}

// passingCodes are those of the errors that tell only of one try, after which clients send the same request again.
var passingCodes = []pgerr.Code{
	pgerr.SerializationFailure, advisory.Deadlock, pgerr.Overloaded, pgerr.LockNotAvailable, "57P01", pgerr.CannotServe, pgerr.SnapshotTooOld,
}

// isAnswer reports whether an error is the transaction's own answer, which its client takes for final.
func isAnswer(err *pgerr.Error) bool {
	switch {
	case err.Code == advisory.Deadlock: // The guide counts it among those.
	case slices.Contains(passingCodes, err.Code), err.Code == pgerr.QueryCanceled, err.Code == pgerr.CompletionUnknown:
		return false
	case err.Code == "26000", err.Message == ChangedShape: // A driver prepares the statement again, and repeats it unasked.
		return false
	}
	return true
}

// makeFinal comes before an error is sent, and returns the one to send. A client may have sent a named transaction through two
// nodes. So it is told of a decline only once the other copy cannot commit, and never if that has.
func (s *Session) makeFinal(err *pgerr.Error) *pgerr.Error {
	if s.name == "" || s.block == failedBlock || !isAnswer(err) {
		return err
	}
	s.task.Pause()
	if s.block == inBlock && s.savepoints != nil && s.open != nil && s.lost == nil { // The transaction may yet commit.
		if at, doubt := s.open.PeekOutcome(s.declined()); at != 0 {
			return pgerr.From(txn.ErrNameCommitted(s.name))
		} else if doubt != nil && pgerr.From(doubt).Code == pgerr.UniqueViolation {
			return pgerr.From(doubt)
		}
		return err
	}
	if refusal := s.db.Forbid(s.ctx, txn.Options{Role: s.User(), NameRule: nameRule{s}}, s.declined(), s.txn.Waited()); refusal != nil {
		return pgerr.From(refusal)
	}
	return err
}

// declined is the question that forbids the transaction's name. It is for all roles if its client will ask so, and then need write nothing more.
func (s *Session) declined() string {
	id, text := s.giver, txn.NameText(s.name)
	if s.engine.sql.Format() < wire.Format10 || id.role == "" && id.loginIsSuperuser(s.siteSchema()) {
		return text
	}
	return question(text, nameowner.ForDecline, 0, id.role)
}
