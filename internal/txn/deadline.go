package txn

import "time"

// stopwatch gives a statement its one deadline, which all of its attempts, reads and commits share.
//
// The time runs from when the statement arrived, whatever it is spent on, so no sum of short waits can pass the
// deadline. Only a long statement is treated otherwise. It is making progress, and is charged for its waits alone.
type stopwatch struct {
	arrived time.Duration
	// waited is the time in which it has made no progress. excused is what it was allowed to wait for rows beyond that.
	waited, excused time.Duration
}

// worked returns the time that it is charged for beside its waits.
func (w *stopwatch) worked(now time.Duration) time.Duration {
	if work := now - w.arrived - w.waited - w.excused; work < longStatement {
		return work
	}
	return 0
}

// Uptime implements Database.
func (g *Gateway) Uptime() time.Duration { return g.env.Now() }

// startWatch times a statement that arrived then, or now if that is 0. It goes on if it has been timing the same one.
func (s *session) startWatch(arrived time.Duration) {
	if arrived == 0 {
		s.stopwatch = stopwatch{arrived: s.g.env.Now()}
	} else if arrived != s.arrived {
		s.stopwatch = stopwatch{arrived: arrived}
	}
}

// used returns how much of waitTimeout the statement has used up.
func (s *session) used() time.Duration { return s.waited + s.worked(s.g.env.Now()) }

// deadline returns when the statement's next read or commit is given up. Only waits can leave that less than leastStep: one
// whose time runs out while it works would otherwise be refused by a cluster that is well, or left in doubt of its commit.
func (s *session) deadline() time.Duration {
	return s.g.env.Now() + max(waitTimeout-s.used(), min(leastStep, waitTimeout-s.waited))
}
