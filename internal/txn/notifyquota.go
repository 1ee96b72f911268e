package txn

import (
	"maps"
	"sync"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/quota"
)

// It takes no privilege to notify, and a notification costs every site what a row does. So those of a
// transaction that writes no table are paced for each role at each node, and cannot make a large commit.
var notificationPace = quota.Rate{Burst: notificationsAtOnce, PerSecond: notificationsAtOnce}

const (
	// notificationsAtOnce bounds the cost of one such transaction's notifications.
	notificationsAtOnce = 2 << 20
	// notificationOverhead stands for the work that a key takes, whatever its length.
	notificationOverhead = 64
)

// notificationQuotas is safe for concurrent use.
type notificationQuotas struct {
	mu    sync.Mutex
	roles map[string]quota.Bucket
}

// spend returns how long the role must wait before it sends notifications of that cost, or false if that is too long.
func (n *notificationQuotas) spend(role string, cost int, now, longest time.Duration) (wait time.Duration, ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	pace := n.roles[role]
	if wait = pace.Wait(notificationPace, cost, now); wait > longest {
		return 0, false
	}
	pace.Take(notificationPace, cost, now)
	if len(n.roles) >= maxIdleRoles {
		maps.DeleteFunc(n.roles, func(_ string, b quota.Bucket) bool { return b.Full(now) })
	}
	n.roles[role] = pace
	return wait, true
}

// bareNotifications returns the cost of the attempt's notifications, or 0 if it writes a table.
func (a *attempt) bareNotifications() (cost int) {
	for i := range a.rows {
		switch r := &a.rows[i]; {
		case r.op == 0:
		case r.Key.Table() >= keys.FirstUserTable:
			return 0
		case r.Key.Table() == keys.NotificationTable:
			cost += len(r.Key) + notificationOverhead
		}
	}
	return cost
}

// payForNotifications accounts for those of a transaction that is about to be submitted.
func (s *session) payForNotifications() error {
	cost := s.bareNotifications()
	switch {
	case cost == 0:
		return nil
	case cost > notificationsAtOnce:
		return pgerr.New(pgerr.LimitExceeded, "a transaction that writes no table may send %d MiB of notifications, or about 20,000 short ones; split it into several",
			notificationsAtOnce>>20)
	}
	wait, ok := s.g.notifications.spend(s.opts.Role, cost, s.g.env.Now(), max(waitTimeout/2-s.waited, 0))
	switch {
	case !ok:
		return pgerr.New(pgerr.Overloaded, "role %q is over this node's limit on notifications that come with no write to a table, which is %d MiB a second; "+
			"try again after a pause, or at another node", s.opts.Role, notificationPace.PerSecond>>20)
	case wait > 0:
		return s.sleepForRoom(wait)
	}
	return nil
}
