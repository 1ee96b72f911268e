// Package quota shares what a node has among SQL's roles, so that no role can take all of anything.
package quota

import "sync"

// greed is how many times what is free a role may hold. One role alone can so have 15/16 of a pool.
const greed = 15

// Pool is a fixed amount of something, such as memory or connections. It is safe for concurrent use.
//
// Most databases have one busy role, so fixed shares would waste most of the pool. Instead a role's
// share shrinks with what is free, as a port's does in a switch's buffer. Whatever some roles do, a
// little is left, and it is kept for those that hold little.
type Pool struct {
	limit int

	mu   sync.Mutex
	used int
	// held has no zeros, since a node without passwords takes any name for a role.
	held map[string]int
}

// Verdict is a Pool's answer.
type Verdict uint8

const (
	// Granted means that the amount now counts as the role's.
	Granted Verdict = iota
	// OverShare means that what is left is kept for other roles.
	OverShare
	// Exhausted means that not enough is left for anyone.
	Exhausted
)

// NewPool returns a pool of which nothing is taken.
func NewPool(limit int) *Pool { return &Pool{limit: limit, held: map[string]int{}} }

// Limit returns the pool's size.
func (p *Pool) Limit() int { return p.limit }

// Used returns how much all roles hold.
func (p *Pool) Used() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.used
}

// Take asks for a positive amount.
func (p *Pool) Take(role string, amount int) Verdict {
	p.mu.Lock()
	defer p.mu.Unlock()
	free := p.limit - p.used
	if amount > free {
		return Exhausted
	}
	// It is judged as if it asked for its last unit, or one large request could take all that is left.
	if rest := amount - 1; p.held[role]+rest >= greed*(free-rest) {
		return OverShare
	}
	p.used += amount
	p.held[role] += amount
	return Granted
}

// Return gives back what the role has taken.
func (p *Pool) Return(role string, amount int) {
	if amount == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.used -= amount
	if p.held[role] -= amount; p.held[role] == 0 {
		delete(p.held, role)
	}
}
