package sim

import (
	"testing"
	"time"
)

// No role moves among machines that are all as slow as each other.

// unevenDisks has each disk be slow for about half of the time, each at its own times, until stop is called.
func (s *stage) unevenDisks(machines []*machine) (stop func()) {
	stopped := false
	for _, m := range machines {
		var turn func()
		turn = func() {
			if stopped {
				return
			}
			slow := s.between(400*ms, 2*time.Second)
			m.slowSync = s.between(70*ms, 300*ms)
			s.after(slow, func() { m.slowSync = 0 })
			s.after(slow+s.between(800*ms, 2*time.Second), turn)
		}
		s.after(s.between(0, 100*ms), turn)
	}
	return func() { stopped = true }
}

func TestRolesStayAmongDisksThatAreSlowByTurns(t *testing.T) {
	t.Parallel()
	for nodes := 1; nodes <= 4; nodes++ {
		script(t, func(s *stage) {
			s.runFor(time.Second)
			before := s.record.epoch().Revision
			stop := s.unevenDisks(s.machines)
			s.runFor(20 * time.Second)
			stop()
			s.runFor(4 * time.Second)
			last := s.record.epoch()
			s.expect(last.Revision == before, "%d revisions with %d nodes a site are none; the last is since %s", last.Revision-before, nodes, last.Reason)
		}, func(s *shape) { s.nodes = [...]int{nodes, nodes, nodes} })
	}
}

func TestHungDiskLosesItsVoteAmongDisksThatAreSometimesSlow(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		stop := s.unevenDisks(s.machines)
		s.runFor(10 * time.Second)
		stop()
		s.runFor(3 * time.Second)
		victim := s.machine(s.record.epoch().Logs[0].Voters[3].Node)
		victim.stuckUntil = s.now + 6*time.Second
		s.within(5*time.Second, "it has no role", func() bool { return !s.record.epoch().LeansOn(victim.process.board.Self) })
	}, fourNodes)
}

func TestPauseOfANodeIsNotBlamedOnItsDisk(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.west.slowSync = 40 * ms // So that many a pause begins during a sync.
		blamed := func() bool { return s.west.process.board.View.Load().Self().Status.SlowDisk }
		for range 12 {
			s.west.pause()
			s.runFor(1200 * ms)
			s.west.resume()
			s.expect(!s.runUntil(s.between(300*ms, 500*ms), blamed), "its disk counts as well")
		}
		s.west.slowSync = 0
	})
}
