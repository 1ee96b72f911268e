package txn

import (
	"cmp"
	"context"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/storage/store"
)

// A statement has one deadline, which all of its transactions, reads and commits share. The time runs from when it
// began, whatever it is spent on, so no sum of short waits can pass the deadline. Only a long statement is treated
// otherwise. It is making progress, and is charged for its waits alone.

const (
	// waitTimeout is the time from a statement's beginning to its deadline. The contract says 10 s.
	waitTimeout = 9 * time.Second
	// A read that took less than ordinaryWait was progress.
	ordinaryWait = time.Second
	// A statement that has made progress for longStatement is a long one.
	longStatement = waitTimeout / 2
	// Waits in other Sessions, as for a sequence's values, are mostly for other clients. They make it one only when they leave it little time.
	longWithBriefWaits = waitTimeout - 3*ordinaryWait/2
	// leastStep is ample for a read or a commit in health. Two of them fit between the deadline and the contract's limit.
	leastStep = 400 * time.Millisecond
	// afterLockWait is the least that a wait in line leaves for all later reads and the commit, as far as the contract's limit allows.
	// Only a longer lock_timeout moves the deadline.
	afterLockWait = 900 * time.Millisecond
	// A statement with an exception handler stops waiting for rows handlerTime early. It may then go without progress for overtimeLimit.
	handlerTime, overtimeLimit = leastStep + overtimeLimit, 2 * leastStep
)

// startWatch begins a statement's time.
func (s *session) startWatch() {
	s.locks.timeIsUpAt = 0
	s.restartWatch()
}

// restartWatch gives a statement that is under way its time anew, but for overtime.
func (s *session) restartWatch() {
	s.arrived, s.waited, s.briefWaits, s.locks.waited = s.g.env.Now(), 0, 0, 0
}

// outliveTimeout follows a wait for rows that has timed out, which a handler may catch. A lock_timeout holds for each wait, as
// in PostgreSQL. Without one it is the request's time that is up: the statement waits for no other client from now on.
func (s *session) outliveTimeout() {
	if s.opts.LockTimeout == 0 && !s.inOvertime() {
		s.locks.timeIsUpAt = s.g.env.Now() + s.timeInLine(s.lockLimit())
	}
	s.restartWatch()
}

func (s *session) inOvertime() bool { return s.locks.timeIsUpAt != 0 }

// keptForHandler returns how much of its request's time a statement that may catch a timeout does not spend on waiting.
func (s *session) keptForHandler() time.Duration {
	if s.opts.LockTimeout > 0 {
		return 0
	}
	return handlerTime
}

// WaitOut implements Open.
func (s *session) WaitOut() {
	if left := s.locks.timeIsUpAt - s.g.env.Now(); s.inOvertime() && left > 0 {
		_ = s.sleep(left) // A statement that is cancelled now has failed already.
	}
}

// watchWait is for a statement that gets its rows one by one. It returns what to call when it has got one, which was progress if the wait was short.
func (s *session) watchWait() (forgetIfShort func()) {
	waited, inLine := s.waited, s.locks.waited
	return func() {
		if s.Waited()-waited-inLine <= ordinaryWait || s.opts.LockTimeout > 0 {
			s.waited, s.locks.waited, s.locks.waitedBefore = waited, inLine, min(s.locks.waitedBefore, waited)
		}
	}
}

// wasProgress reports whether the time that a call took was spent on reading. Wide rows are allowed longer, since they
// may come from another site. A call that is not done is still the core's.
func wasProgress(call any, done bool, took time.Duration) bool {
	switch c := call.(type) {
	case *readCall:
		if done && c.Parts != nil {
			took -= longestRound
		}
		return took <= ordinaryWait || done && took <= ordinaryWait+time.Duration(c.Received())*time.Second/store.LeastRate
	case *scansCall:
		return took <= ordinaryWait || done && took <= ordinaryWait+c.allowance()
	case *historyCall:
		return took <= ordinaryWait
	}
	return false
}

// NoteWait implements Session.
func (s *session) NoteWait(took time.Duration) {
	if took > ordinaryWait {
		s.waited += took
	} else {
		s.briefWaits += took
	}
}

// UntilDeadline implements Session.
func (s *session) UntilDeadline(ctx context.Context) (_ context.Context, stop func()) {
	g := s.g
	left := max(s.deadline()-g.env.Now(), 0)
	if s.Waited() == 0 {
		left += leastStep / 4 // The other Session's deadline is about the same, and its error tells more.
	}
	ctx, cancel := context.WithCancelCause(ctx)
	timer := g.Env().AfterFunc(left, func() { cancel(cmp.Or(g.Stalled(), g.gaveUp())) })
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// NoteLockWait implements Session.
func (s *session) NoteLockWait(took time.Duration) {
	if took > leastStep { // A lock that was free is progress.
		s.locks.waited, s.locks.waitedBefore = s.locks.waited+took, s.waited
	}
}

// Waited implements Session.
func (s *session) Waited() time.Duration { return s.waited + s.locks.waited }

// worked returns the time that the statement is charged for beside its waits.
func (s *session) worked() time.Duration {
	work := s.g.env.Now() - s.arrived - s.waited - s.locks.waited
	if work-s.briefWaits < longStatement && work < longWithBriefWaits {
		return max(work, 0)
	}
	return 0
}

// used returns how much of its time the statement has used up.
func (s *session) used() time.Duration { return s.waited + s.worked() }

// deadline returns when the statement's next read or commit is given up. Only waits can leave that less than leastStep: one
// whose time runs out while it works would otherwise be refused by a cluster that is well, or left in doubt of its commit.
func (s *session) deadline() time.Duration {
	left := max(waitTimeout-s.used(), min(leastStep, waitTimeout-s.waited))
	if inLine := s.locks.waited - max(s.opts.LockTimeout-defaultLockTimeout, 0); inLine > 0 {
		since := s.waited - s.locks.waitedBefore
		grace := min(afterLockWait-since, max(left-inLine+answerLimit-waitTimeout, leastStep/2-since))
		if s.opts.LockTimeout == 0 {
			grace = min(grace, left-inLine+answerLimit-waitTimeout+leastStep/2) // The wait itself may have ended after the limit.
		}
		left = max(left-inLine, min(left, grace))
	}
	if s.inOvertime() {
		left = min(left, overtimeLimit-s.waited)
	}
	return s.g.env.Now() + left
}

// sleepForRoom is for every wait for a share of the node or the disks. Each has a patience of its own, but none outlasts the deadline.
func (s *session) sleepForRoom(d time.Duration) error {
	if s.g.env.Now()+d > s.deadline() {
		return pgerr.New(pgerr.Overloaded, "node %s had no room for this commit within the request's time; try again after a pause", s.g.board.Self.Node)
	}
	return s.sleep(d)
}
