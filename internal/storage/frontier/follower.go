// Package frontier follows the commit logs, and knows up to when this node has all of them.
//
//	A commit exists when the frontier of its epoch has reached its timestamp, and not before.
//
// The frontier is the least durable closed timestamp over the epoch's logs. One silent log stops it
// for all. That is deliberate: a commit may have read another log's accepted writes, so it is safe
// to show only when every log has passed it.
package frontier

import (
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/budget"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/store"
	"tidewater/internal/storage/verify"
	"tidewater/internal/transport"
)

const tendEvery = 50 * time.Millisecond

// ErrPastCut stops a node whose store has commits that the others lack. Its files may be their last copy, so only an operator discards them.
var ErrPastCut = errors.New("this node's store has got beyond the end of its epoch, so the cluster has gone on without commits that it may have; " +
	"keep a copy of its data folder, empty the folder, and start it again")

// Advance is posted to the gateway whenever the frontier moves.
type Advance struct {
	// Epoch is the one that the frontier is now in. Every commit of earlier ones has been reported,
	// so a request that was submitted in one of those, and has had no outcome, is void [R6].
	Epoch    cluster.EpochNumber
	Frontier clock.Timestamp
	// Outcomes are the commits of this gateway's own requests, without their writes.
	Outcomes []*commitlog.Commit
	// Skipped says that the frontier has leapt over commits, whose outcomes are lost.
	Skipped bool
}

// Follower is the core that moves the frontier, and so the only one that writes the store.
type Follower struct {
	env   actor.Env
	board *cluster.Board

	store    *store.Store
	server   *store.Server
	copier   *store.Copier
	written  *Written
	verifier *verify.Verifier

	// latest is the newest epoch known, and following the one that the frontier is in. sources has
	// one element for each of its logs, or none if that epoch has been forgotten.
	latest    *cluster.Epoch
	following cluster.Past
	sources   []*source
	flushes   flushSchedule
	// flushedAt is the frontier at which it was last flushed for another store's sake.
	flushedAt          clock.Timestamp
	tending, reviewing actor.Every
	// fromTheStart says that the store was empty when the process began, and has skipped no commits since.
	fromTheStart bool

	search      gapSearch
	punctuality punctuality
	replay      replayPace
	quarantines cluster.QuarantineWatch
}

// NewFollower returns a follower that goes on from where the store is.
func NewFollower(env actor.Env, board *cluster.Board, s *store.Store, compile store.Compile, summarize store.Summarize) *Follower {
	f := &Follower{
		env: env, board: board, store: s, written: new(Written), latest: &cluster.Epoch{},
		server: store.NewServer(env, s), copier: store.NewCopier(env, board, s), fromTheStart: s.Frontier() == 0,
	}
	f.server.Compile, f.server.Summarize, s.Shortcuts = compile, summarize, board.Shortcuts
	f.verifier = verify.New(env, board, s, f.server)
	f.written.noteAll(s.Frontier())
	f.publish()
	return f
}

// Written returns the follower's record of when tables were written.
func (f *Follower) Written() *Written { return f.written }

// Verifier returns the part that compares copies.
func (f *Follower) Verifier() *verify.Verifier { return f.verifier }

// Handle implements actor.Core.
func (f *Follower) Handle(from cluster.Process, message any) {
	switch m := message.(type) {
	case *cluster.Epoch:
		if f.isPastCut(m) {
			f.env.Crash(ErrPastCut)
			return
		}
		f.latest, f.tending = m, actor.Every{}
		f.store.SetOwner(m.Owner(f.board.Self.Node), f.board.Self.Boot)
		f.follow()
		// Holders that refused an epoch that had no cut may serve it now.
		for _, s := range f.sources {
			if now := f.env.Now(); !s.trickles(now) && (len(s.tried) > 0 || now > s.heard+silence/8) {
				f.unsubscribe(s)
			}
			s.tried, s.missing, s.timeouts = nil, nil, 0
		}
	case *commitlog.Feed:
		for _, s := range f.sources {
			if m.ID == s.id || slices.Contains(s.ids, m.ID) {
				f.receive(s, from.Node, m)
			}
		}
	case *commitlog.History:
		f.receivePieces(m)
	case *transport.Trickling:
		for _, s := range f.sources {
			s.noteTrickle(m, f.board.View.Load(), f.env.Now())
		}
	default:
		_ = f.server.Handle(from, message) || f.copier.Handle(message) || f.verifier.Handle(from, message)
	}
}

// isPastCut reports whether the logs of one epoch have brought the frontier into the time of another, or of its twin.
// Neither happens, unless this node was away while two sites' disks were old or empty, or while an operator gave up commits.
func (f *Follower) isPastCut(latest *cluster.Epoch) bool {
	number, founder := f.store.Epoch()
	if number == 0 {
		return false
	}
	epoch, known := latest.After(f.store.Frontier() - 1)
	ofAnEarlierTime := known && epoch.Number < number && number <= latest.Number
	return known && epoch.Number > number || ofAnEarlierTime || latest.HasTwin(number, founder)
}

// follow points the sources at the epoch that has the next commits.
func (f *Follower) follow() {
	epoch, known := f.latest.After(f.store.Frontier())
	if !known {
		f.dropSources()
		return
	}
	if epoch.Number != f.following.Number || f.sources == nil {
		f.dropSources()
		for id := range epoch.Holders {
			name := commitlog.Name{Epoch: epoch.Number, Log: cluster.LogID(id)}
			f.sources = append(f.sources, &source{name: name, closed: f.store.Frontier(), advanced: f.env.Now()})
		}
		f.env.Post(actor.Gateway, &Advance{Epoch: epoch.Number, Frontier: f.store.Frontier()})
	}
	f.following = epoch
	for id, s := range f.sources {
		s.holders, s.prompt = epoch.Holders[id], nil
		if epoch.Cut == cluster.Never {
			// Former voters have the log's past, but get no more of it.
			s.holders, s.prompt = f.latest.Logs[id].Nodes(), firstToHear(f.latest, &f.latest.Logs[id], f.board.Self)
		}
	}
}

func (f *Follower) dropSources() {
	for _, s := range f.sources {
		f.unsubscribe(s)
	}
	f.sources = nil
}

// Flush implements actor.Core.
func (f *Follower) Flush() time.Duration {
	now, view := f.env.Now(), f.board.View.Load()
	if f.store.Mend() {
		f.written.noteAll(f.store.Frontier() + 1) // The gateway forgets the rows that it has kept.
		f.publish()
	}
	f.punctuality.note(f.board.Clock.Now().Sub(f.store.Frontier()), f.following.Number, now)
	if f.reviewing.Due(now, budget.ReviewEvery) && f.latest.Number > 0 {
		f.board.Budget.Review(commitsAreLate(view), inTurn(f.latest, view.Self(), f.board.Clock.Now()))
	}
	for more := true; more && f.mayAdvance(view, now); {
		more = f.advance()
	}
	if f.tending.Due(now, tendEvery) && f.latest.Number > 0 {
		f.store.KeepNames(view.NameAge())
		if f.quarantines.Fired(view) {
			f.written.noteAll(f.store.Frontier() + 1) // The gateway may have kept wrong rows from that store.
		}
		f.repair(view, now)
		f.replay.tend(view, f.store.Frontier(), &f.board.Budget)
		f.flushForPredecessors(view)
		f.store.Tend(view)
		f.board.StagedAfter.Store(int64(f.store.StagedAfter()))
		f.publish()
	}
	wait := tendEvery
	for _, s := range f.sources {
		f.tend(s, view, now)
		wait = min(wait, f.challenge(s, view, now))
	}
	f.searchForGaps(view, now)
	f.verifier.Flush(view, now)
	f.server.Flush()
	if now < f.replay.paidAt {
		wait = min(wait, f.replay.paidAt-now)
	}
	return min(wait, f.copier.Flush())
}

func (f *Follower) mayAdvance(view *cluster.View, now time.Duration) bool {
	return !f.store.Backlogged() && now >= f.replay.paidAt && (view.HasServed || !f.store.HasManyLinks())
}

// advance applies, in timestamp order, the commits that every log has now passed. It stops after one that links a stage, and reports that.
func (f *Follower) advance() (linked bool) {
	frontier := f.following.Cut
	for _, s := range f.sources {
		frontier = min(frontier, s.closed)
	}
	for _, s := range f.sources {
		if links := s.pending.links; len(links) > 0 && links[0] <= frontier {
			if !f.store.Steady() {
				return false
			}
			frontier, s.pending.links, linked = links[0], links[1:], true // Only an epoch with one log has any.
		}
	}
	if len(f.sources) == 0 || frontier <= f.store.Frontier() {
		return false
	}
	if number, _ := f.store.Epoch(); f.following.Number < number {
		f.env.Crash(ErrPastCut) // In the store's own history, that epoch had ended by now.
		return false
	}
	news := &Advance{Epoch: f.following.Number, Frontier: frontier}
	f.store.SetEpoch(f.following.Number, f.following.Founder)
	covered, writes := frontier.Sub(f.store.Frontier()), 0
	f.store.Advance(frontier, func(apply func(clock.Timestamp, []keys.Write)) {
		for commits := f.takeNext(frontier); len(commits) > 0; commits = f.takeNext(frontier) {
			for i := range commits {
				c := &commits[i]
				apply(c.at, c.writes)
				if writes += len(c.writes); c.outcome != nil {
					news.Outcomes = append(news.Outcomes, c.outcome)
				}
			}
		}
	})
	for _, s := range f.sources {
		s.noteApplied(frontier)
	}
	f.replay.charge(covered, writes, f.env.Now())
	f.board.Clock.Observe(frontier)
	f.publish()
	f.env.Post(actor.Gateway, news)
	if frontier == f.following.Cut {
		f.follow()
	} else if f.following.Cut == cluster.Never && f.flushes.due(f.board.View.Load(), f.latest, frontier, f.store.Unflushed()) {
		f.store.FlushSoon()
	}
	return linked
}

// takeNext returns the earliest commits up to a timestamp, as far as they are of one log.
func (f *Follower) takeNext(through clock.Timestamp) []pendingCommit {
	first := &f.sources[0].pending
	for _, s := range f.sources[1:] {
		later := &s.pending
		if later.next() < first.next() {
			first, later = later, first
		}
		through = min(through, later.next())
	}
	return first.take(through)
}

func (f *Follower) publish() {
	status := f.store.Status()
	status.Stranded = slices.ContainsFunc(f.sources, func(s *source) bool { return s.stranded })
	status.Late = f.punctuality.late
	number, _ := f.store.Epoch()
	f.board.StoreEpoch.Store(uint64(number))
	f.board.Store.Store(&status)
}
