package advisory

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/quota"
	"tidewater/internal/txn"
)

const (
	// A lease is retired when it has had no holder at idleRenewals renewals in a row.
	idleRenewals = 10
	// maxLocks bounds the locks of a connection, and maxLocksInAll those of a node.
	maxLocks, maxLocksInAll = 4096, 1 << 18
)

// Manager has a node's lease. It is safe for concurrent use.
type Manager struct {
	// locks shares maxLocksInAll among roles.
	locks *quota.Pool

	// mu guards all of the manager, its leases and their holders.
	mu      sync.Mutex
	current *lease

	waiters map[Name][]*waiter
	// watching says that the goroutine that serves the waiters is running.
	watching bool
}

// NewManager returns a manager without a lease, which costs nothing.
func NewManager() *Manager { return &Manager{locks: quota.NewPool(maxLocksInAll)} }

type lease struct {
	id      uint64
	holders map[*Holder]bool
	numbers uint64
	// age is how long the node has been running with the lease, and renewedAt its age when the last renewal
	// that succeeded was sent.
	age, renewedAt atomic.Int64
	// ctx ends when the lease does.
	ctx context.Context
	end context.CancelFunc
}

// NewHolder returns a holder with no locks. lost is called, on any goroutine, if it loses those that it gets.
func (m *Manager) NewHolder(db txn.Database, role string, process uint32, lost func()) *Holder {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.current == nil {
		t := &lease{id: rand.Uint64(), holders: map[*Holder]bool{}}
		t.ctx, t.end = context.WithCancel(context.Background())
		m.current = t
		go m.keep(db, t)
	}
	t := m.current
	t.numbers += 2
	h := &Holder{
		manager: m, db: db, role: role, lease: t, lost: lost, locks: map[Lock]standing{},
		commits: Token{holderID{t.id, t.numbers, process}, 1}, requests: Token{holderID{t.id, t.numbers + 1, process}, 1},
	}
	t.holders[h] = true
	return h
}

// keep renews a lease until it ends.
func (m *Manager) keep(db txn.Database, t *lease) {
	go m.expire(t)
	ticker := time.NewTicker(renewEvery)
	defer ticker.Stop()
	for idle := 0; ; {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
		}
		q := &request{action: renew, holder: holderID{lease: t.id}, token: leaseToken(t.id)}
		if idle = m.countIdle(t, idle); idle == idleRenewals {
			q.action = retire
			_, _, _ = q.send(t.ctx, db) // At worst a row is left behind.
			t.end()
			return
		}
		began := t.age.Load()
		switch result, _, err := q.send(t.ctx, db); {
		case err != nil:
		case result == revoked:
			m.lose(t)
		default:
			t.renewedAt.Store(began)
		}
	}
}

// expire gives up a lease that cannot be renewed, so that its holders hear of that before others take their locks.
//
// It counts ticks, and so only the time in which the node runs. A node that has been frozen can no longer warn
// anybody, and its lease is probably still good. Its next renewal will tell.
func (m *Manager) expire(t *lease) {
	step := renewEvery / 10
	ticker := time.NewTicker(step)
	defer ticker.Stop()
	for time.Duration(t.age.Add(int64(step))-t.renewedAt.Load()) <= giveUpAfter {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
		}
	}
	m.lose(t)
}

// countIdle counts the renewals without a holder. At idleRenewals it sees to it that none comes.
func (m *Manager) countIdle(t *lease, idle int) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(t.holders) > 0 {
		return 0
	}
	if idle++; idle == idleRenewals && m.current == t {
		m.current = nil
	}
	return idle
}

// lose ends a lease that has been revoked, or soon may be.
func (m *Manager) lose(t *lease) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.current == t {
		m.current = nil
	}
	t.end()
	for h := range t.holders {
		if h.state == holding {
			h.state = dispossessed
			h.lost()
		}
	}
}
