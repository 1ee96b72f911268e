package txn

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/quota"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/frontier"
	"tidewater/internal/storage/store"
	"tidewater/internal/transport"
	"tidewater/internal/txn/admission"
)

// Counters count what a gateway has done since the node started.
type Counters struct {
	// Commits counts requests that came back through the log, and Resubmitted those that an epoch's
	// end made void.
	Commits, Resubmitted, Unknown, Refused, FreshReads atomic.Uint64
}

// Gateway is the core that carries sessions' calls to stores, logs and adjudicators, in batches. It
// implements Database, whose methods, unlike those of actor.Core, any goroutine may call.
type Gateway struct {
	env       actor.Env
	board     *cluster.Blackboard
	store     *store.Store
	written   *frontier.Written
	cache     cache
	newParker func() Parker
	gate      admission.Gate
	// inFlight counts the requests that have been submitted and not yet decided.
	inFlight, inFlightBytes atomic.Int64
	// farFromAdjudicators says that they are all in one other site.
	farFromAdjudicators atomic.Bool
	// leastCopies is what the function of that name last returned.
	leastCopies atomic.Int32
	// These are what roles share: see bounds.go and namequota.go.
	memory, bulk  *quota.Pool
	bulkQueue     bulkQueue
	names         nameQuotas
	notifications notificationQuotas

	mu          sync.Mutex
	sessions    map[uint64]*session
	lastSession uint64

	Counters Counters
	// Measure, if set before the core runs, tells admission control what the gateway cannot see by itself.
	Measure func() admission.Node
	// PreloadAbove is the size from which a request's bytes are sent ahead of it. The simulator lowers it.
	PreloadAbove int

	// The rest belongs to the core. epoch is the newest known, and following the frontier's.
	epoch     *cluster.Epoch
	following cluster.EpochNumber
	stores    *store.Client
	submissions
	reservations
	awaits
	histories        []*historyCall
	preloading       []*preloadCall
	lastPreload      uint64
	sleepers         []*sleepCall
	sweep, pin, tick actor.Every
	// tickedAt is the frontier at admission control's last tick.
	tickedAt clock.Timestamp
	// tickedIn is the epoch at that tick, and lastHandOff the last one of which it has been told.
	tickedIn, lastHandOff cluster.EpochNumber
	stopped               bool
}

// NewGateway returns the gateway of a node whose frontier keeps local and written.
func NewGateway(env actor.Env, board *cluster.Blackboard, local *store.Store, written *frontier.Written, newParker func() Parker) *Gateway {
	g := &Gateway{
		env: env, board: board, store: local, written: written, newParker: newParker, PreloadAbove: DefaultPreloadAbove,
		sessions: map[uint64]*session{}, epoch: &cluster.Epoch{}, stores: store.NewClient(env, board, actor.Gateway),
	}
	g.cache.written, g.clients = written, map[uint64]*lockClient{}
	g.memory, g.bulk, g.names.roles = quota.NewPool(nodeMemory), quota.NewPool(bulkInFlight), map[string]nameQuota{}
	g.notifications.roles = map[string]quota.Bucket{}
	return g
}

// NewSession implements Database.
func (g *Gateway) NewSession() Session { return g.newSession() }

func (g *Gateway) newSession() *session {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lastSession++
	s := &session{g: g, parker: g.newParker(), id: g.lastSession}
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
	return read(&s.attempt)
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

// Lags reports whether the frontier is so old that clients are kept waiting, and then refused.
func (g *Gateway) Lags() bool { return g.lag() > maxLag }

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
	return pgerr.New(pgerr.Overloaded, "too many transactions are waiting for the same rows for this one to get them in time; try again after a pause, or have it scan less")
}

type stop struct{}

// Stop makes the gateway give up on requests at once, so that the process can end.
func (g *Gateway) Stop() { g.env.Post(actor.Gateway, stop{}) }

type readCall struct {
	store.Read
	// places says where each of Rows belongs among those that the session wants.
	places []int
	// leads is that of Step, and started when the core took the call.
	leads   bool
	started time.Duration
}

// Step says where a session's call stands in its transaction, for those who decide when the core gets it.
type Step struct {
	// Read says that it is for the stores, and Leads that another call should come as soon as it is done.
	Read, Leads bool
	// After is when the core took the read that led to it, or 0.
	After time.Duration
}

// StepOf describes an event that was posted to a gateway.
func StepOf(event any) Step {
	switch call := event.(type) {
	case *readCall:
		return Step{Read: true, Leads: call.leads, After: call.started}
	case *submitCall:
		return Step{After: call.after}
	}
	return Step{}
}

// Handle implements actor.Core.
func (g *Gateway) Handle(from cluster.Process, message any) {
	switch m := message.(type) {
	case *readCall:
		m.started = g.env.Now()
		g.stores.Start(&m.Read)
	case *submitCall:
		g.submit(m)
	case *preloadCall:
		g.startPreload(m)
	case *transport.Preloaded:
		g.receivePreloaded(from, m)
	case *awaitCall:
		g.gated = append(g.gated, m)
	case *historyCall:
		g.startHistory(m)
	case *sleepCall:
		g.sleepers = append(g.sleepers, m)
	case *queueCall:
		g.gate.Enqueue(m.ticket, m, g.env.Now())
	case stop:
		g.stopped = true
	case *lockCall:
		g.startLock(m)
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
	case *adjudicator.Notice:
		g.takeNotice(m)
	case *adjudicator.Fresh:
		g.receiveFresh(m)
	case *commitlog.History:
		g.receiveHistory(m)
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
		site := epoch.HomeSite()
		g.farFromAdjudicators.Store(site != "" && site != epoch.SiteOf(g.board.Self.Node))
		g.connect()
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
		g.expireSubmissions(view, now)
		g.expireAwaits(view, now)
		g.sweepLocks(view, now)
		g.reviewHistories(view, now)
		g.reviewPreloads(view)
		g.wakeSleepers(now)
		g.board.Blocked.Store(slices.ContainsFunc(g.streams, func(s *transport.Stream) bool { return s.Stalled(now) > blockedAfter }))
		if slow := g.stores.Straggler(now); slow != *g.board.Accuses.Load() {
			g.board.Accuses.Store(&slow)
		}
		g.leastCopies.Store(leastCopies(view))
	}
	if g.tick.Due(now, admission.TickEvery) {
		g.tickAdmission(view, now)
	}
	g.gate.Release(now)
	if g.pin.Due(now, pinEvery) {
		g.publishPins()
	}
	g.flushLocks()
	wait := min(g.stores.Flush(now), sweepEvery)
	for _, s := range g.streams {
		s.Flush(view, now)
	}
	return min(g.flushAwaits(view, now), g.hedge(now), g.wakeVoided(now), wait)
}

// InFlight returns how many requests have been submitted and not yet decided.
func (g *Gateway) InFlight() int { return int(g.inFlight.Load()) }
