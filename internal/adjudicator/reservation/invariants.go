package reservation

import (
	"fmt"
	"slices"

	"tidewater/internal/adjudicator/lock"
)

// Check returns an error if an invariant does not hold. It is slow, and for tests and the simulator, which
// call it when Next has nothing more. commits are all that have been Blocked and are not Done.
func (q *Queue) Check(commits []*Request) error {
	all := slices.Clone(commits)
	for _, c := range q.clients {
		all = append(all, c.requests...)
	}
	var counts [len(q.counts)]int
	entries := 0
	for _, r := range all {
		if err := q.check(r); err != nil {
			return fmt.Errorf("a request of %v that is %v %w", r.Client, r.state, err)
		}
		counts[r.state]++
		entries += len(r.entries)
	}
	if indexed := q.Locks() + q.commits.Len(); indexed != entries || !slices.Equal(counts[Queued:], q.counts[Queued:]) {
		return fmt.Errorf("the queue counts %d locks and %v requests, and its clients have %d and %v", indexed, q.counts[Queued:], entries, counts[Queued:])
	}
	return nil
}

func (q *Queue) check(r *Request) error {
	waits := r.state == Queued || r.state == Draining || r.state == Blocked || r.state == Aside && r.due == 0
	switch on := r.parkedOn; {
	case r.woken:
		return nil
	case waits != (on != nil):
		return fmt.Errorf("is parked on %v", on)
	case r.state == Resting && !r.timed, (r.state == Granted || r.state == Aside) && r.due != 0 && !r.timed:
		return fmt.Errorf("has no timer")
	case r.state == Granted:
		return q.checkGranted(r)
	case on == nil:
		return nil
	case r.place >= len(on.waiters) || on.waiters[r.place] != r:
		return fmt.Errorf("will not be woken")
	case r.state == Blocked && on.state != Granted:
		return fmt.Errorf("waits for one that is %v", on.state)
	case r.state != Blocked && !excludes(r.Locks, on.entries):
		return fmt.Errorf("waits for one that is %v, and not in its way", on.state)
	}
	return nil
}

// checkGranted: no two explicit locks that exclude each other are in force at once, nor any two requests that came through the line.
func (q *Queue) checkGranted(r *Request) error {
	for i := 0; i < len(r.Locks) && r.isLock() && r.origin != copied && r.origin != seized; i++ {
		if q.Held(r.Client, &r.Locks[i]) {
			return fmt.Errorf("has a row that another client has locked")
		}
	}
	for i := 0; i < len(r.Locks) && r.origin == fromLine && !r.longHeld; i++ {
		rival := q.reserved.Find(&r.Locks[i], lock.Last, func(e *lock.Entry[*Request]) bool {
			return e.Owner.state == Granted && e.Owner.origin == fromLine && !e.Owner.longHeld && e.Owner.Client != r.Client
		})
		if rival != nil {
			return fmt.Errorf("overlaps one of %v", rival.Owner.Client)
		}
	}
	return nil
}

func excludes(locks []lock.Lock, entries []lock.Entry[*Request]) bool {
	for i := range entries {
		if slices.ContainsFunc(locks, func(l lock.Lock) bool { return l.Excludes(entries[i].Lock) }) {
			return true
		}
	}
	return false
}
