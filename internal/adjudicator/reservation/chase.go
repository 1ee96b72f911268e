package reservation

import (
	"slices"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/keys"
)

// A commit that has waited for the head of a queue is run again, and then wants the next row. If that run takes a round trip,
// another client has locked the row by then, and so on for ever. So a commit that has missed in this way keeps new locks off
// the whole table, but only while it is Passing, when it waits for no client.

// noteMiss comes before a commit is blocked again, with new locks.
func (r *Request) noteMiss(locks []lock.Lock, o Obstacle) {
	if len(r.delays) == 0 || o.Key.Table() < keys.FirstUserTable {
		return
	}
	awaited := lock.Lock{Mode: lock.Exclusive, Key: r.delays[len(r.delays)-1].Key}
	if !slices.ContainsFunc(locks, func(l lock.Lock) bool { return l.Excludes(&awaited) }) {
		r.chases = &conflict.Predicate{Span: keys.Span{Table: o.Key.Table()}}
	}
}

// pass ends a commit's wait.
func (q *Queue) pass(r *Request) {
	if r.chases == nil {
		q.become(r, Passing)
		return
	}
	r.Locks = append(slices.Clip(r.Locks), lock.Lock{Span: r.chases})
	q.move(r, Passing)
}

// isChase reports whether a commit's entry stands for no write, but for a table in which it has missed.
func isChase(e *lock.Entry[*Request]) bool {
	return e.Lock.Key == nil && e.Lock.Span == e.Owner.chases
}
