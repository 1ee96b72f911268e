package sim

import (
	"testing"
	"time"
)

func (s *stage) restartSite(site int) {
	for _, m := range s.site(site) {
		m.losePower()
		m.start()
	}
}

func (s *stage) wipe(machines ...*machine) {
	for _, m := range machines {
		m.kill()
		m.disk = newDisk()
		m.start()
	}
}

func coarse(s *shape) { s.tick = 20 * ms }

// West is abandoned, and its nodes are wiped one at a time. The first must not learn its epoch from the others.
func TestWipedNodeTakesNothingFromAnAbandonedOne(t *testing.T) {
	script(t, func(s *stage) {
		west := s.site(2)
		heal, stale := s.isolate(west...), s.record.epoch().Revision
		s.restartSite(1)
		s.abandon(s.east, west...)
		heal()
		s.runFor(2 * time.Second)
		s.wipe(s.west)
		s.within(10*time.Second, "it has an epoch", func() bool { return s.west.process.board.View.Load().Epoch.Number > 0 })
		s.expect(s.west.process.board.View.Load().Epoch.Revision > stale, "that is not the abandoned site's")
		s.wipe(west[1:]...)
	}, threeNodes, coarse)
}

// West hears the others, and they do not hear it. So its seats learn of the revision that marks them from the council itself.
func TestAbandonedSeatDoesNotPassForWiped(t *testing.T) {
	script(t, func(s *stage) {
		west := s.site(2)
		heal := s.hinder(hindrance{from: west, to: s.others(west), loss: 1})
		s.restartSite(1)
		s.abandon(s.east, west...)
		heal()
		s.runFor(10 * time.Second)
		for _, m := range west {
			s.expect(!m.serving(), "%s is refused", m)
		}
		s.wipe(west...)
	}, threeNodes, coarse)
}

// West is abandoned, wiped and back. Then it is given the disks that it had before.
func TestDiskFromBeforeTheAbandonmentIsRefused(t *testing.T) {
	script(t, func(s *stage) {
		west := s.site(2)
		for _, m := range west {
			m.kill()
		}
		old := s.west.disk.copy()
		s.restartSite(1)
		s.abandon(s.east, west...)
		s.wipe(west...)
		s.within(20*time.Second, "all serve", s.allServe)
		s.west.kill()
		s.west.disk = old
		s.west.start()
		s.runFor(10 * time.Second)
		s.expect(!s.west.serving(), "it is refused")
		s.wipe(s.west)
	}, threeNodes, coarse)
}
