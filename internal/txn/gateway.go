package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/governor"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/quota"
	"tidewater/internal/base/sched"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/frontier"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport"
	"tidewater/internal/txn/admission"
	"tidewater/internal/txn/spill"
)

const (
	sweepEvery = 20 * time.Millisecond
	pinEvery   = 500 * time.Millisecond
	// maxPinned is when the stores stop keeping a snapshot for a client that only reads.
	maxPinned = time.Hour
	// A node whose frontier is this old counts as catching up.
	maxLag = 6 * time.Second
	// Beside a slow disk it is maxSlowLag. If all are slow, a frontier trails by up to five syncs, which may take 2 s each.
	maxSlowLag = 10 * time.Second
	// blockedAfter is longer than a fail-over, which replaces the streams to the adjudicators.
	blockedAfter = maxLag / 2
)

// Parker blocks a session until the core is done with its call. Each Unpark ends one Park, and may
// come before it. The simulator has its own, so that it decides when sessions run.
type Parker interface {
	// Park reports false if ctx ended first.
	Park(ctx context.Context) bool
	Unpark()
}

type channelParker chan struct{}

// NewParker returns a Parker for a session that has a goroutine.
func NewParker() Parker { return make(channelParker, 1) }

func (p channelParker) Unpark() { p <- struct{}{} }

func (p channelParker) Park(ctx context.Context) bool {
	governor.Pause(ctx)
	if ctx.Done() == nil {
		<-p // which costs much less than a select
		return true
	}
	select {
	case <-p:
		return true
	case <-ctx.Done():
		return false
	}
}

// Env implements Database.
func (g *Gateway) Env() sched.Env { return g.Sched }

// Counters count what a gateway has done since the node started.
type Counters struct {
	// SpotChecks counts the commits that were run again, and WrongCommits those of them that differed. SpotsSkipped could not be judged.
	SpotChecks, WrongCommits, SpotsSkipped atomic.Uint64
	// Commits counts requests that came back through the log, and Resubmitted those that an epoch's
	// end made void.
	Commits, Resubmitted, Unknown, Refused, FreshReads atomic.Uint64
	// Calls counts the requests that had no attempt here, and CallsSentBack those of them that were not decided.
	Calls, CallsSentBack atomic.Uint64
}

// Gateway is the core that carries sessions' calls to stores, logs and adjudicators, in batches. It
// implements Database, whose methods, unlike those of actor.Core, any goroutine may call.
type Gateway struct {
	env       actor.Env
	board     *cluster.Board
	store     *store.Store
	written   *frontier.Written
	cache     cache
	newParker func() Parker
	gate      *admission.Gate
	// inFlight counts the requests that have been submitted and not yet decided.
	inFlight, inFlightBytes atomic.Int64
	// siteLacksRows says that some rows must be borrowed from another site.
	siteLacksRows atomic.Bool
	// These are what roles share: see bounds.go and namequota.go.
	memory, bulk  *quota.Pool
	rests         rests
	names         nameQuotas
	notifications notificationQuotas
	// diskShares counts what roles add during a shortage, replacedShares what they replace beyond that, and
	// tombstoneShares what their deletions of narrow rows leave. nameShares has their bare names in the reserve.
	diskShares, replacedShares, tombstoneShares, nameShares diskShares
	renewReplaced                                           actor.Every
	// shortage is nil while the disks have room.
	shortage atomic.Pointer[diskShortage]
	// valve is the adjudicator.Valve that was told last, or that is assumed.
	valve atomic.Uint32
	// allowance is for heavy calls, reading for reads, and bringing for the rows that requests bring along.
	allowance, reading, bringing allowance
	templates                    templates
	lastStage                    atomic.Uint64
	ledger
	loans loans
	// summaries counts the scans that the stores are reducing, which share the ScanSlots that a store is taken to have.
	summaries atomic.Int64
	ScanSlots int
	samples   samples
	spots     spotChecks

	mu          sync.Mutex
	sessions    map[uint64]*session
	lastSession uint64

	Counters Counters
	// Measure, if set before the core runs, tells admission control what the gateway cannot see by itself.
	Measure func() admission.Node
	// Sched is what Env returns. It may be replaced before the first session.
	Sched sched.Env
	// These may be set before the first session.
	Sizes   Sizes
	Scratch func() (spill.File, error)

	// The rest belongs to the core. epoch is the newest known, and following the frontier's.
	epoch     *cluster.Epoch
	following cluster.EpochNumber
	stores    *store.Client
	submissions
	reservations
	awaits
	histories        []*historyCall
	changeReads      readQuotas
	window           pieceWindow
	sleepers         []*sleepCall
	sweep, pin, tick actor.Every
	// tickedAt is the frontier at admission control's last tick.
	tickedAt clock.Timestamp
	stopped  bool
	stall    stallWatch
	distrust distrust
}

// NewGateway returns the gateway of a node whose frontier keeps local and written.
func NewGateway(env actor.Env, board *cluster.Board, local *store.Store, written *frontier.Written, newParker func() Parker) *Gateway {
	g := &Gateway{
		env: env, board: board, store: local, written: written, newParker: newParker, Sched: sched.Real{}, gate: admission.NewGate(),
		sessions: map[uint64]*session{}, epoch: &cluster.Epoch{}, stores: store.NewClient(env, board, actor.Gateway),
	}
	g.cache.written, g.clients = written, map[uint64]*lockHolder{}
	g.memory, g.bulk, g.names.roles = quota.NewPool(nodeMemory), quota.NewPool(bulkInFlight), map[string]nameQuota{}
	g.notifications.roles, g.changeReads = map[string]quota.Bucket{}, readQuotas{}
	g.templates.byKey = map[templateKey]*Template{}
	g.rests.until = map[string]time.Duration{}
	g.Sizes, g.Scratch = UsualSizes, spill.InMemory
	g.UseAnswerKey(drawAnswerKey())
	return g
}

// NewSession implements Database.
func (g *Gateway) NewSession() Session { return g.newSession() }

func (g *Gateway) newSession() *session {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lastSession++
	s := &session{calling: calling{g: g, arrived: g.env.Now()}, id: g.lastSession, parker: g.newParker()}
	s.programBuffer = s.programRoom[:0]
	s.noteRole()
	g.sessions[s.id] = s
	return s
}

func (g *Gateway) forget(s *session) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.sessions, s.id)
}

// Now implements Database.
func (g *Gateway) Now() clock.Timestamp { return max(g.board.Clock.Now(), g.frontier()) }

// Peek implements Database.
func (g *Gateway) Peek(ctx context.Context, read func(Tx) error) error {
	if g.frontier() == 0 {
		return g.unavailable("read")
	}
	s := g.newSession()
	defer s.Close()
	s.SetContext(ctx)
	s.readAt(g.frontier())
	err := read(&s.attempt)
	if errors.Is(err, errSnapshotLost) { // The node is behind its site's stores. The caller has no transaction to retry.
		return g.unavailable("read")
	}
	return err
}

func (g *Gateway) frontier() clock.Timestamp { return g.board.Store.Load().Frontier }

// trouble returns why the node cannot serve, or "". A wrong clock is no harm to a read.
func (g *Gateway) trouble(toCommit bool) cluster.Trouble {
	if trouble := g.board.View.Load().Trouble; trouble != "" && (toCommit || trouble != cluster.BadClock) {
		return trouble
	}
	if g.Lags() {
		return cluster.CatchingUp
	}
	return ""
}

// Behind implements Database.
func (g *Gateway) Behind() error {
	if view := g.board.View.Load(); !view.HasServed || view.Trouble == cluster.CatchingUp {
		return g.unavailable("check a login")
	}
	return nil
}

// Lags reports whether the frontier is so old that clients are kept waiting, and then refused.
func (g *Gateway) Lags() bool {
	lag := g.lag()
	return lag > maxSlowLag || lag > maxLag && !g.board.View.Load().Self().Status.SlowDisk
}

func (g *Gateway) lag() time.Duration { return g.board.Clock.Now().Sub(g.frontier()) }

// lagsBeyond reports whether the lag has passed a limit, where 0 is none.
func (g *Gateway) lagsBeyond(limit time.Duration) bool { return limit != 0 && g.lag() > limit }

// unavailable returns the error for something that the node could not do in time.
func (g *Gateway) unavailable(what string) error {
	view := g.board.View.Load()
	why := fmt.Sprintf("it is %s: %s", view.Trouble, view.Detail)
	switch view.Trouble {
	case cluster.BadClock:
		why = view.Detail
	case "":
		why = fmt.Sprintf("it is catching up: its newest snapshot is %v old, or nodes that it needs do not answer", g.lag().Round(time.Millisecond))
	}
	return pgerr.New(pgerr.CannotServe, "node %s cannot %s, since %s; try again, or connect to another node", g.board.Self.Node, what, why)
}

// gaveUp returns the error for a one-message transaction that has been aborted too often or too long.
func (g *Gateway) gaveUp() error {
	if g.trouble(true) != "" {
		return g.unavailable("commit")
	}
	return pgerr.New(pgerr.Overloaded, missedTurnText)
}

const missedTurnText = "too many transactions are waiting for the same rows, or a very slow one has them, for this one to get its turn in time; try again after a pause, or have it scan less"

// MissedTurn reports whether an error is that of a one-message transaction which others have kept from committing.
func MissedTurn(err error) bool {
	e, ok := err.(*pgerr.Error)
	return ok && (e.Message == missedTurnText || e.Code == pgerr.LockNotAvailable)
}

type stop struct{}

// Stop makes the gateway give up on requests at once, so that the process can end.
func (g *Gateway) Stop() { g.env.Post(actor.Gateway, stop{}) }

type readCall struct {
	store.Read
	// places says where each of Rows belongs among those that the session wants.
	places []int
}

// Handle implements actor.Core.
func (g *Gateway) Handle(from cluster.Process, message any) {
	switch m := message.(type) {
	case *readCall:
		g.stores.Start(&m.Read)
	case *submitCall:
		g.submit(m)
	case *startedCalls:
		g.submitStarted(m)
	case *awaitCall:
		g.gated = append(g.gated, m)
	case *historyCall:
		g.startHistory(m)
	case *pieceCall:
		g.queuePiece(m)
	case endStage:
		g.abandon(m.stage)
	case *adjudicator.Extension:
		if len(g.streams) > 0 {
			adjudicator.Extend(g.home(), m)
		}
	case *sleepCall:
		g.sleepers = append(g.sleepers, m)
	case *loanCall, *loanRequest, *loanReply:
		g.handleLoan(from.Node, m)
	case wrongCommit:
		g.reportWrongCommit(m)
	case stop:
		g.stopped = true
	case *lockCall:
		g.startLock(m)
	case *confirmCall:
		m.began, g.lease.confirming = g.env.Now(), append(g.lease.confirming, m)
	case *releaseCall:
		g.startRelease(m)
	case *lockWait:
		g.waitForLock(m)
	case *adjudicator.Unlock:
		g.unlock(m)
	case *frontier.Advance:
		g.advance(m)
	case *cluster.Epoch:
		g.enter(m)
	case *transport.Packet:
		g.receiveReplies(from, m)
	case *adjudicator.Floor:
		g.receiveFloor(m)
	case *adjudicator.Moving:
		g.hearOfMove(m)
	case *commitlog.History:
		g.receiveHistory(m)
	case *commitlog.HistoryComing:
		g.expectHistory(from, m)
	case *transport.Trickling:
		g.awaitTrickle(m)
		g.stores.Handle(from, m)
	default:
		g.stores.Handle(from, message)
	}
}

// enter takes up a revision. One that keeps the logs changes nothing for the requests on their way.
func (g *Gateway) enter(epoch *cluster.Epoch) {
	former := g.epoch
	if g.epoch = epoch; epoch.Number > former.Number {
		if g.connect(); len(g.streams) != 1 {
			g.valve.Store(uint32(adjudicator.Shut))
		} else { // It is told the valve only once it has sent something.
			g.valve.CompareAndSwap(uint32(adjudicator.Shut), uint32(adjudicator.Cold))
		}
		g.reassertLocks()
		g.carryOver(former)
		g.voidEarlier()
		g.askAgain()
		g.early.Replay(g)
	}
}

// Flush implements actor.Core.
func (g *Gateway) Flush() time.Duration {
	now, view := g.env.Now(), g.board.View.Load()
	if g.sweep.Due(now, sweepEvery) {
		g.watchForStall(now)
		g.expireSubmissions(view, now)
		g.spreadDistrust(view, now)
		g.expireAwaits(view, now)
		g.sweepLocks(view, now)
		g.reviewHistories(view, now)
		g.wakeSleepers(now)
		g.loans.expire(now)
		g.board.Blocked.Store(slices.ContainsFunc(g.streams, func(s *transport.Stream) bool { return s.Stalled(now) > blockedAfter }))
		if slow := g.stores.Slow(); slow != *g.board.Accuses.Load() {
			g.board.Accuses.Store(&slow)
		}
		g.siteLacksRows.Store(view.NearBuckets() != keys.All)
		g.watchDisks(view)
	}
	if g.tick.Due(now, admission.TickEvery) {
		g.tickAdmission(view, now)
	}
	if g.pin.Due(now, pinEvery) {
		g.publishPins()
		g.templates.forgetIdle(now)
	}
	g.flushLease(view, now)
	g.flushLocks(now)
	g.flushReleases(now)
	g.flushPieces(view, now)
	g.flushWide(view, now)
	g.flushWideLocks(view, now)
	wait := min(g.stores.Flush(now), sweepEvery)
	for _, s := range g.streams {
		s.Flush(view, now)
	}
	return min(g.flushAwaits(view, now), g.hedge(now), g.wakeVoided(now), wait)
}

// InFlight returns how many requests have been submitted and not yet decided.
func (g *Gateway) InFlight() int { return int(g.inFlight.Load()) }
