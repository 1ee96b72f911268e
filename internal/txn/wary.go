package txn

import (
	"slices"

	"tidewater/internal/adjudicator"
	"tidewater/internal/adjudicator/lock"
)

// A transaction loses at a lock if the row has changed, and so has something that it touched earlier. Its retry has only
// that much reserved, so it could need a try for each of its locking statements. To let it run on would show its client a
// locked row as it no longer is. Instead a try that follows such losses is wary: it reserves what each statement touches,
// and runs that again. So its snapshot can always move.

// lossesBeforeWary is at how many locking statements, each later than the last, a transaction must have lost.
const lossesBeforeWary = 2

func (p *place) isWary() bool { return p.lockLosses >= lossesBeforeWary }

// Wary implements Open.
func (s *session) Wary() bool { return s.reservesAsItGoes() || len(s.outdated) > 0 }

// reservesAsItGoes begins with the first lock, since only a transaction that locks may have its snapshot moved. The
// earlier tries came further than that, so what goes before it is reserved already.
func (s *session) reservesAsItGoes() bool {
	return !s.oneMessage && len(s.locks.rows) > 0 && s.place.isWary() && !s.place.missedTurn && !s.place.verySlow
}

// reserveIfWary follows a pass that has all its locks. It reports whether it has taken that back, to be made again.
func (s *session) reserveIfWary(st *statement) (again bool, err error) {
	if !s.reservesAsItGoes() || st.reserved || st.acted {
		return false, nil
	}
	st.reserved = true
	had := reachesOf(s.place.touched)
	var set lock.Set
	s.addTouched(&set, s.readsTooMuchToReserve())
	wanted := slices.DeleteFunc(set.Locks, func(l lock.Lock) bool { return had[reachOf(l)] || s.locks.has(l.Key, share) })
	if len(wanted) == 0 {
		return false, nil
	}
	s.place.add(wanted)
	call := s.requestLocks(adjudicator.LockRequest{Locks: wanted, Lease: s.place.lease, Turn: s.place.took}, min(s.lockLimit(), longestLease))
	if err = s.awaitLocks(call); err != nil {
		s.takeBack(st)
	} else if again = call.granted(); again {
		_, _, err = s.moveSnapshot(st, nil)
	}
	return again, err
}
