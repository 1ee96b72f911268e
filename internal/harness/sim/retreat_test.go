package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
)

// seemBusy has the nodes that now run report the commits of a busy application.
func (s *stage) seemBusy() {
	for _, m := range s.machines {
		m.process.board.Figures.Store(&cluster.Figures{Commits: 100})
	}
	s.runFor(5 * time.Second)
}

// An application's pools are sized for the waits of a good day. A fault takes some of its connections away, so commits must not get slower.
func TestBusySpreadClusterCommitsInOneRoundTripDuringAFault(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*stage) (lost []*machine, heal func()){
		"a node": func(s *stage) ([]*machine, func()) { return only(s.central), s.isolate(s.central) },
		"a site": func(s *stage) ([]*machine, func()) { return s.site(1), s.isolate(s.site(1)...) },
		"a link": func(s *stage) ([]*machine, func()) {
			return nil, s.hinderBoth(hindrance{from: s.site(0), to: s.site(1), loss: 1})
		},
		"a site and a node": func(s *stage) ([]*machine, func()) {
			healSite := s.isolate(s.site(1)...)
			s.runFor(3 * time.Second)
			s.east.kill()
			return append(slices.Clone(s.site(1)), s.east), func() { healSite(); s.east.start() }
		},
	}
	for name, strike := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script(t, func(s *stage) {
				s.seemBusy()
				s.expect(len(s.record.epoch().Logs) == len(s.machines), "every node adjudicates while all is well")
				lost, heal := strike(s)
				s.runFor(3 * time.Second)
				number := s.record.epoch().Number
				for _, m := range s.others(lost) {
					s.commit(m, credit(0)) // It has the catalog in its cache from now on.
					began := s.now
					s.commit(m, credit(1), credit(2), credit(3), credit(4))
					s.expect(s.now-began < 180*ms, "%s commits in a round trip, but it took %v", m.id, s.now-began)
				}
				s.runFor(5 * time.Second)
				s.expect(s.record.epoch().Number == number, "the adjudicator stays, but %s", s.record.epoch().Reason)
				heal()
				s.within(10*time.Second, "every node adjudicates again", func() bool { return len(s.record.epoch().Logs) == len(s.machines) })
			}, spread, threeNodes)
		})
	}
}

// East's nodes are given up one after another, and the epoch ends when one is left. It must not pass for a site of one node,
// which would lose its vote after 6 s, and could not stand in for west when the cut moves there.
func TestSiteThatIsLostNodeByNodeKeepsItsVotes(t *testing.T) {
	t.Parallel()
	for later := 100 * ms; later <= 300*ms; later += 100 * ms {
		script(t, func(s *stage) {
			healMost := s.isolate(s.site(0)[1:]...)
			s.runFor(later)
			healLast := s.isolate(s.east)
			s.runFor(8 * time.Second)
			s.expect(len(s.voters(0)) == 3, "east has its three voters, and not %d", len(s.voters(0)))
			healMost()
			healLast()
		}, spread, threeNodes, coarse)
	}
}

// No random run commits enough to count as busy.
func TestSeedsOfABusySpreadCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	draw := func(random *rand.Rand) shape {
		s := drawShape(random)
		s.busy, s.settings.Placement, s.tick, s.lag = true, "spread", 40*ms, 8*ms
		return s
	}
	retreats := 0
	for seed := uint64(1); seed <= 20; seed++ {
		result := run(seed, Trace{}, draw, (*world).randomStory)
		if result.Violation != nil {
			t.Errorf("seed %d: %v", seed, result.Violation)
		}
		retreats += result.Reached["a busy cluster retreated to one adjudicator"]
	}
	if retreats == 0 {
		t.Error("no run has retreated")
	}
}
