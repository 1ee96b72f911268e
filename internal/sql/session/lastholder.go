package session

import (
	"tidewater/internal/base/keys"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/txn"
)

// followHolders comes when a run has a lock that its client has asked for. The client must then see all that the
// lock's earlier holders committed. As in PostgreSQL, REPEATABLE READ goes on with whatever snapshot it has.
func (r *runner) followHolders(c advisory.Claim) (err error) {
	s := r.session
	at := s.locks.unfollowed[c]
	delete(s.locks.unfollowed, c) // A snapshot moves only forward, so once is enough.
	if at <= r.tx.Snapshot() || s.isolation == txn.RepeatableRead {
		return nil
	}
	grant := s.locks.holder.Grant(c, at)
	if c.ExcludesWriters() {
		grant.Bypassed, err = r.writtenSinceSnapshot(uint32(c.ID))
	}
	if err == nil {
		err = s.txn.FollowHolders(grant)
	}
	if err != nil {
		r.x.Abort(err)
	}
	return err
}

// writtenSinceSnapshot reports whether a table may have other rows in this site's newest snapshot than in the transaction's.
func (r *runner) writtenSinceSnapshot(oid uint32) (written bool, err error) {
	db, table := r.session.db, r.x.Schema().Catalog.TableByOID(oid)
	if table == nil {
		return false, nil // It is a view, whose tables are locked too.
	}
	for _, id := range table.IDs() {
		if last, _ := db.Written(id); last > r.tx.Snapshot() {
			return true, nil
		}
	}
	if r.tx.HasWritten(keys.SchemaTable) {
		return false, nil // The table may be of its own making. If another has changed it, the commit will conflict.
	}
	err = db.Peek(r.session.ctx, func(tx txn.Tx) error {
		latest, err := r.session.engine.sql.SchemaOf(tx)
		if err == nil { // TRUNCATE writes no row, but gives the table a new ID.
			now := latest.Catalog.TableByOID(oid)
			written = now == nil || now.ID != table.ID
		}
		return err
	})
	return written, err
}
