package advisory

import (
	"context"
	"maps"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

// Whoever releases a lock gives it to the next in line, in the same transaction. So a waiter only has to
// watch the lock's row, which it does in its own site's snapshots.

const watchEvery = 5 * time.Millisecond

type waiter struct {
	entry
	// since is a timestamp at which it was in line.
	since clock.Timestamp
	// granted takes a timestamp at which it holds the lock, and stalled word that a lease ahead of it is silent.
	granted chan clock.Timestamp
	stalled chan struct{}
}

// Deadlock is the code of the error for the one that has to give way.
const Deadlock pgerr.Code = "40P01"

var errDeadlock = &pgerr.Error{
	Code: Deadlock, Message: "deadlock detected",
	Detail: "The connection waits for a lock whose holder waits, perhaps through others, for one of its own.",
}

// await returns once a claim that is in line has been granted.
func (h *Holder) await(ctx context.Context, c Claim, action action, since clock.Timestamp) (clock.Timestamp, error) {
	w := &waiter{entry{h.commits.holder, c.Mode}, since, make(chan clock.Timestamp, 1), make(chan struct{}, 1)}
	defer h.manager.watchFor(h.db, c.Name, w)()
	var search <-chan time.Time
	if action == joinHolding {
		search = time.Tick(renewEvery)
	}
	for {
		select {
		case at := <-w.granted:
			return at, nil
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		case <-h.lease.ctx.Done():
			return 0, errUnavailable
		case <-w.stalled:
			// If it fails it is tried again, for as long as the lease lasts.
			if result, at, err := h.send(ctx, action, c); err == nil && result == done {
				return at, nil
			}
		case <-search:
			if h.isVictim(ctx, c.Name, since) {
				return 0, errDeadlock
			}
		}
	}
}

func (m *Manager) watchFor(db txn.Database, name Name, w *waiter) (stop func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.watching {
		m.watching, m.waiters = true, map[Name][]*waiter{}
		go m.watch(db)
	}
	m.waiters[name] = append(slices.Clip(m.waiters[name]), w)
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		// The watcher may be going through the old slice.
		m.waiters[name] = slices.DeleteFunc(slices.Clone(m.waiters[name]), func(other *waiter) bool { return other == w })
		if len(m.waiters[name]) == 0 {
			delete(m.waiters, name)
		}
	}
}

// watch serves the node's waiters, until there are none.
func (m *Manager) watch(db txn.Database) {
	// seen has, for each waiter, a snapshot in which it still had to wait.
	seen, checked := map[*waiter]clock.Timestamp{}, time.Now()
	for range time.Tick(watchEvery) {
		m.mu.Lock()
		waiters := maps.Clone(m.waiters)
		m.watching = len(waiters) > 0
		m.mu.Unlock()
		if len(waiters) == 0 {
			return
		}
		checks := time.Since(checked) > renewEvery
		if checks {
			seen, checked = map[*waiter]clock.Timestamp{}, time.Now()
		}
		written, frontier := db.Written(keys.LockTable)
		for name, list := range waiters {
			due := func(w *waiter) bool { return w.since <= frontier && seen[w] < max(written, w.since) }
			if slices.ContainsFunc(list, due) && look(db, name, list, frontier, checks) == nil {
				for _, w := range list {
					seen[w] = frontier
				}
			}
		}
	}
}

// look reads a lock's row in a snapshot that is no older than from, and tells its waiters what it finds.
func look(db txn.Database, name Name, waiters []*waiter, from clock.Timestamp, checkLeases bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), renewEvery)
	defer cancel()
	return db.Peek(ctx, func(tx txn.Tx) error {
		line, err := loadQueue(tx, name)
		if err != nil {
			return err
		}
		_, at := db.Written(keys.LockTable)
		for _, w := range waiters {
			// An older snapshot might show it as it held the lock before.
			if w.since <= from && slices.Contains(line.held, w.entry) {
				offer(w.granted, at)
			}
		}
		if !checkLeases {
			return nil
		}
		for _, lease := range line.leases() {
			if gone, _ := silent(tx, lease, moment(db.Now())); gone {
				offer(waiters[0].stalled, struct{}{})
			}
		}
		return nil
	})
}

func offer[T any](to chan T, v T) {
	select {
	case to <- v:
	default:
	}
}

func (h holderID) precedes(other holderID) bool {
	return h.lease < other.lease || h.lease == other.lease && h.number < other.number
}

// isVictim reports whether the holder is in a cycle of waiters, and has the highest ID in it. A waiter is
// taken to wait for all who hold its lock, since it is at least behind one that does.
func (h *Holder) isVictim(ctx context.Context, wanted Name, since clock.Timestamp) (victim bool) {
	if _, frontier := h.db.Written(keys.LockTable); frontier < since {
		return false
	}
	me := h.commits.holder
	_ = h.db.Peek(ctx, func(tx txn.Tx) error { // After an error the next search will tell.
		visited := map[holderID]bool{}
		for next := []holderID{me}; len(next) > 0 && !victim; next = next[1:] {
			name := wanted
			found, err := load(tx, next[0].waitKey(), &name)
			var line queue
			if found && err == nil {
				line, err = loadQueue(tx, name)
			}
			if err != nil {
				return err
			}
			if !slices.ContainsFunc(line.waiting, func(e entry) bool { return e.holder == next[0] }) {
				continue
			}
			for _, e := range line.held {
				victim = victim || e.holder == me && next[0] != me
				if e.holder.precedes(me) && !visited[e.holder] {
					visited[e.holder], next = true, append(next, e.holder)
				}
			}
		}
		return nil
	})
	return victim
}
