package frontier

import (
	"errors"
	"fmt"

	"tidewater/internal/base/clock"
)

// CheckInvariants returns an error if the follower's state contradicts itself. The simulator calls it after each Flush.
func (f *Follower) CheckInvariants() error {
	if len(f.sources) == 0 {
		return nil
	}
	frontier := f.store.Frontier()
	if len(f.sources) != len(f.following.Holders) {
		return fmt.Errorf("the frontier follows %d of its epoch's %d logs", len(f.sources), len(f.following.Holders))
	}
	if frontier < f.following.Start || frontier > f.following.Cut {
		return fmt.Errorf("the frontier is at %v, outside epoch %d", frontier, f.following.Number)
	}
	for _, s := range f.sources {
		if err := s.check(frontier); err != nil {
			return fmt.Errorf("the feed of log %v %w", s.name, err)
		}
	}
	return nil
}

func (s *source) check(frontier clock.Timestamp) error {
	if s.closed < frontier {
		return errors.New("has not closed a timestamp that the frontier has passed")
	}
	after := frontier
	for _, feed := range s.pending {
		first, last := feed.commits[0].Timestamp, feed.commits[len(feed.commits)-1].Timestamp
		if first <= after {
			return fmt.Errorf("has a commit at %v that would be applied out of order", first)
		}
		after = last
	}
	if after > s.closed {
		return errors.New("has a commit above its closed timestamp")
	}
	return nil
}
