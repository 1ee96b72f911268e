package admission

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/knownbug"
)

// A source sends one class of transactions to a rig.
type source struct {
	Request
	rate float64
	rows int
	// serial, if not 0, is how many commit in a second, one after another, as if they all wrote one row.
	serial float64

	due, turn                      float64
	line                           []*job
	admitted, refused, slow, ended int
}

type job struct {
	source *source
	ticket Ticket
	came   time.Duration
	// left is the work that it has yet to get, in rows.
	left float64
	rig  *rig
}

func (j *job) Wake(admitted bool) {
	if !admitted {
		j.source.refused++
		return
	}
	j.source.admitted++
	j.ticket.Block()
	if j.source.serial > 0 {
		j.source.line = append(j.source.line, j)
	} else {
		j.rig.queue = append(j.rig.queue, j)
	}
}

// A rig is a lone node that does 10,000 ordinary transactions' work a second, in the order of their arrival.
type rig struct {
	Gate
	view    cluster.View
	now     time.Duration
	queue   []*job
	sources []*source
	// peer is the load of another node of its site.
	peer cluster.Load
	// forOthers is the work of a step that goes to other nodes' commits, in rows.
	forOthers float64
}

const (
	step         = 10 * time.Millisecond
	rigCapacity  = 10_000 * ordinaryRows
	ordinary     = ordinaryRows - rowsPerTransaction - rowsPerStatement
	fiveOrdinary = ordinary + 4*ordinaryRows
)

func newRig(sources ...*source) *rig {
	r := &rig{sources: sources}
	for i, s := range sources {
		s.Class.Statement = uint64(i + 1)
	}
	r.view.Epoch = &cluster.Epoch{Logs: []cluster.Log{{Voters: []cluster.Process{{Node: "self"}}}}}
	for _, name := range []cluster.NodeID{"self", "peer"} {
		r.view.Peers = append(r.view.Peers, cluster.Peer{Process: cluster.Process{Node: name}, Alive: true, Status: new(cluster.Status)})
	}
	return r
}

func (r *rig) finish(j *job) {
	j.ticket.Unblock()
	j.ticket.Finish(Usage{Statements: 1, Rows: j.source.rows})
	r.NoteCommit(r.now - j.came)
	if j.source.ended++; r.now-j.came > 200*time.Millisecond {
		j.source.slow++
	}
}

// run starts the sources' counts afresh, and lets time pass.
func (r *rig) run(d time.Duration) {
	for _, s := range r.sources {
		s.admitted, s.refused, s.slow, s.ended = 0, 0, 0, 0
	}
	for range d / step {
		r.now += step
		var node Node
		for _, s := range r.sources {
			r.send(s)
			for s.turn = min(s.turn+s.serial*step.Seconds(), 2); s.turn >= 1 && len(s.line) > 0; s.turn-- {
				r.finish(s.line[0])
				s.line = s.line[1:]
			}
			node.Parked += int64(len(s.line))
		}
		r.serve()
		if len(r.queue) > 0 {
			node.Scheduling = (r.now - r.queue[0].came) / 10
		}
		if r.now%TickEvery == 0 {
			r.view.Peers[1].Status.Load = r.peer
			r.view.Self().Status.Load = r.Tick(r.now, node, &r.view)
		}
		r.Release(r.now)
	}
}

func (r *rig) send(s *source) {
	for s.due += s.rate * step.Seconds(); s.due >= 1; s.due-- {
		decision, ticket, _ := r.Decide(s.Request)
		j := &job{source: s, ticket: ticket, came: r.now, left: float64(Usage{Statements: 1, Rows: s.rows}.rows()), rig: r}
		if decision == Queue {
			r.Enqueue(ticket, resetWait{j}, r.now)
		} else {
			j.Wake(decision == Admit)
		}
	}
}

// resetWait keeps the time at the gate out of a job's wait, as the gateway does.
type resetWait struct{ *job }

func (w resetWait) Wake(admitted bool) {
	w.came = w.rig.now
	w.job.Wake(admitted)
}

func (r *rig) serve() {
	for budget := rigCapacity*step.Seconds() - r.forOthers; budget > 0 && len(r.queue) > 0; {
		j := r.queue[0]
		done := min(j.left, budget)
		if j.left, budget = j.left-done, budget-done; j.left == 0 {
			r.finish(j)
			r.queue = r.queue[1:]
		}
	}
}

func TestASurgeIsRefusedAndBystandersAreNot(t *testing.T) {
	for _, rows := range []int{ordinary, fiveOrdinary} {
		for _, from := range []float64{0, 0.5, 0.8} {
			t.Run(fmt.Sprintf("of %d rows from %v of its best", rows, from), func(t *testing.T) {
				best := 7000 * ordinaryRows / float64(Usage{Statements: 1, Rows: rows}.rows())
				fares, batch := &source{rate: 3000, rows: ordinary}, &source{rate: from * best, rows: rows}
				r := newRig(fares, batch)
				r.run(10 * time.Second)
				batch.rate = 3 * best
				r.run(30 * time.Second)
				if fares.refused > 0 || fares.slow > fares.ended/200 {
					t.Errorf("of %d fares, %d were refused and %d slow", fares.ended, fares.refused, fares.slow)
				}
				if got := float64(batch.ended) / 30; got < 0.9*best {
					t.Errorf("the surge committed %.0f a second, of %.0f", got, best)
				}
				batch.rate = best / 2
				r.run(3 * time.Second)
				if r.run(5 * time.Second); batch.refused+batch.slow > 0 || r.State() != Normal {
					t.Errorf("3 s afterwards, %d were refused and %d slow, and it is %v", batch.refused, batch.slow, r.State())
				}
			})
		}
	}
}

func TestCostTellsTheCulpritIfAllBeganTogether(t *testing.T) {
	fares, batch := &source{rate: 3000, rows: ordinary}, &source{rate: 1500, rows: fiveOrdinary}
	r := newRig(fares, batch)
	r.run(10 * time.Minute)
	if r.run(time.Minute); fares.refused > 0 || batch.refused == 0 {
		t.Errorf("it refused %d fares and %d of the batch", fares.refused, batch.refused)
	}
}

func TestCostlyClassesAreRefusedInOrder(t *testing.T) {
	fares, orders, deliveries := &source{rate: 3000, rows: ordinary}, &source{rate: 2000, rows: fiveOrdinary}, &source{rate: 100, rows: mostRows}
	r := newRig(fares, orders, deliveries)
	r.run(10 * time.Second)
	if r.run(time.Minute); fares.refused > 0 || fares.slow > 0 || orders.refused == 0 || deliveries.admitted == 0 {
		t.Errorf("%d fares were refused and %d slow; %d orders were refused, and %d deliveries admitted",
			fares.refused, fares.slow, orders.refused, deliveries.admitted)
	}
}

func TestClassesThatSurgeTogetherKeepTheirMix(t *testing.T) {
	orders, payments := &source{rate: 500, rows: fiveOrdinary}, &source{rate: 500, rows: ordinary}
	r := newRig(orders, payments)
	r.run(10 * time.Second)
	orders.rate, payments.rate = 5000, 5000
	r.run(5 * time.Second)
	if r.run(20 * time.Second); payments.admitted > orders.admitted*11/10 {
		t.Errorf("it admitted %d orders and %d payments", orders.admitted, payments.admitted)
	}
}

func TestBystandersAreRefusedWhenThatAloneCanHelp(t *testing.T) {
	fares, batch := &source{rate: 9000, rows: ordinary}, &source{rate: 30, rows: mostRows}
	r := newRig(fares, batch)
	r.run(10 * time.Second)
	for fares.rate < 12_000 { // too slowly to count as a surge
		fares.rate += 100
		r.run(time.Second)
	}
	if r.run(10 * time.Second); fares.refused == 0 || fares.slow > fares.ended/20 {
		t.Errorf("of %d fares, %d were refused and %d slow", fares.ended, fares.refused, fares.slow)
	}
}

func TestASurgeThatFitsIsNeverRefused(t *testing.T) {
	fares, batch := &source{rate: 3000, rows: ordinary}, &source{rows: ordinary}
	r := newRig(fares, batch)
	r.run(10 * time.Second)
	batch.rate = 3000
	if r.run(5 * time.Second); batch.refused > 0 || batch.ended < 14_900 {
		t.Errorf("of 15,000, %d were refused and %d ended", batch.refused, batch.ended)
	}
}

func TestAHiccupsBacklogGoesStraightIn(t *testing.T) {
	fares, reads := &source{rate: 3000, rows: ordinary}, &source{rate: 300, rows: ordinary}
	r := newRig(fares, reads)
	r.run(10 * time.Second)
	fares.rate, reads.rate = 0, 0
	r.run(200 * time.Millisecond)
	fares.rate, reads.rate = 9000, 900
	if r.run(400 * time.Millisecond); fares.admitted != 3600 {
		t.Errorf("%d of 3,600 were admitted at once", fares.admitted)
	}
}

func TestANodeWithoutTheCulpritRefusesNothing(t *testing.T) {
	fares := &source{rate: 3000, rows: ordinary}
	r := newRig(fares)
	r.run(10 * time.Second)
	r.peer = cluster.Load{Refusing: 600, Culprit: cluster.Traffic{Rate: 5000, Growth: 4, Work: 1}}
	if r.run(5 * time.Second); fares.refused > 0 {
		t.Errorf("it refused %d fares for another node's surge", fares.refused)
	}
	r.peer.Culprit = cluster.Traffic{}
	if r.run(5 * time.Second); fares.refused == 0 {
		t.Error("it refused nothing, though its peer has nobody left to refuse")
	}
}

func TestAClassThatQueuesBehindItselfIsLimited(t *testing.T) {
	for _, interactive := range []bool{false, true} {
		fares, hot := &source{rate: 3000, rows: ordinary}, &source{Request: Request{Interactive: interactive}, rate: 60, serial: 20}
		r := newRig(fares, hot)
		r.run(30 * time.Second)
		if fares.refused > 0 || hot.ended < 590 || len(hot.line) > 30 {
			t.Errorf("%d fares were refused; %d of the others committed, and %d wait", fares.refused, hot.ended, len(hot.line))
		}
		hot.Retry = true
		if r.run(time.Second); hot.refused > 0 {
			t.Errorf("%d retries were refused", hot.refused)
		}
	}
}

func TestAClosedLoopMayQueue(t *testing.T) {
	hot := &source{Request: Request{Interactive: true, BackToBack: true}, rate: 100, serial: 10}
	r := newRig(hot)
	r.run(time.Second)
	hot.rate = hot.serial
	if r.run(30 * time.Second); hot.refused > 0 || len(hot.line) < 80 {
		t.Errorf("%d were refused, and %d wait", hot.refused, len(hot.line))
	}
}

func TestAFloodOfRefusalsIsPushedBackOnlyWhileItIsCostly(t *testing.T) {
	fares, batch := &source{rate: 3000, rows: ordinary}, &source{rate: 500, rows: fiveOrdinary}
	r := newRig(fares, batch)
	r.run(10 * time.Second)
	for _, c := range []struct {
		rate    float64
		delayed bool
	}{{4000, false}, {40_000, true}, {4000, false}} {
		batch.rate = c.rate
		if r.run(15 * time.Second); (r.backPressure.Load() > 0) != c.delayed {
			t.Errorf("at %v a second, refusals are held back for %v", c.rate, time.Duration(r.backPressure.Load()))
		}
	}
}

func TestClassesAreBoundedAndForgotten(t *testing.T) {
	r := newRig()
	for i := range uint64(10 * maxClasses) {
		r.Decide(Request{Class: ClassID{Statement: i + 1}})
	}
	if len(r.classes) > maxClasses+1 {
		t.Errorf("there are %d classes", len(r.classes))
	}
	if r.run(2 * classLife); len(r.classes) > 0 {
		t.Errorf("%d classes are left", len(r.classes))
	}
}

func TestOnlyRepeatsAndFloodsAreHeldBack(t *testing.T) {
	var r refusals
	const request, other = 1<<32 | 7, 2<<32 | 8
	for _, c := range []struct {
		name          string
		share, digest uint64
		want          time.Duration
	}{
		{"a first refusal", flood, request, 0},
		{"another request", flood, other, 0},
		{"a repeat", flood, request, longestDelay},
		{"a request without a digest", flood, 0, 0},
		{"another of those", flood, 0, 0},
		{"one of a flood", flood / 2, 0, longestDelay / 2},
	} {
		if r.refuse(c.digest, c.share) != c.want {
			t.Errorf("%s is not held back for %v", c.name, c.want)
		}
	}
}

// Each site is offered as much. The first also spends on each of the second's commits as much as on one of its own.
func TestSitesShareTheRefusalsOfOneThatWorksForAll(t *testing.T) {
	nearFares, farFares := &source{rate: 8000, rows: ordinary}, &source{rate: 8000, rows: ordinary}
	near, far := newRig(nearFares), newRig(farFares)
	near.view.Peers[1].Site, far.view.Peers[1].Site = "far", "near"
	var nearEnded, farEnded int
	for range 20 * time.Second / step {
		near.peer, far.peer = far.view.Self().Status.Load, near.view.Self().Status.Load
		far.run(step)
		near.forOthers = float64(farFares.ended * ordinaryRows)
		near.run(step)
		nearEnded, farEnded = nearEnded+nearFares.ended, farEnded+farFares.ended
	}
	var evidence error
	if 2*nearEnded < farEnded {
		evidence = fmt.Errorf("one site has committed %d, and the other %d", nearEnded, farEnded)
	}
	knownbug.Always(t, "busy-site-bears-all-refusals", evidence)
}
