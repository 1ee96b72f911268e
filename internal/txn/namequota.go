package txn

import (
	"maps"
	"sync"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/quota"
)

// A name stays on a disk at every site for a day, and it takes no privilege to leave one: tidewater.outcome
// does whenever it says false, and so does a named transaction that writes no table. So each role has
// an allowance of such bare names at each node.
var (
	// The burst has room for all the requests that a lost node can leave in doubt, several times over.
	nameAllowance = quota.Rate{Burst: 32 << 20, PerSecond: 8 << 10}
	// namePace spreads a burst out, so that it keeps no adjudicator from other work.
	namePace = quota.Rate{Burst: 2 * namesAtOnce, PerSecond: 8 * namesAtOnce}
)

const (
	// nameOverhead is about what a name takes in a store beside its own bytes.
	nameOverhead = 64
	// namesAtOnce bounds the cost of the names that one transaction forbids.
	namesAtOnce = 256 << 10
	// A named transaction that writes a table earns nameReward bare names. An application that names all its
	// requests, of which some decline or only read, then never runs short, however busy it is.
	nameReward = 8
	// maxIdleRoles is when roles that owe nothing are forgotten.
	maxIdleRoles = 1024
)

func nameCost(name string) int { return len(name) + nameOverhead }

// nameQuotas is safe for concurrent use.
type nameQuotas struct {
	mu    sync.Mutex
	roles map[string]nameQuota
}

type nameQuota struct{ allowance, pace quota.Bucket }

// spend returns how long the role must wait before it writes bare names of that cost, or false if it may not.
func (n *nameQuotas) spend(role string, cost int, now, longest time.Duration) (wait time.Duration, ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	q := n.roles[role]
	if wait = q.pace.Wait(namePace, cost, now); wait > longest || q.allowance.Wait(nameAllowance, cost, now) > 0 {
		return 0, false
	}
	q.allowance.Take(nameAllowance, cost, now)
	q.pace.Take(namePace, cost, now)
	if len(n.roles) >= maxIdleRoles {
		maps.DeleteFunc(n.roles, func(_ string, q nameQuota) bool { return q.allowance.Full(now) })
	}
	n.roles[role] = q
	return wait, true
}

// hasRoom reports whether the role could write bare names of that cost at once.
func (n *nameQuotas) hasRoom(role string, cost int, now time.Duration) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	q := n.roles[role]
	return q.pace.Wait(namePace, cost, now) <= 0 && q.allowance.Wait(nameAllowance, cost, now) <= 0
}

func (n *nameQuotas) earn(role string, cost int, now time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if q, owes := n.roles[role]; owes {
		q.allowance.Add(nameAllowance, nameReward*cost, now)
		n.roles[role] = q
	}
}

// payForName accounts for the name of a transaction that is about to be submitted.
func (s *session) payForName() error {
	switch {
	case s.opts.Name == "" || s.writes == 0:
		return nil
	case s.writesTables():
		s.g.names.earn(s.opts.Role, nameCost(s.opts.Name), s.g.env.Now())
		return nil
	}
	return s.payForBareNames(nameCost(s.opts.Name))
}

func (s *session) payForBareNames(cost int) error {
	wait, ok := s.g.names.spend(s.opts.Role, cost, s.g.env.Now(), max(waitTimeout/2-s.waited, 0))
	switch {
	case !ok:
		return errTooManyNames(s.opts.Role)
	case wait > 0:
		return s.sleepForRoom(wait)
	}
	return nil
}

func errTooManyNames(role string) error {
	return pgerr.New(pgerr.Overloaded, "role %q is over this node's limit on names that come with no write to a table, such as those for which "+
		"tidewater.outcome says false: %d MiB, and then %d KiB a second; try again after a pause, or at another node",
		role, nameAllowance.Burst>>20, nameAllowance.PerSecond>>10)
}
