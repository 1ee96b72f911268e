package advisory

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"tidewater/internal/quota"
	"tidewater/internal/txn"
)

// These are variables so that tests can shorten them.
var (
	renewEvery = time.Second
	// A node gives up a lease that it has failed to renew for giveUpAfter, which outlasts a fail-over. Others
	// wait somewhat longer, so that its clients are told before their locks are taken, unless it is frozen.
	giveUpAfter, revokeAfter = 10 * time.Second, 12 * time.Second
)

const (
	// A lease is retired when it has had no holder at idleRenewals renewals in a row.
	idleRenewals = 10
	// maxClaims bounds the locks of a connection, and maxClaimsInAll those of a node.
	maxClaims, maxClaimsInAll = 4096, 1 << 18
)

// Manager has a node's lease. It is safe for concurrent use.
type Manager struct {
	// claims shares maxClaimsInAll among roles.
	claims *quota.Pool

	// mu guards all of the manager, its leases and their holders.
	mu      sync.Mutex
	current *lease

	waiters map[Name][]*waiter
	// watching says that the goroutine that serves the waiters is running.
	watching bool
}

// NewManager returns a manager without a lease, which costs nothing.
func NewManager() *Manager { return &Manager{claims: quota.NewPool(maxClaimsInAll)} }

type lease struct {
	id      uint64
	holders map[*Holder]bool
	numbers uint64
	// ctx ends when the lease does.
	ctx context.Context
	end context.CancelFunc
}

// NewHolder returns a holder with no locks. lost is called, on any goroutine, if it loses those that it gets.
func (m *Manager) NewHolder(db txn.Database, role string, lost func()) *Holder {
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
		manager: m, db: db, role: role, lease: t, lost: lost, claims: map[Claim]standing{},
		commits: Fence{holderID{t.id, t.numbers}, 1}, requests: Fence{holderID{t.id, t.numbers + 1}, 1},
	}
	t.holders[h] = true
	return h
}

// keep renews a lease until it ends.
func (m *Manager) keep(db txn.Database, t *lease) {
	expiry := time.AfterFunc(giveUpAfter, func() { m.lose(t) })
	defer expiry.Stop()
	ticker := time.NewTicker(renewEvery)
	defer ticker.Stop()
	for idle := 0; ; {
		select {
		case <-t.ctx.Done():
			return
		case <-ticker.C:
		}
		q := &request{action: renew, holder: holderID{lease: t.id}, fence: leaseFence(t.id)}
		if idle = m.countIdle(t, idle); idle == idleRenewals {
			q.action = retire
			_, _, _ = q.send(t.ctx, db) // At worst a row is left behind.
			t.end()
			return
		}
		began := time.Now()
		switch result, _, err := q.send(t.ctx, db); {
		case err != nil:
		case result == revoked:
			m.lose(t)
		default:
			expiry.Reset(giveUpAfter - time.Since(began))
		}
	}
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
