package advisory

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/quota"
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
	// numbers is the highest that a holder's ID has had, and former has the holders that are closed. Their IDs are used
	// again, so that the rows of fences are bounded by the holders at one time.
	numbers uint64
	former  []*Holder
	// age is how long the node has been running with the lease, and renewedAt its age when the last renewal
	// that succeeded was sent.
	age, renewedAt atomic.Int64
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
	h := &Holder{manager: m, db: db, role: role, lease: t, lost: lost, claims: map[Claim]standing{}}
	if i := slices.IndexFunc(t.former, (*Holder).hasReleased); i >= 0 {
		h.commits, h.requests, h.doubted = t.former[i].commits, t.former[i].requests, t.former[i].doubted
		h.answeredAt, h.inheritedAt = t.former[i].answeredAt, t.former[i].answeredAt
		t.former = slices.Delete(t.former, i, i+1)
	} else {
		t.numbers += 2
		h.commits, h.requests = Fence{holderID{t.id, t.numbers - 1}, 1}, Fence{holderID{t.id, t.numbers}, 1}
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
		q := &request{action: renew, holder: holderID{lease: t.id}, fence: leaseFence(t.id)}
		if idle = m.countIdle(t, idle); idle == idleRenewals {
			m.retire(db, t)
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

// retire ends a lease that has no holders, and can get none.
func (m *Manager) retire(db txn.Database, t *lease) {
	q := &request{action: retire, holder: holderID{t.id, t.numbers}, fence: leaseFence(t.id)}
	_, _, _ = q.send(t.ctx, db) // At worst its rows are left behind.
	t.end()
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
