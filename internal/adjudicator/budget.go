package adjudicator

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/keys"
)

// Every other transaction waits while one is run again. So each rerun has an allowance, and the costly
// ones share a budget for each turn of the core. When that is spent, cheap reruns still go at once, and the
// others queue for later turns. The core then asks for its next turn at once, so they get all the time
// that nobody else wants, and no number of them delays the rest by more than a turn.
//
// Work is counted by the Runner, and not timed, so a simulation repeats. All of this only schedules.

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
	// turnWork is the budget of a turn, for work beyond cheapWork.
	turnWork = time.Millisecond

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

// budget is the account of reruns' work.
type budget struct {
	spent time.Duration
	// onLocks is the work of the filters of locks in this turn.
	onLocks time.Duration
	// queue has the transactions that wait for a full allowance, by their place. Each client's places
	// follow one another from the front, so one with many waiting does not keep another's one behind them all.
	queue     []*txn
	front     int
	lastPlace map[uint16]int
}

// rerunState is what a budget knows of a transaction.
type rerunState struct {
	// place is 0 until it has had to queue.
	place, stops int
	// work is that of its last rerun.
	work time.Duration
}

// before puts those that have been stopped last, since they will most likely be stopped again.
func (s rerunState) before(other rerunState) bool {
	return cmp.Or(cmp.Compare(s.stops, other.stops), cmp.Compare(s.place, other.place)) < 0
}

// hasRoom reports whether costly work may be done at once, with no wait in the queue.
func (th *thread) hasRoom() bool { return th.withinBudget() && len(th.t.budget.queue) == 0 }

// withinBudget reports whether any of the turn's is left. In a stretch each thread has as much again, since they work side by side,
// and a turn has many stretches only if each is far longer than that.
func (th *thread) withinBudget() bool { return max(th.t.budget.spent, th.spent) < turnWork }

// charge counts the work of one attempt or check.
func (th *thread) charge(work time.Duration) {
	if th.inStretch {
		th.spent += max(work-cheapWork, 0)
	} else {
		th.t.budget.spent += max(work-cheapWork, 0)
	}
}

func (t *term) allowance(x *txn) Allowance {
	a := Allowance{Work: cheapWork, Time: maxTime}
	wouldPass := len(t.budget.queue) > 0 && x.cost.place == 0
	if x.thread.withinBudget() && !wouldPass {
		a.Work = MaxWork
	}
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

// checkingClient is the one client of the queue to which all costly checks count, since a request without a program names none.
const checkingClient = 0

// postpone queues a transaction. It waits as it would for a store, but holds nothing meanwhile.
func (t *term) postpone(x *txn, client uint16) {
	b := &t.budget
	t.Counters.Postponed.Add(1)
	t.letGo(x)
	x.fetching++
	if x.cost.place == 0 {
		if b.lastPlace == nil {
			b.lastPlace = map[uint16]int{}
		}
		x.cost.place = max(b.front, b.lastPlace[client]) + 1
		b.lastPlace[client] = x.cost.place
	}
	after := sort.Search(len(b.queue), func(i int) bool { return x.cost.before(b.queue[i].cost) })
	b.queue = slices.Insert(b.queue, after, x)
}

// resume ends one of a transaction's waits for a store, for the budget or for a compiler.
func (t *term) resume(x *txn) {
	switch {
	case x.state == ended || t.term != t || x.fetching > 1:
	case !x.tooOld && t.shares() && x.suitsAnyThread():
		t.batch.add(x) // It counts as waiting until then.
		return
	default:
		t.schedule(&x.intent)
	}
	x.fetching--
}

// runPostponed ends a turn: it gives what is left of the budget to the queue, and starts a new budget.
func (t *term) runPostponed() {
	b := &t.budget
	for len(b.queue) > 0 && b.spent < turnWork {
		count := 1
		if t.shares() {
			count = min(len(b.queue), len(t.threads))
		}
		for _, x := range b.queue[:count] {
			b.front = max(b.front, x.cost.place)
			t.resume(x)
		}
		clear(b.queue[:count])
		b.queue = b.queue[count:]
		spent := t.decideBatch()
		b.spent += spent
		t.advanceAll()
	}
	b.spent, b.onLocks = 0, 0
	if len(b.queue) == 0 {
		clear(b.lastPlace)
	}
}
