package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/harness/workload"
	"tidewater/internal/harness/workload/app"
	"tidewater/internal/harness/workload/payments"
	"tidewater/internal/harness/workload/tenants"
	"tidewater/internal/harness/workload/tpcc"
	"tidewater/internal/sql/session"
	"tidewater/internal/storage/frontier"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// This file runs a gateway, an adjudicator and a store in turn, on simulated time. Only the adjudicator's threads run side by side.

// site is a store that has an application's tables.
type site struct {
	sql     *session.Engine
	rows    *store.Store
	written *frontier.Written
	// disk has the store's background work.
	disk *actortest.Env
	// rate is how many transactions make a simulated second.
	rate int
	// rowBytes, if not 0, bounds the table of rows.
	rowBytes int
	// send has a caller make one, and audit checks the tables as it sees them.
	send  func(*appCaller)
	audit func(*appCaller)
	// statements are prepared by their numbers. terms counts the adjudicators so far.
	statements []string
	terms      int
}

func ferrolinkSite(t testing.TB, schema string, cards int) *site {
	s := &site{sql: session.NewEngine(), written: new(frontier.Written), disk: actortest.NewEnv(t), rate: 400_000}
	request := peak(cards)
	s.rows, s.send = storeOf(t, s.disk, loadDatabase(t, s.sql, schema, cards)), func(c *appCaller) { request(c.caller) }
	var opening string
	s.audit = func(c *appCaller) {
		// Money only moves, and the cards have gained what the entries say.
		_ = c.Scan(t.Context(), `SELECT ((SELECT sum(balance) FROM cards) + (SELECT sum(balance) FROM accounts))::text || ' ' ||
			((SELECT sum(balance) FROM cards) - (SELECT coalesce(sum(amount), 0) FROM entries WHERE kind <> 'transfer'))::text`, nil, func(r app.Row) {
			if opening = cmp.Or(opening, r.Text(0)); r.Null(0) || r.Text(0) != opening {
				t.Errorf("the sums were %s, and are %s", opening, r.Text(0))
			}
		})
	}
	s.audit(s.newReader(t))
	return s
}

func appSite(t testing.TB, a app.App, rate int) *site {
	s := &site{sql: session.NewEngine(), written: new(frontier.Written), disk: actortest.NewEnv(t), rate: rate, statements: a.Mix().Statements}
	db, schema := txntest.New(txntest.Options{}), a.Schema()
	loader := newAppClient(t, s.sql, db)
	_ = loader.Scan(t.Context(), schema.Create, nil, nil)
	for _, batch := range schema.Batches {
		for _, rows := range batch() {
			loader.session.Query([]byte("COPY " + rows.Table + " FROM STDIN"))
			loader.session.CopyData(rows.Text)
			if loader.session.CopyDone(); loader.err != nil {
				t.Fatal(loader.err)
			}
		}
	}
	if _, err := a.Open(t.Context(), loader); err != nil {
		t.Fatal(err)
	}
	random, id := rand.New(rand.NewPCG(1, 2)), int64(0)
	s.rows, s.send = storeOf(t, s.disk, db), func(c *appCaller) {
		id++
		// An answer is only that of the gateway's attempt, so a repetition would race the request that it is meant to follow.
		if drawn := a.Draw(random, id, random.IntN(1<<20)); a.Mix().Kinds[drawn.Kind] != "repeated" {
			_ = drawn.Try(c, new(app.Facts))
		}
	}
	s.audit = func(c *appCaller) {
		if _, err := a.Audit(t.Context(), c, nil, func(clause, format string, args ...any) { t.Errorf(clause+": "+format, args...) }); err != nil {
			t.Error(err)
		}
	}
	return s
}

// appClient is a session as an app.Conn and an app.DB.
type appClient struct {
	strict
	session    *session.Session
	statements []string
	rows       []app.Row
	err        error
}

func newAppClient(t testing.TB, sql *session.Engine, db txn.Database) *appClient {
	c := &appClient{strict: strict{TB: t}}
	c.session = connectTo(t, sql, db, c)
	return c
}

func (c *appClient) Error(err *pgerr.Error)           { c.err = err }
func (c *appClient) CopyResponse(bool, bool, int)     {}
func (c *appClient) Transact(body func() error) error { return body() }

func (c *appClient) DataRow(row session.Row) {
	var values app.Row
	for value := range row.Values() {
		values = append(values, slices.Clone(value))
	}
	c.rows = append(c.rows, values)
}

func (c *appClient) Query(sql string, args ...any) ([]app.Row, error) {
	params := make([]session.Param, len(args))
	for i, arg := range args {
		params[i].Data = app.AppendText([]byte{}, arg)
	}
	c.rows, c.err = nil, nil
	c.session.Bind(nil, []byte(strconv.Itoa(slices.Index(c.statements, sql))), params, nil)
	c.session.Execute(nil, 0)
	c.session.Sync()
	return c.rows, c.err
}

func (c *appClient) Scan(_ context.Context, sql string, reset func(), take func(app.Row)) error {
	c.rows, c.err = nil, nil
	if c.session.Query([]byte(sql)); c.err != nil {
		c.Fatal(c.err)
	}
	if reset != nil {
		reset()
	}
	for _, row := range c.rows {
		take(row)
	}
	return nil
}

func (c *appClient) Each(ctx context.Context, n int, do func(context.Context, app.DB, int) error) (err error) {
	for job := 0; job < n && err == nil; job++ {
		err = do(ctx, c, job)
	}
	return err
}

// appCaller is a caller with a second client, which has prepared a site's statements.
type appCaller struct {
	caller *caller
	*appClient
}

// nextTraffic returns an epoch that begins at the store's frontier.
func (s *site) nextTraffic() *traffic {
	r := newTraffic(s.sql)
	r.epoch.Start = s.rows.Frontier()
	s.terms++
	return r
}

func (s *site) newCaller(t testing.TB, r *traffic) *appCaller {
	c := r.newGateway(t, s.terms, s.rows, s.written)
	c.board.Clock.Set(r.epoch.Start.Add(snapshotLag))
	c.board.Store.Store(&cluster.StoreStatus{Frontier: s.rows.Frontier()})
	c.server = c.newServer(s.rows)
	c.gateway.Sizes.NarrowBytes = math.MaxInt // A wide request would still be in line when its client is told of its commit.
	return &appCaller{c, s.connect(t, c, c.gateway)}
}

func (s *site) newReader(t testing.TB) *appCaller {
	s.rows.FlushSoon() // Its recent writes are slow to scan.
	s.disk.Settle()
	return s.newCaller(t, s.nextTraffic())
}

func (s *site) connect(t testing.TB, c *caller, db txn.Database) *appClient {
	client := newAppClient(t, s.sql, db)
	if client.statements = s.statements; s.statements == nil {
		c.connect(t, s.sql, db)
	}
	for i, statement := range s.statements {
		client.session.Parse([]byte(strconv.Itoa(i)), []byte(statement), nil)
	}
	client.session.Sync() // They would otherwise fail with its first transaction.
	return client
}

// loopback is an adjudicator whose log feeds a site's store, and the gateway that sends to it.
type loopback struct {
	*site
	*decider
	t      testing.TB
	caller *appCaller
	server *store.Server
	// packets returns what the gateway has submitted since it was last called.
	packets func() []any
	// busy is the time that the adjudicator has taken, and cpu that of all its threads.
	busy, cpu time.Duration
	// best is the least time for a commit in any long turn.
	best time.Duration
	// nextTurn is when that is due.
	nextTurn time.Duration
}

// start returns a loopback with so many ranges, whose transactions are calls or else requests.
func (s *site) start(t testing.TB, ranges int, calls bool) *loopback {
	r, threads := s.nextTraffic(), &deciding{sql: s.sql, logger: slog.Default()}
	t.Cleanup(threads.stop)
	d := &decider{bench: newBench(t, r.epoch.Logs[0].Adjudicator(), r.epoch)}
	d.board.Clock.Set(r.epoch.Start.Add(snapshotLag))
	d.Adjudicator = adjudicator.New(d, d.board, r.reruns(t))
	d.Threads, d.RowLimits = threads.threads(ranges), adjudicator.RowLimitsFor(cmp.Or(s.rowBytes, 1<<30))
	d.Threads.Always = true
	d.Handle(d.board.Self, r.epoch)

	l := &loopback{site: s, decider: d, t: t, caller: s.newCaller(t, r), server: d.newServer(s.rows)}
	c := l.caller.caller
	requests := func() []any {
		c.gateway.Flush()
		sent := append(c.streamed, c.Take()...)
		c.streamed = nil
		return sent
	}
	if l.packets = requests; calls {
		env := actortest.NewEnv(t)
		recorder := &callRecorder{
			Database: c.gateway, caller: c, templates: map[string]*adjudicator.Template{},
			stream: transport.NewStream(env, r.epoch, actor.Gateway, d.board.Self, actor.Adjudicator),
		}
		l.caller.appClient = s.connect(t, c, recorder)
		l.packets = func() []any { requests(); recorder.stream.Flush(nil, 0); return env.Take() }
	}
	return l
}

// turn has so many transactions made and decided, and lets some time pass.
func (l *loopback) turn(count int, length time.Duration) {
	c := l.caller.caller
	for range count {
		l.send(l.caller)
	}
	l.Time = max(l.Time, l.nextTurn)
	c.Time, l.nextTurn = l.Time, l.Time+length
	var inbox []mail
	for _, message := range l.packets() {
		if _, ok := message.(*transport.Packet); ok {
			inbox = append(inbox, mail{c.board.Self, message})
		}
	}
	for more := true; more || len(inbox) > 0; inbox = l.serve(l.server) {
		more = l.decide(inbox)
	}
	for len(l.entries) > 0 && l.entries[0].Closed().Add(snapshotLag) <= l.board.Clock.Now() {
		applyEntry(l.t, l.entries[0], l.rows, l.written)
		l.entries = l.entries[1:]
	}
	l.disk.Settle()
	status := &cluster.StoreStatus{Frontier: l.rows.Frontier()}
	l.board.Store.Store(status)
	c.board.Store.Store(status)
}

// decide is all that is timed, and is apart so that a profile can be narrowed to it. It reports whether the adjudicator wants another turn at once.
func (l *loopback) decide(inbox []mail) bool {
	cpu, began := cpuTime(), time.Now()
	if !l.Threads.Always { // It then goes by how long its work takes.
		l.ticking = began
	}
	for _, m := range inbox {
		l.Handle(m.from, m.message)
	}
	wait := l.Flush()
	l.Time, l.ticking = l.Now(), time.Time{}
	l.busy, l.cpu = l.busy+time.Since(began), l.cpu+cpuTime()-cpu
	return wait == 0
}

// play is offer, and then lets the store catch up.
func (l *loopback) play(count int) {
	l.offer(count)
	l.idle(2 * snapshotLag)
}

// offer makes so many transactions at the site's rate, some rounds at a time.
func (l *loopback) offer(count int) {
	const fullTurn = 20 * time.Millisecond
	for each := int(fullTurn.Seconds() * float64(l.rate)); count > 0; count -= each {
		busy, commits := l.busy, l.Counters.Commits.Load()
		l.turn(min(each, count), fullTurn)
		if made := int(l.Counters.Commits.Load() - commits); made > each/2 {
			l.best = min(l.best, (l.busy-busy)/time.Duration(made))
		}
	}
}

func (l *loopback) idle(length time.Duration) {
	for range length / time.Millisecond {
		l.turn(0, time.Millisecond)
	}
}

// rangeLoads are the traffic by which ranges are judged. A test's is smaller than a benchmark's by a divisor.
var rangeLoads = []struct {
	name  string
	count int
	site  func(t testing.TB, divisor int) *site
}{
	{"peak", 200_000, func(t testing.TB, divisor int) *site { return ferrolinkSite(t, workload.Schema, 1_000_000/divisor) }},
	{"guarded", 200_000, func(t testing.TB, divisor int) *site {
		return ferrolinkSite(t, workload.GuardedSchema(), 1_000_000/divisor)
	}},
	{"hotrow", 100_000, func(t testing.TB, divisor int) *site {
		s, request := ferrolinkSite(t, workload.Schema, 1), 0
		s.send = func(c *appCaller) { request++; c.caller.call("tap", request, 1+request%2000, 1) }
		return s
	}},
	{"tenants", 150_000, func(t testing.TB, divisor int) *site {
		return appSite(t, &tenants.App{Tenants: int64(300 / divisor)}, 300_000)
	}},
	{"tpcc", 10_000, func(t testing.TB, divisor int) *site {
		return appSite(t, &tpcc.App{Warehouses: int64(max(10/divisor, 2)), Shrink: int64(min(10*divisor, 100))}, 20_000)
	}},
	{"tpcc50", 10_000, func(t testing.TB, divisor int) *site {
		return appSite(t, &tpcc.App{Warehouses: int64(max(50/divisor, 3)), Shrink: int64(min(30*divisor, 100))}, 20_000)
	}},
	{"ledger", 30_000, func(t testing.TB, divisor int) *site {
		return appSite(t, &payments.App{Wallets: int64(100_000 / divisor)}, 60_000)
	}},
}

func wayName(calls bool) string {
	if calls {
		return "calls"
	}
	return "requests"
}

func TestRangesOnRealThreadsPassTheAudits(t *testing.T) {
	const divisor = 20
	for _, load := range rangeLoads {
		t.Run(load.name, func(t *testing.T) {
			s := load.site(t, divisor)
			for _, calls := range []bool{true, false} {
				l := s.start(t, 4, calls)
				l.play(load.count / divisor)
				l.play(load.count / divisor)
				s.audit(s.newReader(t))
				if sent := l.caller.caller.submitted; sent < uint64(load.count/divisor) {
					t.Errorf("only %d %s were sent", sent, wayName(calls))
				}
				if all, shared := l.Counters.Commits.Load(), l.Counters.InRounds.Load(); all < l.caller.caller.submitted*9/10 || calls && shared < all/10 {
					t.Errorf("of %d %s, %d committed, and %d of those in rounds", l.caller.caller.submitted, wayName(calls), all, shared)
				}
			}
		})
	}
}

// BenchmarkRanges times an adjudicator that is never short of work, once it has warmed itself. Its figures are for one commit.
// core-ns is the time that the core is taken, and so its inverse the ceiling. best-ns is that of the best turn, for a shared machine.
// Use it with -benchtime 1x.
func BenchmarkRanges(b *testing.B) {
	preferHugeHeap()
	for _, load := range rangeLoads {
		b.Run(load.name, func(b *testing.B) {
			s := load.site(b, 1)
			for _, calls := range []bool{true, false} {
				for _, ranges := range []int{1, 2, 4, 8} {
					if !calls && ranges > 1 {
						break // Requests are the core's alone.
					}
					b.Run(fmt.Sprintf("%s/ranges=%d", wayName(calls), ranges), func(b *testing.B) { s.start(b, ranges, calls).time(b, load.count) })
				}
			}
			s.audit(s.newReader(b))
		})
	}
}

func (l *loopback) time(b *testing.B, count int) {
	l.Threads.Always = false
	for range 3 { // Each round's misses pay for a part of the scans that fill its table of rows.
		l.play(count / 10)
		l.idle(4 * time.Second)
	}
	l.offer(count / 5)
	l.measure(b, count)
}

// measure is apart so that a profile can be narrowed to it.
func (l *loopback) measure(b *testing.B, count int) {
	c := &l.Counters
	counters := map[string]interface{ Swap(uint64) uint64 }{
		"typed": &c.TypedCalls, "flat": &c.FlatCalls, "fused": &c.FusedCalls, "shared": &c.InRounds, "spoiled": &c.Spoiled, "reruns": &c.Reruns, "misses": &c.Rows.Misses,
	}
	for _, counter := range counters {
		counter.Swap(0)
	}
	c.Commits.Store(0)
	l.busy, l.cpu, l.best = 0, 0, time.Hour
	l.play(b.N * count)
	r := traffic{requests: int(c.Commits.Load())}
	r.report(b, "core-ns", int(l.busy))
	r.report(b, "cpu-ns", int(l.cpu))
	b.ReportMetric(float64(l.best), "best-ns")
	for unit, counter := range counters {
		r.report(b, unit, int(counter.Swap(0)))
	}
}
