package txn

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
)

// A lock on a row, a table or a number may be granted long after its transaction has its snapshot. The client counts on seeing what the
// lock's earlier holders committed, and acts on that, perhaps with no write that a check could refuse. So there is one rule for all locks:
// under SERIALIZABLE the snapshot moves past those commits, or the lock's statement fails. Why the snapshot cannot move makes no difference.

// mustSeeHolders reports whether the rule applies. REPEATABLE READ keeps its snapshot, as in PostgreSQL, even if LOCK TABLE has its reads checked.
func (s *session) mustSeeHolders() bool {
	return s.opts.Isolation == Serializable && !s.isRepeatable()
}

// missHolder follows a grant for which the rule applies, and past which the snapshot has not moved. p has the rows that were asked for.
func (s *session) missHolder(p *pass) error {
	if s.oneMessage {
		s.runner.missedHolder = true // Nobody has seen it yet, and it is as good as a later attempt if its reads pass a check.
		return nil
	}
	return s.abortWanting(p, ErrMissedHolder)
}

// Grant tells of a lock that is kept in a row, and that the transaction has been given.
type Grant struct {
	// At is a snapshot that has all that its earlier holders committed.
	At  clock.Timestamp
	Row keys.Key
	// HasRival reports whether a version of the row, whose value is nil if it is absent, has a holder that excludes this one.
	HasRival func(value []byte, version clock.Timestamp) bool
	// WasBypassed, if not nil, reports whether a commit since the snapshot has done what the lock excludes without taking it, as a
	// table's writers may. It is called once this site's newest snapshot has At.
	WasBypassed func() (bool, error)
}

// ErrMissedHolder ends a transaction that has been given a lock, and cannot be shown what its last holder committed.
var ErrMissedHolder = &pgerr.Error{
	Code:    pgerr.SerializationFailure,
	Message: "could not serialize access, since another transaction has had the lock after this one took its snapshot",
	Detail:  "The snapshot cannot move forward: something that the transaction has used has changed, or a cursor, the change feed, a schema change or an import rests on it.",
	Hint:    "Try the transaction again. One that takes the lock in its first statement does not get this error.",
}

// FollowHolders implements Session.
func (s *session) FollowHolders(g Grant) error {
	if g.At <= s.at {
		return nil
	}
	if err := s.await(g.At, false, false); err != nil || !s.mustSeeHolders() {
		return err
	}
	missed, err := s.hadRival(g)
	if err == nil && !missed && g.WasBypassed != nil {
		missed, err = g.WasBypassed()
	}
	if err != nil || !missed {
		return err
	}
	return s.missHolder(new(pass))
}

// hadRival reports whether another may have held a lock at any time since the snapshot.
func (s *session) hadRival(g Grant) (bool, error) {
	giveUpAt := s.g.env.Now() + maxVersionTime
	for asOf, versions := g.At, 0; versions < maxVersions && s.g.env.Now() < giveUpAt; versions++ {
		row := []recent.Row{{Key: g.Row}}
		switch err := s.fillAsOf(asOf, row); {
		case err == errVersionLost:
			return true, nil
		case err != nil:
			return false, err
		case g.HasRival(row[0].Value, row[0].Version):
			return true, nil
		case row[0].Version <= s.at:
			return false, nil
		}
		asOf = row[0].Version - 1
	}
	return true, nil
}
