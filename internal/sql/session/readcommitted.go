package session

import (
	"github.com/cespare/xxhash/v2"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/engine"
	"tidewater/internal/txn"
)

// level returns the transaction's isolation. The releases before format 11 gave SERIALIZABLE for READ COMMITTED, and a program
// that counts on that must get the same from every node until the operator has finalized the upgrade.
func (s *Session) level() txn.Isolation {
	if s.isolation != txn.ReadCommitted {
		return s.isolation
	}
	_, byStatement := s.open.(txn.ByStatement)
	if byStatement || s.open == nil && s.engine.sql.Format() >= wire.Format11 {
		return txn.ReadCommitted
	}
	return txn.Serializable
}

func (s *Session) goesByStatement() bool { return s.level() == txn.ReadCommitted }

// nextStatement gives an op its own snapshot, and that snapshot's schema.
func (r *runner) nextStatement(tx txn.ByStatement, o *op) error {
	r.op = o
	if err := r.follow(tx.NextStatement(o.digest())); err != nil {
		return err
	}
	// A statement that is run in passes finds out for itself whether it needs more.
	plan, err := r.session.plan(o, r.session.guessIn(o.identity.sees(r.x.Schema())))
	if err == nil && (o.kind == opDescribe || o.kind == opExecute && !r.inParts(o) && mayLock(plan, true)) {
		return nil
	}
	return r.follow(tx.CatchUp())
}

// digest is the same for ops that ask the same.
func (o *op) digest() uint64 {
	digest := o.statement.fingerprint ^ xxhash.Sum64(o.args)
	if o.argsBy != nil {
		digest += o.argsBy.fingerprint
	}
	return digest
}

// follow comes after the snapshot may have moved.
func (r *runner) follow(moved bool, err error) error {
	if err != nil {
		r.x.Abort(err)
	}
	if !moved || r.assumed == nil {
		return err
	}
	return r.x.Begin(r.tx, r)
}

// mayLock reports whether a statement is to be run in passes. A schema change cannot be, so its writes take no locks at any level.
func mayLock(plan *engine.Plan, writesLock bool) bool {
	return plan.Locks || writesLock && !plan.ReadOnly && !plan.ChangesSchema()
}
