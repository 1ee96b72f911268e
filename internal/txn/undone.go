package txn

import (
	"tidewater/internal/adjudicator"
	"tidewater/internal/base/keys"
)

// A key in the log whose writes have all been undone stands for the read that came before them. In a piece it would be
// checked at both levels, and would wait for others' locks. So it goes there only if nothing else can check it.

// mayBeGuarded reports whether a key in the log may have been read other than Plain.
func (a *attempt) mayBeGuarded(key keys.Key) bool {
	i := a.find(key)
	return a.tables[key.Table()].guarded || i >= 0 && a.rows[i].guarded
}

// recallUndone makes plain reads of such keys again, as far as there is room, and adds them to a request that checks those.
func (s *session) recallUndone(call *submitCall) error {
	if !s.hasUndone || call.checkedAt != Serializable {
		return nil
	}
	recall := func(w keys.Write, undone bool) error {
		if !undone || s.mayBeGuarded(w.Key) || s.untracked(w.Key) || !s.stagesUndone(w.Key) {
			return nil
		}
		r := &s.rows[s.touch(w.Key)]
		r.overflowed = false
		r.noteRead(Plain, nil)
		call.Accesses = append(call.Accesses, adjudicator.Access{Key: r.Key, Used: r.used})
		return s.account()
	}
	for _, table := range s.overflowedTables() {
		if err := s.eachOverflowed(table, recall); err != nil {
			return err
		}
	}
	return nil
}

// stagesUndone reports whether such a key must go in a piece.
func (s *session) stagesUndone(key keys.Key) bool {
	i := s.find(key)
	recalled := i >= 0 && !s.rows[i].overflowed && s.rows[i].read && s.rows[i].used == keys.Whole
	return s.mayBeGuarded(key) || s.submitting.checkedAt == Serializable && !recalled
}
