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
	// Beyond their ration, refusals are only for requests that have waited, and so each connection gets few. A culprit's comes after
	// culpritsWait, unless it retries or processors are short. Any other comes after refusalDue, and only from
	// a line with more than longestLine of work.
	culpritsWait, refusalDue, longestLine = 500 * time.Millisecond, 1300 * time.Millisecond, 2 * time.Second
	// A refusal must be prompt, so none comes after refusalLate.
	refusalLate = 1600 * time.Millisecond
	// After longestWait it goes in flight whatever the window, and meets its statement's deadline there.
	longestWait = 3 * time.Second
)

// What refusals may cost. Between real machines one takes about as much as a commit, mostly in the kernel, where no gauge of ours sees it.
// A request that waits takes nothing. So they have a ration, which grows only while they are seen to shed load at little cost.
var (
	usualRation = ration{perAdmitted: 0.1, perSecond: 1000}
	// Refusals that come back shed nothing. A few are still made, by which it shows when that ends.
	retriersRation = ration{perAdmitted: 0.01, perSecond: 30}
)

type ration struct{ perAdmitted, perSecond float64 }

// Clients that drop what is refused have no backlog once all of the excess is refused. So a ration that is used up gets a bonus.
const (
	// It does once refusals have been made for refusalTrial, by when their cost shows, and while keptWork of the best goodput is left.
	refusalTrial, keptWork = 2 * time.Second, 0.92
	// The ration then about doubles in a second. The bonus shrinks faster than that as soon as goodput falls.
	bonusGrowth, bonusDecay = 0.7, 3
)

const (
	// mostCredit is how many refusals may be saved up.
	mostCredit = 300
	// Clients count as retrying once futileShare of the refusals are seen again, which is low since a pool sends most retries to other nodes.
	futileShare = 0.15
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
	case stalled, w.heldAge > 0 && strained && catchingUp:
		// Answers that come in bursts look like small arrears again and again, so those give no patience back.
	case w.heldAge > 0 && strained:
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
	ration
	credit float64
	// bonus is how many more than the ration it may make in a second. wanting says that credit has run out since the last tick.
	bonus   float64
	wanting bool
	// tried is for how long refusals have been made, and bestWork the most goodput since just before.
	tried    time.Duration
	bestWork average
	// digests has some of the last requests refused, and is made for the first.
	digests *[rememberedRefusals]uint32
	// These count since the last tick: refusals, those of them that are remembered, and those that have come back.
	refused, remembered, repeated int64
	// These are by the second.
	arrivalRate, refusalRate, rememberedRate, repeatRate average
}

func (r *refusals) earn(n float64) {
	r.credit = min(r.credit+n, mostCredit+r.bonus*TickEvery.Seconds())
}

// afford reports whether a request may be refused at once, and pays for that.
func (r *refusals) afford() bool {
	if r.credit < 1 {
		r.wanting = true
		return false
	}
	r.credit--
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

// review adds a tick's counts to the rates, and sets the ration.
func (r *refusals) review(arrived int64, interval time.Duration) {
	r.arrivalRate.addRate(arrived, interval, 500*time.Millisecond)
	r.refusalRate.addRate(r.refused, interval, 500*time.Millisecond)
	r.rememberedRate.addRate(r.remembered, interval, repeatSpan)
	r.repeatRate.addRate(r.repeated, interval, repeatSpan)
	r.refused, r.remembered, r.repeated = 0, 0, 0
	if r.ration = usualRation; r.areFutile() {
		r.ration = retriersRation
	}
	r.earn((r.perSecond + r.bonus) * interval.Seconds())
}

// reviewBonus takes the goodput, in rows a second.
func (r *refusals) reviewBonus(work average, interval time.Duration) {
	if r.tried += interval; r.refusalRate < 1 {
		r.tried = 0
		r.bestWork.add(float64(work), interval, repeatSpan)
	}
	r.bestWork = max(r.bestWork, work)
	switch {
	case r.tried < refusalTrial || r.areFutile():
		r.bonus = 0
	case work < keptWork*r.bestWork:
		r.bonus *= max(1-bonusDecay*interval.Seconds(), 0)
	case r.wanting:
		r.bonus += bonusGrowth * float64(r.refusalRate) * interval.Seconds()
	default:
		r.bonus = min(r.bonus, 2*float64(r.refusalRate))
	}
	r.wanting = false
}

// refusedShare returns that of the requests which have lately come, in thousandths.
func (r *refusals) refusedShare() uint16 {
	return uint16(1000 * min(r.refusalRate/max(r.arrivalRate, 1), 1))
}

// dueIn returns how long a request waits in a window's line before it is refused beyond the ration.
func (g *Gate) dueIn(w *window) time.Duration {
	switch {
	case w == &g.narrow && !g.areFutile() && !g.lacksProcessors():
		return culpritsWait
	case float64(w.inLine) > w.lately.during(longestLine):
		return refusalDue
	}
	return longestWait
}

// trim ends the waits that are too long.
func (g *Gate) trim(c *class, now time.Duration) {
	kept, due := c.line[:0], g.dueIn(c.window)
	for _, w := range c.line {
		waited, unwanted := now-w.since, c.isRefused() || c.queueIsFull(w.backToBack)
		switch {
		case w.GivesUp(now):
			w.Wake(Withdraw)
		case waited >= longestWait:
			g.admit(c)
			w.Wake(Admit)
		case unwanted && waited >= due && waited <= refusalLate:
			g.noteRefusal(w.digest)
			w.Wake(Refuse)
		default:
			kept = append(kept, w)
		}
	}
	clear(c.line[len(kept):])
	c.setLine(kept)
}
