package admission

import (
	"slices"
	"sync"
	"time"

	"tidewater/internal/base/cluster"
)

const (
	// Beyond maxClasses, new kinds of transaction share one class. One is forgotten after classLife without a request.
	maxClasses = 256
	classLife  = 5 * time.Second
	// BackToBack is how soon after an answer a client in a closed loop sends again.
	BackToBack = 100 * time.Millisecond
)

// A Gate is one node's admission control. Any goroutine may call its methods.
type Gate struct {
	mu      sync.Mutex
	byID    map[ClassID]*class
	classes []*class
	// Invariant: no class that has room has a line.
	ordinary, narrow window
	// settled says that some class has been served in time for a while.
	settled bool
	refusals
	gauges
	// Strain counts until strainedUntil.
	ticked, strainedUntil time.Duration
}

// NewGate returns one that has seen no traffic.
func NewGate() *Gate {
	return &Gate{byID: map[ClassID]*class{}, ordinary: newWindow(ordinaryShape), narrow: newWindow(narrowShape), refusals: refusals{ration: usualRation}}
}

// A Request is a transaction that wants to begin.
type Request struct {
	Class       ClassID
	Interactive bool
	// Retry says that it follows a conflict. Its client has been promised its turn, and is let in whatever the load.
	Retry bool
	// BackToBack says that its connection's last transaction has only just ended.
	BackToBack bool
	// Digest, if not 0, is the same when a client sends a request again.
	Digest uint64
}

// A Waiter is a request that waits in line. Its methods must neither block nor call the Gate.
type Waiter interface {
	// GivesUp is asked at each tick.
	GivesUp(now time.Duration) bool
	// Wake ends its wait.
	Wake(Decision)
}

// A Decision is what becomes of a request.
type Decision uint8

const (
	// Admit lets it begin. It is in flight until its Ticket's Unblock.
	Admit Decision = iota
	// Queue has it wait for a Wake, which may come before Enter returns.
	Queue
	// Refuse turns it away.
	Refuse
	// Withdraw ends the wait of one that has given up.
	Withdraw
)

// A Ticket stands for a transaction that was admitted, or is in line and may be. The methods of the zero Ticket do nothing.
type Ticket struct {
	gate  *Gate
	class *class
}

// Enter decides on a request.
func (g *Gate) Enter(r Request, w Waiter, now time.Duration) (Decision, Ticket) {
	g.mu.Lock()
	defer g.mu.Unlock()
	c := g.class(r.Class)
	if !r.Retry {
		c.arrived, c.interactive = c.arrived+1, r.Interactive
	}
	if c.window.refusing || c.queue == queueLimited {
		g.noteIfRepeated(r.Digest)
	}
	if r.Retry || c.hasRoom(r.BackToBack) {
		g.admit(c)
		return Admit, Ticket{g, c}
	}
	behindItself := c.queueIsFull(r.BackToBack)
	if !behindItself {
		c.held++
	}
	if (behindItself || c.isRefused()) && g.afford() {
		g.noteRefusal(r.Digest)
		return Refuse, Ticket{}
	}
	c.setLine(append(c.line, waiter{w, now, r.Digest, r.BackToBack}))
	return Queue, Ticket{g, c}
}

func (g *Gate) class(id ClassID) *class {
	c := g.byID[id]
	if c == nil && len(g.classes) >= maxClasses {
		id = ClassID{Statement: otherStatements}
		c = g.byID[id]
	}
	if c == nil {
		c = &class{id: id, window: &g.ordinary, unheld: classLife, baseline: baseline{founder: !g.settled}}
		if c.isOnProbation() {
			c.window = &g.narrow
		}
		g.byID[id], g.classes = c, append(g.classes, c)
	}
	return c
}

func (g *Gate) admit(c *class) {
	c.addInFlight(1)
	g.earn(g.perAdmitted)
}

func (g *Gate) admitFirst(c *class) {
	first := c.line[0]
	c.line[0] = waiter{}
	c.setLine(c.line[1:])
	g.admit(c)
	first.Wake(Admit)
}

// setLine keeps the window's list of the classes that have one.
func (c *class) setLine(line []waiter) {
	w, had := c.window, len(c.line) > 0
	switch c.line = line; {
	case len(line) == 0 && had:
		c.line, w.waiting = nil, slices.DeleteFunc(w.waiting, func(other *class) bool { return other == c })
	case len(line) > 0 && !had:
		w.waiting = append(w.waiting, c)
	}
}

// fill admits from a window's lines while there is room.
func (g *Gate) fill(w *window) {
	for c := w.next(); c != nil; c = w.next() {
		g.admitFirst(c)
	}
}

// Block notes that the transaction is in flight again: it waits for the cluster, and not for its client or for a lock.
func (t Ticket) Block() {
	if t.class == nil {
		return
	}
	t.gate.mu.Lock()
	defer t.gate.mu.Unlock()
	t.class.addInFlight(1)
}

// Unblock notes the end of that wait.
func (t Ticket) Unblock() {
	if t.class == nil {
		return
	}
	t.gate.mu.Lock()
	defer t.gate.mu.Unlock()
	t.class.addInFlight(-1)
	t.class.answered++
	t.gate.fill(t.class.window)
}

// Finish notes that the transaction has ended, in whatever way.
func (t Ticket) Finish(u Usage) {
	if t.class == nil {
		return
	}
	t.gate.mu.Lock()
	defer t.gate.mu.Unlock()
	if t.class.rows += u.rows(); !u.Conflicted {
		t.class.finished++
	}
}

// Waiting returns how many requests are in line.
func (g *Gate) Waiting() (n int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, c := range g.classes {
		n += len(c.line)
	}
	return n
}

// Tick sizes the windows until the next, and returns what the node should tell the others.
func (g *Gate) Tick(now time.Duration, n Node, view *cluster.View) cluster.Load {
	around := survey(view)
	g.mu.Lock()
	defer g.mu.Unlock()
	interval := min(max(now-g.ticked, time.Millisecond), time.Second)
	g.ticked = now
	// An adjudicator that is behind commits in fits and starts too.
	stalled := n.Stalled && around.delay < standingDelay

	arrived := g.measureClasses(stalled, interval)
	g.observe(n, arrived, interval)
	strain := g.strain(around.delay)
	g.review(arrived, interval)
	if strain != noStrain {
		g.strainedUntil = now + strainMemory
	}
	if stalled {
		around.parked = 0
	}

	// Strain is not yet known as a line begins, and a window that is open has none. So what is in flight tells first who is behind.
	crowded := float64(g.ordinary.inFlight) > g.ordinary.rate().during(around.floor+g.ordinary.slack)+g.ordinary.leastSpare
	g.settled = false
	var served average
	for _, c := range g.classes {
		served += c.rowRate
		behind := c.isHeld() || stalled && c.inFlight > 0 || crowded && c.window == &g.ordinary
		c.followArrears(behind, interval)
		c.followBaseline(behind || c.queue != queueFree, interval)
		c.limitQueue(around, c.window == &g.ordinary && len(g.narrow.waiting) > 0, interval)
		g.settled = g.settled || c.isSettled()
	}
	g.reviewBonus(served, interval)
	// One that does next to nothing any more has no room left to give.
	culprit := g.worst(func(c *class) bool {
		return now < g.strainedUntil && c.isHeld() && c.rowRate >= leastCulpritShare*served
	})
	g.sortClasses()
	g.ordinary.spendPatience(now < g.strainedUntil, stalled, now, interval)
	g.narrow.spendPatience(now < g.strainedUntil, stalled, now, interval)
	for _, c := range g.classes {
		g.trim(c, now)
		c.tally = tally{}
	}
	g.resizeWindows(moreToBlame(culprit, around.culprit), around.floor, strain, interval)
	return cluster.Load{Refusing: g.refusedShare(), Culprit: culprit, Delay: g.delay(), Parked: n.Parked}
}

// measureClasses forgets those that are idle, and returns how many requests have come.
func (g *Gate) measureClasses(stalled bool, interval time.Duration) (arrived int64) {
	g.classes = slices.DeleteFunc(g.classes, func(c *class) bool {
		arrived += c.arrived
		if c.measure(stalled, interval); c.idle > classLife {
			delete(g.byID, c.id)
		}
		return c.idle > classLife
	})
	return arrived
}

func (g *Gate) resizeWindows(culprit cluster.Traffic, floor time.Duration, s strain, interval time.Duration) {
	for _, w := range [...]*window{&g.ordinary, &g.narrow} {
		slack := w.slack
		if w == &g.ordinary && standsBy(g.worst(func(c *class) bool { return c.window == w }), culprit) {
			slack = sparedSlack
		}
		w.resize(floor+slack, s, interval)
		g.fill(w)
	}
}
