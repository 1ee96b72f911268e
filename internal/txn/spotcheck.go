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
	r := newRepeater(g.newSession(), plain)
	defer r.session.Close()
	g.spots.mu.Lock()
	g.spots.checker, g.spots.allUpTo = g.newParker(), allUpTo
	g.spots.mu.Unlock()
	for s, ok := g.spots.next(ctx); ok; s, ok = g.spots.next(ctx) {
		switch f := r.judge(ctx, &s); {
		case f.verdict == unsure || !g.runsLikeItsAdjudicators(s.at):
			g.Counters.SpotsSkipped.Add(1)
		case f.verdict == agrees:
			g.Counters.SpotChecks.Add(1)
		default:
			g.Counters.SpotChecks.Add(1)
			g.Counters.WrongCommits.Add(1)
			g.env.Post(actor.Gateway, wrongCommit{s.at, f})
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

// wrongCommit is the event that tells the core of a difference.
type wrongCommit struct {
	at clock.Timestamp
	finding
}

// distrustRows has every table of rows dropped that may have led to a wrong commit, since a stale row is the likeliest cause.
func (g *Gateway) distrustRows(m wrongCommit) {
	var table keys.Table
	if m.key != nil {
		table = m.key.Table()
	}
	g.env.Logger().Error("a commit differs from its spot check, so its rows or its answer may be wrong; keep this log, and report it",
		"commit_ts", int64(m.at), "difference", m.verdict.String(), "table", table, "key", keyText(m.key))
	epoch := g.board.View.Load().Epoch
	standby, elsewhere := epoch.Heirs()
	for _, keeper := range [...]cluster.Process{epoch.Logs[epoch.Home].Adjudicator(), standby, elsewhere} {
		if keeper.Node != "" {
			g.env.Send(keeper.Node, actor.Adjudicator, &verify.Outvoted{Boot: keeper.Boot, At: m.at})
		}
	}
}
