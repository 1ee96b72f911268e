package frontier

import (
	"fmt"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

// Invariants implements actor.Checked.
func (f *Follower) Invariants() func() error {
	var frontier clock.Timestamp
	closed := map[*source]clock.Timestamp{}
	return func() error {
		before := frontier
		switch frontier = f.store.Frontier(); {
		case frontier < before:
			return fmt.Errorf("the frontier has fallen from %d to %d", before, frontier)
		case f.board.Store.Load().Frontier != frontier:
			return fmt.Errorf("the frontier is %d, and the board shows %d", frontier, f.board.Store.Load().Frontier)
		case len(f.sources) == 0:
			return nil
		case len(f.sources) != len(f.following.Holders):
			return fmt.Errorf("epoch %d has %d logs, and %d are followed", f.following.Number, len(f.following.Holders), len(f.sources))
		case frontier < f.following.Start || frontier > f.following.Cut:
			return fmt.Errorf("the frontier %d lies outside epoch %d, which it follows", frontier, f.following.Number)
		}
		for id, s := range f.sources {
			if s.name.Epoch != f.following.Number || s.name.Log != cluster.LogID(id) {
				return fmt.Errorf("source %d of epoch %d is of log %v", id, f.following.Number, s.name)
			}
			if err := s.check(frontier, closed[s]); err != nil {
				return fmt.Errorf("the source of log %v %w", s.name, err)
			}
			closed[s] = s.closed
		}
		return nil
	}
}

func (s *source) check(frontier, closedBefore clock.Timestamp) error {
	switch {
	case s.closed < closedBefore:
		return fmt.Errorf("has fallen from %d to %d", closedBefore, s.closed)
	case s.closed < frontier:
		return fmt.Errorf("is closed at %d, below the frontier %d", s.closed, frontier)
	case len(s.ids) > maxSubscriptions:
		return fmt.Errorf("remembers %d subscriptions", len(s.ids))
	}
	last := frontier
	for _, c := range s.pending.all() {
		if c.at <= last || c.at > s.closed {
			return fmt.Errorf("has a commit at %d to apply after %d, and is closed at %d", c.at, last, s.closed)
		}
		last = c.at
	}
	if n := len(s.feeds); (n == 0) != s.pending.empty() || n > 0 && (s.feeds[0].last <= frontier || s.feeds[n-1].last != last) {
		return fmt.Errorf("keeps a feed that is used up, or commits of none")
	}
	return nil
}
