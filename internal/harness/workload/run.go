package workload

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// clockError is how far a generator's wall clock may be from true time.
	clockError = 100 * time.Millisecond
	// sharedClockError is how far apart two processes of one machine may take the start to be. Each reads the wall
	// clock and then the monotonic one, and may lose its core in between.
	sharedClockError = 20 * time.Millisecond
	// backlog is how much of the traffic a site's queue can hold. A request that finds it full fails.
	backlog = 20 * time.Second
	// interruptGrace is how long an interrupted run waits for its last answers.
	interruptGrace = 3 * time.Second
)

// A runClock tells the time since the run's start, which is zero until that is known.
type runClock struct{ start atomic.Pointer[time.Time] }

func (c *runClock) now() time.Duration {
	if start := c.start.Load(); start != nil {
		return time.Since(*start)
	}
	return 0
}

// A window is the measured time, by the run's clock. Commits count if they end within it, whenever they were due,
// since that is the time for which the servers' CPU is read.
type window struct {
	from time.Duration
	// to comes forward if the run is interrupted.
	to atomic.Int64
}

func (p *Plan) window() *window {
	w := &window{from: p.Warmup}
	w.to.Store(int64(p.end()))
	return w
}

func (w *window) holds(t time.Duration) bool { return w.from <= t && int64(t) < w.to.Load() }

// A run is one process's share of the traffic. Each request is queued when it is due, whatever became of
// the earlier ones. The sites' clients take them from there.
type run struct {
	RunOptions
	// ctx ends when the last request has been settled or given up.
	ctx           context.Context
	data          Dataset
	tag           uint32
	tellsAttempts bool

	clock    runClock
	measured *window
	roster   *roster
	queues   [siteCount]chan request
	tallies  [siteCount]tally
	arrivals *arrivals
	// openLoop holds the clients that take requests from the queues.
	openLoop [siteCount][]*client
	loops    []*loop
	hedges   hedges
	tank     tank
	loads    []*loadRun
	// keeper is nil unless this process looks after an aged run's partitions.
	keeper *keeper
	// unsettled counts the open-loop requests that are queued or with a client, and the clients of closed
	// loops that are still at work.
	unsettled atomic.Int64
	stormSeq  atomic.Uint32
	stopped   atomic.Bool
	// lastDoubt is when a try was last left in doubt, by the run's clock, or 0.
	lastDoubt atomic.Int64
}

// Run sends traffic and returns the record of it. If ctx ends once the traffic has begun, the run
// ends early but in order, and its record can be audited.
func Run(ctx context.Context, o RunOptions) (*Record, error) {
	if err := o.settle(); err != nil {
		return nil, err
	}
	if o.OnStart != nil {
		o.OnStart(o.Plan)
	}
	r := &run{RunOptions: o, tag: newTag(), measured: o.window()}
	var stop context.CancelFunc
	r.ctx, stop = context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	defer r.closeLoops()

	keepRunning := context.AfterFunc(ctx, stop)
	record, clients, err := r.prepare()
	if !keepRunning() {
		return nil, ctx.Err()
	} else if err != nil {
		return nil, err
	}
	defer tuneRuntime(o.statementRate()/float64(o.Parts), len(r.loops))()
	if record.Start, err = r.awaitStart(ctx); err != nil {
		return nil, err
	}
	// The caller must know the start before any request settles, and a loop sends as soon as it works.
	if o.OnClock != nil {
		o.OnClock(record.Start)
	}

	var working, watching sync.WaitGroup
	for _, c := range clients {
		if c.greeting.driver != byLoop {
			working.Go(c.work)
		}
	}
	for _, l := range r.loops {
		working.Go(l.work)
	}
	watching.Go(r.watch)
	watching.Go(r.roster.closeStuck)
	watching.Go(r.countSeconds)
	if r.keeper != nil {
		record.Shedding = &r.keeper.Shedding
		watching.Go(r.keeper.keep)
	}
	if o.Hedge > 0 {
		watching.Go(r.hedgeLate)
		for site, urls := range o.Ready {
			for i, url := range urls {
				watching.Go(func() { r.roster.watchReady(r.roster.bySite[site][i], cmp.Or(o.HTTP, http.DefaultClient), url) })
			}
		}
	}
	// A generator that has fallen behind sends for longer than is measured.
	measuring, stopMeasuring := context.WithTimeout(r.ctx, r.end()-r.clock.now())
	watching.Go(func() {
		record.Servers, record.GeneratorCPU = measureUsage(measuring, o.Warmup-r.clock.now(), o.HTTP, o.Metrics)
	})

	end := r.dispatch(ctx)
	r.measured.to.Store(int64(end))
	r.arrivals.finish()
	record.Measured = max(0, end-o.Warmup)
	r.stopped.Store(true)
	stopMeasuring()
	r.drain(ctx, stop)
	working.Wait()
	watching.Wait()
	r.fill(record)
	if doubted := time.Duration(r.lastDoubt.Load()); doubted != 0 {
		time.Sleep(doubted + o.Quiesce - r.clock.now())
	}
	return record, nil
}

func (r *run) sending() bool { return !r.stopped.Load() }

// A pacer follows the run's clock for a goroutine that sends on a schedule.
type pacer struct {
	ctx   context.Context
	clock *runClock
	now   time.Duration
}

// reach waits until t, in naps short enough to notice an interruption, and reports false after one.
func (p *pacer) reach(t time.Duration) bool {
	for p.now < t && p.ctx.Err() == nil {
		time.Sleep(min(t-p.clock.now(), watchInterval))
		p.now = p.clock.now()
	}
	return p.now >= t
}

// dispatch queues each request when it is due, and returns the time at which it stopped.
func (r *run) dispatch(ctx context.Context) time.Duration {
	var loads sync.WaitGroup
	defer loads.Wait()
	for _, l := range r.loads {
		loads.Go(func() { l.dispatch(ctx) })
	}
	pace, end := pacer{ctx: ctx, clock: &r.clock}, r.end()
	// Loops queue the arrivals themselves, in each turn.
	for len(r.loops) == 0 && !r.arrivals.ended && pace.reach(min(r.arrivals.next.due, end)) {
		r.arrivals.queueDue(pace.now)
	}
	pace.reach(end)
	return min(pace.now, end)
}

// enqueue hands a request to the clients of the site that can serve it.
func (r *run) enqueue(q request) {
	if site := uint8(r.roster.route(int(q.site), uint64(q.seq))); site != q.site {
		if r.roster.allAway(int(q.site)) {
			q.excuseUntil(r.clock.now())
		}
		if !q.moved {
			q.origin = q.site
		}
		q.site, q.moved = site, true
	}
	select {
	case r.queues[q.site] <- q:
	default:
		r.fail(q)
	}
}

func (r *run) succeed(q request, answer int64) { r.conclude(q, answer, true) }

func (r *run) fail(q request) { r.conclude(q, 0, false) }

func (r *run) conclude(q request, answer int64, succeeded bool) {
	defer r.unsettled.Add(-1)
	t, now := &r.tallies[q.site], r.clock.now()
	switch {
	case !q.hedged:
		t.add(&q, answer, succeeded, now)
	case r.hedges.settle(t, q, answer, succeeded, now):
		t.addHedged(&q, answer, succeeded, now)
	default:
		return
	}
	if r.OnSettled != nil {
		r.OnSettled(q.settled(succeeded, now))
	}
}

// Settled tells how an open-loop request ended.
type Settled struct {
	// Due and End are since the run's start.
	Due, End  time.Duration
	Succeeded bool
	// Origin is the site whose request it was, and Site the one that served it.
	Origin, Site uint8
	// Node counts through all sites' URLs to the one to which it was first sent. It is -1 if it never was.
	Node int16
}

func (q *request) settled(succeeded bool, now time.Duration) Settled {
	s := Settled{Due: q.due, End: now, Succeeded: succeeded, Origin: q.site, Site: q.site, Node: -1}
	if q.moved {
		s.Origin = q.origin
	}
	if q.tries > 0 {
		s.Node = int16(q.first)
	}
	return s
}

// unqueue passes on what a site's queue holds at this moment.
func (r *run) unqueue(site int, to func(request)) {
	for range len(r.queues[site]) {
		if q, ok := poll(r.queues[site]); ok {
			to(q)
		}
	}
}

// poll takes from a queue without waiting.
func poll[T any](queue <-chan T) (next T, ok bool) {
	select {
	case next, ok = <-queue:
	default:
	}
	return next, ok
}

// watch gives up on hung nodes, and moves on the requests that wait at a lost site.
func (r *run) watch() {
	var quiet silence
	for sleep(r.ctx, watchInterval) {
		for _, n := range quiet.tick(r.roster.nodes, r.Patience) {
			r.roster.lose(n, fmt.Errorf("silent for %v while others answered", r.Patience))
		}
		for site := range Sites {
			if r.roster.route(site, 0) != site {
				r.unqueue(site, r.enqueue)
			}
		}
	}
}

func (r *run) countSeconds() {
	for second := 1; sleep(r.ctx, time.Duration(second)*time.Second-r.clock.now()); second++ {
		var counts secondCounts
		for site := range counts.Sites {
			counts.Sites[site] = r.tallies[site].endSecond()
		}
		for _, l := range r.loads {
			counts.Loads = append(counts.Loads, l.endSecond())
		}
		if r.onCounts != nil {
			r.onCounts(counts)
		}
		if r.OnSecond != nil {
			r.OnSecond(r.second(second, counts))
		}
	}
}

// drain waits for the last requests, then calls stop and fails those that are left.
func (r *run) drain(ctx context.Context, stop func()) {
	const nap = 5 * time.Millisecond
	began := time.Now()
	for r.unsettled.Load() > 0 && time.Since(began) < r.GiveUp && (ctx.Err() == nil || time.Since(began) < interruptGrace) {
		time.Sleep(nap)
	}
	stop()
	for r.unsettled.Load() > 0 {
		for site := range Sites {
			r.unqueue(site, r.fail)
		}
		for _, l := range r.loads {
			l.abandonQueued()
		}
		time.Sleep(nap)
	}
	for site, queue := range r.queues {
		close(queue)
		for _, l := range r.loads {
			close(l.queues[site])
		}
	}
}

// fill completes the record, once all else has stopped.
func (r *run) fill(record *Record) {
	record.Draws, record.LastTag = r.tank.Draws, r.Aging.tagAt(r.tag, r.clock.now())
	for site := range r.tallies {
		t := &r.tallies[site]
		t.endSecond()
		record.Figures[site] = t.figures
		record.Ledger.merge(&t.ledger.ledger)
	}
	for _, l := range r.loads {
		l.endSecond()
		record.Loads = append(record.Loads, l.record)
	}
	for i, n := range r.roster.nodes {
		longest := max(r.tallies[0].longest[i], r.tallies[1].longest[i], r.tallies[2].longest[i])
		record.Nodes = append(record.Nodes, n.result(r.clock.now(), longest))
	}
}
