package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/harness/workload/app"
)

// A LoadRecord is what one process sent, was told and measured of a Load. Its size goes with the transactions.
type LoadRecord struct {
	Tag      uint32
	Opening  []int64
	Receipts []app.Receipt
	// WrongAnswer is the first, if there was one.
	WrongAnswer string

	// Commits counts those that ended in the measured time.
	Commits int64
	// Kinds go by app.Mix.Kinds, and leave out the warm-up. Errors and Seconds do not.
	Kinds   []kindFigures
	Errors  map[string]ErrorCount
	Seconds []secondFigures
}

type kindFigures struct {
	Waits    [siteCount]histogram
	Attempts Attempts
	// Retried counts the transactions that were sent more than once.
	Retried int64
}

// A loadRun is one process's share of a Load.
type loadRun struct {
	Load
	run      *run
	index    int
	app      app.App
	greeting *greeting
	queues   [siteCount]chan arrival
	seq      atomic.Uint32

	mu     sync.Mutex
	record LoadRecord
	second secondFigures
}

// An arrival is a transaction that has not been drawn yet, and when it was due.
type arrival struct {
	due time.Duration
	seq uint32
}

// newLoadRun loads the application's tables if they are missing, and reads their opening state.
func (r *run) newLoadRun(index int) (*loadRun, error) {
	l := &loadRun{Load: r.Loads[index], run: r, index: index, app: r.Loads[index].app()}
	schema, mix := l.app.Schema(), l.app.Mix()
	db := newDatabase(source{urls: r.ownURLs()}, DefaultScans)
	defer db.close()
	loaded, err := db.holds(r.ctx, schema)
	if err == nil && !loaded {
		if r.Split() {
			return nil, fmt.Errorf("a split run needs its tables first; run `tidewater workload init --workload %s`", l.Name)
		}
		err = initSchema(r.ctx, InitOptions{Targets: r.Targets}, schema)
	}
	if err != nil {
		return nil, fmt.Errorf("loading %s: %w", l.Name, err)
	}
	l.greeting = greetingFor(r.driver(false), l.Load, mix)
	l.record = LoadRecord{Tag: newTag(), Kinds: make([]kindFigures, len(mix.Kinds)), Errors: map[string]ErrorCount{}}
	for site := range l.queues {
		l.queues[site] = make(chan arrival, 1000+int(l.topRate()/float64(r.Parts)*backlog.Seconds()))
	}
	l.record.Opening, err = l.app.Open(r.ctx, db)
	return l, err
}

// clients returns this process's clients of the load, not yet connected.
func (l *loadRun) clients() (clients []*client) {
	r := l.run
	for i := range cmp.Or(l.Clients, max(l.Connections, siteCount*r.Parts)) {
		site, number := i%siteCount, i/siteCount
		if !r.sends(site) || number%r.Parts != r.Part {
			continue
		}
		c := &client{run: r, site: site, number: number, greeting: l.greeting}
		c.work = func() { l.serve(c) }
		if l.Clients > 0 {
			c.work = func() { l.loop(c, i) }
			r.unsettled.Add(1)
		}
		clients = append(clients, c)
	}
	return clients
}

// dispatch queues an open loop's arrivals as they are due.
func (l *loadRun) dispatch(ctx context.Context) {
	r := l.run
	random := rand.New(rand.NewPCG(mix(r.Seed+uint64(1+l.index)), uint64(r.Part)))
	pace := pacer{ctx: ctx, clock: &r.clock}
	for due := time.Duration(0); l.Rate > 0; {
		due += time.Duration(random.ExpFloat64() * float64(time.Second) * float64(r.Parts) / l.rateAt(due-r.Warmup))
		a, site := arrival{due, l.seq.Add(1)}, random.IntN(siteCount)
		if due >= r.end() || !pace.reach(due) {
			return
		}
		if !r.sends(site) {
			continue
		}
		if r.Site == "" { // A process for one site has no connections to the others.
			site = r.roster.route(site, uint64(a.seq))
		}
		r.unsettled.Add(1)
		select {
		case l.queues[site] <- a:
		default:
			l.abandon(site, a)
		}
	}
}

// draw makes the transaction that the seed gives to an arrival. An open loop has no terminals, and passes -1.
func (l *loadRun) draw(a arrival, terminal int) (app.Transaction, app.Receipt) {
	random := rand.New(rand.NewPCG(mix(l.run.Seed+uint64(1+l.index)), mix(uint64(l.run.Part)<<32|uint64(a.seq))))
	if terminal < 0 {
		terminal = int(random.Int32())
	}
	id := requestID(l.record.Tag, a.seq)
	t := l.app.Draw(random, id, terminal)
	return t, app.Receipt{ID: id, Kind: uint8(t.Kind)}
}

// abandon fails an arrival that was never sent.
func (l *loadRun) abandon(site int, a arrival) {
	_, receipt := l.draw(a, -1)
	l.settle(site, a, receipt, 0, false)
	l.run.unsettled.Add(-1)
}

// abandonQueued fails what is queued once the run is over.
func (l *loadRun) abandonQueued() {
	for site, queue := range l.queues {
		for range len(queue) {
			if a, ok := poll(queue); ok {
				l.abandon(site, a)
			}
		}
	}
}

// serve sends an open loop's arrivals, one at a time, until its queue is closed.
func (l *loadRun) serve(c *client) {
	for a := range l.queues[c.site] {
		l.send(c, a, -1)
		c.unsettled.Add(-1)
	}
}

// loop sends transactions back to back, until the run stops sending.
func (l *loadRun) loop(c *client, terminal int) {
	for c.reconnect() && c.sending() {
		l.send(c, arrival{c.clock.now(), l.seq.Add(1)}, terminal)
	}
	c.unsettled.Add(-1)
}

// send tries a transaction on one connection, which keeps its place in line, until it commits, fails for good or is
// left in doubt. It need not be idempotent, so it is never repeated after that.
func (l *loadRun) send(c *client, a arrival, terminal int) {
	t, receipt := l.draw(a, terminal)
	tries, committed := int64(0), false
	for again := true; again && c.clock.now()-a.due <= c.GiveUp && c.reconnect(); {
		tries++
		err := t.Try(appConn{c.conn, l.greeting.names}, &receipt.Facts)
		if committed = err == nil; committed {
			break
		}
		again, receipt.InDoubt = l.recover(c, err)
	}
	l.settle(c.site, a, receipt, tries, committed)
	if c.conn != nil {
		c.goHome()
	}
}

// recover acts on an error, and says whether to try again and whether the try may have committed.
func (l *loadRun) recover(c *client, err error) (again, doubt bool) {
	l.mu.Lock()
	wrong, isWrong := errors.AsType[app.WrongAnswer](err)
	if isWrong {
		l.record.WrongAnswer = cmp.Or(l.record.WrongAnswer, string(wrong))
	} else {
		countError(err, l.record.Errors, &l.second)
	}
	l.mu.Unlock()
	if isWrong || inDoubt(err) {
		c.lastDoubt.Store(int64(c.clock.now()))
		return false, true
	}
	return c.mayRetry(err, l.DropRefused), false
}

func (l *loadRun) settle(site int, a arrival, receipt app.Receipt, tries int64, committed bool) {
	r := l.run
	now := r.clock.now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if committed || receipt.InDoubt {
		l.record.Receipts = append(l.record.Receipts, receipt)
	}
	l.second.Requests.add(now-a.due, committed)
	if committed && r.measured.holds(now) {
		l.record.Commits++
	}

	// An open loop's waits are measured by when a transaction was due, and a closed one's by when it ended. One that ends
	// after the measured time adds no commit, but its failure still counts.
	measured := a.due >= r.Warmup
	if l.Clients > 0 {
		measured = r.measured.holds(now) || now >= r.Warmup && !committed
	}
	if !measured {
		return
	}
	figures := &l.record.Kinds[receipt.Kind]
	figures.Waits[site].add(now-a.due, committed)
	if tries > 0 {
		figures.Attempts.add(tries)
	}
	if tries > 1 {
		figures.Retried++
	}
}

// endSecond files the current second, and returns it.
func (l *loadRun) endSecond() secondFigures {
	l.mu.Lock()
	defer l.mu.Unlock()
	ended := l.second.take()
	l.record.Seconds = append(l.record.Seconds, ended)
	return ended
}
