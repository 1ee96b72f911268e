package session

import (
	"tidewater/internal/sql/advisory"
	"tidewater/internal/txn"
)

// TransactionID implements engine.Env: see advisory.Running.
func (r *runner) TransactionID(assign bool) (int64, error) {
	if !r.mayChangeLocks() {
		return 0, r.sendBack()
	}
	s := r.session
	// The name is the same in all of the transaction's runs. Another transaction that happened to have it would only wait.
	name := advisory.Name{Database: r.Scope().Database, Space: advisory.Transaction, ID: r.program.now ^ int64(r.ProcessID())<<31}
	claim := advisory.Claim{Name: name, Mode: advisory.Exclusive}
	if !s.locks.holds(claim) {
		if !assign {
			return 0, nil
		}
		s.dropTranscript()
		if _, err := s.acquire(claim, true, r.lockTimeout()); err != nil {
			return 0, r.abortUnlessAnswer(err)
		}
		s.locks.transactionID = 0
	}
	if s.locks.transactionID != 0 {
		return int64(s.locks.transactionID), nil
	}
	err := s.db.Peek(s.ctx, func(tx txn.Tx) (err error) {
		if s.locks.transactionID, err = advisory.HeldSince(tx, name); err == nil && s.locks.transactionID == 0 {
			return advisory.ErrLost
		}
		return err
	})
	return int64(s.locks.transactionID), r.abortUnlessAnswer(err)
}

// Origin implements engine.Env.
func (r *runner) Origin() int64 {
	if r.session == nil {
		r.needsGateway = true
		return 0
	}
	for c := range r.session.locks.counts {
		if c.Space == advisory.Origin {
			return c.ID
		}
	}
	return 0
}
