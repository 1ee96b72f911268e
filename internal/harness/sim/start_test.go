package sim

import (
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/control"
	"tidewater/internal/control/seal"
)

// loseStart has east and central begin an epoch without west, and commit. East is then put back from snapshots, and central
// keeps only `control`. No disk has the end of the first epoch, which shows that two are spoiled. It returns their own disks.
func (s *stage) loseStart() map[*machine]*disk {
	spoiled, own := map[*machine]*disk{}, map[*machine]*disk{}
	for _, m := range s.site(0) {
		spoiled[m] = m.disk.copy()
	}
	s.runFor(300 * ms) // Or east's snapshot and west's disk may have that end between them.
	for _, m := range s.site(2) {
		m.losePower()
	}
	s.runFor(3 * time.Second)
	s.commit(s.east, credit(1))
	killAll(s.machines)
	for _, m := range s.site(1) {
		spoiled[m] = m.disk.with(newDisk(), logFolder, storeFolder, watermarkFile)
	}
	for _, m := range s.others(s.site(2)) {
		own[m], m.disk = m.disk, spoiled[m]
	}
	return own
}

// putBack restarts machines on their own disks.
func (s *stage) putBack(own map[*machine]*disk, machines []*machine) {
	for _, m := range machines {
		m.kill()
		m.disk = own[m]
	}
	s.startAll()
}

func TestNoEpochEndsWhileTheLastOnesEndIsMissing(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		own := s.loseStart()
		s.startAll()
		s.expect(!s.runUntil(8*time.Second, s.west.serving), "the cluster does not serve")
		if summary := s.west.report().Summary; !strings.Contains(summary, "two sites") {
			t.Errorf("the status does not say why: %s", summary)
		}
		killAll(s.machines)
		s.putBack(own, s.others(s.site(2)))
	}, spread, coarse)
}

// The other nodes keep running, with what they have heard from the spoiled disks.
func TestEitherSiteBringsBackTheLastEpochsEnd(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	for _, size := range []func(*shape){coarse, twoNodes, threeNodes} {
		for site := range 2 {
			script(t, func(s *stage) {
				own := s.loseStart()
				s.expectWait()
				s.expect(strings.Contains(s.west.report().Summary, "own disks back"), "the status says what to do: %s", s.west.report().Summary)
				s.putBack(own, s.site(site))
			}, spread, size, coarse)
		}
	}
}

// Nine nodes can end an epoch without one of them.
func TestNoEpochEndsWithoutItsStartThoughANodeIsAway(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		own, absent := s.loseStart(), s.site(2)[2]
		absent.away = true
		s.expectWait()
		absent.away = false
		s.putBack(own, s.others(s.site(2)))
	}, spread, threeNodes, coarse)
}

// Stores that are behind by more epochs than a node lists stretches for look like those that no log reaches.
func TestStoresThatAreManyEpochsBehindCatchUp(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.east, credit(1))
		for _, m := range s.machines {
			m.process.loops[actor.Frontier].busyUntil = s.now + time.Hour
		}
		s.within(10*time.Minute, "three logs an epoch make over 128", func() bool { return 3*s.record.epoch().Number > 128 })
		s.runFor(30 * time.Second)
		s.expect(control.SealObstacle(s.west.process.board.View.Load()).Reason == seal.BeforeStart, "the logs seem not to reach the start")
		for _, m := range s.machines {
			m.losePower()
		}
		s.startAll()
	}, spread, coarse)
}
