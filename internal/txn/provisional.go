package txn

import (
	"slices"

	"tidewater/internal/base/keys"
)

// Provisional is an attempt of Run at its gateway. It tells what an act of the attempt rests on, for a caller that must know whether
// the act would stand if the attempt did not commit.
type Provisional interface {
	// IsBlank reports whether it holds no turn, has written nothing, and read no user's row, no name's fate, nor the clock. Any other run then comes as far.
	IsBlank() bool
	// EachRowTakenAsFree visits the users' rows that it has written or locked, and has not been granted. The mode is Plain for an insertion,
	// which waits for no lock. It reports false if it may have more to wait for than those.
	EachRowTakenAsFree(visit func(key keys.Key, mode ReadMode)) (all bool)
}

// maxListed bounds the rows that EachRowTakenAsFree goes through, since it may be called for each.
const maxListed = 4096

// IsBlank implements Provisional.
func (a *attempt) IsBlank() bool {
	s, atGateway := a.backing.(*session)
	switch {
	case !atGateway || a.hasWrites() || a.locked:
		return false
	case s.place.wantsTurn(): // What it does ahead of its commit would wait for its own reservation.
		return false
	case len(a.spans) > 0 || a.pinned > 0 || len(a.surveyed) > 0: // A scan has no span until it ends.
		return false
	case a.clockRead != 0 || len(s.held.refusals) > 0:
		return false
	}
	return !slices.ContainsFunc(a.rows, func(r row) bool { return r.read && r.Key.Table() >= keys.FirstUserTable })
}

// EachRowTakenAsFree implements Provisional.
func (a *attempt) EachRowTakenAsFree(visit func(keys.Key, ReadMode)) (all bool) {
	if !a.hasWrites() && !a.locksRows {
		return true
	}
	s, atGateway := a.backing.(*session)
	if !atGateway || len(a.rows) > maxListed || a.log != nil {
		return false
	}
	all = true
	for i := range a.rows {
		r := &a.rows[i]
		switch needs := r.lockNeeded(); {
		case r.Key.Table() < keys.FirstUserTable:
			all = all && (r.op == 0 || r.Key.Table() != keys.SchemaTable) // A schema change may wait for any row of its table.
		case needs == unlocked && r.op == 0, needs != unlocked && s.locks.has(r.Key, needs):
		default:
			visit(r.Key, [...]ReadMode{unlocked: Plain, keyShare: ForKeyShare, share: ForShare, noKeyUpdate: ForNoKeyUpdate, update: ForUpdate}[needs])
		}
	}
	return all
}

// lockNeeded returns the lock that the row's write or its read for update stands for.
func (r *row) lockNeeded() strength {
	switch r.op {
	case keys.Delete:
		return update
	case keys.Update:
		return max(r.lock, noKeyUpdate)
	}
	return r.lock
}
