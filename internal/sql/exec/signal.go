package exec

import (
	"slices"

	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/catalog"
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
	if c.Space != advisory.Origin {
		c.Database = r.Env.Scope().Database
	}
	ok := fail.Must(r.Env.Lock(c, lifetime, wait))
	if ok && lifetime == ForTransaction {
		p := r.Pending()
		p.Locks = &List[advisory.Claim]{c, p.Locks}
		r.SetPending(p, 0)
	}
	return ok
}

// Passage is the barrier that a transaction found at its first write to a table.
type Passage struct {
	Table   advisory.Name
	Barrier advisory.Barrier
}

// AdmitWriter comes before a statement computes anything that it will write to a table. It heeds LOCK TABLE.
func (r *Run) AdmitWriter(t *catalog.Table) {
	if slices.Contains(r.admitted, t.OID) || t.Temporary() {
		return
	}
	fail.If(r.Env.AdmitWriter(advisory.Name{Database: t.Database, Space: advisory.Relation, ID: int64(t.OID)}))
	if r.repeats && r.Scout != nil && !r.Scout.Missed() {
		r.admitted = append(r.admitted, t.OID)
	}
}

// Writing returns the rows of a statement that writes to a table.
func Writing(t *Table, rows Source) Source {
	return func(next Step) Step {
		run := rows(next)
		return func(f *Frame) bool {
			f.AdmitWriter(t.Table)
			return run(f)
		}
	}
}

// Notify sends a notification, if the transaction commits.
func (r *Run) Notify(channel, payload string) {
	r.RefuseInReadOnly("NOTIFY")
	n := notify.Notification{Channel: notify.Channel{Database: r.Env.Scope().Database, Name: channel}, Sender: r.Env.ProcessID(), Payload: payload}
	fail.If(n.Check())
	r.Spend(writeWork + len(payload))
	r.Check(n.Send(r.Tx, r.Env.TransactionTime()))
}
