package txn

import (
	"slices"
	"sync"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/quota"
)

// bulkQueue has the sessions that wait for their share of bulkInFlight, in the order in which they came. Without an
// order, one of several loaders would lose every time. It is safe for concurrent use.
type bulkQueue struct {
	mu      sync.Mutex
	waiting []bulkWaiter
}

type bulkWaiter struct {
	session uint64
	role    string
}

func (q *bulkQueue) join(w bulkWaiter) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, w)
}

func (q *bulkQueue) leave(w bulkWaiter) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = slices.DeleteFunc(q.waiting, func(other bulkWaiter) bool { return other == w })
}

// ahead counts those of the same role that came earlier. The pool has its own way of sharing among roles.
func (q *bulkQueue) ahead(w bulkWaiter) (count int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, other := range q.waiting[:slices.Index(q.waiting, w)] {
		if other.role == w.role {
			count++
		}
	}
	return count
}

// queueForBulk takes weight from the node's pool. To move up in the queue is progress, so the time before that
// does not count against the statement.
func (s *session) queueForBulk(weight int) error {
	queue, self := &s.g.bulkQueue, bulkWaiter{s.id, s.opts.Role}
	queue.join(self)
	defer queue.leave(self)
	waited, giveUpAt := s.waited, s.g.env.Now()+maxBulkWait
	for place := queue.ahead(self); place > 0 || s.g.bulk.Take(self.role, weight) != quota.Granted; {
		if s.waited > waitTimeout/2 || s.g.env.Now() > giveUpAt {
			return pgerr.New(pgerr.Overloaded, "node %s already has its limit of large commits under way; try again after a pause", s.g.board.Self.Node)
		}
		if err := s.sleep(sweepEvery); err != nil {
			return err
		}
		if now := queue.ahead(self); now < place {
			place, s.waited = now, waited
		}
	}
	return nil
}
