package session

import (
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

var (
	errTooOld            = pgerr.New(pgerr.LimitExceeded, "the transaction was open for longer than the limit of %s, and was rolled back", txn.MaxAge)
	errIdleInTransaction = pgerr.New("25P03", "terminating connection due to idle-in-transaction timeout")
	errIdleSession       = pgerr.New("57P05", "terminating connection due to idle-session timeout")
)

// startIdling comes at the end of a request.
func (s *Session) startIdling() {
	limit := s.settings.idleInTransactionTimeout
	if s.block == noBlock {
		limit = s.settings.idleSessionTimeout
	}
	if s.idleUntil = (time.Time{}); limit > 0 {
		s.idleUntil = s.engine.env.Now().Add(limit)
	}
}

// Deadline returns when Expire is due, if the client stays silent from now on, or the zero time.
func (s *Session) Deadline() (due time.Time) {
	if s.Streaming() {
		return s.walsender.deadline()
	}
	if s.open != nil && s.slotSnapshot != nil {
		due = s.openedAt.Add(txn.MaxReadAge)
	} else if s.open != nil {
		due = s.openedAt.Add(txn.MaxAge + txn.AgeGrace)
	} else if s.buffered.Counted() {
		due = s.engine.env.Now().Add(txn.MaxAge + txn.AgeGrace)
	}
	if !s.busy && !s.idleUntil.IsZero() && (due.IsZero() || s.idleUntil.Before(due)) {
		return s.idleUntil
	}
	return due
}

// Expire frees what an abandoned session or transaction holds. If it returns an error the connection must end.
func (s *Session) Expire() error {
	if s.Streaming() {
		return s.walsender.turn()
	}
	switch idle := !s.idleUntil.IsZero() && !s.engine.env.Now().Before(s.idleUntil); {
	case s.busy:
		return errTooOld
	case idle && s.block == noBlock:
		return errIdleSession
	case idle:
		return errIdleInTransaction
	}
	s.rollbackOpen()
	s.lost, s.expired = errTooOld, s.block == inBlock
	if s.locks.holder != nil { // No request may ever come to do it.
		s.releaseLocks()
	}
	return nil
}
