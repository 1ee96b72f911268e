package governor

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/pgerr"
)

// maxSlotWait is within the 10 s in which every request is answered. It is a variable so that tests can shorten it.
var maxSlotWait = 8 * time.Second

var waitsForEver atomic.Bool

// WaitForEver lifts that limit for the process. It is for the simulator, whose answers must not depend on how busy its machine is.
func WaitForEver() { waitsForEver.Store(true) }

// Caller is whom some work is for. The zero value is the node itself.
type Caller struct {
	Role string
	// Cancelled, if not nil, ends a wait for a slot.
	Cancelled <-chan struct{}
}

// Pool is a semaphore that roles take turns at. A role's waiters are served by rank, lowest first, and
// within a rank as they came.
//
// It does not rest on any estimate of work. A holder that overstays its lease loses its slot to other roles, and
// goes on counting against its own. So work that cannot be stopped keeps only its own role waiting.
type Pool struct {
	// purpose ends the sentence "its turn to".
	purpose string
	// One role may have share of the size slots. A lease of 0 lasts for ever.
	size, share int
	lease       time.Duration

	mu sync.Mutex
	// leased has the slots that count against size. Invariant: while there are fewer, no role under its share waits.
	leased []*Slot
	roles  map[string]*poolRole
	// turns has the roles that have waiters, with the next to be served first.
	turns []*poolRole
}

type poolRole struct {
	name    string
	holding int
	waiting []*Slot
}

// Slot is a place in a Pool, or a request for one.
type Slot struct {
	pool    *Pool
	role    *poolRole
	rank    time.Duration
	renewed time.Time
	granted chan struct{}
}

// NewPool returns a pool whose slots are all free.
func NewPool(purpose string, size, share int, lease time.Duration) *Pool {
	return &Pool{purpose: purpose, size: size, share: share, lease: lease, roles: map[string]*poolRole{}}
}

// Take waits for a slot. Its error is 57014 if the caller is cancelled, or else 53000.
func (p *Pool) Take(c Caller, rank time.Duration) (*Slot, error) {
	s := p.request(c.Role, rank)
	select {
	case <-s.granted:
		return s, nil
	default:
	}
	// Nothing else notices that a lease has run out.
	const looks = 32
	look := time.NewTicker(maxSlotWait / looks)
	defer look.Stop()
	for i := 0; i < looks || waitsForEver.Load(); i++ {
		select {
		case <-s.granted:
			return s, nil
		case <-c.Cancelled:
			return s.withdraw(errCancelled)
		case <-look.C:
			p.mu.Lock()
			p.grant()
			p.mu.Unlock()
		}
	}
	return s.withdraw(pgerr.New(pgerr.Overloaded, "the statement has waited %v for its turn to %s, behind others of role %q; "+
		"retry after a pause, or at another node", maxSlotWait, p.purpose, c.Role))
}

var errCancelled = pgerr.New(pgerr.QueryCanceled, "canceling statement due to user request")

func (p *Pool) request(role string, rank time.Duration) *Slot {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := p.roles[role]
	if r == nil {
		r = &poolRole{name: role}
		p.roles[role] = r
	}
	if len(r.waiting) == 0 {
		p.turns = append(p.turns, r)
	}
	s := &Slot{pool: p, role: r, rank: rank, granted: make(chan struct{})}
	place := sort.Search(len(r.waiting), func(i int) bool { return r.waiting[i].rank > rank })
	r.waiting = slices.Insert(r.waiting, place, s)
	p.grant()
	return s
}

// grant ends the leases that have run out, and gives away the slots that are free.
func (p *Pool) grant() {
	now := time.Now()
	if p.lease > 0 && len(p.leased) == p.size {
		p.leased = slices.DeleteFunc(p.leased, func(s *Slot) bool { return now.Sub(s.renewed) > p.lease })
	}
	for len(p.leased) < p.size {
		i := slices.IndexFunc(p.turns, p.isUnderShare)
		if i < 0 {
			return
		}
		r := p.turns[i]
		s := r.waiting[0]
		p.turns, r.waiting = slices.Delete(p.turns, i, i+1), slices.Delete(r.waiting, 0, 1)
		if len(r.waiting) > 0 {
			p.turns = append(p.turns, r)
		}
		r.holding++
		p.leased, s.renewed = append(p.leased, s), now
		close(s.granted)
	}
}

// Waiting returns how many of a role's requests wait.
func (p *Pool) Waiting(role string) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if r := p.roles[role]; r != nil {
		return len(r.waiting)
	}
	return 0
}

func (p *Pool) isUnderShare(r *poolRole) bool { return r.holding < p.share }

// withdraw gives up a request with an error, unless it has just been granted.
func (s *Slot) withdraw(err error) (*Slot, error) {
	p, r := s.pool, s.role
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.Contains(r.waiting, s) {
		return s, nil
	}
	if r.waiting = without(r.waiting, s); len(r.waiting) == 0 {
		p.turns = without(p.turns, r)
	}
	p.forgetIfIdle(r)
	return nil, err
}

// Give ends the use of a slot.
func (s *Slot) Give() {
	p := s.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	s.role.holding--
	p.leased = without(p.leased, s)
	p.forgetIfIdle(s.role)
	p.grant()
}

func (p *Pool) forgetIfIdle(r *poolRole) {
	if r.holding == 0 && len(r.waiting) == 0 {
		delete(p.roles, r.name)
	}
}

// renew extends the lease, unless it has been lost or anyone waits who would go before a newcomer of this rank.
func (s *Slot) renew(rank time.Duration) bool {
	p := s.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	goesFirst := func(r *poolRole) bool {
		if r == s.role {
			return r.waiting[0].rank <= rank
		}
		return p.isUnderShare(r)
	}
	if !slices.Contains(p.leased, s) || slices.ContainsFunc(p.turns, goesFirst) {
		return false
	}
	s.renewed = time.Now()
	return true
}

func without[T comparable](list []T, gone T) []T {
	return slices.DeleteFunc(list, func(v T) bool { return v == gone })
}
