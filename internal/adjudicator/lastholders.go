package adjudicator

import (
	"slices"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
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
}

type lastHeld struct{ inAnyMode, exclusively clock.Timestamp }

func newLastHolders(since clock.Timestamp) lastHolders {
	return lastHolders{newer: map[uint64]lastHeld{}, since: since, newerSince: since}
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
		h.newer[hash], h.newest = held, at
	}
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
	at := h.since
	for _, l := range locks {
		at = max(at, h.lastRival(l))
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
	switch {
	case x.drewAt < h.since && len(x.locked)+len(x.tried) > 0:
		return true
	case x.drewAt >= h.newest:
		return false
	}
	return slices.ContainsFunc(x.locked, changedHands) || slices.ContainsFunc(x.tried, changedHands) ||
		slices.ContainsFunc(x.writes, func(w keys.Write) bool { return w.Op != keys.Insert && changedHands(lock.ForWrite(w)) })
}
