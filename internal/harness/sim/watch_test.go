package sim

import (
	"testing"
	"time"
)

// How soon a lost or slow node is given up, and when it must not be.

func TestOneStallDoesNotKeepTheStandbyWaiting(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		stalled := s.adjudicator()
		stalled.pause()
		s.after(200*ms, stalled.resume)
		s.runFor(8 * time.Second)
		old := s.adjudicator()
		excess := s.longestExcess(time.Second, only(old), old.pause)
		s.expect(excess < 250*ms-110*ms, "no request is %v above its floor", excess)
		old.resume()
	}, fourNodes)
}

// Every machine stops now and then, each at its own times. Until the standby has seen that, one alarm may be false.
func TestRolesStayWhenAllNodesStall(t *testing.T) {
	t.Parallel()
	for _, longest := range []time.Duration{60 * ms, 100 * ms} {
		script(t, func(s *stage) {
			end := s.now + 20*time.Second
			for _, m := range s.machines {
				var stall func()
				stall = func() {
					if length := s.between(ms, longest); s.now < end {
						m.pause()
						s.after(length, m.resume)
						s.after(length+s.between(50*ms, 300*ms), stall)
					}
				}
				s.after(s.between(0, 300*ms), stall)
			}
			s.runFor(21 * time.Second)
			s.expect(s.record.epoch().Number <= 2 && s.adjudicator().site == 1, "epoch %d is the second at most, and at central", s.record.epoch().Number)
		}, fourNodes)
	}
}

func TestAdjudicatorStaysWhenAllDisksAreSlow(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for _, slowness := range []time.Duration{100 * ms, 0, 700 * ms, 0, 70 * ms, 0} {
			for _, m := range s.machines {
				s.after(s.between(0, 100*ms), func() { m.slowSync = slowness })
			}
			s.runFor(4 * time.Second)
		}
		s.expect(s.record.epoch().Number == 1, "epoch %d is the first", s.record.epoch().Number)
	}, threeNodes)
}

func TestSlowNodeLosesItsRolesWithinASecond(t *testing.T) {
	t.Parallel()
	slowDisk := func(sync time.Duration) func(*stage, *machine) func() {
		return func(_ *stage, m *machine) func() {
			m.slowSync = sync
			return func() { m.slowSync = 0 }
		}
	}
	// A sync of over 60 ms is slow.
	for kind, slow := range []func(*stage, *machine) func(){(*stage).slowly, (*stage).haltingly, slowDisk(61 * ms), slowDisk(100 * ms)} {
		for _, place := range []int{0, 1, 3} {
			script(t, func(s *stage) {
				victim := s.machine(s.record.epoch().Logs[0].Voters[place].Node)
				defer slow(s, victim)()
				relieved := s.runUntil(time.Second, func() bool { return !s.record.epoch().LeansOn(victim.process.board.Self) })
				s.expect(relieved, "voter %d, with slowness %d, has no role", place, kind)
			}, fourNodes)
		}
	}
}

// Gateways send their requests ahead to the heir, and it keeps itself warm. So it is chosen, although it has more clients than its neighbours.
func TestHeirSucceedsALostHome(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		_, heir := s.record.epoch().Heirs()
		board := s.machine(heir.Node).process.board
		figures := *board.Figures.Load()
		figures.Connections = 5000
		board.Figures.Store(&figures)
		var heal func()
		excess := s.longestExcess(2*time.Second, s.site(1), func() { heal = s.isolate(s.site(1)...) })
		s.expect(s.adjudicator().id == heir.Node && excess < 700*ms-110*ms, "the heir adjudicates, and no request was %v above its floor", excess)
		heal()
	}, fourNodes)
}

func TestHungDiskIsLeftForOneThatHasJustRecovered(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		slow := func() bool { return s.east.process.board.View.Load().Self().Status.SlowDisk }
		s.east.slowSync, s.west.slowSync = 100*ms, 100*ms
		s.within(2*time.Second, "east's disk is found slow", slow)
		s.runFor(time.Second)
		s.east.slowSync, s.west.slowSync = 0, 0
		s.within(2*time.Second, "it is well again", func() bool { return !slow() })
		s.central.slowSync = 8 * time.Second
		op := s.submit(s.east, request{steps: []step{credit(1)}})
		s.within(2*time.Second, "a commit is answered", func() bool { return op.over })
		s.central.slowSync = 0
	})
}
