package txn

import (
	"bytes"
	"slices"

	"tidewater/internal/keys"
	"tidewater/internal/lock"
	"tidewater/internal/recent"
)

// The workers of a queue all scan the same rows, and each changes those that it has locked. So a row that would have
// done for SKIP LOCKED, and that it did not lock, counts as unread. The scan still conflicts with a row that comes to
// match, as any predicate does.

// maxUnread bounds the rows that are listed as unread although they were not skipped, but only sorted too late.
const maxUnread = 4096

// skims is an attempt's record of its reads for SKIP LOCKED.
type skims struct {
	unread []keys.Key
	// entries has the place among the attempt's rows of the unique index's entry that led to a row.
	entries map[string]int
}

// TryLock implements Tx.
func (a *attempt) TryLock(key keys.Key, mode ReadMode, policy LockPolicy) (bool, error) {
	a.triesLocks = true
	if i := a.find(key, key.Hash()); i >= 0 && a.rows[i].op == keys.Insert {
		return true, nil
	}
	free, err := a.lockRow(key, mode.lockMode(), policy)
	if err != nil || !free {
		if len(a.skims.unread) >= maxUnread && policy == SkipLocked {
			a.skims.unread = append(a.skims.unread, a.arena.Copy(key))
		}
		return false, err
	}
	if _, err := a.Get(key, Guard); err != nil {
		return false, err
	}
	r := &a.rows[a.touch(key)]
	r.noteRead(mode, nil)
	r.tried, a.locked = true, true
	return true, nil
}

// Unread implements Tx.
func (a *attempt) Unread(key keys.Key) {
	if len(a.skims.unread) < maxUnread {
		a.skims.unread = append(a.skims.unread, a.arena.Copy(key))
	}
	if i := a.find(key, key.Hash()); i >= 0 && a.rows[i].skimmed {
		a.rows[i].read = false
	}
	// The place may be from a pass that has been reverted.
	if i, ok := a.skims.entries[string(key)]; ok && i < len(a.rows) && a.rows[i].skimmed && bytes.Equal(a.rows[i].Value, key) {
		a.rows[i].read = false
	}
}

// noteSkimmed follows a Get of a row in the mode Skim.
func (a *attempt) noteSkimmed(i int) {
	if r := &a.rows[i]; r.Key.Table().Place() > 0 && r.Value != nil {
		if a.skims.entries == nil {
			a.skims.entries = map[string]int{}
		}
		a.skims.entries[string(r.Value)] = i
	}
}

// unreadIn returns the keys in a span that count as unread, in order.
func (a *attempt) unreadIn(span keys.Span) (rows []recent.Row) {
	for _, key := range a.skims.unread {
		if span.Contains(key) {
			rows = append(rows, recent.Row{Key: key})
		}
	}
	return recent.Newest(rows)
}

// triedRows returns the rows that the attempt has taken to be free, without having been granted them.
func (s *session) triedRows() (tried []lock.Lock) {
	for i := 0; s.triesLocks && i < len(s.rows); i++ {
		l := lock.Lock{Key: s.rows[i].Key}
		if s.rows[i].forUpdate {
			l.Mode = lock.Exclusive
		}
		if s.rows[i].tried && !s.locks.has(l.Key, l.Mode) {
			tried = append(tried, l)
		}
	}
	return tried
}

// prefetchAhead fetches the rows that some entries of an index point to, ever more at a time. It is called
// before each entry is visited, and returns the number of entries that are now provided for.
func (a *attempt) prefetchAhead(entries []recent.Row, next, provided int) (int, error) {
	if next < provided {
		return provided, nil
	}
	provided = min(next+max(2*next, a.expectSkips()+1), len(entries))
	wanted := make([]keys.Key, 0, provided-next)
	for _, entry := range entries[next:provided] {
		wanted = append(wanted, entry.Value)
	}
	return provided, a.Prefetch(slices.DeleteFunc(wanted, func(key keys.Key) bool { return len(key) < keys.HeaderLen }))
}

// expectSkips implements backing.
func (s *session) expectSkips() int {
	if s.locks.pass == nil {
		return 0
	}
	return s.locks.pass.scouts + len(s.locks.refused)
}
