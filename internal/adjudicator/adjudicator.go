package adjudicator

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/adjudicator/conflict"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/store"
	"tidewater/internal/storage/verify"
	"tidewater/internal/transport"
)

const (
	// entryEvery is the least time between log entries, at any load. Each costs a sync at every voter, and some thirty
	// messages. A commit that finds the log idle for that long leaves at once. See journal/group-commit.md.
	entryEvery = 4 * time.Millisecond
	// While other logs are in use, a log with no commits is closed every entryEvery times the
	// number of logs, up to slowestClose. Otherwise it is closed only to show that it is alive.
	slowestClose = 8 * time.Millisecond
	idleClose    = 50 * time.Millisecond
	// Another log counts as in use for activeFor after its adjudicator has said so.
	activeFor    = time.Second
	stampedEvery = activeFor / 4
	// An entry that passes entryBytes is appended at once.
	entryBytes = 1 << 20

	sweepEvery = 20 * time.Millisecond
	// logBits is how many low bits of a number tell the logs apart.
	logBits = 8

	defaultRowBytes = 256 << 20
)

// Counters count what an adjudicator has done since the node started.
type Counters struct {
	Commits, Reruns, Commuted, Conflicts, Reservations, Wounds atomic.Uint64
	// Fetches counts reruns' reads of stores, and KnownAbsent those that the negative cache spared.
	// RowsReadAhead counts the rows that were fetched before any rerun asked. CachedRanges counts the ranges that were added to the range cache.
	Fetches, KnownAbsent, RowsReadAhead, CachedRanges atomic.Uint64
	// Postponed counts the reruns that had to wait for a budget, and Stopped those that passed their time.
	Postponed, Stopped atomic.Uint64
	// Carried counts the requests that were taken over from the last epoch.
	Carried atomic.Uint64
	// Backlogged counts the gateways' packets that waited for a later turn. Delay is a gauge of how long the oldest has.
	Backlogged atomic.Uint64
	Delay      atomic.Int64
	// Delayed counts the times that a commit has waited for a reservation.
	Delayed, Deadlocks atomic.Uint64
	// Waiting and Queued are gauges: of the commit requests that wait for anything, and the lock requests in line.
	Waiting, Queued atomic.Int64
	// BehindLocks counts those of both that wait for explicit locks, which is no sign of overload.
	BehindLocks atomic.Int64
	// BrieflyPostponed counts those that wait for a budget in a class with no long delay, which is no such sign either.
	BrieflyPostponed atomic.Int64
	// TypedCalls counts the calls that their routines committed, and OrdinaryCalls those that became requests.
	TypedCalls, OrdinaryCalls, CallsSentBack atomic.Uint64
	// FlatCalls counts those of the TypedCalls that a flat program ran, and FusedCalls those of these in which that was fused.
	FlatCalls, FusedCalls atomic.Uint64
	// InRounds counts the commits that were decided on several threads at once, and Spoiled the attempts that those made in vain.
	InRounds, Spoiled atomic.Uint64
	// HandedOff counts the times that the history has had commits indexed in the background.
	HandedOff atomic.Uint64
	// Summed counts the rounds in which a thread has applied a delta.
	Summed atomic.Uint64
	// Ranges has the load of a lone adjudicator's, or is nil.
	Ranges atomic.Pointer[[]cluster.RangeLoad]
	// Cold is a gauge of its Valve.
	Cold atomic.Bool
	Rows RowCounters
}

// Parked returns how many requests wait in a way that is a sign of overload.
func (c *Counters) Parked() int64 {
	return c.Waiting.Load() + c.Queued.Load() - c.BehindLocks.Load() - c.BrieflyPostponed.Load()
}

// Adjudicator is the core. On a node that owns no ranges it does nothing.
type Adjudicator struct {
	env    actor.Env
	board  *cluster.Board
	reruns Reruns
	stores *store.Client
	early  actor.Early
	number cluster.EpochNumber
	// term is nil unless this process adjudicates in the epoch.
	term *term
	standby
	lockHandOff lockHandOff
	// rows is nil unless this process is a lone adjudicator or one of its heirs, or lately was.
	rows *resident
	heir
	work busyMeter
	// distrust says that the table of rows has been outvoted.
	distrust    bool
	quarantines cluster.QuarantineWatch
	// rowsBreach is the invariant for which a table of rows was last dropped, or nil.
	rowsBreach error

	// These may be set before the core is run. TurnRecords is how many of the gateways' records a turn reads.
	RowLimits   RowLimits
	Threads     Threads
	TurnRecords int

	Counters Counters
	Hot      HotKeys
}

// term is an adjudicator's state in one epoch.
type term struct {
	*Adjudicator
	epoch  *cluster.Epoch
	log    cluster.LogID
	owners *cluster.Owners

	// peers has the stream to each other log's adjudicator, and gateways one to each that has called.
	peers, gateways []*transport.Stream
	backlog         backlog

	// lastLink is the timestamp of the last commit that linked a stage.
	lastLink clock.Timestamp
	// last is at or above every timestamp that this adjudicator has stamped, closed or been told of
	// in a release. It starts at the cut [R7].
	last          clock.Timestamp
	history       *conflict.History
	inherited     inheritance
	rangeCache    rangeCache
	negativeCache negativeCache
	pacing        pacing
	stages        stages
	disks         cluster.Ledger
	budget        budget
	wide          wideWindow
	answerKeys    answerKeys
	readers       readers
	intents       intentTable
	// runnable are the intents to advance, in order.
	runnable []*intent

	// undecided has the transactions that have had to wait, by id, and waiting the same in order.
	undecided map[uint64]*txn
	waiting   []*txn
	nextID    uint64
	// foreignIntents has the intents of other coordinators' transactions.
	foreignIntents map[rank]*intent
	locking
	rerunning
	// lastReading is the highest reading of the clock that any request or rerun has made.
	lastReading atomic.Int64
	// writingHolders are those among the lastHolders that wrote something.
	lastHolders, writingHolders lastHolders
	contention                  contention
	calls                       calling
	valve                       valveMeter
	sampling                    actor.Every
	// own is the first of the threads, which is the core's.
	own     *thread
	threads []*thread
	ranges  ranges
	round   round
	// readingAhead says that fetchFollowing has a read under way.
	readingAhead bool
	// doubts counts the times that the rows in memory have been given up.
	doubts int

	// logged has checked all that is in the log. Once it is disordered, no entry may leave.
	logged     commitlog.Order
	disordered bool
	// entry gathers the commits for the next log entry.
	entry                wire.Codec
	appended, activeTill time.Duration
	announce, sweep      actor.Every

	// These are reused from one transaction to the next.
	request Request
	spare   []*txn
	batch   []*txn
	share   intent
	release release
}

// New returns an adjudicator, which waits for an epoch that names it.
func New(env actor.Env, board *cluster.Board, reruns Reruns) *Adjudicator {
	return &Adjudicator{env: env, board: board, reruns: reruns, stores: store.NewClient(env, board, actor.Adjudicator), RowLimits: RowLimitsFor(defaultRowBytes), TurnRecords: defaultTurnRecords}
}

func (a *Adjudicator) enter(epoch *cluster.Epoch) {
	a.number, a.term, a.work = epoch.Number, nil, busyMeter{since: a.env.Now()}
	a.staysCold = !a.board.Shortcuts.Allows(shortcut.HeirTables)
	a.Counters.Delay.Store(0)
	a.Counters.Waiting.Store(0)
	a.Counters.Queued.Store(0)
	a.Counters.BehindLocks.Store(0)
	a.Counters.BrieflyPostponed.Store(0)
	a.Counters.Cold.Store(false)
	a.Counters.Ranges.Store(nil)
	id := slices.IndexFunc(epoch.Logs, func(l cluster.Log) bool { return l.Adjudicator() == a.board.Self })
	if id >= 0 {
		a.board.Clock.Observe(epoch.Start)
		t := &term{
			Adjudicator: a, epoch: epoch, log: cluster.LogID(id), owners: epoch.Owners(),
			last: epoch.Start, logged: commitlog.Order{Last: epoch.Start}, history: conflict.NewHistory(epoch.Start, a.env.Now()),
			lastHolders: newLastHolders(epoch.Start), writingHolders: newLastHolders(epoch.Start),
			inherited: inheritance{cluster.Never, requestSet{}},
			undecided: map[uint64]*txn{}, foreignIntents: map[rank]*intent{}, locking: newLocking(a.env.Now()), rangeCache: rangeCache{byScope: map[scope][]*cachedRange{}},
			contention: contention{queued: map[keys.Table]int{}, seen: map[keys.Table]time.Duration{}},
			entry:      wire.Encoder(commitlog.NewEntry(0)), peers: make([]*transport.Stream, len(epoch.Logs)),
		}
		for other := range epoch.Logs {
			if other != id {
				t.peers[other] = transport.NewStream(a.env, epoch, actor.Adjudicator, epoch.Logs[other].Adjudicator(), actor.Adjudicator)
			}
		}
		t.calls = calling{callers: map[*transport.Stream]*templates{}, schema: 1}
		t.startThreads()
		a.term = t
		t.reservePassedOn()
	}
}

// Handle implements actor.Core.
func (a *Adjudicator) Handle(from cluster.Process, message any) {
	if a.term != nil {
		defer a.term.noteBusy(a.env.Now())
	}
	switch m := message.(type) {
	case *cluster.Epoch:
		if m.Number > a.number {
			a.hearOf(m)
		}
	case *passedOn:
		a.takePassedOn(m)
	case *reserving:
		a.lockHandOff.reservingUntil = a.env.Now() + reservingFor
	case *NoLocks:
		if m.Epoch > a.number {
			a.early.Hold(from, m)
		} else if m.Epoch == a.number && a.term != nil {
			a.term.noteReasserted(from)
		}
	case *commitlog.Tail:
		a.takeTail(m)
	case *commitlog.Durable:
		a.takeDurable(from.Node, m)
	case *lookedUp:
		a.takeSample(m)
	case *rehearsal:
		a.takeRehearsal(m)
	case *Walk:
		a.walk(m)
	case *verify.CheckMemory:
		a.checkMemory(from.Node, m)
	case *verify.Outvoted:
		a.takeOutvoted(m)
	case *Ahead:
		a.takeAhead(from, m)
	case *AskFloor:
		a.answerFloor(from, m)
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
	t.takePacket(t.gateway(from), p)
}

// gateway returns the stream to a gateway, which may be new.
func (t *term) gateway(peer cluster.Process) *transport.Stream {
	i := slices.IndexFunc(t.gateways, func(s *transport.Stream) bool { return s.Peer() == peer })
	if i < 0 {
		i, t.gateways = len(t.gateways), append(t.gateways, transport.NewStream(t.env, t.epoch, actor.Adjudicator, peer, actor.Gateway))
		write(t.gateways[i], valveRecord, &t.valve.told)
	}
	return t.gateways[i]
}

func (t *term) readRecords(data []byte, handle func(record, *wire.Codec)) {
	c := t.epoch.ActiveFormat().Decoder(data)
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
		t.readRequest(gateway, c, (*term).admit)
	case callRecord:
		t.receiveCall(gateway, t.templatesOf(gateway), c, false)
	case templateRecord:
		t.receiveTemplate(t.templatesOf(gateway), c)
	case answerKeyRecord:
		var key commitlog.AnswerKey
		if key.Fields(c); c.Err() == nil {
			t.answerKeys.learn(gateway.Peer().Boot, key)
		}
	case carriedRecord:
		t.readRequest(gateway, c, (*term).admitCarried)
	case lockRecord:
		var m LockRequest
		if m.Fields(c); c.Err() == nil {
			t.admitLock(gateway, &m)
		}
	case extensionRecord:
		var m Extension
		if m.Fields(c); c.Err() == nil {
			t.extendLeases(gateway, &m)
		}
	case renewalRecord:
		var m Renewal
		if m.Fields(c); c.Err() == nil {
			t.renew(gateway, m)
		}
	case withdrawalRecord:
		var m withdrawal
		if m.Fields(c); c.Err() == nil {
			t.stopWaiting(gateway, m.id)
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

func (t *term) readRequest(gateway *transport.Stream, c *wire.Codec, admit func(*term, *transport.Stream, *Request)) {
	if t.request.Fields(c); c.Err() == nil {
		admit(t, gateway, &t.request)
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

// stamp gives a commit the next timestamp above floor.
func (t *term) stamp(c *commitlog.Commit, floor clock.Timestamp) {
	t.countStaged(c)
	t.last = t.stampAfter(c, max(t.last, floor), t.now())
	if c.StagedWrites > 0 {
		t.lastLink = t.last
	}
}

// stampAfter gives a commit a timestamp just above another and the present moment, and returns it. It changes nothing else.
// The log's number is in its low bits, so no two logs give the same one.
//
// All the commit's keys are checked and held up to that moment, so its reads are also a snapshot then. That is its start, unless
// it has brought one, and is above every version that it read or overwrote [R1].
func (t *term) stampAfter(c *commitlog.Commit, after, now clock.Timestamp) clock.Timestamp {
	before := max(t.leaveRoom(c, after), now)
	c.Start, c.Timestamp = cmp.Or(c.Start, before), (before|(1<<logBits-1))+1+clock.Timestamp(t.log)
	return c.Timestamp
}

// Flush implements actor.Core.
func (a *Adjudicator) Flush() time.Duration {
	if a.lockHandOff.awaitUntil != 0 && a.awaitPassedOn() {
		return entryEvery
	}
	t := a.term
	if t == nil {
		return a.follow(a.env.Now())
	}
	defer t.noteBusy(a.env.Now())
	t.readBacklog()
	t.runCalls()
	t.decideBatch()
	now := a.env.Now()
	if t.sweep.Due(now, sweepEvery) {
		t.forgetDoubtfulRows()
		t.sweepWaiting(now)
		t.sweepLocks(now)
		t.sweepStages(now)
		t.reviewContention(now)
		t.reviewValve(now)
		t.wide.Review(leastWideWindow, t.number, a.board.View.Load(), now)
		t.rangeCache.dropIdle(now)
		t.ageHistory(now)
		t.sendSample(a.board.View.Load().Epoch, now)
		t.countRows()
		t.postWarmth(cluster.TableWarm)
	}
	t.flushWide(now)
	t.advanceAll()
	nextFetch := t.fetchForCalls(now)
	nextPage := t.loadRows(now)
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
	if t.runPostponed() || len(t.runnable)+len(t.calls.due)+t.backlog.len() > 0 {
		return 0
	}
	return min(t.nextEntry(now)-now, sweepEvery, nextFetch, nextPage)
}

// nextEntry returns when the next log entry is due.
func (t *term) nextEntry(now time.Duration) time.Duration {
	switch {
	case len(commitlog.Entry(t.entry.Buffer()).Commits()) > 0, t.readers.waiting:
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
	t.last = max(t.last, t.board.Clock.Now())
	t.closeEntry(t.last, now)
}

func (t *term) stopLogging(breach error) {
	t.disordered = true
	t.env.Crash(fmt.Errorf("the adjudicator has made an entry that is out of order: %w", breach))
}

// closeEntry appends the entry, closed at a timestamp that no later commit may reach.
func (t *term) closeEntry(closed clock.Timestamp, now time.Duration) {
	entry := commitlog.Entry(t.entry.Buffer())
	t.appended = now
	t.calls.noteEntry(t.Counters.TypedCalls.Load())
	entry.Close(closed)
	if err := t.logged.Close(closed); err != nil {
		t.stopLogging(err)
	}
	if t.disordered {
		return
	}
	t.env.Post(actor.CommitLog, &commitlog.Append{Name: commitlog.Name{Epoch: t.number, Log: t.log}, Entry: entry})
	t.sendAnswers(closed)
	size := len(entry.Commits())
	t.entry = wire.Encoder(commitlog.NewEntry(min(size+size/4, entryBytes)))
	if size > 0 && t.announce.Due(now, stampedEvery) {
		for _, peer := range t.peers {
			if peer != nil {
				t.env.Send(peer.Peer().Node, actor.Adjudicator, &stamped{t.number, closed})
			}
		}
	}
}
