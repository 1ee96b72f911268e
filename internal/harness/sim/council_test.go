package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/knownbug"
	"tidewater/internal/base/wire"
	"tidewater/internal/control"
	"tidewater/internal/server/status"
	"tidewater/internal/transport"
)

// insist repeats the request to abandon some nodes, as the operator's command does, until they are marked.
func (s *stage) insist(at *machine, lost ...*machine) {
	s.within(15*time.Second, "the status offers to abandon them", func() bool {
		awaits := at.report().Awaits
		return awaits != nil && awaits.Abandonable && !awaits.Quorum
	})
	unmarked := func(m *machine) bool { return !s.record.epoch().Member(m.id).Abandoned }
	for tries := 0; slices.ContainsFunc(lost, unmarked); tries++ {
		s.expect(tries < 40, "they are abandoned; the council is %v", s.record.epoch().Council)
		for _, m := range lost {
			s.ask(at, control.Abandon, m)
		}
		s.runFor(500 * ms)
	}
	s.runFor(3 * time.Second)
}

func destroy(machines ...*machine) {
	for _, m := range machines {
		m.kill()
		m.disk = newDisk()
	}
}

// Central crashes, and east proposes to go on without it. West is lost for good before it hears of that, and central
// comes back. The recovered seats must first decide the old proposal, of whose council west is half.
func TestAbandonDoesNotEndInADeadCouncil(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1))
		central, west := s.site(1), s.site(2)
		for _, m := range central {
			m.kill()
		}
		proposed := false
		heal := s.hinder(hindrance{from: s.site(0), to: west, loss: 1, only: func(e *transport.Envelope) bool {
			proposed = proposed || nameOf(e.Message) == "councilMessage" && len(wire.Append(nil, e)) > 300
			return proposed
		}})
		s.within(5*time.Second, "east proposes", func() bool { return proposed })
		destroy(west...)
		heal()
		for _, m := range central {
			m.start()
		}
		s.runFor(3 * time.Second)
		s.insist(s.east, west...)
		s.commit(s.east, credit(1))
		s.startAll()
	}, threeNodes, coarse, func(s *shape) { s.refuses = true })
}

// Central has been away for long, and has no vote. West is lost, and central comes back. East has every commit.
func TestOneOfTwoVotingSitesCanBeAbandoned(t *testing.T) {
	t.Parallel()
	for nodes := 1; nodes <= 3; nodes++ {
		for _, eastRestarts := range []bool{false, true} {
			script(t, func(s *stage) {
				for _, m := range s.site(1) {
					m.kill()
				}
				s.runFor(8 * time.Second)
				s.commit(s.west, credit(1))
				destroy(s.site(2)...)
				if eastRestarts {
					s.restartSite(0)
				}
				for _, m := range s.site(1) {
					m.start()
				}
				stuck := s.record.epoch()
				s.runFor(5 * time.Second)
				s.expect(s.record.epoch() == stuck, "nothing is decided without an operator")
				s.insist(s.central, s.site(2)...)
				s.commit(s.central, credit(1))
				s.startAll()
			}, coarse, func(s *shape) { s.nodes, s.refuses = [...]int{nodes, nodes, nodes}, true })
		}
	}
}

// West is away, and a seat in each other site restarts. The log's adjudicator and a quorum of its voters run on,
// although in one case each lane between the two sites has lost an end.
func TestStatusNamesWhatAStuckCouncilWaitsFor(t *testing.T) {
	t.Parallel()
	for _, seat := range []int{0, 2} {
		script(t, func(s *stage) {
			restarted, asked := only(s.voters(0)[seat], s.voters(1)[2]), s.voters(0)[1]
			destroy(s.site(2)...)
			s.runFor(2 * time.Second)
			for _, m := range restarted {
				m.kill()
				m.start()
			}
			s.runFor(5 * time.Second)
			report := asked.report()
			s.expect(report.Awaits != nil && report.Awaits.What == "site west", "the status waits for west: %s", report.Summary)
			s.commit(asked, credit(1))
			s.expect(report.Health == status.Degraded, "it does not deny that the cluster commits: %s", report.Summary)
			s.insist(asked, s.site(2)...)
			for _, m := range restarted {
				s.commit(m, credit(1))
			}
			s.startAll()
		}, threeNodes, coarse)
	}
}

// Central has lost its vote, and then west's disk fills.
func TestStatusNamesAFullDiskThatTheCouncilNeeds(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.central.kill()
		s.runFor(8 * time.Second)
		s.west.full = true
		s.central.start()
		s.runFor(5 * time.Second)
		s.expect(strings.Contains(s.east.report().Summary, "waits for the disk of west-1"), "the status names it: %s", s.east.report().Summary)
		s.west.full = false
	}, coarse)
}

// The cluster file is being changed, and only one site's nodes have been restarted with the new one.
func TestNodesThatDisagreeOnPlacementKeepTheEpoch(t *testing.T) {
	t.Parallel()
	for _, change := range []func(*shape){func(s *shape) { s.settings.Adjudicators = 2 }, spread, func(s *shape) { s.settings.SecondCopies = "nowhere" }} {
		script(t, func(s *stage) {
			change(&s.shape)
			s.restartSite(0)
			s.runFor(15 * time.Second)
			settled := s.record.epoch()
			s.runFor(15 * time.Second)
			s.expect(s.record.epoch() == settled, "nothing more is decided, but: %s", s.record.epoch().Reason)
		}, twoNodes, coarse)
	}
}

// East is cut off just as it proposes, and is abandoned. It hears only the heartbeats of west, which takes its stand-in
// to have acknowledged another entry in the same place. If it were told to commit that, it would decide its own proposal.
func TestStandInIsNotToldWhatItHasAgreedTo(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		killAll(s.site(1))
		s.runFor(8 * time.Second)
		s.commit(s.west, credit(1))
		east, west, proposed := s.site(0), s.site(2), false
		proposes := func(e *transport.Envelope) bool {
			return nameOf(e.Message) == "councilMessage" && len(wire.Append(nil, e)) > 300
		}
		s.hinder(hindrance{from: east, to: s.others(east), loss: 1, only: func(e *transport.Envelope) bool {
			proposed = proposed || proposes(e)
			return proposed
		}})
		s.startAll()
		s.within(10*time.Second, "east proposes", func() bool { return proposed })
		s.hinder(hindrance{from: s.others(east), to: east, loss: 1, only: func(e *transport.Envelope) bool {
			const heartbeat = "message:{Type:8 "
			return !strings.Contains(show(e.Message), heartbeat)
		}})
		// Heartbeats go out while west's own proposal is lost.
		lost := 0
		s.hinder(hindrance{from: west, to: west, loss: 1, only: func(e *transport.Envelope) bool {
			if proposes(e) {
				lost++
			}
			return proposes(e) && lost < 5
		}})
		s.runFor(3 * time.Second)
		s.insist(s.central, east...)
		s.commit(s.central, credit(1))
		destroy(east...)
		s.network.hindrances = nil
		s.startAll()
	}, twoNodes, coarse, func(s *shape) { s.refuses = true })
}

// One site has every commit, and its operator knows that the other two are gone. Asking alone changes nothing, since they
// may only be cut off. Once one of them runs on empty disks, its old processes are known to have ended.
func TestMostOfACouncilCanBeAbandoned(t *testing.T) {
	t.Parallel()
	for left, sizes := range [][]func(*shape){{coarse, threeNodes}, {coarse, spread}, {coarse, twoNodes}} {
		script(t, func(s *stage) {
			at, emptied, abandoned := s.site(left)[0], s.site((left+1)%3), s.site((left+2)%3)
			s.commit(abandoned[0], credit(1))
			s.runFor(time.Second)
			destroy(s.others(s.site(left))...)
			s.runFor(3 * time.Second)
			summary, stuck := at.report().Summary, s.record.epoch()
			s.expect(strings.Contains(summary, "Two lost sites"), "the status offers a way on: %s", summary)
			for _, m := range s.others(s.site(left)) {
				s.ask(at, control.Abandon, m)
			}
			s.runFor(31 * time.Second) // The requests lapse.
			s.expect(s.record.epoch() == stuck, "one site decides nothing")
			for _, m := range emptied {
				m.start()
			}
			s.runFor(3 * time.Second)
			s.insist(at, abandoned...)
			s.commit(emptied[0], credit(1))
			s.startAll()
		}, sizes...)
	}
}

// Central and west go on by themselves, while east's operator takes them for lost, and has emptied one of their machines.
func TestMajorityThatRunsCannotBeAbandoned(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		emptied := s.site(1)[2]
		near := append(s.site(0), emptied)
		heal := s.isolate(near...)
		destroy(emptied)
		emptied.start()
		s.runFor(5 * time.Second)
		report, known := s.east.report(), s.east.process.board.View.Load().Epoch
		s.expect(report.Awaits != nil && !report.Awaits.Abandonable, "the status does not offer it: %s", report.Summary)
		for _, m := range s.others(near) {
			s.ask(s.east, control.Abandon, m)
		}
		s.runFor(10 * time.Second)
		s.expect(s.east.process.board.View.Load().Epoch == known, "east decides nothing")
		s.commit(s.west, credit(1))
		heal()
	}, threeNodes, coarse)
}

// strandSmallCouncil has two nodes of east and two of west go down, and central propose a council of three. All lose
// power before that is decided, and east's seat in it stays away.
func (s *stage) strandSmallCouncil() {
	s.commit(s.west, credit(1))
	proposed := false
	heal := s.hinder(hindrance{from: s.machines, to: s.machines, loss: 1, only: func(e *transport.Envelope) bool {
		proposed = proposed || nameOf(e.Message) == "councilMessage" && len(wire.Append(nil, e)) > 300
		return proposed
	}})
	// Central must learn of all four at once, or it would first propose seven seats. So the refusals come together, when all are overdue.
	lost := slices.Concat(s.site(0)[1:], s.site(2)[1:])
	s.refuses = false
	killAll(lost)
	s.runFor(300 * ms)
	s.refuses = true
	for _, m := range s.site(1) {
		for _, gone := range lost {
			m.process.loops[actor.Control].Post(actor.Control, &transport.Refused{Node: gone.id})
		}
	}
	s.within(5*time.Second, "central proposes", func() bool { return proposed })
	for _, m := range s.machines {
		m.losePower()
	}
	heal()
	s.east.away = true
	s.startAll()
	s.within(15*time.Second, "the proposal is decided", func() bool { return len(s.record.epoch().Council) == 3 })
	s.runFor(10 * time.Second)
}

// Two whole sites are up, and two nodes of the third.
func TestEightNodesNeedNoOperatorAfterTheCouncilHasShrunk(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		s.strandSmallCouncil()
		if !s.runUntil(time.Minute, s.west.serving) {
			evidence = fmt.Errorf("a minute later: %s", s.west.report().Summary)
		}
		s.east.away = false
		s.east.start()
	}, threeNodes, coarse, func(s *shape) { s.refuses = true })
	knownbug.Always(t, "small-council-needs-every-seat", evidence)
}

// The eight must decide the proposal first, and cannot rule out that it has a successor, of which only the
// ninth node and an old disk knew. So they wait, say for whom, and go on when told to.
func TestOldProposalOfASmallCouncilEndsInNoDeadEnd(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.strandSmallCouncil()
		report := s.west.report()
		s.expect(report.Awaits != nil && report.Awaits.What == "east-1", "the status waits for east-1: %s", report.Summary)
		s.insist(s.west, s.east)
		s.commit(s.west, credit(1))
		s.east.away = false
		s.wipe(s.east)
	}, threeNodes, coarse, func(s *shape) { s.refuses = true })
}

// West is abandoned, and the log goes on under new voters. Its adjudicator restarts before they have taken over, so the
// seal must still stop the former ones, of which west was one.
func TestSealDoesNotWaitForAnAbandonedVoter(t *testing.T) {
	t.Parallel()
	for _, size := range []func(*shape){coarse, threeNodes} {
		script(t, func(s *stage) {
			killAll(s.site(0))
			s.runFor(8 * time.Second)
			s.commit(s.west, credit(1))
			destroy(s.site(2)...)
			for _, m := range s.site(0) {
				m.start()
			}
			s.runFor(5 * time.Second)
			heal := s.dropAll(s.machines, s.site(0), replication)
			for _, m := range s.site(2) {
				s.ask(s.central, control.Abandon, m)
			}
			s.within(10*time.Second, "west is abandoned", func() bool { return s.record.epoch().Member(s.west.id).Abandoned })
			s.runFor(200 * ms)
			s.expect(len(s.record.epoch().Logs[0].Former) > 0, "its voters are still former ones")
			s.restartSite(1)
			heal()
			s.commitsInSpite(15*time.Second, 0, 1)
		}, size, coarse, func(s *shape) { s.refuses = true })
	}
}

// Two nodes of a site are down, and another site is lost seconds later. Only a council that has shrunk by then can go on.
func TestClusterOutlastsASiteBesideTwoLostNodes(t *testing.T) {
	t.Parallel()
	for site := range siteNames {
		script(t, func(s *stage) {
			killAll(s.site(site)[1:])
			s.runFor(3 * time.Second)
			killAll(s.site((site + 1) % 3))
			s.commitsInSpite(5*time.Second, site, (site+2)%3)
			s.startAll()
		}, threeNodes, coarse, func(s *shape) { s.refuses = true })
	}
}
