package adjudicator

import "time"

// A call that needs more than cheapWork shares the turn's budget with costly reruns. When that is spent it waits for a later turn, and
// stays a call meanwhile: as a request it would cost twice as much, just when time is short. Routines take turns, so the many batches
// of one do not keep the few drains of another waiting. This only schedules.

// resumedPerThread is enough to use up a turn's budget with the least costly calls.
const resumedPerThread = int(turnWork / cheapWork)

// postponedCalls are those that wait for a budget.
type postponedCalls struct {
	// routines have some, and first were resumed for a turn that ended before theirs came.
	routines []*routine
	first    []call
	count    int
	// resumed says that some were resumed for this turn.
	resumed bool
}

// callAllowance returns the work that a call may do now.
func (th *thread) callAllowance(c *call) time.Duration {
	if c.postponedAt != 0 && th.withinBudget() || th.hasRoom() && th.t.calls.postponed.count == 0 {
		return MaxWork
	}
	return cheapWork
}

func (t *term) postponeCall(c *call) {
	p, r, again := &t.calls.postponed, c.routine, c.postponedAt != 0
	if p.count >= maxUndecided {
		t.sendBack(c)
		return
	}
	if p.count, c.postponedAt = p.count+1, t.env.Now(); again {
		p.first = append(p.first, *c)
		return
	}
	t.Counters.Postponed.Add(1)
	if r.postponed = append(r.postponed, *c); len(r.postponed) == 1 {
		p.routines = append(p.routines, r)
	}
}

func (p *postponedCalls) take() call {
	if p.count--; len(p.first) > 0 {
		return takeFirst(&p.first)
	}
	r := takeFirst(&p.routines)
	if len(r.postponed) > 1 {
		p.routines = append(p.routines, r)
	}
	return takeFirst(&r.postponed)
}

// renewBudget ends a turn. Postponed reruns have the end of each, and at least one runs there. Postponed calls have the beginning of the next.
func (t *term) renewBudget(now time.Duration) {
	p, most := &t.calls.postponed, resumedPerThread
	if p.resumed {
		t.budget.spent = min(t.budget.spent, turnWork-1)
	}
	if t.runPostponed(); t.shares() {
		most *= len(t.threads)
	}
	p.resumed = p.count > 0
	for range min(most, p.count) {
		c := p.take()
		c.Timeout -= max(now-c.postponedAt, 0)
		t.calls.add(c)
	}
}
