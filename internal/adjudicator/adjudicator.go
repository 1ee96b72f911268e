package adjudicator

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/adjudicator/rangecache"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport"
)

const (
	// An entry that passes entryBytes is appended at once.
	entryBytes = 1 << 20

	// logBits is how many low bits of a number tell the logs apart.
	logBits = 8
)

// Counters count what an adjudicator has done since the node started.
type Counters struct {
	Commits, Reruns, Commuted, Conflicts, Reservations, Wounds atomic.Uint64
	// Fetches counts reruns' reads of stores, CacheHits those that a negative entry or read-ahead spared, and
	// CachedRanges the spans that were made write-through.
	Fetches, CacheHits, CachedRanges atomic.Uint64
	// Postponed counts the reruns that had to wait for a budget, and Stopped those that passed their time.
	Postponed, Stopped atomic.Uint64
	// TablesShared counts the times that it was granted a shared intent on a whole table.
	TablesShared atomic.Uint64
	// ParallelBatches counts those that had several threads. Of the reruns made there, SpeculationsLost had read
	// something else than was there at their turn, and SpeculationsUsed had not.
	ParallelBatches, SpeculationsUsed, SpeculationsLost atomic.Uint64
	// HelpedBytes counts those of the requests that two threads have decoded.
	HelpedBytes atomic.Uint64
	// Threads is a gauge, of the most that a batch has had lately.
	Threads atomic.Int64
	// Carried counts the requests that were taken over from the last epoch.
	Carried atomic.Uint64
	// Delayed counts the times that a commit has waited for a reservation.
	Delayed, Deadlocks atomic.Uint64
	// Waiting and Queued are gauges: of the commit requests that wait for anything, and the lock requests that wait.
	Waiting, Queued atomic.Int64
}

// Adjudicator is the core. On a node that owns no ranges it does nothing.
type Adjudicator struct {
	env    actor.Env
	board  *cluster.Blackboard
	reruns Reruns
	stores *store.Client
	early  actor.Early
	// epoch is the last that it has entered, and number is that one's, or 0.
	epoch  *cluster.Epoch
	number cluster.EpochNumber
	// term is nil unless this process adjudicates in the epoch.
	term *term
	standby
	retirement
	preloads transport.Preloads[*preloaded]

	// MeasureBusy, if set before the core runs, completes a load that took so long with what the core cannot see by itself.
	MeasureBusy func(*cluster.Deciding, time.Duration)
	doubleCheck doubleCheck

	lockHandOff lockHandOff

	Counters Counters
	Hot      HotKeys
}

// term is an adjudicator's state during one epoch: its term of office.
type term struct {
	*Adjudicator
	log    cluster.LogID
	owners *cluster.Owners
	// oneSite says that all of the epoch's adjudicators are in this one's.
	oneSite bool

	// peers has the stream to each other log's adjudicator, and gateways one to each that has called.
	peers, gateways []*transport.Stream

	// last is at or above every timestamp that this adjudicator has stamped, closed or been told of
	// in a release. It starts at the cut [R7].
	last      clock.Timestamp
	history   *conflict.History
	inherited *inheritance
	cache     rangecache.Cache
	readAhead readAhead
	pacing    pacing
	budget    budget
	intents   intentTable
	// prechecking are the large requests that have yet to be admitted, oldest first.
	prechecking []*preloaded
	// runnable are the intents to advance, in order.
	runnable []*intent

	// undecided has the transactions that have had to wait, by id, and waiting the same in order.
	undecided map[uint64]*txn
	waiting   []*txn
	nextID    uint64
	// foreign has the intents of other coordinators' transactions.
	foreign map[rank]*intent
	inDoubt inDoubt
	tables  tableIntents
	locking
	arriving
	batching
	speculating
	contention contention
	load       load

	// entry gathers the commits for the next log entry, and closed is what the last one closed.
	entry                wire.Codec
	closed               clock.Timestamp
	appended, activeTill time.Duration
	// awaited says that some read waits for the next entry.
	awaited         bool
	announce, sweep actor.Every

	// These are reused from one transaction to the next.
	request Request
	source  source
	applied []byte
	share   intent
	release release
}

// New returns an adjudicator, which waits for an epoch that names it.
func New(env actor.Env, board *cluster.Blackboard, reruns Reruns) *Adjudicator {
	return &Adjudicator{env: env, board: board, reruns: reruns, stores: store.NewClient(env, board, actor.Adjudicator)}
}

func (a *Adjudicator) enter(epoch *cluster.Epoch) {
	a.epoch, a.number, a.term = epoch, epoch.Number, nil
	a.Counters.Waiting.Store(0)
	a.Counters.Queued.Store(0)
	a.Counters.Threads.Store(0)
	id := slices.IndexFunc(epoch.Logs, func(l cluster.Log) bool { return l.Adjudicator() == a.board.Self })
	if id >= 0 {
		a.board.Clock.Observe(epoch.Start)
		t := &term{
			Adjudicator: a, log: cluster.LogID(id), owners: epoch.Owners(), oneSite: epoch.HomeSite() != "",
			last: epoch.Start, load: load{since: a.env.Now()}, history: conflict.NewHistory(epoch.Start, a.env.Now()),
			inherited: &inheritance{after: cluster.Never, known: map[requestID]struct{}{}},
			undecided: map[uint64]*txn{}, foreign: map[rank]*intent{}, locking: newLocking(),
			contention: contention{queued: map[keys.Table]int{}, seen: map[keys.Table]time.Duration{}},
			entry:      wire.Encoder(commitlog.NewEntry(0)), peers: make([]*transport.Stream, len(epoch.Logs)),
		}
		for other := range epoch.Logs {
			if other != id {
				t.peers[other] = transport.NewStream(a.env, epoch.Number, actor.Adjudicator, epoch.Logs[other].Adjudicator(), actor.Adjudicator)
			}
		}
		a.term = t
		t.reservePassedOn()
	}
}

// Overtakes reports whether a message should be handled ahead of a backlog, since transactions that have begun wait
// for it. Otherwise each of their steps would take as long as the backlog, they would keep their keys meanwhile, and
// the backlog would grow for that.
func Overtakes(message any) bool {
	if p, ok := message.(*transport.Packet); ok {
		return p.From == actor.Adjudicator
	}
	return store.IsReply(message)
}

// Handle implements actor.Core.
func (a *Adjudicator) Handle(from cluster.Process, message any) {
	switch m := message.(type) {
	case *cluster.Epoch:
		if m.Number > a.number {
			a.retire(m)
		}
	case *passedOn:
		a.takePassedOn(m)
	case *commitlog.Tail:
		a.takeTail(from, m)
	case *Notice:
		a.takeNotice(m)
	case *commitlog.Watched:
		a.takeWatched(m)
	case *transport.Preload:
		a.takePreload(m)
	case *Ahead:
		a.takeAhead(m)
	case *AskFresh:
		a.answerFresh(from, m)
	case *transport.Packet:
		if m.Epoch > a.number {
			a.early.Hold(from, m)
		} else if m.Epoch == a.number && m.To == a.board.Self.Boot && a.term != nil {
			a.term.receive(from, m)
		}
	case *stamped:
		if m.epoch == a.number && a.term != nil {
			a.board.Clock.Observe(m.timestamp)
			a.term.activeTill = a.env.Now() + activeFor
		}
	default:
		a.stores.Handle(from, message)
	}
}

func (t *term) receive(from cluster.Process, p *transport.Packet) {
	is := func(s *transport.Stream) bool { return s != nil && s.Peer() == from }
	if p.From == actor.Adjudicator {
		if log := slices.IndexFunc(t.peers, is); log >= 0 {
			t.readRecords(t.peers[log].Receive(p), func(kind record, c *wire.Codec) { t.fromPeer(cluster.LogID(log), kind, c) })
		}
		return
	}
	gateway := t.gateway(from)
	t.arrive(gateway, gateway.Receive(p))
}

// gateway returns the stream to a gateway, which may be new.
func (t *term) gateway(peer cluster.Process) *transport.Stream {
	i := slices.IndexFunc(t.gateways, func(s *transport.Stream) bool { return s.Peer() == peer })
	if i < 0 {
		i, t.gateways = len(t.gateways), append(t.gateways, transport.NewStream(t.env, t.number, actor.Adjudicator, peer, actor.Gateway))
	}
	return t.gateways[i]
}

func (t *term) readRecords(data []byte, handle func(record, *wire.Codec)) {
	c := wire.Decoder(data)
	for c.More() {
		var kind record
		wire.Int(&c, &kind)
		handle(kind, &c)
		t.advanceAll()
	}
	if c.Err() != nil {
		t.env.Logger().Error("dropped a malformed message to the adjudicator")
	}
}

func (t *term) fromGateway(gateway *transport.Stream, kind record, c *wire.Codec) {
	switch kind {
	case requestRecord:
		switch t.request.Fields(c); {
		case c.Err() != nil:
		case t.request.Preload.Number != 0:
			t.admitPreloaded(gateway, &t.request)
		default:
			t.admit(gateway, &t.request)
		}
	case carriedRecord:
		if t.request.Fields(c); c.Err() == nil {
			t.admitCarried(gateway, &t.request)
		}
	case lockRecord:
		var m LockRequest
		if m.Fields(c); c.Err() == nil {
			t.admitLock(gateway, &m)
		}
	case unlockRecord:
		var m Unlock
		if m.Fields(c); c.Err() == nil {
			t.unlock(gateway, &m)
		}
	default:
		c.Require(false)
	}
}

// advanceAll moves on everything that may be able to, including what this frees in turn.
func (t *term) advanceAll() {
	for t.advanceIntents(); t.queue.Pending(); t.advanceIntents() {
		t.serveQueue()
	}
}

func (t *term) advanceIntents() {
	for i := 0; i < len(t.runnable); i++ {
		h := t.runnable[i]
		h.scheduled = false
		switch {
		case h.state == ended:
		case h.txn != nil:
			t.advance(h.txn)
		default:
			t.tryGrant(h)
		}
	}
	clear(t.runnable)
	t.runnable = t.runnable[:0]
}

func (t *term) schedule(h *intent) {
	h.parkedOn = nil
	if !h.scheduled {
		h.scheduled = true
		t.runnable = append(t.runnable, h)
	}
}

// stamp returns the next commit timestamp above minTS, and the moment just before it. The log's
// number is in its low bits, so no two logs give the same one.
func (t *term) stamp(minTS clock.Timestamp) (before, ts clock.Timestamp) {
	return t.stampAfter(max(t.last, minTS, t.board.Clock.Now()))
}

func (t *term) stampAfter(before clock.Timestamp) (_, ts clock.Timestamp) {
	t.last = (before | (1<<logBits - 1)) + 1 + clock.Timestamp(t.log)
	return before, t.last
}

// Flush implements actor.Core.
func (a *Adjudicator) Flush() time.Duration {
	if !a.preloads.Empty() {
		a.preloads.Expire(a.env.Now())
	}
	if a.retiring != nil {
		a.retire(a.retiring)
	}
	if a.lockHandOff.awaitUntil != 0 && a.awaitPassedOn() {
		return entryEvery
	}
	if wait := a.awaitTails(); wait > 0 {
		return wait
	}
	if s := &a.headStart; s.notice.Cut != 0 && a.board.Store.Load().Frontier > s.notice.Cut {
		*s = headStart{} // The proposal has come to nothing.
	}
	t := a.term
	if t == nil {
		return time.Second
	}
	if len(t.prechecking) > 0 {
		t.precheck()
	}
	t.takeArrivals()
	t.decideBatch()
	now := a.env.Now()
	if t.sweep.Due(now, sweepEvery) {
		t.sweepWaiting(now)
		t.sweepLocks(now)
		t.sweepTables(now)
		t.reviewContention(now)
		t.postLoad(now)
		t.reportThreads(now)
		t.cache.Expire(now)
		t.history.Age(now, a.board.Store.Load().Frontier)
		if work, done := t.history.Prepare(now); work != nil {
			a.env.Background(actor.Reads, work, done)
		}
	}
	t.advanceAll()
	t.runPostponed()
	a.stores.Flush(now)
	view := a.board.View.Load()
	for _, streams := range [...][]*transport.Stream{t.peers, t.gateways} {
		for _, s := range streams {
			if s != nil {
				s.Flush(view, now)
			}
		}
	}
	t.appendIfDue(now)
	if len(t.runnable)+len(t.budget.queue)+len(t.prechecking)+len(t.batch)+len(t.unpacking.arrivals) > 0 {
		return 0
	}
	if a.retiring != nil {
		return min(t.nextEntry(now), a.retireAt) - now
	}
	return min(t.nextEntry(now)-now, sweepEvery)
}

// nextEntry returns when the next log entry is due.
func (t *term) nextEntry(now time.Duration) time.Duration {
	switch {
	case t.awaited || len(commitlog.Entry(t.entry.Buffer()).Commits()) > 0:
		return t.appended + entryEvery
	case now < t.activeTill:
		return t.appended + min(entryEvery*time.Duration(len(t.peers)-1), slowestClose)
	}
	return t.appended + idleClose
}

func (t *term) appendIfDue(now time.Duration) {
	if now >= t.nextEntry(now) {
		t.appendEntry(now)
	}
}

func (t *term) appendEntry(now time.Duration) {
	entry := commitlog.Entry(t.entry.Buffer())
	t.last, t.appended, t.awaited = max(t.last, t.board.Clock.Now()), now, false
	t.closed = t.last
	entry.Close(t.closed)
	t.env.Post(actor.CommitLog, &commitlog.Append{Name: commitlog.Name{Epoch: t.number, Log: t.log}, Entry: entry})
	size := len(entry.Commits())
	t.entry = wire.Encoder(commitlog.NewEntry(min(size+size/4, entryBytes)))
	if size > 0 && t.announce.Due(now, stampedEvery) {
		for _, peer := range t.peers {
			if peer != nil {
				t.env.Send(peer.Peer().Node, actor.Adjudicator, &stamped{t.number, t.last})
			}
		}
	}
}
