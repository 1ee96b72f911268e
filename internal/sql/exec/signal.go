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
func (r *Run) Lock(c advisory.Lock, lifetime Lifetime, wait bool) bool {
	c.Database = r.Env.Scope().Database
	ok := fail.Must(r.Env.Lock(c, lifetime, wait))
	if ok && lifetime == ForTransaction {
		p := r.Pending()
		p.Locks = &List[advisory.Lock]{c, p.Locks}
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

// Configured is a call of set_config by a statement that may be run again.
type Configured struct {
	Name, Value string
	// Follows is the number of the connection's last SET of that name. One with a higher number overrides the call.
	Follows uint64
	Local   bool
}

// Configure notes a call of set_config, and forgets any that it overrides.
func (r *Run) Configure(call Configured) {
	r.RefuseInRebuild("change a setting")
	p := r.Pending()
	earlier, added := p.Settings.Reversed(), len(call.Name)+len(call.Value)
	p.Settings = nil
	for _, old := range earlier {
		if r.Tick(); old.Name != call.Name || call.Local && !old.Local {
			p.Settings = &List[Configured]{old, p.Settings}
		}
	}
	p.Settings = &List[Configured]{call, p.Settings}
	r.SetPending(p, added)
}
