package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/budget"
)

// The whole way: a frontier falls behind, its node says so in its pings, and its neighbour's budget shrinks.
func TestBackgroundWorkGivesWayInTheSiteOfALateNode(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		// The neighbour is the voter, which gets no commit through the late node.
		late, neighbour := s.site(2)[0], s.site(2)[1]
		if slices.Contains(late.process.board.View.Load().Epoch.Logs[0].Nodes(), late.id) {
			late, neighbour = neighbour, late
		}
		share := func(m *machine) float64 { return m.process.board.Budget.Share(budget.Merges) }
		allHaveAll := func() bool { return min(share(late), share(neighbour), share(s.east)) == 1 }
		s.within(10*time.Second, "work that is wanted gets its full speed", allHaveAll)

		heal := s.hinder(hindrance{from: s.others(only(late)), to: only(late), delay: 100 * ms})
		s.within(2*time.Second, "the site's work gets the least share", func() bool {
			s.expect(share(s.east) == 1, "another site's work goes on")
			s.expect(!neighbour.process.board.Store.Load().Late, "the neighbour is on time")
			return max(share(late), share(neighbour)) == budget.LeastShare
		})
		heal()
		s.within(4*time.Second, "it gets its full speed again", allHaveAll)
	}, twoNodes)
}
