package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/transport"
)

func nodesPerSite(n int) func(*shape) {
	return func(s *shape) { s.nodes, s.cards = [...]int{n, n, n}, max(s.cards, 3*n) }
}

func (s *stage) hasRole(m *machine) bool {
	return s.record.epoch().Names(func(p cluster.Process) bool { return p.Node == m.id })
}

// plain returns a site's machines that have no role.
func (s *stage) plain(site int) []*machine { return slices.DeleteFunc(s.site(site), s.hasRole) }

func (m *machine) sees(other *machine) *cluster.Peer {
	return m.process.board.View.Load().Peer(other.id)
}

// allSee reports whether something holds of how each of some machines sees each of some others.
func allSee(observers, others []*machine, holds func(*cluster.Peer) bool) bool {
	return !slices.ContainsFunc(observers, func(m *machine) bool {
		return slices.ContainsFunc(others, func(other *machine) bool { return m != other && !holds(m.sees(other)) })
	})
}

func isAlive(p *cluster.Peer) bool  { return p.Alive }
func isPrompt(p *cluster.Peer) bool { return p.Alive && !p.Quiet }

func (s *stage) throughout(length time.Duration, what string, holds func() bool) {
	for end := s.now + length; s.now < end; s.runFor(20 * ms) {
		s.expect(holds(), "%s", what)
	}
}

func TestNinetyNineNodesOutlastTheLossOfTheirHome(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it simulates 99 nodes")
	}
	script(t, func(s *stage) {
		east, west := s.plain(0)[0], s.plain(2)[0]
		s.commit(east, credit(1))
		for _, m := range s.site(1) {
			m.kill()
		}
		s.nextEpoch(time.Second)
		s.commit(east, credit(1))
		s.commit(west, credit(1))
		s.within(2*time.Second, "all give the site up", func() bool {
			return allSee(only(east, west), s.site(1), func(p *cluster.Peer) bool { return !p.Alive })
		})
		for _, m := range s.site(1) {
			m.start()
		}
	}, nodesPerSite(33))
}

func TestIdleTrafficBetweenSitesGrowsAboutAsTheClusterDoes(t *testing.T) {
	t.Parallel()
	traffic := func(perSite int) (bytes, probes int) {
		script(t, func(s *stage) {
			defer s.hinder(hindrance{from: s.machines, to: s.machines, only: func(e *transport.Envelope) bool {
				if s.machine(e.From.Node).site != s.machine(e.To).site {
					bytes += len(wire.Append(nil, e))
				} else if nameOf(e.Message) == "getRequest" {
					probes++
				}
				return false
			}})()
			s.runFor(3 * time.Second)
		}, nodesPerSite(perSite))
		return bytes, probes
	}
	bytes, probes := traffic(5)
	moreBytes, moreProbes := traffic(10)
	t.Logf("15 and 30 nodes send %d and %d bytes between sites, and %d and %d probes to stores", bytes, moreBytes, probes, moreProbes)
	if moreBytes > bytes*7/2 || moreProbes > probes*9/4 || probes == 0 {
		t.Error("that is too much more")
	}
}

func TestNodeThatGainsARoleWhileItRestsIsMissedInTime(t *testing.T) {
	t.Parallel()
	for phase := range 8 {
		script(t, func(s *stage) {
			s.runFor(time.Duration(phase) * 100 * ms)
			candidates, voter := s.plain(2), s.site(2)[slices.IndexFunc(s.site(2), s.hasRole)]
			voter.kill()
			s.within(5*time.Second, "another votes", func() bool { return slices.ContainsFunc(candidates, s.hasRole) })
			heir := candidates[slices.IndexFunc(candidates, s.hasRole)]
			rest := s.others(only(voter, heir))
			// In half of the runs it never gets to say that its rest is over.
			if phase%2 == 1 {
				s.throughout(time.Second, "nobody misses it", func() bool { return allSee(rest, only(heir), isPrompt) && allSee(only(heir), rest, isPrompt) })
			}
			heal := s.isolate(heir)
			// These are the time-outs of any pair, the longest way, and the time between two views.
			s.within((350+75+60)*ms, "all avoid it", func() bool { return allSee(rest, only(heir), func(p *cluster.Peer) bool { return p.Quiet }) })
			s.within(250*ms, "all give it up", func() bool { return allSee(rest, only(heir), func(p *cluster.Peer) bool { return !p.Alive }) })
			heal()
			voter.start()
		}, nodesPerSite(5))
	}
}

func TestRestingPairsGoAroundAOneWayCut(t *testing.T) {
	t.Parallel()
	for phase := range 8 {
		script(t, func(s *stage) {
			s.runFor(time.Duration(phase) * 100 * ms)
			from, to := s.plain(0), s.plain(2)
			cut := hindrance{from: from, to: to, loss: 1}
			if phase%2 == 0 {
				cut.from, cut.to = s.site(0), s.site(2)
			}
			heal := s.hinder(cut)
			s.throughout(3*time.Second, "nobody is given up", func() bool { return allSee(s.machines, s.machines, isAlive) })
			s.expect(allSee(from, to, func(p *cluster.Peer) bool { return p.Via != "" && s.hasRole(s.machine(p.Via)) }), "nodes with roles relay")
			s.commit(from[0], credit(1))
			heal()
			s.throughout(3*time.Second, "nobody is given up", func() bool { return allSee(s.machines, s.machines, isAlive) })
			s.expect(allSee(s.machines, s.machines, func(p *cluster.Peer) bool { return p.Via == "" }), "nothing is relayed any more")
		}, nodesPerSite(5))
	}
}

func TestRingOfCutsIsGoneAroundByRestingPairs(t *testing.T) {
	t.Parallel()
	for _, step := range []int{1, 2} {
		script(t, func(s *stage) {
			for site := range 3 {
				defer s.hinder(hindrance{from: s.site(site), to: s.site((site + step) % 3), loss: 1})()
			}
			s.runFor(4 * time.Second)
			s.throughout(2*time.Second, "all are in touch", func() bool { return allSee(s.machines, s.machines, isAlive) })
			for site := range 3 {
				s.commit(s.plain(site)[0], credit(1))
			}
		}, nodesPerSite(5))
	}
}

// Most of the clocks that a node compares its own with are those of resting peers.
func TestNobodyIsFencedWhenManyClocksAreSetTogether(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for _, offset := range []time.Duration{300 * ms, 0, -300 * ms, 0} {
			for _, m := range s.machines {
				m.setClock(offset, 0)
			}
			s.throughout(time.Second, "all serve", s.allServe)
		}
	}, nodesPerSite(10))
}

// Its clients are better off at another site, and must not wait for the rests of its far peers to end.
func TestNodeWithoutARoleKnowsSoonThatItIsCutOff(t *testing.T) {
	t.Parallel()
	for phase := range 4 {
		script(t, func(s *stage) {
			s.runFor(time.Duration(phase) * 200 * ms)
			defer s.isolate(s.site(2)...)()
			s.within((550+75+60)*ms, "all of its site know", func() bool {
				return !slices.ContainsFunc(s.site(2), func(m *machine) bool { return m.process.board.View.Load().Trouble != cluster.CutOff })
			})
		}, nodesPerSite(5))
	}
}
