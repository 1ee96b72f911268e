package reservation

import (
	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/keys"
)

// InForce visits the locks in a table that a client's commit would have to wait for, if it wrote their rows.
func (q *Queue) InForce(by Client, table keys.Table, visit func(*lock.Lock)) {
	all := lock.Lock{Mode: lock.Exclusive, Span: &conflict.Predicate{Span: keys.Span{Table: table}}}
	q.reserved.Find(&all, lock.Last, func(e *lock.Entry[*Request]) bool {
		if e.Owner.state == Granted && e.Owner.Client != by && !e.Owner.YieldsToCommits {
			visit(e.Lock)
		}
		return false
	})
}
