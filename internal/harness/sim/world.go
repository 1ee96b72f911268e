package sim

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/config"
	"tidewater/internal/base/governor"
)

var siteNames = [...]cluster.Site{"east", "central", "west"}

// world is one run: a cluster, its clients, and all that has happened to them.
type world struct {
	holds holds
	shape
	rand *rand.Rand
	// now is true time, which no node knows.
	now    time.Duration
	events queue

	machines []*machine
	network  network
	nemesis  nemesis
	// current is the client whose coroutine is running, or nil.
	current *client
	// resting tells the clients to begin nothing new.
	resting bool
	haste   haste
	// clocksErred says that some clock has been out of its bound.
	clocksErred bool
	// installed says that SQL's tables are there, and installer is the process that last tried to make them.
	installed bool
	installer *process
	// requests counts the ids that SQL's clients have given their requests.
	requests int
	// feedRead is how far the readers of a crossed run have followed the change feed.
	feedRead clock.Timestamp

	record  record
	reached map[string]int
	// digest covers every message between nodes, and its time.
	digest    xxhash.Digest
	trace     io.Writer
	verbose   bool
	violation *Violation
}

// newWorld returns a cluster whose nodes have yet to be started.
func newWorld(s shape, random *rand.Rand) *world {
	governor.WaitForEver() // All worlds share the parser's processes, which go by the real clock.
	w := &world{shape: s, rand: random, reached: map[string]int{}, clocksErred: s.misled != 0}
	w.record.frontiers = map[cluster.EpochNumber]clock.Timestamp{}
	w.digest.Reset()
	w.settings.Nodes = nil
	for site, count := range s.nodes {
		for range count {
			m := w.addMachine(site)
			m.offset += s.misled
			w.settings.Nodes = append(w.settings.Nodes, m.entry())
		}
	}
	return w
}

func (w *world) addMachine(site int) *machine {
	m := &machine{world: w, index: len(w.machines), site: site, disk: newDisk()}
	m.id = cluster.NodeID(fmt.Sprintf("%s-%d", siteNames[site], len(w.site(site))+1))
	m.setClock(w.between(-w.skew, w.skew), 0)
	w.machines = append(w.machines, m)
	return m
}

func (m *machine) entry() config.Node {
	return config.Node{Name: string(m.id), Site: string(siteNames[m.site])}
}

func (w *world) machine(id cluster.NodeID) *machine {
	for _, m := range w.machines {
		if m.id == id {
			return m
		}
	}
	return nil
}

func (w *world) site(site int) (machines []*machine) {
	for _, m := range w.machines {
		if m.site == site {
			machines = append(machines, m)
		}
	}
	return machines
}

// after has something happen later. Things that are due at once happen in the order asked for.
func (w *world) after(delay time.Duration, do func()) { w.events.push(w.now+delay, do) }

// runUntil runs until done, which it asks every 10 ms. It reports false if limit passes first, or if
// a promise is broken.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; w.violation == nil && !done(); {
		if w.now >= end {
			return false
		}
		w.runFor(10 * time.Millisecond)
	}
	return w.violation == nil
}

func (w *world) runFor(d time.Duration) {
	end := w.now + d
	for w.violation == nil && len(w.events.heap) > 0 && w.events.heap[0].at <= end {
		next := w.events.pop()
		w.now = next.at
		next.do()
	}
	if w.violation == nil {
		w.now = end
	}
}

// fail records the first broken promise, which ends the run.
func (w *world) fail(check, format string, args ...any) {
	if w.violation == nil {
		w.violation = &Violation{Check: check, Detail: fmt.Sprintf(format, args...)}
	}
}

func (w *world) tracef(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%9.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.rand.Int64N(int64(most-least)+1))
}

// spread draws a duration of which every order of magnitude is as likely.
func (w *world) spread(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), w.rand.Float64()))
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// queue is a binary heap of what is to happen. container/heap would allocate for every event.
type queue struct {
	heap   []event
	pushed uint64
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

func (e *event) before(f *event) bool { return e.at < f.at || e.at == f.at && e.order < f.order }

func (q *queue) push(at time.Duration, do func()) {
	q.pushed++
	e, i := event{at, q.pushed, do}, len(q.heap)
	for q.heap = append(q.heap, e); i > 0 && e.before(&q.heap[(i-1)/2]); i = (i - 1) / 2 {
		q.heap[i] = q.heap[(i-1)/2]
	}
	q.heap[i] = e
}

func (q *queue) pop() event {
	n := len(q.heap) - 1
	first, last, i := q.heap[0], q.heap[n], 0
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && q.heap[child+1].before(&q.heap[child]) {
			child++
		}
		if !q.heap[child].before(&last) {
			break
		}
		q.heap[i] = q.heap[child]
	}
	q.heap[i], q.heap = last, q.heap[:n]
	return first
}
