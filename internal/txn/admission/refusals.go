package admission

import (
	"slices"
	"time"
)

// When a line has stood for too long.
const (
	// A window's classes are refused once its line has stood under strain for longLine, if their requests wait that long too.
	longLine = time.Second
	// A line that is shorter may be only the front of one, whose rest waits at the clients for a free connection. That is borne for standingLine.
	standingLine = 5 * time.Second
	// But not before the traffic is warmUp old. At a start, connections, plans and rows are all cold.
	warmUp = 10 * time.Second
	// A window that works keeps strain away for most of the time. So that counts for strainMemory.
	strainMemory = 3 * time.Second
	// Patience comes back forgiving times as fast as it was spent.
	forgiving = 2
	// Arrears of less than leastArrears are those of chance.
	leastArrears = 100 * time.Millisecond
)

// How long a request waits in line.
const (
	// A refusal must be prompt. A request of a class that is being refused gets one after refusalDue at the latest, and none after refusalLate.
	refusalDue, refusalLate = 1300 * time.Millisecond, 1600 * time.Millisecond
	// After longestWait it goes in flight whatever the window, and meets its statement's deadline there.
	longestWait = 3 * time.Second
)

// What refusals may cost. One takes a read and a write, as a commit does, and a request that waits takes nothing.
const (
	// While they may be taking from the throughput, they get refusalBudget of the work that is admitted, of which mostCredit is saved up.
	refusalBudget, mostCredit = 0.1, 30
	// They get freeCredit in each second too, which harms no node.
	freeCredit = 30
	// A refusal is a part of an ordinary transaction's work. An interactive one has its BEGIN and ROLLBACK too.
	roundTripWork, interactiveRoundTrips = 0.3, 3
	// Those that come back shed nothing. Clients count as retrying once futileShare are seen again, which is low since a pool sends
	// most retries to other nodes. Refusals then get only retriersBudget, by which it shows when that ends.
	futileShare, retriersBudget = 0.15, 0.005
	// Such clients are left to wait while their line has no more than retriersLine of work.
	retriersLine = 2 * time.Second
	// A retry may wait behind its client's backlog for seconds, so refusals and repeats are compared over repeatSpan.
	rememberedRefusals, repeatSpan = 1 << 20, 5 * time.Second
)

// arrears is by how many transactions some traffic has fallen behind its usual rate. Those wait somewhere, if only at their clients.
type arrears struct {
	usual average
	owed  float64
}

func (a *arrears) isOwed() bool { return a.owed > a.usual.during(leastArrears) }

func (c *class) followArrears(behind bool, interval time.Duration) {
	if c.owed = max(c.owed+c.usual.during(interval)-float64(c.finished), 0); !behind || c.founder || c.isRefused() {
		c.owed = 0
	}
}

// patience is a window's part in deciding when its classes are refused.
type patience struct {
	// stood is for how long its line has stood with no excuse. refusing lasts from when that is too long until it is 0.
	stood    time.Duration
	refusing bool
}

// spendPatience decides whether the window's classes are refused. The backlog of a stall drains fastest if they are not.
func (w *window) spendPatience(strained, stalled bool, now, interval time.Duration) {
	catchingUp := w.isOwed() && w.lately > w.usual
	switch {
	case stalled:
	case w.heldAge > 0 && strained && !catchingUp:
		w.stood = min(w.stood+interval, standingLine)
	default:
		w.stood = max(w.stood-forgiving*interval, 0)
	}
	waitsLong := slices.ContainsFunc(w.waiting, func(c *class) bool { return now-c.line[0].since >= longLine })
	long, standing := w.stood >= longLine && waitsLong && !w.isOwed(), w.stood == standingLine && w.heldAge >= warmUp
	w.refusing = w.stood > 0 && (w.refusing || long || standing)
}

// isRefused spares a class that has only just come to its window, which it may have done by chance.
func (c *class) isRefused() bool { return c.window.refusing && c.inWindow >= longLine }

// refusals is a gate's account of them.
type refusals struct {
	// budget is the share of the admitted work that is added to credit, or 0 if refusals need none.
	budget, credit float64
	// digests has some of the last requests refused, and is made for the first.
	digests *[rememberedRefusals]uint32
	// These count since the last tick: refusals, those of them that are remembered, and those that have come back.
	refused, remembered, repeated int64
	// These are by the second.
	arrivalRate, refusalRate, rememberedRate, repeatRate average
}

func (c *class) refusalCost() float64 {
	if c.interactive {
		return interactiveRoundTrips * roundTripWork
	}
	return roundTripWork
}

func (r *refusals) earn(c *class) { r.credit = min(r.credit+r.budget*c.work(), mostCredit) }

// afford reports whether a request may be refused at once, and pays for that.
func (r *refusals) afford(c *class) bool {
	if r.budget == 0 {
		return true
	}
	if r.credit <= 0 {
		return false
	}
	r.credit -= c.refusalCost()
	return true
}

func (r *refusals) noteRefusal(digest uint64) {
	if r.refused++; digest == 0 {
		return
	}
	if r.digests == nil {
		r.digests = new([rememberedRefusals]uint32)
	}
	r.digests[digest%rememberedRefusals], r.remembered = uint32(digest>>32), r.remembered+1
}

func (r *refusals) noteIfRepeated(digest uint64) {
	if r.digests == nil || digest>>32 == 0 {
		return
	}
	if seen := &r.digests[digest%rememberedRefusals]; *seen == uint32(digest>>32) {
		*seen, r.repeated = 0, r.repeated+1
	}
}

func (r *refusals) areFutile() bool { return r.repeatRate > max(futileShare*r.rememberedRate, 1) }

// ration adds a tick's counts to the rates, and sets the budget. costly says that refusals may be taking from the throughput.
func (r *refusals) ration(arrived int64, costly bool, interval time.Duration) {
	r.arrivalRate.addRate(arrived, interval, 500*time.Millisecond)
	r.refusalRate.addRate(r.refused, interval, 500*time.Millisecond)
	r.rememberedRate.addRate(r.remembered, interval, repeatSpan)
	r.repeatRate.addRate(r.repeated, interval, repeatSpan)
	r.refused, r.remembered, r.repeated = 0, 0, 0
	r.credit = min(r.credit+freeCredit*interval.Seconds(), mostCredit)
	switch {
	case r.areFutile():
		r.budget = retriersBudget
	case costly:
		r.budget = refusalBudget
	default:
		r.budget = 0
	}
}

// refusedShare returns that of the requests which have lately come, in thousandths.
func (r *refusals) refusedShare() uint16 {
	return uint16(1000 * min(r.refusalRate/max(r.arrivalRate, 1), 1))
}

// trim ends the waits that are too long, and those that need not have begun.
func (g *Gate) trim(c *class, now time.Duration) {
	kept, leftToWait := c.line[:0], g.areFutile() && float64(len(c.line)) <= c.throughput.during(retriersLine)
	for _, w := range c.line {
		waited, unwanted := now-w.since, c.isRefused() || c.queueIsFull(w.backToBack)
		switch {
		case w.GivesUp(now):
			w.Wake(Withdraw)
		case waited >= longestWait:
			g.admit(c)
			w.Wake(Admit)
		case unwanted && waited <= refusalLate && (waited >= refusalDue && !leftToWait || g.budget == 0):
			g.noteRefusal(w.digest)
			w.Wake(Refuse)
		default:
			kept = append(kept, w)
		}
	}
	clear(c.line[len(kept):])
	c.setLine(kept)
}
