package session

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/replication"
	"tidewater/internal/txn"
)

// slotSnapshot marks the transaction in which a slot's reader first copies the tables. It can only read, and so may stay open for longer than others.
type slotSnapshot struct {
	// at is 0 for a fresh snapshot.
	at clock.Timestamp
}

// importSnapshot is SET TRANSACTION SNAPSHOT.
func (s *Session) importSnapshot(name string) error {
	aside := s.db.NewSession()
	defer aside.Close()
	tx, err := aside.Begin(s.ctx, txn.Options{Role: s.User(), ReadOnly: true})
	if err != nil {
		return err
	}
	at, err := replication.SnapshotNamed(tx, s.settings.identity.scope.Database, name)
	if err != nil {
		return err
	}
	return s.openForCopy("SET TRANSACTION SNAPSHOT", at)
}

func (s *Session) openForCopy(command string, at clock.Timestamp) error {
	if s.force(); s.block != inBlock || s.started || s.open != nil || s.savepoints != nil {
		return pgerr.New(activeTransaction, "%s must be called in a transaction block, before any query or savepoint", command)
	}
	s.readOnly, s.slotSnapshot = true, &slotSnapshot{at}
	s.continues = false
	err := s.openTransaction()
	if s.open != nil {
		s.open.HoldSnapshot() // The slot's stream begins where this very snapshot ends.
		s.open.NoteQuery(s.isolation)
	}
	return err
}

func (c *slotSnapshot) adjust(opts *txn.Options) {
	if c != nil {
		opts.ReadOnly, opts.MaxStaleness, opts.At = true, 0, c.at
	}
}
