package adjudicator

import (
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/keys"
)

// Every other transaction waits while one is run here, as a call or a rerun. So each run has an allowance, and the costly
// ones share a budget for each turn of the core. When that is spent, cheap runs still go at once, and the
// others queue for later turns (postponed.go). The core then asks for its next turn at once, so they get all the time
// that nobody else wants, and no number of them delays the rest by more than a turn.
//
// Work is counted by the Runner. But a count can be far too low, and a thousand runs that each stay just under cheapWork add up.
// So runs are timed too, and all those of a class that is slow by the clock are costly. A simulated turn takes no time, so
// a simulation repeats. All of this only schedules.

const (
	// cheapWork is several times what a call that touches a dozen rows takes.
	cheapWork = 128 * time.Microsecond
	// MaxWork is the most that a rerun may take. What needs more goes back to its gateway, and then keeps its hot rows from
	// everybody for a round trip between sites. So this is enough to change a few hundred wide rows.
	MaxWork = 8 * time.Millisecond
	// maxFilterWork is the most that one check's filters may take. To need more is a conflict.
	maxFilterWork = MaxWork / 2
	// maxLockWork is for the filters of all reservations and intents in one turn. Beyond it they keep out every write to their spans.
	maxLockWork = 2 * MaxWork
	// turnWork is the budget of a turn, for costly runs.
	turnWork = time.Millisecond

	// A class is slow if about its last runsAveraged runs have taken over slowRun on average. None of those counts for more than
	// slowestRun, so a thread that the system now and then does not run makes no class slow.
	slowRun, runsAveraged = cheapWork * 5 / 8, 32
	slowestRun            = 4 * slowRun

	// maxTime is when a rerun is stopped, whatever work it admits to.
	maxTime = MaxWork * 5 / 4
	// A rerun can also be stopped because its thread was not run. So it is sent back only at its maxStops.
	maxStops = 3
)

// Allowance bounds one rerun.
type Allowance struct {
	Work time.Duration
	// Time is by the clock, for a Runner that has one.
	Time time.Duration
}

// Full reports whether no rerun is allowed more work.
func (a Allowance) Full() bool { return a.Work >= MaxWork }

// job is a call, or else a request.
type job struct {
	call *call
	txn  *txn
}

// budget is the account of costly runs.
type budget struct {
	spent time.Duration
	// onLocks is the work of the filters of locks in this turn.
	onLocks time.Duration
	// queue has the jobs that wait for a full allowance. queueStood says that it had some when the last turn ended.
	queue      fairQueue
	queueStood bool
}

// rerunState is what a budget knows of a transaction.
type rerunState struct {
	class     uint16
	stops     int
	postponed postponement
}

// A costMeter follows the runs of one class on one thread.
type costMeter struct {
	meanTime time.Duration
	// client is that of the last.
	client uint16
}

func (m *costMeter) slow() bool { return m.meanTime > slowRun }

// meter returns that of a class of requests.
func (t *term) meter(class uint16) *costMeter {
	m := t.meters[class]
	if m == nil {
		m = new(costMeter)
		t.meters[class] = m
	}
	return m
}

// withinBudget reports whether any of the turn's is left. In a round each thread has as much again, since they work side by side,
// and a turn has many rounds only if each is far longer than that.
func (th *thread) withinBudget() bool { return max(th.t.budget.spent, th.spent) < turnWork }

// noteRun meters a job's run, which began at some time, and charges it if it was costly.
func (th *thread) noteRun(j job, m *costMeter, began time.Duration, result *Result) {
	took := th.t.env.Now() - began
	m.meanTime, m.client = m.meanTime+(min(took, slowestRun)-m.meanTime)/runsAveraged, result.Client
	if result.Work > cheapWork || m.slow() {
		th.charge(j, min(max(took, result.Work), maxTime))
	}
}

// charge takes the cost of a job's run or check from the budget, and from the share of its flow.
func (th *thread) charge(j job, cost time.Duration) {
	j.postponement().flow.charge(cost)
	if th.inRound {
		th.spent += cost
	} else {
		th.t.budget.spent += cost
	}
}

// hasRoom reports whether a job may do costly work now. One that has yet to queue may not pass those that have.
func (th *thread) hasRoom(j job) bool {
	return th.withinBudget() && (j.postponement().flow != nil || th.t.budget.queue.jobs == 0)
}

// allowedWork returns how much a job of some class may do now. With 0 it is not to be tried.
func (th *thread) allowedWork(j job, m *costMeter) time.Duration {
	switch {
	case th.hasRoom(j):
		return MaxWork
	case m.slow() && !th.withinBudget():
		return 0
	}
	return cheapWork
}

func (t *term) allowance(x *txn, m *costMeter) Allowance {
	a := Allowance{Work: t.own.allowedWork(job{txn: x}, m), Time: maxTime}
	if x.altersSchema() {
		// It encodes the whole catalog. Pacing has charged for that, and it must not be stopped for it.
		for i := range x.items {
			a.Time += time.Duration(len(x.items[i].value)) * debtPerByte
		}
		a.Time += maxTime
	}
	return a
}

// suspends reports whether a rerun could not finish but a later one may. It then sets the transaction to wait.
func (t *term) suspends(x *txn, allowed Allowance, result *Result) bool {
	switch result.Ending {
	case OutOfWork:
		if allowed.Full() {
			return false
		}
		t.postpone(x, result.Client)
	case Stopped:
		t.Counters.Stopped.Add(1)
		if x.cost.stops++; x.cost.stops >= maxStops {
			return false
		}
		t.postpone(x, result.Client)
	case Unprepared:
		if x.extensions++; x.extensions > maxExtensions {
			return false
		}
		x.fetching++
		t.env.Background(actor.Compiles, result.Prepare, func() { t.resume(x) })
	default:
		return false
	}
	return true
}

// filterMeter counts the work of a transaction's filters, which a check tries on the writes of others.
type filterMeter struct {
	// allowed is 0 outside a check.
	spent, allowed time.Duration
}

// needsMore reports whether the check was cut short, and might finish with a full allowance.
func (m *filterMeter) needsMore() bool { return m.spent > m.allowed && m.allowed < maxFilterWork }

// compile returns a filter's Match, which charges a transaction's meter during a check, and otherwise the turn's
// account for locks. Once that is exhausted every row matches, which can only add a conflict or a wait.
func (t *term) compile(filter []byte, meter *filterMeter) Match {
	var work time.Duration
	match := t.reruns.Compile(filter, &work)
	if match == nil {
		return nil
	}
	return func(key keys.Key, value []byte) bool {
		spent, allowed := &t.budget.onLocks, maxLockWork
		if meter != nil && meter.allowed != 0 {
			spent, allowed = &meter.spent, meter.allowed
		}
		matches := *spent > allowed || match(key, value)
		*spent, work = *spent+work, 0
		return matches
	}
}
