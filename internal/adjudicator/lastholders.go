package adjudicator

import (
	"bytes"
	"slices"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/storage/commitlog"
)

// Whoever has a row's lock must draw ids and times above those of the lock's earlier holders. If a holder writes the row, the conflict
// check sees to that. But a row may serve only as a mutex, as it does for an outbox, and then no write says that it has changed hands.

// maxLastHolders bounds each half of what is remembered.
const maxLastHolders = 1 << 16

// lastHolders has the last commits that had rows locked. It goes by the hash of the key, and for a range by the id of the table.
type lastHolders struct {
	newer, older map[uint64]lastHeld
	// since is the timestamp above which no such commit is missing, and newest that of the last.
	since, newerSince, newest clock.Timestamp
	// began is the start of the epoch. From then on byTable has the last such commit of each table, or a later one.
	began   clock.Timestamp
	byTable [1021]clock.Timestamp
}

type lastHeld struct{ inAnyMode, exclusively clock.Timestamp }

func newLastHolders(since clock.Timestamp) lastHolders {
	return lastHolders{newer: map[uint64]lastHeld{}, since: since, newerSince: since, began: since}
}

func (h *lastHolders) note(locks []lock.Lock, at clock.Timestamp) {
	for i := range locks {
		if len(h.newer) >= maxLastHolders {
			h.newer, h.older, h.since, h.newerSince = map[uint64]lastHeld{}, h.newer, h.newerSince, at
		}
		l, hash := &locks[i], uint64(locks[i].Table())
		if l.Key != nil {
			hash = l.Key.Hash()
		}
		held := h.newer[hash]
		if held.inAnyMode = at; l.Mode == lock.Exclusive {
			held.exclusively = at
		}
		h.newer[hash], h.newest, *h.lastIn(l.Table()) = held, at, at
	}
}

func (h *lastHolders) lastIn(table keys.Table) *clock.Timestamp {
	return &h.byTable[int(table)%len(h.byTable)]
}

// mayHaveForgotten reports whether a key may have had a holder above a timestamp, of which nothing is remembered.
func (h *lastHolders) mayHaveForgotten(key keys.Key, above clock.Timestamp) bool {
	table := key.Table()
	isRow := table >= keys.FirstUserTable && table.Place() == 0
	return isRow && above < h.since && above < max(h.began, *h.lastIn(table))
}

// lastRival returns the last commit that had a lock which excludes l, or 0. For a range that may be any.
func (h *lastHolders) lastRival(l lock.Lock) (at clock.Timestamp) {
	if l.Key == nil {
		return h.newest
	}
	row, ranges := l.Key.Hash(), uint64(l.Table())
	for _, held := range [...]lastHeld{h.newer[row], h.older[row], h.newer[ranges], h.older[ranges]} {
		if at = max(at, held.exclusively); l.Mode == lock.Exclusive {
			at = max(at, held.inAnyMode)
		}
	}
	return at
}

// lastRivalOfAny returns a timestamp at or above every commit that had a lock which excludes one of these. That is only exact above after.
func (h *lastHolders) lastRivalOfAny(locks []lock.Lock, after clock.Timestamp) clock.Timestamp {
	if h.newest <= after {
		return max(h.newest, h.since)
	}
	at := h.began
	for _, l := range locks {
		// A transaction whose snapshot cannot move fails by this. So the holders of other tables' rows are no reason for doubt.
		at = max(at, min(max(h.since, h.lastRival(l)), *h.lastIn(l.Table())))
	}
	return at
}

// noteHolder follows the commit of a transaction, for the locks that it has tried or asked for.
func (t *term) noteHolder(x *txn, at clock.Timestamp, wrote bool) {
	t.noteLocks(x.tried, at, wrote)
	if !x.reserved {
		return
	}
	for _, r := range t.queue.Of(x.client) {
		if r.Explicit && r.State() == reservation.Granted {
			t.noteLocks(r.Locks, at, wrote)
		}
	}
}

// noteUnwrittenLocks leaves out the rows that a small commit writes, of which the history tells. They would crowd out the others.
func (t *term) noteUnwrittenLocks(locks []lock.Lock, c *commitlog.Commit) {
	const few = 64
	for i := range locks {
		if len(c.Writes) > few || !isWritten(locks[i].Key, c.Writes) {
			t.noteLocks(locks[i:i+1], c.Timestamp, c.Wrote)
		}
	}
}

func isWritten(key keys.Key, writes []keys.Write) bool {
	for i := range writes {
		if bytes.Equal(writes[i].Key, key) {
			return true
		}
	}
	return false
}

func (t *term) noteLocks(locks []lock.Lock, at clock.Timestamp, wrote bool) {
	t.stages.noteLocks(locks, at)
	if t.lastHolders.note(locks, at); wrote {
		t.writingHolders.note(locks, at)
	}
}

// hasLostLocks reports whether a transaction's explicit locks have been revoked, which its gateway may not have heard when it sent the request.
func (t *term) hasLostLocks(x *txn) bool {
	return !slices.ContainsFunc(t.queue.Of(x.client), isGrantedLock)
}

// drewTooEarly reports whether a row that the first attempt locks or writes may have had another holder since it drew its ids or times.
func (t *term) drewTooEarly(x *txn) bool {
	h := &t.lastHolders
	changedHands := func(l lock.Lock) bool { return h.lastRival(l) > x.drewAt }
	if len(x.locked)+len(x.tried) > 0 && x.drewAt < h.since {
		return true
	}
	if x.drewAt < h.newest && (slices.ContainsFunc(x.locked, changedHands) || slices.ContainsFunc(x.tried, changedHands)) {
		return true
	}
	// A holder that wrote its row is not remembered, and FOR KEY SHARE does not conflict with that write.
	sharesAfterWrite := func(l lock.Lock) bool {
		return l.Key != nil && l.Columns == keys.NoColumns && t.changedAt(&l, x.drewAt) > x.drewAt
	}
	return slices.ContainsFunc(x.locked, sharesAfterWrite) || slices.ContainsFunc(x.tried, sharesAfterWrite) || t.drewBeforeHolderOf(x, x.writes)
}

// drewBeforeHolderOf is drewTooEarly for some of a transaction's writes, which may be in pieces.
func (t *term) drewBeforeHolderOf(x *txn, writes []keys.Write) bool {
	h := &t.lastHolders
	if x.drewAt == 0 || x.drewAt >= max(h.newest, h.since) {
		return false
	}
	var isReserved func(keys.Key) bool
	for _, w := range writes {
		switch {
		case w.Op == keys.Insert:
		case h.lastRival(lock.ForWrite(w)) > x.drewAt:
			return true
		case h.mayHaveForgotten(w.Key, x.drewAt):
			// A retry may take longer than holders are remembered. But it has had its rows to itself since its snapshot.
			if isReserved == nil {
				isReserved = t.reservedFor(x)
			}
			if x.drewAt < h.began || !isReserved(w.Key) {
				return true
			}
		}
	}
	return false
}

// reservedFor returns a test for the rows that a transaction has been granted exclusively.
func (t *term) reservedFor(x *txn) func(keys.Key) bool {
	rows := map[string]bool{}
	var spans []keys.Span
	for _, r := range t.queue.Of(x.client) {
		for _, l := range r.Locks {
			switch {
			case r.State() != reservation.Granted || l.Mode != lock.Exclusive:
			case l.Key != nil:
				rows[string(l.Key)] = true
			default:
				spans = append(spans, l.Span.Span)
			}
		}
	}
	return func(key keys.Key) bool {
		return rows[string(key)] || slices.ContainsFunc(spans, func(s keys.Span) bool { return s.Contains(key) })
	}
}
