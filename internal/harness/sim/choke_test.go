package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
)

// choke lets only control's messages into and out of a site, whose nodes report their links as narrow.
func (s *stage) choke(site int) (heal func()) {
	others := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.site == site })
	report := func(d cluster.Delivery) {
		deliveries := map[cluster.NodeID]cluster.Delivery{}
		for _, other := range others {
			deliveries[other.id] = d
		}
		for _, m := range s.site(site) {
			m.process.board.Deliveries.Store(&deliveries)
		}
	}
	report(cluster.Delivery{Narrow: true})
	commits := []string{replication, "Feed", "Packet"}
	out, in := s.dropAll(s.site(site), others, commits...), s.dropAll(others, s.site(site), commits...)
	return func() {
		out()
		in()
		report(cluster.Delivery{})
	}
}

func TestAdjudicatorLeavesAChokedSite(t *testing.T) {
	script(t, func(s *stage) {
		s.commit(s.east, credit(1))
		stuck := s.submit(s.central, request{steps: []step{credit(1)}})
		heal := s.choke(1)
		s.expect(s.nextEpoch(2*time.Second).Choked == "central" && s.adjudicator().site != 1, "the adjudicator leaves central")
		s.commit(s.west, credit(1))
		s.runFor(2 * time.Second)
		heal()
		s.gets(stuck, "")
		s.expect(!s.runUntil(15*time.Second, func() bool { return s.adjudicator().site == 1 }), "it does not hurry back")
		s.within(30*time.Second, "it goes back", func() bool { return s.adjudicator().site == 1 })
	}, threeNodes)
}

// The site that was left is still avoided when the next home's links become narrow, which makes its link to that home
// look narrow too. If it was not seen to recover in between, it looks the same as when all links are narrow.
func TestAdjudicatorLeavesASecondChokedSite(t *testing.T) {
	for between, limit := range map[time.Duration]time.Duration{3 * time.Second: 2 * time.Second, 0: 32 * time.Second} {
		script(t, func(s *stage) {
			heal := s.choke(1)
			s.nextEpoch(2 * time.Second)
			s.runFor(time.Second)
			heal()
			s.runFor(between)
			home := s.adjudicator().site
			defer s.choke(home)()
			s.within(limit, "the adjudicator leaves its new home", func() bool { return s.adjudicator().site != home })
			s.runFor(2 * time.Second)
			s.commit(s.central, credit(1))
			s.expect(s.record.epoch().Number == 3, "it has moved twice")
		}, threeNodes)
	}
}

// The other sites miss the pings of two nodes, as they would on narrow links. But so does the third node.
func TestSiteThatLosesTwoNodesIsNotChoked(t *testing.T) {
	script(t, func(s *stage) {
		voters := s.voters(1)
		defer s.isolate(voters[0], voters[2])()
		s.expect(s.nextEpoch(2*time.Second).Choked == "" && s.adjudicator() == voters[1], "the third takes over")
	}, threeNodes)
}

// A disk that is full may stay so for days. It delays no commit, so it cannot be why they fall behind.
func TestOneSlowDiskDoesNotHideAChokedSite(t *testing.T) {
	script(t, func(s *stage) {
		ailing := s.site(2)[2]
		ailing.slowSync = 200 * ms
		defer func() { ailing.slowSync = 0 }()
		s.runFor(5 * time.Second)
		defer s.choke(1)()
		s.expect(s.nextEpoch(2*time.Second).Choked == "central", "the adjudicator leaves central")
	}, threeNodes)
}

// Under spread all commits wait for one machine whose links are narrow. That says nothing of its neighbours' links.
func TestOneNarrowMachineDoesNotChokeItsSite(t *testing.T) {
	script(t, func(s *stage) {
		narrow, deliveries := s.site(2)[0], map[cluster.NodeID]cluster.Delivery{}
		others := s.others(s.site(2))
		for _, other := range others {
			deliveries[other.id] = cluster.Delivery{Narrow: true}
		}
		narrow.process.board.Deliveries.Store(&deliveries)
		defer s.dropAll(s.site(2), others, replication)()
		s.expect(!s.runUntil(2*time.Second, func() bool { return s.record.epoch().Choked != "" }), "no site is named")
	}, threeNodes, spread)
}

// A site that is heard again just as it is given up is named, since one that is far too narrow would look the same.
func TestAdjudicatorSoonReturnsToASiteThatWasOnlySilent(t *testing.T) {
	named := false
	for silence := 250 * ms; silence < 450*ms && !named; silence += 10 * ms {
		script(t, func(s *stage) {
			heal := s.isolate(s.site(1)...)
			s.runFor(silence)
			heal()
			if named = s.runUntil(time.Second, func() bool { return s.record.epoch().Choked == "central" }); named {
				s.within(10*time.Second, "it goes back", func() bool { return s.adjudicator().site == 1 })
			}
		}, threeNodes)
	}
	if !named {
		t.Error("no silence had central named")
	}
}

// From the choked site it would be moved again at once, and perhaps back to the one that has just failed.
func TestFailOverPassesAChokedSite(t *testing.T) {
	script(t, func(s *stage) {
		heal := s.choke(1)
		s.nextEpoch(2 * time.Second)
		heal()
		s.runFor(8 * time.Second)
		home := s.adjudicator().site
		defer s.isolate(s.site(home)...)()
		s.nextEpoch(2 * time.Second)
		s.expect(s.adjudicator().site == 2-home, "it goes to the third site")
	}, threeNodes)
}

// A proposal reaches only the member at the choked site, and its author restarts. The third member needs the vote of
// that one, which stands aside, and which refuses a candidate whose log is shorter.
func TestChokedMemberWithTheLongestLogHoldsNothingUp(t *testing.T) {
	script(t, func(s *stage) {
		heal := s.choke(1)
		s.nextEpoch(2 * time.Second)
		heal()
		s.runFor(3 * time.Second)
		epoch := s.record.epoch()
		author := s.machine(epoch.Council[0].Node)
		s.expect(epoch.Choked == "central" && len(epoch.Council) == 3 && author.site != 1 && author != s.adjudicator(), "the stage is set")
		others := s.others(only(author))
		healRest, healAuthor := s.dropAll(others, s.machines, "councilMessage"), s.drop(author, s.others(s.site(1)), "councilMessage")
		drained := s.voters(2)[0].process
		drained.board.Draining.Store(true) // That calls for a revision, and commits go on meanwhile.
		s.runFor(2 * time.Second)
		s.expect(s.record.epoch().Revision == epoch.Revision, "nothing is decided")
		author.kill()
		author.start()
		healRest()
		healAuthor()
		s.nextRevision(3 * time.Second)
		drained.board.Draining.Store(false)
		s.within(10*time.Second, "all serve", s.allServe)
	}, twoNodes)
}
