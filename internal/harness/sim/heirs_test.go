package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/cpuwait"
)

// Roles go where the rows are.

func heavyLoad(s *shape) { s.busy = true }

// claimMany gives the adjudicator and its heirs more rows than a table could soon load.
func (s *stage) claimMany() {
	var claims []step
	for row := range uint8(200) {
		claims = append(claims, step{kind: claim, row: row})
	}
	s.commit(s.east, claims...)
	s.typedCall(s.caller(s.west), credit(1))
	s.runFor(time.Second)
}

func TestStandbyThatWasAwayKeepsItsRowsAndGetsItsPlaceBack(t *testing.T) {
	t.Parallel()
	cutOff := func(s *stage, m *machine) func() { return s.isolate(m) }
	for _, fault := range []func(*stage, *machine) func(){(*stage).slowly, cutOff} {
		script(t, func(s *stage) {
			s.claimMany()
			heir := s.machine(s.record.epoch().Standby.Node)
			heal, before := fault(s, heir), heir.counters().Rows.Dropped.Load()
			s.runFor(12 * time.Second)
			s.expect(!slices.Contains(s.record.epoch().Logs[0].Voters, heir.process.board.Self), "it has lost its vote")
			s.commit(s.east, credit(1))
			heal()
			s.within(10*time.Second, "it is the standby again", func() bool { return s.record.epoch().Standby.Node == heir.id })
			s.runFor(2 * time.Second)
			s.adjudicator().kill()
			s.nextEpoch(time.Second)
			fetches, dropped := s.probeClaims(s.caller(s.west), 0, 20), heir.counters().Rows.Dropped.Load()-before
			s.expect(fetches == 0 && dropped == 0, "it succeeds with all its rows, and not with %d fetches after %d drops", fetches, dropped)
			s.startAll()
		}, fourNodes, smallPages)
	}
}

// homeReturnsCold has home restart, while calls keep asking for rows that its scans cannot get until the result is called.
func (s *stage) homeReturnsCold() (heal func()) {
	s.claimMany()
	for _, m := range s.site(1) {
		m.kill()
	}
	s.nextEpoch(2 * time.Second)
	s.startAll()
	s.within(20*time.Second, "all serve", s.allServe)
	heal = s.dropAll(s.machines, s.site(1), "scanReply")
	for row := range uint8(60) {
		s.gets(s.submitCall(s.west, step{kind: probe, row: row, arg: 1}, credit(1)), "")
		s.runFor(100 * ms)
	}
	return heal
}

func TestAdjudicatorGoesHomeOnceThatIsWarm(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		heal := s.homeReturnsCold()
		s.expect(s.adjudicator().site == 0 && s.machine(s.record.epoch().Standby.Node).site == 0, "east adjudicates, and has the standby")
		old := s.adjudicator()
		old.kill()
		s.nextEpoch(time.Second)
		s.expect(s.adjudicator().site == 0, "the warm standby succeeds, and not the cold home")
		old.start()
		_, heir := s.record.epoch().Heirs()
		heal()
		s.within(15*time.Second, "home's heir adjudicates", func() bool { return s.adjudicator().id == heir.Node })
		s.expect(s.adjudicator().site == 1 && s.probeClaims(s.caller(s.west), 150, 170) == 0, "it is at home, and knows the rows")
	}, fourNodes, smallPages, heavyLoad)
}

func TestLightLoadGoesHomeCold(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		defer s.homeReturnsCold()()
		s.expect(s.adjudicator().site == 1, "central adjudicates")
	}, fourNodes, smallPages)
}

func TestBusyAdjudicatorIsNotTakenForSilent(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		outlasts := func(stall time.Duration) bool {
			m := s.adjudicator()
			m.pause()
			s.after(stall, m.resume)
			s.runFor(time.Second)
			return s.adjudicator() == m
		}
		s.expect(outlasts(45*ms), "a short stall changes nothing")
		s.runFor(8 * time.Second)
		first := s.adjudicator()
		first.pause()
		s.nextEpoch(160 * ms)
		s.runFor(400 * ms)
		s.expect(outlasts(100*ms), "nor does a longer one, just after a hand-off")
		first.resume()
		s.runFor(2 * time.Second)
		second := s.adjudicator()
		second.pause()
		s.nextEpoch(220 * ms)
		second.resume()
	}, fourNodes, heavyLoad)
}

func (s *stage) starve(m *machine) (heal func()) {
	for _, other := range s.machines {
		other.process.board.Supply.Store(uint32(cpuwait.Ample))
	}
	m.process.board.Supply.Store(uint32(cpuwait.Starved))
	return func() { m.process.board.Supply.Store(uint32(cpuwait.Ample)) }
}

// stopsOften stops a machine's process for 300 ms in every 350, which pings outlast.
func (s *stage) stopsOften(m *machine) (heal func()) {
	for i := range time.Duration(8) {
		s.after(i*350*ms, m.pause)
		s.after(i*350*ms+300*ms, m.resume)
	}
	return func() { s.runFor(3 * time.Second) }
}

// Clients must be on target again within three seconds, of which the move takes some.
func TestStarvedOrStutteringNodeLosesItsRolesUnderLoad(t *testing.T) {
	t.Parallel()
	for kind, slow := range []func(*stage, *machine) func(){(*stage).starve, (*stage).stopsOften, (*stage).haltingly, (*stage).slowly} {
		for _, place := range []int{0, 1, 3} {
			script(t, func(s *stage) {
				victim := s.machine(s.record.epoch().Logs[0].Voters[place].Node)
				defer slow(s, victim)()
				relieved := s.runUntil(2500*ms, func() bool { return !s.record.epoch().LeansOn(victim.process.board.Self) })
				s.expect(relieved, "voter %d, with slowness %d, has no role", place, kind)
				s.runFor(500 * ms)
				if !testing.Short() {
					excess := s.longestExcess(time.Second, only(victim), func() {})
					s.expect(excess < 30*ms, "beside voter %d, with slowness %d, no request is %v above its floor", place, kind, excess)
				}
			}, fourNodes, heavyLoad)
		}
	}
}

// Its role makes it the busiest of its site, so any other would fare the same.
func TestAdjudicatorThatIsOftenShortOfProcessorsKeepsItsRole(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		busiest, revision := s.adjudicator(), s.record.epoch().Revision
		for range 20 {
			heal := s.starve(busiest)
			s.runFor(250 * ms)
			heal()
			s.runFor(250 * ms)
		}
		s.expect(s.record.epoch().Revision == revision, "no role has moved")
	}, fourNodes, heavyLoad, coarse)
}

func TestBadSecondMovesNoRoleUnderLoad(t *testing.T) {
	t.Parallel()
	for kind, slow := range []func(*stage, *machine) func(){(*stage).starve, (*stage).haltingly} {
		for _, place := range []int{0, 1, 3} {
			script(t, func(s *stage) {
				revision := s.record.epoch().Revision
				heal := slow(s, s.machine(s.record.epoch().Logs[0].Voters[place].Node))
				s.runFor(time.Second)
				heal()
				s.runFor(2 * time.Second)
				s.expect(s.record.epoch().Revision == revision, "voter %d, with slowness %d, has moved no role", place, kind)
			}, fourNodes, heavyLoad)
		}
	}
}

func TestRolesStayWhenAllNodesAreShortOfProcessors(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		revision := s.record.epoch().Revision
		for _, m := range s.machines {
			m.process.board.Supply.Store(uint32(cpuwait.Tight))
		}
		s.adjudicator().process.board.Supply.Store(uint32(cpuwait.Starved))
		s.runFor(3 * time.Second)
		s.expect(s.record.epoch().Revision == revision, "no role has moved")
	}, fourNodes, heavyLoad)
}

// A node that copies its rows has full links, on which the gateways' streams are late, while pings pass.
func TestLocksOutliveAMoveToANodeThatHearsOfThemLate(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1))
		op := s.submit(s.west, request{steps: []step{{kind: lock, row: 1}, credit(1)}, interactive: true, linger: 4 * time.Second})
		s.within(time.Second, "the row is locked", func() bool { return op.shown })
		s.holdBack(only(s.west), only(s.machine(s.record.epoch().Standby.Node)), "Packet", 800*ms)
		s.adjudicator().process.board.Draining.Store(true)
		s.nextEpoch(time.Second)
		s.expect(!s.isFree(s.east, 1), "the row is still locked")
		s.gets(op, "")
	}, threeNodes)
}

func TestLateWordOfOneLockHoldsUpOnlyItsRow(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1), credit(2))
		locker := func(m *machine, row uint8, linger time.Duration) *operation {
			return s.submit(m, request{steps: []step{{kind: lock, row: row}, credit(row)}, interactive: true, linger: linger})
		}
		holder := locker(s.west, 1, 4*time.Second)
		s.within(time.Second, "the row is locked", func() bool { return holder.shown })
		s.holdBack(only(s.west), only(s.machine(s.record.epoch().Standby.Node)), "Packet", 2*time.Second)
		s.adjudicator().process.board.Draining.Store(true)
		s.nextEpoch(time.Second)
		rival, other := locker(s.east, 1, 0), locker(s.east, 2, 0)
		s.within(time.Second, "another row is locked", func() bool { return other.shown })
		s.runFor(1500 * ms)
		s.expect(!rival.shown, "the first row is still its holder's")
		s.gets(holder, "")
		s.gets(other, "")
	}, threeNodes)
}

func TestStandbyWithFewRowsGetsItsPlaceBack(t *testing.T) {
	t.Parallel()
	for _, size := range []func(*shape){threeNodes, fourNodes} {
		script(t, func(s *stage) {
			s.commit(s.east, credit(1))
			s.runFor(6 * time.Second)
			heir := s.machine(s.record.epoch().Standby.Node)
			heir.pause()
			s.runFor(4 * time.Second)
			s.expect(s.record.epoch().Standby.Node != heir.id, "it has lost its place")
			heir.resume()
			s.within(10*time.Second, "it is the standby again", func() bool { return s.record.epoch().Standby.Node == heir.id })
			s.runFor(3 * time.Second)
			revision := s.record.epoch().Revision
			s.runFor(10 * time.Second)
			s.expect(s.record.epoch().Revision == revision, "the roles then rest")
		}, size)
	}
}

// Its starvation ends just as it finds itself slow, which its successor then never does. Each leads the council while it is the standby.
func TestStandbyAndItsSuccessorDoNotTradePlaces(t *testing.T) {
	t.Parallel()
	for _, phase := range []time.Duration{20 * ms, 50 * ms, 80 * ms} {
		script(t, func(s *stage) {
			s.runFor(6*time.Second + phase)
			revision, heir := s.record.epoch().Revision, s.machine(s.record.epoch().Standby.Node)
			heal := s.starve(heir)
			s.within(5*time.Second, "it has been starved for a second", func() bool { return heir.process.board.View.Load().Self().Status.Starvation == 10 })
			s.runFor(1200 * ms)
			heal()
			s.runFor(3 * time.Second)
			revisions := s.record.epoch().Revision - revision
			s.expect(revisions == 1, "it loses its place once, but there were %d revisions", revisions)
			s.within(10*time.Second, "it is the standby again", func() bool { return s.record.epoch().Standby.Node == heir.id })
		}, threeNodes, heavyLoad, coarse)
	}
}

// No scan is answered, which stands for a table that takes minutes to fill.
func TestSecondLossOfTheAdjudicatorFindsAWarmSuccessor(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.claimMany()
		defer s.dropAll(s.machines, s.machines, "scanReply")()
		for loss := range uint8(2) {
			s.adjudicator().kill()
			s.nextEpoch(time.Second)
			fetches := s.probeClaims(s.caller(s.west), 20*loss, 20*loss+10)
			s.expect(s.adjudicator().site == 1 && fetches == 0, "successor %d is at home with all its rows, and makes no %d fetches", loss+1, fetches)
			s.runFor(2 * time.Second)
		}
		s.startAll()
	}, fourNodes, smallPages)
}

func TestFormerAdjudicatorThatHasTheRowsIsNextInLine(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.claimMany()
		defer s.dropAll(s.machines, s.machines, "scanReply")()
		former := s.adjudicator()
		former.pause()
		s.runFor(4 * time.Second)
		former.resume()
		s.within(10*time.Second, "it keeps rows again", func() bool { return slices.Contains(s.record.epoch().Keepers(), former.process.board.Self) })
		s.runFor(3 * time.Second)
		revision := s.record.epoch().Revision
		s.runFor(10 * time.Second)
		s.expect(s.record.epoch().Revision == revision, "the roles then rest")
	}, fourNodes, smallPages)
}

func TestHeirIsWarmOnlyOnceItsScansHaveEnded(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.claimMany()
		heir := s.machine(s.record.epoch().Standby.Node)
		heir.kill()
		heir.start()
		s.within(20*time.Second, "it keeps rows again", func() bool { return slices.Contains(s.record.epoch().Keepers(), heir.process.board.Self) })
		isWarm := func() bool { return heir.process.board.Warmth.Load().State == cluster.TableWarm }
		s.runFor(5 * time.Second)
		s.expect(!isWarm(), "an idle heir with no rows is not warm")
		heal := s.dropAll(s.machines, only(heir), "scanReply")
		s.probeClaims(s.caller(s.west), 0, 40)
		s.runFor(3 * time.Second)
		s.expect(!isWarm(), "nor is one that scans")
		heal()
		s.within(10*time.Second, "it is warm", isWarm)
		s.expect(heir.counters().Rows.Rows.Load() >= 200, "it then has the rows")
	}, threeNodes, smallPages)
}

// It holds none of the log of the epoch that it has missed.
func TestFormerAdjudicatorCatchesUpOnAnEpochInWhichItDidNotVote(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.claimMany()
		defer s.dropAll(s.machines, s.machines, "scanReply")()
		former := s.adjudicator()
		former.pause()
		s.nextEpoch(time.Second)
		s.runFor(2 * time.Second)
		s.commit(s.east, credit(1))
		former.resume()
		s.runFor(time.Second)
		dropped := former.counters().Rows.Dropped.Load()
		s.adjudicator().kill()
		s.nextEpoch(time.Second)
		s.runFor(12 * time.Second)
		s.adjudicator().kill()
		s.nextEpoch(time.Second)
		fetches := s.probeClaims(s.caller(s.west), 0, 20)
		s.expect(s.adjudicator() == former && former.counters().Rows.Dropped.Load() == dropped, "it succeeds with the table that it had")
		s.expect(fetches == 0, "it has all the rows, and makes no %d fetches", fetches)
		s.startAll()
	}, fourNodes, smallPages)
}
