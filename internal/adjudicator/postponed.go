package adjudicator

import "time"

// What the turn's budget has no room for waits in the fair queue, and is run at the ends of later turns. A call stays a call
// meanwhile: as a request it would cost twice as much, just when time is short. This only schedules.

// A class whose jobs wait for less than briefWait is only working off a burst, and admission control is not to refuse it for that.
const briefWait = 200 * time.Millisecond

// resumedPerThread is enough to use up a turn's budget with the least costly jobs.
const resumedPerThread = int(turnWork / slowRun)

// checkingClient is the one client of the queue to which all costly checks count, since a request without a program names none.
const checkingClient = 0

// postpone queues a transaction. It waits as it would for a store, but holds nothing meanwhile.
func (t *term) postpone(x *txn, client uint16) {
	t.Counters.Postponed.Add(1)
	t.letGo(x)
	x.fetching++
	t.budget.queue.add(job{txn: x}, flowID{client, x.cost.class, x.cost.stops > 0}, t.env.Now())
}

func (t *term) postponeCall(c *call, client uint16) {
	if t.budget.queue.calls >= maxUndecided {
		t.sendBack(c)
		return
	}
	if c.postponed.flow == nil {
		t.Counters.Postponed.Add(1)
	}
	t.budget.queue.add(job{call: new(*c)}, flowID{client: client, class: c.routine.class}, t.env.Now())
}

// resume ends one of a transaction's waits for a store, for the budget or for a compiler.
func (t *term) resume(x *txn) {
	if x.state != ended && t.term == t && x.fetching <= 1 {
		t.schedule(&x.intent)
	}
	x.fetching--
}

// runPostponed ends a turn, whose other work has been sent on its way by then. It reports whether any job was waiting.
// A queue that has stood through the turn gets a whole budget, so that newcomers cannot starve it.
func (t *term) runPostponed() (waited bool) {
	b := &t.budget
	if waited = b.queue.jobs > 0; b.queueStood {
		b.spent = 0
	}
	// Jobs that turn out cheap are charged nothing. So a class that only seemed slow leaves the queue as fast as it would have been read.
	for resumed := 0; b.queue.jobs > 0 && b.spent < turnWork && resumed < t.TurnRecords; {
		resumed += t.resumeSome()
		spent := t.runCalls()
		b.spent += spent
		t.advanceAll()
	}
	b.spent, b.onLocks, b.queueStood = 0, 0, b.queue.jobs > 0
	return waited
}

// resumeSome takes one job from the queue, or for a round enough calls to use up each thread's budget. It returns how many.
func (t *term) resumeSome() (count int) {
	q, least, weight := &t.budget.queue, 1, 0
	if t.shares() {
		least, weight = len(t.threads), len(t.threads)*int(turnWork/workPerWeight)
	}
	for now := t.env.Now(); q.jobs > 0 && (count < least || weight > 0 && count < least*resumedPerThread); count++ {
		if j := q.take(); j.call != nil {
			j.call.Timeout -= now - j.call.postponed.since
			t.calls.add(j.call)
			weight -= j.call.routine.weight
		} else {
			t.resume(j.txn)
			return count + 1
		}
	}
	return count
}
