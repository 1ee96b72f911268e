package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/transport"
)

// A link that loses nearly all lets a ping through now and then. Each used to put off the relay, or end it.
func TestStrayPingsDoNotEndADetour(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		givenUp := func() bool {
			return !s.east.process.board.View.Load().Peer(s.central.id).Alive || !s.central.process.board.View.Load().Peer(s.east.id).Alive
		}
		direct := func() bool { return s.east.process.board.View.Load().Peer(s.central.id).Via == "" }
		for range 12 {
			heal := s.hinderBoth(hindrance{from: s.site(0), to: s.site(1), loss: 0.9})
			s.expect(!s.runUntil(1500*ms, givenUp), "neither end gives the other up")
			s.expect(!s.runUntil(2*time.Second, direct), "east keeps to its relay")
			heal()
			s.within(2*time.Second, "east returns to the link", direct)
			s.runFor(time.Second)
		}
	}, spread, coarse)
}

// A neighbour that has had a stray ping looks like a better relay than the third site, and is behind the same link.
func TestVeryLossyLinkCostsNoNode(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		givenUp := func() bool {
			return slices.ContainsFunc(s.machines, func(m *machine) bool {
				return slices.ContainsFunc(m.process.board.View.Load().Peers, func(p cluster.Peer) bool { return !p.Alive })
			})
		}
		for range 3 {
			heal := s.hinderBoth(hindrance{from: s.site(0), to: s.site(1), loss: 0.9})
			s.expect(!s.runUntil(3*time.Second, givenUp), "no node gives another up")
			heal()
			s.runFor(2 * time.Second)
		}
	}, threeNodes, coarse)
}

// Central's last pings still say that it hears east. By the time that they are old, a relayed ping is too late.
func TestLinkThatFailsOneWayFirstCostsNoNode(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		givenUp := func() bool { return !s.central.process.board.View.Load().Peer(s.east.id).Alive }
		for lead := 200 * ms; lead < 400*ms; lead += 30 * ms {
			there := s.hinder(hindrance{from: s.site(0), to: s.site(1), loss: 1})
			s.runFor(lead)
			back := s.hinder(hindrance{from: s.site(1), to: s.site(0), loss: 1})
			s.expect(!s.runUntil(1500*ms, givenUp), "central keeps in touch with east, with %v between the two directions", lead)
			there()
			back()
			s.runFor(2 * time.Second)
		}
	}, spread, coarse)
}

// While a large entry crosses a narrow link every holder is silent, and a node comes to ask one at another site.
func TestNodeReturnsToItsOwnSiteFromASilentStandIn(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		votes := func(m *machine) bool { return slices.Contains(s.record.epoch().Logs[0].Voters, m.process.board.Self) }
		node := s.site(0)[slices.IndexFunc(s.site(0), func(m *machine) bool { return !votes(m) })]
		defer s.drop(node, slices.Concat(s.site(1), s.site(2)), "Subscribe")()
		heal := s.drop(node, s.site(0), "Subscribe", "Consumed")
		silent := s.hinder(hindrance{from: s.site(0), to: only(node), loss: 1, only: func(e *transport.Envelope) bool { return nameOf(e.Message) == "Feed" }})
		s.runFor(10 * time.Second)
		heal()
		silent()
		behind := s.central.process.board.Store.Load().Frontier
		s.within(6*time.Second, "it catches up", func() bool { return node.process.board.Store.Load().Frontier > behind })
	}, fourNodes, coarse)
}

// One node of east cannot reach central, and west is seconds away.
func TestSlowThirdSiteIsNoRelayBesideANeighbour(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		defer s.hinderBoth(hindrance{from: s.site(2), to: s.others(s.site(2)), delay: 1500 * ms})()
		s.runFor(20 * time.Second)
		throughWest := func(from, to *machine) bool {
			view := from.process.board.View.Load()
			return view.Epoch.SiteOf(view.Peer(to.id).Via) == siteNames[2]
		}
		either := func() bool { return throughWest(s.east, s.central) || throughWest(s.central, s.east) }
		there := s.hinder(hindrance{from: only(s.east), to: s.site(1), loss: 1})
		s.expect(!s.runUntil(4*time.Second, either), "nothing goes through west while one way is cut")
		back := s.hinder(hindrance{from: s.site(1), to: only(s.east), loss: 1})
		s.expect(!s.runUntil(4*time.Second, either), "nor while both are")
		there()
		back()
	}, threeNodes, coarse)
}
