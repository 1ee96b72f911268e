package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/server/status"
)

func (s *stage) drainAndUpgrade(m *machine) {
	m.process.board.Draining.Store(true)
	s.runFor(time.Second)
	m.install(nextRelease)
	s.within(20*time.Second, "all serve", s.allServe)
}

// Home restarts node by node. Its scans get no answer meanwhile, which stands for a table that takes minutes to fill.
func TestRollingRestartLeavesTheAdjudicatorItsRows(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.claimMany()
		defer s.dropAll(s.machines, s.site(1), "scanReply")()
		for i, m := range s.site(1) {
			s.drainAndUpgrade(m)
			from := uint8(150 + 5*i)
			fetches := s.probeClaims(s.caller(s.west), from, from+5)
			s.expect(fetches == 0, "the adjudicator has its rows, but after restart %d, %s fetches %d for 5 calls", i+1, s.adjudicator().id, fetches)
		}
	}, threeNodes, smallPages, heavyLoad, coarse)
}

// As the runbook has it: the adjudicator goes last, and each node once the cluster is healthy.
func TestRollMovesTheAdjudicatorOnceToANodeThatHasItsRows(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.claimMany()
		first, epoch := s.adjudicator(), s.record.epoch().Number
		healthy := func() bool { return status.New("", s.west.process.board.View.Load()).Health == status.Healthy }
		heal := s.dropAll(s.machines, s.site(1), "scanReply")
		for _, m := range slices.DeleteFunc(slices.Clone(s.site(1)), func(m *machine) bool { return m == first }) {
			s.within(20*time.Second, "the cluster is healthy", healthy)
			s.drainAndUpgrade(m)
		}
		s.expect(!s.runUntil(10*time.Second, healthy), "it is not healthy while no other node at home has the rows")
		heal()
		for row := uint8(0); !healthy(); row++ {
			s.expect(row < 100, "the standby loads the rows")
			s.probeClaims(s.caller(s.west), row, row+1)
		}
		s.drainAndUpgrade(first)
		s.expect(s.record.epoch().Number == epoch+1 && slices.Contains(s.site(1), s.adjudicator()), "the adjudicator has moved once, within its site")
		s.expect(s.adjudicator().counters().Rows.Inherited.Load() == 1, "its successor has kept its table")
	}, threeNodes, smallPages, heavyLoad, coarse)
}
