package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/control"
	"tidewater/internal/transport"
)

func TestSeedsWithLastingFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	report := Batch{First: 1, Seeds: 40, Workers: 2, Lasting: true}.Run(t.Context(), t.Output())
	for _, failure := range report.Failures {
		t.Errorf("seed %d: %v", failure.Seed, failure.Violation)
	}
}

// commitsInSpite requires a commit at each site while the faults are in force, and then ends them.
func (s *stage) commitsInSpite(limit time.Duration, sites ...int) {
	began := s.now
	idle := s.awaitCommits(sites)
	s.expect(idle == "", "%s commits", idle)
	s.expect(s.now < began+limit, "that takes under %v, not %v", limit, s.now-began)
	s.endFaults()
}

func (s *stage) delaySyncs(delay time.Duration, machines []*machine) {
	s.keep("slow disks", machines, each(func(m *machine) { m.slowSync = delay }, func(m *machine) { m.slowSync = 0 })(s.world, machines, 0))
}

func (s *stage) delayLinks(delay time.Duration, machines []*machine) {
	s.keep("slow links", machines, s.hinderBoth(hindrance{from: machines, to: s.others(machines), delay: delay}))
}

func killAll(machines []*machine) {
	for _, m := range machines {
		m.kill()
	}
}

// Each vote is saved before it is sent, and so arrives long after a round trip.
func TestSlowDisksElectALeader(t *testing.T) {
	t.Parallel()
	for _, size := range []func(*shape){coarse, threeNodes} {
		for _, everywhere := range []bool{false, true} {
			script(t, func(s *stage) {
				if s.delaySyncs(1200*ms, s.site(0)); everywhere {
					s.delaySyncs(1200*ms, s.machines)
				}
				s.runFor(10 * time.Second)
				home := s.adjudicator().site
				killAll(s.site(home))
				s.commitsInSpite(30*time.Second, 3-home)
			}, size, coarse)
		}
	}
}

// The council is still revising the epoch for the slow disks' sake, at one step or another, when its leader's site is lost.
func TestSlowDisksElectALeaderWhenTheLastIsLostAtWork(t *testing.T) {
	t.Parallel()
	for _, lead := range []time.Duration{3100 * ms, 5300 * ms, 8600 * ms} {
		script(t, func(s *stage) {
			s.delaySyncs(1200*ms, s.machines)
			s.runFor(lead)
			home := s.adjudicator().site
			killAll(s.site(home))
			s.commitsInSpite(30*time.Second, (home+1)%3)
		}, threeNodes, coarse)
	}
}

// West's members are quick, and each majority needs a slow disk at east. They must give each other the time that this takes.
func TestQuickMembersDoNotDuelOverSlowDisks(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.delaySyncs(2*time.Second, s.site(0))
		s.runFor(10 * time.Second)
		killAll(s.site(1))
		s.commitsInSpite(25*time.Second, 2)
	}, threeNodes, coarse)
}

// East's disks turn slow one by one, and an operator causes revisions meanwhile. Its votes must not wait until it has saved all of those.
func TestVoteWaitsForNoOutdatedRevision(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		first := s.record.epoch().Revision
		for _, m := range s.site(0) {
			s.delaySyncs(2*time.Second, []*machine{m})
			for range 2 {
				plan := s.record.epoch().SitePlan
				plan.Version++
				s.central.process.loops[actor.Control].Post(actor.Control, &control.SiteChange{SitePlan: plan})
				s.runFor(350 * ms)
			}
		}
		s.runFor(4 * time.Second)
		s.expect(s.record.epoch().Revision >= first+4, "there have been four revisions, and not %d", s.record.epoch().Revision-first)
		killAll(s.site(1))
		s.nextEpoch(8 * time.Second) // A write in progress, the vote, and the proposal.
		s.commitsInSpite(20*time.Second, 2)
	}, threeNodes, coarse)
}

// Four syncs in a row would put every frontier so far behind that no node took commits.
func TestCommitsGoOnWhileEveryDiskIsVerySlow(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.delaySyncs(1500*ms, s.machines)
		s.runFor(10 * time.Second)
		killAll(s.site(1))
		s.commitsInSpite(45*time.Second, 2)
	}, coarse)
}

// An entry just misses a write at each site, so every frontier trails by four syncs at least.
func TestCommitsGoOnHoweverVerySlowSyncsFall(t *testing.T) {
	t.Parallel()
	for _, lost := range []int{0, 2} {
		script(t, func(s *stage) {
			s.delaySyncs(2*time.Second, s.machines)
			s.runFor(10 * time.Second)
			killAll(s.site(lost))
			s.runFor(30 * time.Second)
			s.commitsInSpite(30*time.Second, 1, 2-lost)
		}, coarse)
	}
}

func TestSlowLinkElectsALeader(t *testing.T) {
	t.Parallel()
	for _, size := range []func(*shape){coarse, threeNodes} {
		for _, delay := range []time.Duration{900 * ms, 2 * time.Second} {
			script(t, func(s *stage) {
				s.delayLinks(delay, s.site(0))
				s.runFor(10 * time.Second)
				killAll(s.site(1))
				s.commitsInSpite(45*time.Second, 2)
			}, size, coarse)
		}
	}
}

// Only one site is quick, and two of its members are next in line. Each must give the other the time that the slow link takes.
func TestNeighboursDoNotDuelOverASlowLink(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.delayLinks(1500*ms, s.site(1))
		s.runFor(11 * time.Second)
		s.cutLinks(s.site(0), s.others(s.site(0)))
		s.commitsInSpite(45*time.Second, 2)
	}, threeNodes, coarse)
}

// East and west are a majority, but a slow one. Central takes its seat again, and decides with west.
func TestRestartBesideASlowSite(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.delayLinks(1500*ms, s.site(0))
		s.runFor(10 * time.Second)
		s.central.kill()
		s.central.start()
		s.commitsInSpite(15*time.Second, 1, 2)
	}, coarse)
}

// While east is down, the others must not arrange to do without it: west could save neither a vote nor an entry.
func TestSiteKeepsItsVoteBesideAFullOne(t *testing.T) {
	t.Parallel()
	for _, size := range []func(*shape){coarse, threeNodes} {
		script(t, func(s *stage) {
			s.fillDisks(s.site(2))
			s.runFor(5 * time.Second)
			killAll(s.site(0))
			s.runFor(3 * time.Second)
			s.startAll()
			s.commitsInSpite(10*time.Second, 0, 1)
		}, size, coarse, func(s *shape) { s.refuses = true })
	}
}

// The others have begun to recover their seats without one machine, when it comes and another goes for good.
func TestRecoveryCanDoWithoutAnotherNode(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{true, false} {
		script(t, func(s *stage) {
			s.commit(s.west, credit(1))
			late, dying := s.site(1)[2], s.site(2)[2]
			s.drop(dying, s.machines, "recoveryReply", "recoveryRequest")
			heal := s.isolate(late)
			for _, m := range s.machines {
				if m != late || restarts {
					m.losePower()
					m.start()
				}
			}
			s.within(15*time.Second, "the late one is ignored", func() bool { return s.ignores(s.east, late) })
			dying.kill()
			s.runFor(2 * time.Second)
			heal()
			s.nextEpoch(15 * time.Second)
			s.network.hindrances = nil
			s.commitsInSpite(10*time.Second, 0, 1, 2)
		}, threeNodes, coarse)
	}
}

func (s *stage) ignores(m, other *machine) bool {
	return m.process.board.View.Load().Self().Status.Ignores == other.id
}

// A ping in which a member has no seat proves nothing unless it was sent after the others stopped listening to it.
// It may have taken its seat since, and be counting the votes of a process that is gone.
func TestOldPingDoesNotEndTheIgnoring(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		late, mute := s.site(1)[2], s.site(2)[2]
		s.hinder(hindrance{from: s.machines, to: s.machines, loss: 1, only: func(e *transport.Envelope) bool {
			return slices.Contains([]string{"recoveryReply", "recoveryRequest"}, nameOf(e.Message)) && e.From.Node == mute.id
		}})
		killAll(s.machines)
		s.startAll()
		s.runFor(4 * time.Second)
		s.hinder(hindrance{from: only(late), to: s.machines, until: s.now + 8*time.Second})
		s.runFor(300 * ms)
		s.isolate(late)
		s.within(7*time.Second, "it is ignored", func() bool { return s.ignores(s.east, late) })
		s.expect(!s.runUntil(8*time.Second, func() bool { return !s.ignores(s.east, late) }), "it stays so")
		s.network.hindrances = nil
	}, threeNodes, coarse)
}

func TestForecastCountsLinksAndDisks(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		strike     func(*stage)
		site, node bool
	}{
		"no fault":          {func(*stage) {}, true, true},
		"one cut link":      {func(s *stage) { s.cutLinks(only(s.central), only(s.west)) }, true, true},
		"two sites parted":  {func(s *stage) { s.cutLinks(s.site(1), s.site(2)) }, false, true},
		"one full disk":     {func(s *stage) { s.fillDisks(only(s.west)) }, true, true},
		"a full site":       {func(s *stage) { s.fillDisks(s.site(2)) }, false, true},
		"full beside a cut": {func(s *stage) { s.cutLinks(s.site(2), s.others(s.site(2))); s.fillDisks(only(s.east)) }, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				c.strike(s)
				s.runFor(4 * time.Second)
				r := s.central.report()
				s.expect(r.SurvivesSite == c.site && r.SurvivesNode == c.node, "the forecast is not %q", r.Survives)
				s.endFaults()
			}, threeNodes, coarse)
		})
	}
}

// Home's disks are slow enough that one of its members and one elsewhere could both win elections, each before the other's proposal is decided.
func TestTwoLeadersOfTheCouncilDoNotDuel(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(5) {
		script(t, func(s *stage) {
			s.runFor(5500*ms + phase*40*ms)
			s.delaySyncs(115*ms, s.site(1))
			s.within(2300*ms, "the adjudicator leaves central", func() bool { return s.adjudicator().site != 1 })
			s.endFaults()
		}, threeNodes)
	}
}

// Every frontier stays seconds behind the clock. A node that has restarted has caught up once it is as far as the others.
func TestNodesServeAgainWhileEveryDiskIsSlow(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.delaySyncs(800*ms, s.machines)
		s.runFor(5 * time.Second)
		killAll(s.machines)
		s.startAll()
		s.commitsInSpite(45*time.Second, 0, 1, 2)
	}, coarse)
}

// East has lost its votes, and west's disk fills before it is back. The council then needs that disk.
func TestStatusNamesTheDiskThatIsAwaited(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.east.kill()
		s.within(10*time.Second, "east loses its vote", func() bool { return len(s.record.epoch().Council) == 2 })
		s.fillDisks(only(s.west))
		s.east.start()
		s.runFor(5 * time.Second)
		summary := s.central.report().Summary
		s.expect(strings.Contains(summary, "waits for the disk of west-1"), "the summary is not %q", summary)
		s.endFaults()
	}, coarse)
}

// East comes before west in the council. But it has only just come back, and leaves the epoch alone for a while.
func TestNobodyWaitsForAMemberThatHoldsOff(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		heal := s.isolate(s.site(0)...)
		s.runFor(3 * time.Second)
		heal()
		s.runFor(100 * ms)
		defer s.isolate(s.site(1)...)()
		s.nextEpoch(1500 * ms)
	}, threeNodes)
}

// A commit waits for a sync of every log, and a slow disk may be unable to do them side by side.
func TestSlowDisksGetOneLog(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.delaySyncs(time.Second, s.machines)
		s.runFor(20 * time.Second)
		s.expect(len(s.record.epoch().Logs) == 1, "there is one log, not %d", len(s.record.epoch().Logs))
		s.commitsInSpite(10*time.Second, 0, 1, 2)
	}, twoNodes, spread, coarse)
}

// West's disks fill just as east dies, before any node has found them slow. East is back three seconds later.
func TestDisksThatFillAsASiteDiesDoNotStopCommits(t *testing.T) {
	t.Parallel()
	for _, nodes := range [][3]int{{1, 1, 1}, {1, 1, 2}, {3, 3, 3}} {
		for _, lead := range []time.Duration{0, 150 * ms, 300 * ms, 700 * ms} {
			script(t, func(s *stage) {
				s.fillDisks(s.voters(2))
				s.runFor(lead)
				killAll(s.site(0))
				s.runFor(3 * time.Second)
				s.startAll()
				s.commitsInSpite(10*time.Second, 0, 1)
			}, coarse, func(s *shape) { s.nodes, s.refuses = nodes, true })
		}
	}
}

// Each node votes in nine logs, and the seal needs the last write of each.
func TestSpreadCommitsOnSlowDisksWithoutASite(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.delaySyncs(900*ms, s.machines)
		s.runFor(5 * time.Second)
		killAll(s.site(1))
		s.runFor(20 * time.Second)
		s.commitsInSpite(10*time.Second, 0, 2)
	}, spread, coarse, func(s *shape) { s.nodes = [...]int{3, 4, 3} })
}

// Home is seconds away, and so are its voters, whose word the seal needs since another site has restarted. The council does without them.
func TestSealWaitsForTheSlowSiteThatItNeeds(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.delayLinks(2*time.Second, s.site(1))
		s.restartSite(0)
		s.runFor(5 * time.Second)
		s.restartSite(2)
		s.within(45*time.Second, "the adjudicator leaves", func() bool { return s.adjudicator().site != 1 })
		s.commitsInSpite(15*time.Second, 0, 2)
	}, threeNodes, coarse)
}
