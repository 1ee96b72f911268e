package txn

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/verify"
)

// Once a stale value has been written on, all copies agree, and no comparison of them finds it. So a gateway makes spot checks: it runs a
// sample of its commits again, in the plain way, on the stores' snapshot just below their timestamps. This file picks them, and
// repeat.go judges them. See journal/guards.md.

const (
	// A check costs as much as a few commits.
	spotCheckOneIn = 1000
	// maxSpotProgram keeps out statements that are costly even to compile. Beyond maxSpotsWaiting, commits go unchecked.
	maxSpotProgram, maxSpotsWaiting = 16 << 10, 64
)

// spot is a commit that is to be checked.
type spot struct {
	// program is as a Runner needs it.
	program []byte
	// at is the commit's timestamp, and snapshot one at which all that it read was the newest.
	at, snapshot clock.Timestamp
	wrote        bool
	// ranThere says that the adjudicator made the last attempt, and so that answer is the commit's.
	ranThere bool
	answer   []byte
}

// spotChecks passes commits from the core to the goroutine that checks them.
type spotChecks struct {
	// skip is how many commits are to pass before the next is looked at.
	skip int
	// Since a moment about a second ago, when the gateway had had commitsBefore, allowance more may be checked with none skipped.
	since         time.Duration
	commitsBefore uint64
	allowance     int

	mu      sync.Mutex
	waiting []spot
	// checker is nil until there is one, and idle says that it is parked.
	checker Parker
	idle    bool
	// allUpTo is that of SpotCheck.
	allUpTo int
}

// consider is told of each commit of the gateway's own. A call has a template and arguments, and a request may have a program.
func (g *Gateway) consider(commit *commitlog.Commit, template *adjudicator.Template, arguments, program []byte) {
	if g.spots.skip--; g.spots.skip < 0 {
		g.pickSpot(commit, template, arguments, program)
	}
}

func (g *Gateway) pickSpot(commit *commitlog.Commit, template *adjudicator.Template, arguments, program []byte) {
	c, now := &g.spots, g.env.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.checker == nil {
		return
	}
	if now >= c.since+time.Second {
		commits := g.Counters.Commits.Load()
		if c.allowance = 0; float64(commits-c.commitsBefore) < float64(c.allUpTo)*(now-c.since).Seconds() {
			c.allowance = 2 * c.allUpTo
		}
		c.since, c.commitsBefore = now, commits
	}
	// The gaps vary, so that no rhythm in the traffic hides a kind of transaction.
	if c.allowance--; c.allowance < 0 {
		c.skip = int(uint64(commit.Timestamp) >> 8 % (2 * spotCheckOneIn))
	}
	s := spot{at: commit.Timestamp, snapshot: commit.Start, wrote: commit.Wrote, ranThere: commit.Reruns > 0 && !commit.Commuted}
	if s.wrote {
		s.snapshot = s.at - 1
	}
	size := len(program) + len(arguments)
	if template != nil {
		size += len(template.Bytes)
	}
	if size == 0 || size > maxSpotProgram || !s.wrote && !s.ranThere || len(c.waiting) == maxSpotsWaiting {
		return
	}
	if s.program, s.answer = bytes.Clone(program), bytes.Clone(commit.Answer); template != nil {
		s.program = programOfCall(template.Bytes, arguments)
	}
	if c.waiting = append(c.waiting, s); c.idle {
		c.idle = false
		c.checker.Unpark()
	}
}

// next waits for a commit, and reports false if ctx ends first.
func (c *spotChecks) next(ctx context.Context) (spot, bool) {
	for ctx.Err() == nil {
		c.mu.Lock()
		if c.idle = len(c.waiting) == 0; !c.idle {
			s := c.waiting[0]
			c.waiting = slices.Delete(c.waiting, 0, 1)
			c.mu.Unlock()
			return s, true
		}
		c.mu.Unlock()
		c.checker.Park(ctx)
	}
	return spot{}, false
}

// SpotCheck checks commits until ctx ends: one in spotCheckOneIn, or all while there are under allUpTo a second. It may be called once.
func (g *Gateway) SpotCheck(ctx context.Context, plain PlainSQL, allUpTo int) {
	session := g.newSession()
	defer session.Close()
	r, usual := newRepeater(session, plain), newRepeater(session, plain.WithShortcuts())
	g.spots.mu.Lock()
	g.spots.checker, g.spots.allUpTo = g.newParker(), allUpTo
	g.spots.mu.Unlock()
	for s, ok := g.spots.next(ctx); ok; s, ok = g.spots.next(ctx) {
		switch f := r.confirm(ctx, &s); {
		case f.verdict == unsure || !g.runsLikeItsAdjudicators(s.at):
			g.Counters.SpotsSkipped.Add(1)
		case f.verdict == agrees:
			g.Counters.SpotChecks.Add(1)
		default:
			g.Counters.SpotChecks.Add(1)
			g.Counters.WrongCommits.Add(1)
			g.env.Post(actor.Gateway, wrongCommit{s.at, f, usual.blame(ctx, &s)})
		}
	}
}

// runsLikeItsAdjudicators reports whether a commit was made by this release, in the present format. Another may rightly answer otherwise.
func (g *Gateway) runsLikeItsAdjudicators(at clock.Timestamp) bool {
	view := g.board.View.Load()
	return at > view.Epoch.Start && !slices.ContainsFunc(view.Epoch.Logs, func(l cluster.Log) bool {
		return view.Peer(l.Adjudicator().Node).Status.Figures.Release != view.Self().Status.Figures.Release
	})
}

// culprit is what a difference is put down to.
type culprit uint8

const (
	rowsInMemory culprit = iota
	// shortcutsOfSQL says that with those the stored rows give just what was committed. So the commit had the right rows.
	shortcutsOfSQL
)

func (c culprit) String() string {
	return [...]string{rowsInMemory: "rows in memory", shortcutsOfSQL: "the way in which SQL was run"}[c]
}

// blame is for a repeater that has SQL's shortcuts.
func (r *repeater) blame(ctx context.Context, s *spot) culprit {
	if r.judge(ctx, s).verdict == agrees {
		return shortcutsOfSQL
	}
	return rowsInMemory
}

// wrongCommit is the event that tells the core of a difference.
type wrongCommit struct {
	at clock.Timestamp
	finding
	culprit culprit
}

// distrust is the core's news that every table of rows which was begun before a commit may be wrong. A node may be out of reach, so it
// is sent every distrustEvery, for distrustFor.
type distrust struct {
	before clock.Timestamp
	until  time.Duration
	again  actor.Every
}

const distrustEvery, distrustFor = time.Second, 10 * time.Minute

func (g *Gateway) reportWrongCommit(m wrongCommit) {
	var table keys.Table
	if m.key != nil {
		table = m.key.Table()
	}
	g.env.Logger().Error("a commit differs from its spot check, so its rows or its answer may be wrong; keep this log, and report it",
		"commit_ts", int64(m.at), "difference", m.verdict.String(), "suspect", m.culprit.String(), "table", table, "key", keyText(m.key))
	if m.culprit == rowsInMemory {
		g.distrust = distrust{before: max(m.at, g.distrust.before), until: g.env.Now() + distrustFor}
	}
}

// spreadDistrust tells every node, since one that has no role now may have kept a table for its next.
func (g *Gateway) spreadDistrust(view *cluster.View, now time.Duration) {
	if d := &g.distrust; now < d.until && d.again.Due(now, distrustEvery) {
		for i := range view.Peers {
			g.env.Send(view.Peers[i].Node, actor.Adjudicator, &verify.Outvoted{Boot: view.Peers[i].Boot, At: d.before})
		}
	}
}
