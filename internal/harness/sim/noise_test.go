package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/actor"
)

// Slowness that is not worth a change of roles.

func TestSlightlySlowMachineKeepsItsRoles(t *testing.T) {
	script(t, func(s *stage) {
		defer s.hinder(hindrance{from: only(s.adjudicator()), to: s.machines, delay: 12 * ms})()
		s.runFor(5 * time.Second)
		s.expect(s.record.epoch().Revision == 1, "no role moves, but: %s", s.record.epoch().Reason)
	}, fourNodes)
}

// noisily has a machine's store stall now and then, in bursts, as when it shares its processors.
func (s *stage) noisily(m *machine, until time.Duration) {
	s.after(s.between(0, 4*time.Second), func() {
		for i := range 1 + s.rand.IntN(4) {
			s.after(time.Duration(i)*120*ms, func() { m.process.loops[actor.Frontier].busyUntil = s.now + s.between(10*ms, 100*ms) })
		}
		if s.now < until {
			s.noisily(m, until)
		}
	})
}

func TestRolesStayAmongNoisyMachines(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes seconds")
	}
	script(t, func(s *stage) {
		for _, m := range s.machines {
			s.noisily(m, s.now+time.Minute)
		}
		s.runFor(time.Minute)
		s.expect(s.record.epoch().Revision == 1, "no role moves, but there were %d revisions", s.record.epoch().Revision-1)
		victim := s.adjudicator()
		defer s.slowly(victim)()
		s.within(2*time.Second, "one that is really slow is left all the same", func() bool { return s.adjudicator() != victim })
	}, fourNodes, func(s *shape) { s.tick = 5 * ms })
}

// One of home's stores is lost, and another stalls now and then. Waiting for that is quicker than asking another site.
func TestLastCopyIsWaitedFor(t *testing.T) {
	script(t, func(s *stage) {
		home := s.others(only(s.adjudicator()))[4:7]
		home[2].kill()
		s.runFor(2 * time.Second)
		var ops []*operation
		for card := range uint8(s.cards) {
			s.runFor(400 * ms)
			home[1].process.loops[actor.Frontier].busyUntil = s.now + 18*ms
			ops = append(ops, s.submit(home[0], request{steps: []step{credit(card)}}))
		}
		for _, op := range ops {
			s.expect(s.gets(op, "").ended-op.began < 110*ms, "%v is on target, but it took %v", op, op.ended-op.began)
		}
		home[2].start()
	}, fourNodes)
}

// Home's fourth node has only a seat in the council, which need not change with its moods.
func TestStragglerKeepsALastSeat(t *testing.T) {
	script(t, func(s *stage) {
		fourth := s.site(1)[3]
		heal := s.slowly(fourth)
		s.within(2*time.Second, "it straggles", func() bool { return fourth.process.board.View.Load().Self().Straggling })
		s.runFor(time.Second)
		heal()
		s.runFor(3 * time.Second)
		s.expect(s.record.epoch().Revision == 1, "no role moves, but: %s", s.record.epoch().Reason)
	}, fourNodes)
}

func TestFormerStragglerIsTheLastChoiceForAStandby(t *testing.T) {
	script(t, func(s *stage) {
		home := s.site(1)
		// Each of two voters straggles in turn, so that the first gets its vote back.
		for _, m := range only(home[2], home[3]) {
			heal := s.slowly(m)
			s.within(3*time.Second, "it loses its vote", func() bool { return !slices.Contains(s.voters(1), m) })
			heal()
			s.runFor(8 * time.Second)
		}
		home[3].kill() // A new process has a clean record.
		home[3].start()
		s.runFor(8 * time.Second)
		home[0].kill()
		s.expect(s.nextEpoch(time.Second).Standby.Node == home[3].id, "the new voter is the standby, and not the old one that has straggled")
		home[0].start()
	}, fourNodes, func(s *shape) { s.tick = 5 * ms })
}
