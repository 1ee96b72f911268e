package admission

import (
	"fmt"
	"math/rand/v2"
	"time"

	"tidewater/internal/base/cluster"
)

const (
	step = 5 * time.Millisecond
	// rigCapacity is the work of a second, in rows.
	rigCapacity  = 10_000 * ordinaryRows
	ordinary     = ordinaryRows - rowsPerTransaction - rowsPerStatement
	fiveOrdinary = ordinary + 4*ordinaryRows
	// A node hears of the others' load statusLag late.
	statusLag = 400 * time.Millisecond
	// A request is slow if it takes slowWait longer than its floor.
	slowWait = 200 * time.Millisecond
	// A client that retries pauses for retryPause.
	retryPause = 50 * time.Millisecond
)

// A bottleneck is what a rig is short of.
type bottleneck uint8

const (
	// A busy adjudicator shows in its status, and refusals do not take its time.
	oneCore bottleneck = iota
	// Busy processors show at each gateway, and refusals take their time.
	processors
)

func (b bottleneck) String() string { return [...]string{"a core", "processors"}[b] }

// A rig is a cluster that does 10,000 ordinary transactions' work a second, in the order of their arrival.
type rig struct {
	bottleneck
	// speed is 1, or 0 in a stall. slowness is a wait that no load explains, and noise one for processors.
	speed           float64
	slowness, noise time.Duration
	now             time.Duration
	sending, queue  []*job
	random          *rand.Rand
	// refusalCost is work that a refusal takes of busy processors, and unseenCost work that it takes where no node sees it.
	refusalCost, unseenCost float64
	// spent is the work that has been taken from the next steps.
	spent float64
	// idle is the work for which there has been time since the last tick, and no demand.
	idle float64
	// othersUse is the share of a node's processors that other nodes on its machine use.
	othersUse float64
	later     map[time.Duration][]func()
	gateways  []*gateway
	sources   []*source
	requests  uint64
}

type gateway struct {
	*Gate
	floor    time.Duration
	view     cluster.View
	answered bool
}

// A source sends one class of transactions to one gateway.
type source struct {
	Request
	at   int
	rate float64
	rows int
	// serial, if not 0, is how many commit in a second, one after another, as if they all wrote one row.
	serial float64
	// connections, if not 0, bounds its requests. The rest wait unsent, where no node sees them.
	connections int
	retries     bool
	// retriesLast has a retry give up its connection, and wait behind all that is unsent.
	retriesLast bool

	due, turn    float64
	busy         int
	unsent, line []*job
	// These are of the last run. longest is a wait from when a request was due, and latestRefusal one from when it was sent.
	admitted, refused, slow, ended int
	longest, latestRefusal         time.Duration
}

type job struct {
	*source
	rig       *rig
	digest    uint64
	ticket    Ticket
	due, sent time.Duration
	queued    time.Duration
	// left is the work that it has yet to get, in rows.
	left float64
}

func newRig(b bottleneck, sources ...*source) *rig {
	r := &rig{bottleneck: b, speed: 1, refusalCost: 0.25 * ordinaryRows, random: rand.New(rand.NewPCG(1, 1)), sources: sources, later: map[time.Duration][]func(){}}
	floors := []time.Duration{70 * time.Millisecond, 70 * time.Millisecond, 110 * time.Millisecond}
	for i, floor := range floors {
		g := &gateway{Gate: NewGate(), floor: floor}
		g.view.Epoch = &cluster.Epoch{Logs: []cluster.Log{{Voters: []cluster.Process{{Node: "home"}}}}}
		for j := range floors { // A node is the first of its own peers.
			name := fmt.Sprint((i + j) % len(floors))
			g.view.Peers = append(g.view.Peers, cluster.Peer{Process: cluster.Process{Node: cluster.NodeID(name)}, Site: cluster.Site(name)})
		}
		g.view.Peers = append(g.view.Peers, cluster.Peer{Process: cluster.Process{Node: "home"}, Site: "home"})
		for j := range g.view.Peers {
			g.view.Peers[j].Alive, g.view.Peers[j].RTT, g.view.Peers[j].Status = true, floor, new(cluster.Status)
		}
		r.gateways = append(r.gateways, g)
	}
	for i, s := range sources {
		s.Class.Statement = uint64(i + 1)
	}
	return r
}

func (r *rig) after(d time.Duration, do func()) {
	at := r.now + max(d/step, 1)*step
	r.later[at] = append(r.later[at], do)
}

func (j *job) gateway() *gateway { return j.rig.gateways[j.at] }

func (j *job) send() {
	request := j.Request
	request.Digest, j.sent = j.digest, j.rig.now
	decision, ticket := j.gateway().Enter(request, j, j.rig.now)
	if j.ticket = ticket; decision != Queue {
		j.Wake(decision)
	}
}

func (*job) GivesUp(time.Duration) bool { return false }

func (j *job) Wake(d Decision) {
	r := j.rig
	if d == Refuse {
		j.refused, j.latestRefusal = j.refused+1, max(j.latestRefusal, r.now-j.sent)
		if r.bottleneck == processors {
			r.spent += r.refusalCost
		}
		r.spent += r.unseenCost
		if j.retries {
			r.after(retryPause, j.retry)
			if j.refused%4 != 0 {
				j.digest += 1 << 40 // as if it came from another node
			}
		} else {
			j.busy--
		}
		return
	}
	j.admitted++
	r.after(j.gateway().floor/2, func() {
		if j.queued = r.now; j.serial > 0 {
			j.line = append(j.line, j)
		} else {
			r.queue = append(r.queue, j)
		}
	})
}

func (j *job) retry() {
	if j.retriesLast {
		j.unsent, j.busy = append(j.unsent, j), j.busy-1
	} else {
		j.rig.sending = append(j.rig.sending, j)
	}
}

func (r *rig) finish(j *job) {
	g := j.gateway()
	r.after(g.floor/2+r.slowness, func() {
		j.ticket.Unblock()
		j.ticket.Finish(Usage{Statements: 1, Rows: j.rows})
		j.busy, j.ended, j.longest, g.answered = j.busy-1, j.ended+1, max(j.longest, r.now-j.due), true
		if r.now-j.due > g.floor+slowWait {
			j.slow++
		}
	})
}

// run starts the sources' counts afresh, and lets time pass.
func (r *rig) run(d time.Duration) {
	for _, s := range r.sources {
		s.admitted, s.refused, s.slow, s.ended, s.longest, s.latestRefusal = 0, 0, 0, 0, 0, 0
	}
	for range d / step {
		r.now += step
		for _, do := range r.later[r.now] {
			do()
		}
		delete(r.later, r.now)
		r.send()
		if r.serve(); r.now%TickEvery == 0 {
			r.tick()
		}
	}
}

// send shuffles a step's requests, so that no source is always first.
func (r *rig) send() {
	for _, s := range r.sources {
		for s.due += s.rate * step.Seconds(); s.due >= 1; s.due-- {
			r.requests++
			work := float64(Usage{Statements: 1, Rows: s.rows}.rows())
			s.unsent = append(s.unsent, &job{source: s, rig: r, due: r.now, left: work, digest: r.requests<<32 | r.requests})
		}
		for ; len(s.unsent) > 0 && (s.connections == 0 || s.busy < s.connections); s.busy++ {
			r.sending, s.unsent = append(r.sending, s.unsent[0]), s.unsent[1:]
		}
	}
	r.random.Shuffle(len(r.sending), func(a, b int) { r.sending[a], r.sending[b] = r.sending[b], r.sending[a] })
	for _, j := range r.sending {
		j.send()
	}
	r.sending = r.sending[:0]
}

func (r *rig) serve() {
	for _, s := range r.sources {
		for s.turn = min(s.turn+s.serial*step.Seconds(), 2); s.turn >= 1 && len(s.line) > 0; s.turn-- {
			r.finish(s.line[0])
			s.line = s.line[1:]
		}
	}
	budget := r.speed*rigCapacity*step.Seconds() - r.spent
	for r.spent = max(-budget, 0); budget > 0 && len(r.queue) > 0; {
		j := r.queue[0]
		done := min(j.left, budget)
		if j.left, budget = j.left-done, budget-done; j.left == 0 {
			r.finish(j)
			r.queue = r.queue[1:]
		}
	}
	r.idle += max(budget, 0)
}

func (r *rig) tick() {
	var wait time.Duration
	if len(r.queue) > 0 && r.speed > 0 {
		wait = r.now - r.queue[0].queued
	}
	node, home := Node{Scheduling: r.noise}, cluster.Load{}
	if r.bottleneck == processors {
		node.Scheduling += wait / 10
		if r.speed > 0 {
			node.Used = (1 - r.othersUse) * (1 - r.idle/(r.speed*rigCapacity*TickEvery.Seconds()))
		}
	} else {
		home.Delay = wait
	}
	for _, s := range r.sources {
		home.Parked += int64(len(s.line))
	}
	tell := func(from cluster.NodeID, load cluster.Load) {
		r.after(statusLag, func() {
			for _, g := range r.gateways {
				g.view.Peer(from).Status.Load = load
			}
		})
	}
	r.idle = 0
	tell("home", home)
	for _, g := range r.gateways {
		node.Stalled, g.answered = !g.answered && r.speed == 0, false
		tell(g.view.Self().Node, g.Tick(r.now, node, &g.view))
	}
}

// backlog returns how many requests are due and not answered, beyond those that a round trip explains.
func (s *source) backlog() int { return len(s.unsent) + s.busy - int(s.rate*0.15) }
