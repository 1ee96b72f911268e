package txn

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/recent"
)

// An advisory lock is kept outside the transaction that takes it, and may be granted long after that has its snapshot. Its
// client counts on seeing what the lock's earlier holders committed, and acts on that, perhaps with no write that a check
// could refuse. Mostly the snapshot is moved past the grant. This file is for when it has not been.

// Grant tells of a lock that is kept in a row, and that the transaction has been given.
type Grant struct {
	// At is a snapshot that has all that its earlier holders committed.
	At  clock.Timestamp
	Row keys.Key
	// HasRival reports whether a version of the row, whose value is nil if it is absent, has a holder that excludes this one.
	HasRival func(value []byte, version clock.Timestamp) bool
	// Bypassed says that a commit since the snapshot has done what the lock excludes without taking it, as a table's writers may.
	Bypassed bool
}

// ErrMissedHolder ends a transaction that has been given a lock, and cannot be shown what its last holder committed.
var ErrMissedHolder = &pgerr.Error{
	Code:    pgerr.SerializationFailure,
	Message: "could not serialize access, since another transaction has had the lock after this one took its snapshot",
	Detail:  "The snapshot cannot move forward, because something that the transaction has read has changed, or a query of its own is still open.",
	Hint:    "Try the transaction again. One that takes the lock in its first statement does not get this error.",
}

// FollowHolders implements Session.
func (s *session) FollowHolders(g Grant) (err error) {
	if g.At <= s.at {
		return nil
	}
	missed := g.Bypassed
	if !missed {
		missed, err = s.hadRival(g)
	}
	switch {
	case err != nil || !missed:
		return err
	case s.oneMessage:
		s.runner.missedHolder = true // Nobody has seen it yet, and it is as good as a later attempt if its reads pass a check.
		return nil
	}
	return s.abort(ErrMissedHolder)
}

// hadRival reports whether another may have held a lock at any time since the snapshot.
func (s *session) hadRival(g Grant) (bool, error) {
	if err := s.await(g.At, false, false); err != nil {
		return false, err
	}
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
