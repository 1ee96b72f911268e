package exec

import (
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/notify"
)

// Lifetime says until when a lock is held.
type Lifetime uint8

// The lifetimes.
const (
	ForSession Lifetime = iota
	ForTransaction
)

// Lock takes an advisory lock or a table's. If it is not to wait, it reports whether it did.
func (r *Run) Lock(c advisory.Claim, lifetime Lifetime, wait bool) bool {
	c.Database = r.Env.Scope().Database
	ok := fail.Must(r.Env.Lock(c, lifetime, wait))
	if ok && lifetime == ForTransaction {
		p := r.Pending()
		p.Locks = &List[advisory.Claim]{c, p.Locks}
		r.SetPending(p, 0)
	}
	return ok
}

// Notify sends a notification, if the transaction commits.
func (r *Run) Notify(channel, payload string) {
	n := notify.Notification{Channel: notify.Channel{Database: r.Env.Scope().Database, Name: channel}, Sender: r.Env.ProcessID(), Payload: payload}
	fail.If(n.Check())
	r.Spend(writeWork + len(payload))
	r.Check(n.Send(r.Tx, r.Env.TransactionTime()))
}
