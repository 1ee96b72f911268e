package session

import (
	"context"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/sequence"
	"tidewater/internal/txn"
)

// A claim costs a round trip, and so does an attempt that loses over a counter. A connection saves most of these by going by
// what its earlier transactions with the same first statement did. A wrong guess costs time or leaves a gap, and no more.

// habit is what a connection knows of its transactions that begin with one statement.
type habit struct {
	// last is what the last of them drew from claims. expected is for the series that the last two both drew from.
	last, expected needs
	// losses counts how often in a row one has moved a counter itself, and then had to claim after all. The next skips do not try.
	losses, skips int
}

// needs says how many values a transaction draws from each of some series.
type needs []sequence.Claim

const (
	maxHabits, maxNeeds = 64, 16
	// After so many losses, one transaction in 64 tries again.
	maxLosses = 7
)

func (n needs) of(series sequence.Series) int64 {
	if i := slices.IndexFunc(n, func(q sequence.Claim) bool { return q.Series == series }); i >= 0 {
		return n[i].Need
	}
	return 0
}

func (n needs) with(source sequence.Source, count int64) needs {
	if count == 0 || len(n) == maxNeeds || n.of(source.Series) > 0 {
		return n
	}
	return append(n, sequence.Claim{Source: source, Need: count})
}

// recallHabit comes before a transaction's first attempt. It returns nil if there is none.
func (s *Session) recallHabit() *habit {
	s.draws.opening = s.program.fingerprint()
	h := s.habits[s.draws.opening]
	if h != nil {
		s.draws.expected = h.expected
	}
	return h
}

// chooseCounting has a one-message transaction claim its values, if the last of its kind lost by moving the counters themselves.
func (s *Session) chooseCounting(hasProgram bool) {
	s.draws.staysHere = !hasProgram
	if h := s.recallHabit(); h != nil && h.skips > 0 {
		h.skips--
		s.draws.mustClaim = true
	}
}

// claimIfBusy comes before the first draw of an attempt that no adjudicator can make again. If others are
// drawing too, it would only be made twice.
func (s *Session) claimIfBusy(series sequence.Series, tx txn.Tx) error {
	// The connection's own last commit comes just after its start.
	const busyWithin, ownCommitWithin = 250 * time.Millisecond, time.Microsecond
	moved, err := series.LastMoved(tx)
	if tx.Snapshot().Sub(moved) < busyWithin && moved.Sub(s.last.Start) > ownCommitWithin {
		s.draws.mustClaim, s.draws.counting = true, false
	}
	return err
}

// claimAhead claims what an interactive transaction is expected to draw, in place of asking for a fresh snapshot. It
// returns the timestamp that serves as one, or 0.
func (s *Session) claimAhead(opts *txn.Options) (clock.Timestamp, error) {
	if opts.Isolation == txn.ReadCommitted {
		s.planEarlyClaim()
		return 0, nil
	}
	// One that waits for locks takes its snapshot later.
	if h := s.recallHabit(); h == nil || len(h.expected) == 0 || opts.ReadOnly || opts.FirstLocks != nil || len(s.draws.runs) > 0 {
		return 0, nil
	}
	err := s.claim(s.ctx, txn.Options{Role: opts.Role}, s.draws.expected...)
	if err == nil {
		return s.draws.runs[0].asOf, nil
	}
	// The transaction may not draw at all. But it has no time to wait out a stall twice.
	if delete(s.habits, s.draws.opening); pgerr.From(err).Code == pgerr.CannotServe && s.db.Stalled() != nil {
		return 0, err
	}
	return 0, nil
}

func (h *habit) learn(drawn needs) {
	h.expected = nil
	for _, q := range drawn {
		if before := h.last.of(q.Series); before > 0 {
			h.expected = h.expected.with(q.Source, max(before, q.Need))
		}
	}
	h.last = drawn
}

// learnHabit follows a transaction.
func (s *Session) learnHabit(committed bool) {
	d := &s.draws
	h := s.habits[d.opening]
	var drawn needs
	for i := 0; committed && i < len(d.runs) && len(drawn) < maxNeeds; i++ {
		if run := &d.runs[i]; run.origin == claimed {
			drawn = drawn.with(run.source, d.used(run.source.Series))
		}
	}
	switch {
	case d.early.key.opening != 0:
		if committed {
			s.engine.habits.learn(d.early.key, drawn, d.early.beforeDraws)
		}
		return
	case len(drawn) == 0 || d.opening == 0:
		delete(s.habits, d.opening)
		return
	case h == nil:
		if s.habits == nil || len(s.habits) >= maxHabits {
			s.habits = map[uint64]*habit{}
		}
		h = new(habit)
		s.habits[d.opening] = h
	}
	if h.learn(drawn); d.lostCounting {
		h.losses = min(h.losses+1, maxLosses)
		h.skips = 1<<(h.losses-1) - 1
	}
}

// giveBackUnused begins to return what the transaction has claimed and not drawn, so that a quiet sequence has no gaps.
// Before a commit, that shares the commit's round trip.
func (s *Session) giveBackUnused() {
	var list []sequence.Claim
	for i := range s.draws.runs {
		run := &s.draws.runs[i]
		if run.origin != claimed || run.shown >= run.Count || slices.Contains(s.draws.setting, run.source.Series) {
			continue
		}
		if len(list) < maxNeeds && s.isStillNext(run) && !slices.ContainsFunc(list, func(q sequence.Claim) bool { return q.Series == run.source.Series }) {
			list = append(list, sequence.Claim{Source: run.source, Unused: run.tail()})
		}
		run.Count = run.shown
	}
	if list == nil {
		return
	}
	done, db := make(chan struct{}), s.db
	s.draws.givenBack = done
	s.engine.env.Go(func() {
		defer close(done)
		_, _, _ = sequence.Commit(context.Background(), db, txn.Options{Upkeep: true}, list...) // If that fails they are a gap.
	})
}

// awaitGivenBack lets the client's next draw, at whichever node, find the values returned.
func (s *Session) awaitGivenBack() {
	const longest = time.Second
	if s.draws.givenBack == nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer s.engine.env.AfterFunc(longest, cancel).Stop()
	s.task.Pause()
	s.engine.env.Wait(ctx, s.draws.givenBack)
}
