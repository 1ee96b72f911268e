package admission

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/cluster"
)

const (
	// Beyond maxClasses, new kinds of transaction share one class. One is forgotten after classLife without a request.
	maxClasses = 256
	classLife  = 5 * time.Second
	// BackToBack is how soon after an answer a client in a closed loop sends again.
	BackToBack = 100 * time.Millisecond
	// maxExcess caps a commit's part in the mean, so that a few that are slow by nature do not sway it.
	maxExcess = 300 * time.Millisecond

	thousand = 1000
)

// A Gate is one node's admission control. Any goroutine may call its methods, but only one Tick. Its zero value admits everything.
type Gate struct {
	// byID is replaced, under mu, when classes changes.
	byID    atomic.Pointer[map[ClassID]*class]
	mu      sync.Mutex
	classes []*class

	// floor is what the links make a commit wait. The others are those of a sample.
	floor, commits, excess atomic.Int64
	refusals

	// The rest belongs to Tick.
	controller       controller
	ticked, released time.Duration
	// established is for how much longer the baselines count as those of a calm time.
	established time.Duration
	// queues has the classes that have waiters.
	queues []*class
}

// A Request is a transaction that wants to begin.
type Request struct {
	Class       ClassID
	Interactive bool
	// Retry says that it follows a conflict. Its client has been promised its turn, and is let in whatever the load.
	Retry bool
	// BackToBack says that its connection's last transaction has only just ended.
	BackToBack bool
	// Again says that its connection has only just been refused a request of this class.
	Again bool
	// Digest, if not 0, is the same when a client sends a request again.
	Digest uint64
}

// A Ticket stands for a transaction that was admitted. The methods of the zero Ticket do nothing.
type Ticket struct{ class *class }

// A Decision is what becomes of a request.
type Decision uint8

const (
	// Admit lets it begin.
	Admit Decision = iota
	// Queue has it wait at the gate: see Enqueue.
	Queue
	// Refuse turns it away.
	Refuse
)

// Decide decides on a request. A refusal has no ticket, and should be held back for delay.
func (g *Gate) Decide(r Request) (d Decision, t Ticket, delay time.Duration) {
	c := g.class(r.Class)
	if r.Retry {
		return Admit, Ticket{c}, 0
	}
	if c.interactive.Load() != r.Interactive {
		c.interactive.Store(r.Interactive)
	}
	if c.queueIsFull(r.BackToBack) {
		return Refuse, Ticket{}, g.refuse(r.Digest, thousand)
	}
	c.arrived.Add(1)
	if r.Again {
		c.again.Add(1)
	}
	if share := uint64(thousand - c.refusing.Load()); share < thousand && c.admitted.Add(share)%thousand >= share {
		return Refuse, Ticket{}, g.refuse(r.Digest, share)
	}
	if c.queueing.Load() {
		return Queue, Ticket{c}, 0
	}
	return Admit, Ticket{c}, 0
}

// Block notes that the transaction begins to wait for an adjudicator. A one-message transaction does so all its life.
func (t Ticket) Block() {
	if t.class != nil {
		t.class.blocked.Add(1)
	}
}

// Unblock notes the end of that wait.
func (t Ticket) Unblock() {
	if t.class != nil {
		t.class.blocked.Add(-1)
	}
}

// Finish notes that the transaction has ended, in whatever way.
func (t Ticket) Finish(u Usage) {
	if t.class == nil {
		return
	}
	t.class.rows.Add(u.rows())
	if !u.Conflicted {
		t.class.finished.Add(1)
	}
}

// NoteCommit takes the wait of a one-message transaction, or of a COMMIT that went to an adjudicator.
func (g *Gate) NoteCommit(wait time.Duration) {
	g.excess.Add(int64(min(wait-time.Duration(g.floor.Load()), maxExcess)))
	g.commits.Add(1)
}

func (g *Gate) find(id ClassID) *class {
	byID := g.byID.Load()
	if byID == nil {
		return nil
	}
	c := (*byID)[id]
	if c == nil && len(*byID) >= maxClasses {
		return (*byID)[ClassID{}]
	}
	return c
}

func (g *Gate) class(id ClassID) *class {
	if c := g.find(id); c != nil {
		return c
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if c := g.find(id); c != nil {
		return c
	}
	if len(g.classes) >= maxClasses {
		id = ClassID{}
	}
	c := &class{id: id}
	g.setClasses(append(g.classes, c))
	return c
}

// setClasses is called with mu held.
func (g *Gate) setClasses(classes []*class) {
	byID := make(map[ClassID]*class, len(classes))
	for _, c := range classes {
		byID[c.id] = c
	}
	g.classes = classes
	g.byID.Store(&byID)
}

// Node is what a node has measured of itself since the last tick.
type Node struct {
	// Scheduling is a wait for a processor, and CoreDelay the least wait for the busiest core.
	Scheduling, CoreDelay time.Duration
	// Decided counts the requests that its adjudicator took, and Parked those that wait there now.
	Decided, Parked int64
	// Stalled says that its frontier has not moved.
	Stalled bool
	Epoch   cluster.EpochNumber
}

// Tick sets the limits until the next, and returns what the node should tell the others.
func (g *Gate) Tick(now time.Duration, n Node, view *cluster.View) cluster.Load {
	peers := survey(view)
	g.floor.Store(int64(peers.floor))
	n.Stalled = n.Stalled && peers.delay < targetDelay // An adjudicator that is behind commits in fits and starts too.
	s := sample{
		Node: n, interval: min(max(now-g.ticked, time.Millisecond), time.Second), delayElsewhere: peers.delay, queueing: len(g.queues) > 0,
		commits: float64(g.commits.Swap(0)), excess: time.Duration(g.excess.Swap(0)),
		refused: float64(g.refused.Swap(0)), repeated: float64(g.repeated.Swap(0)),
	}
	g.ticked = now

	g.mu.Lock()
	defer g.mu.Unlock()
	for _, c := range g.classes {
		c.collect(&s)
	}
	if forgotten := func(c *class) bool { return c.idle > classLife }; slices.ContainsFunc(g.classes, forgotten) {
		g.setClasses(slices.DeleteFunc(g.classes, forgotten))
	}
	steady, onSteady := steadyTraffic(g.classes)
	if s.queueing {
		s.onSteady = onSteady
	}
	g.noteSurges()
	g.followBaselines(steady, s.Stalled && s.waiting > 0, s.interval)
	tiers := rank(g.classes, peers.culprit)
	s.bystanders = len(tiers) > 1 && total(tiers[1:]).requests >= leastOffered
	own, published := g.controller.tick(s)
	load := cluster.Load{
		Refusing: thousandths(1 - published), Culprit: apportion(tiers, min(own, peers.share)),
		Delay: g.controller.standingDelay(), Parked: n.Parked,
	}

	if g.controller.state == Recovering || n.Stalled {
		peers.parked = 0
	}
	for _, c := range g.classes {
		c.refusing.Store(uint32(thousandths(1 - tiers[c.tier].admitted)))
		c.limitQueue(peers, s.interval)
		c.ramp(g.controller.state, g.controller.lastPressure, steady)
	}
	g.pushBack(g.classes, float64(g.controller.usual), s.bystanders && g.controller.lastPressure >= slightPressure)
	return load
}

// State returns that of the last tick. It is for the goroutine that ticks.
func (g *Gate) State() State { return g.controller.state }

func thousandths(share float64) uint16 { return uint16(math.Round(thousand * min(max(share, 0), 1))) }
