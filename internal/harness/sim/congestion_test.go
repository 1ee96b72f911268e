package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
)

// congest lets only control's messages into and out of a site, whose nodes report their links as narrow.
func (s *stage) congest(site int) (heal func()) {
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

func TestAdjudicatorLeavesACongestedSite(t *testing.T) {
	t.Parallel()
	for _, size := range []func(*shape){coarse, threeNodes} {
		script(t, func(s *stage) {
			s.commit(s.east, credit(1))
			stuck := s.submit(s.central, request{steps: []step{credit(1)}})
			heal := s.congest(1)
			s.nextEpoch(2 * time.Second)
			s.expect(s.adjudicator().site != 1, "the adjudicator leaves central")
			s.commit(s.west, credit(1))
			s.runFor(2 * time.Second)
			heal()
			s.gets(stuck, "")
			s.expect(!s.runUntil(15*time.Second, func() bool { return s.adjudicator().site == 1 }), "it does not hurry back")
			s.within(30*time.Second, "it goes back", func() bool { return s.adjudicator().site == 1 })
		}, size, coarse)
	}
}

// The site that was left is still avoided when the next home's links become narrow.
func TestAdjudicatorLeavesASecondCongestedSite(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		heal := s.congest(1)
		s.nextEpoch(2 * time.Second)
		s.runFor(time.Second)
		heal()
		s.runFor(3 * time.Second)
		home := s.adjudicator().site
		defer s.congest(home)()
		s.within(2*time.Second, "the adjudicator leaves its new home", func() bool { return s.adjudicator().site != home })
		s.runFor(2 * time.Second)
		s.commit(s.central, credit(1))
		s.expect(s.record.epoch().Number == 3, "it has moved twice")
	}, threeNodes, coarse)
}

// The other sites miss the pings of two nodes, as they would on narrow links. But so does the third node.
func TestSiteThatLosesTwoNodesIsNotCongested(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		voters := s.voters(1)
		defer s.isolate(voters[0], voters[2])()
		s.nextEpoch(2 * time.Second)
		s.expect(s.adjudicator() == voters[1], "the third takes over")
	}, threeNodes)
}

// Every commit waits for every adjudicator, so none may stay at a site that is seconds away, or go back to it.
func TestSpreadAdjudicatorsLeaveASlowSite(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		atWest := func() bool {
			return slices.ContainsFunc(s.record.epoch().Logs, func(l cluster.Log) bool { return l.Adjudicator().Node == s.west.id })
		}
		s.expect(atWest(), "west adjudicates")
		// A delay that came all at once would be taken for silence.
		for range 10 {
			s.delayLinks(100*ms, s.site(2))
			s.runFor(300 * ms)
		}
		s.within(3*time.Second, "west adjudicates no more", func() bool { return !atWest() })
		s.expect(!s.runUntil(20*time.Second, atWest), "that stays so")
		s.endFaults()
	}, spread, coarse)
}

// Under spread every commit needs every link, and a request may cross one several times.
func TestSlowLinkIsGoneAround(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		defer s.hinderBoth(hindrance{from: s.site(0), to: s.site(1), delay: 600 * ms})()
		via := func() cluster.NodeID { return s.east.process.board.View.Load().Peer(s.central.id).Via }
		s.runFor(4 * time.Second)
		s.expect(via() == s.west.id, "east reaches central through west")
		op := s.commit(s.east, credit(s.card(s.central, 0)))
		s.expect(op.ended-op.began < time.Second, "%v does not wait for the link", op)
	}, spread, coarse)
}

// No third node can say which of the two is slow.
func TestSlowNodeOfTwoLosesItsRoles(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		adjudicates := func(m *machine) bool {
			return slices.ContainsFunc(s.record.epoch().Logs, func(l cluster.Log) bool { return l.Adjudicator().Node == m.id })
		}
		slow, partner := s.site(1)[1], s.site(1)[0]
		s.within(10*time.Second, "both adjudicate", func() bool { return adjudicates(slow) && adjudicates(partner) })
		s.runFor(6 * time.Second)
		s.delayLinks(200*ms, only(slow))
		s.within(3*time.Second, "it gives up its ranges", func() bool { return !adjudicates(slow) })
		s.expect(adjudicates(partner), "its partner does not")
		s.endFaults()
	}, twoNodes, spread, coarse)
}

// On a busy machine an adjudicator stops now and then, never for long enough to be given up. Both other sites miss
// a ping and commits fall behind, as they would on narrow links.
func TestStarvedNodeIsNotCongested(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.runFor(6 * time.Second)
		for i := range time.Duration(20) {
			s.central.pause()
			s.runFor(380 * ms)
			s.central.resume()
			s.runFor(40*ms + i%4*10*ms)
		}
		s.runFor(time.Second)
		s.expect(s.record.epoch().Number == 1, "the epoch goes on, but: %s", s.record.epoch().Reason)
	}, spread)
}
