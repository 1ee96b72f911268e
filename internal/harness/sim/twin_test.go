package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/cluster"
)

// twinEpochs has east and west commit in an epoch that central never hears of. East is then emptied and west is put back from a
// snapshot, so the cluster begins another of that number. It returns the last lost revision, and the disks of east that have it.
func (s *stage) twinEpochs(apart ...func()) (lost *cluster.Epoch, own map[*machine]*disk) {
	s.commit(s.west, credit(1))
	s.runFor(2 * time.Second)
	kept, early, own := s.record, map[*machine]*disk{}, map[*machine]*disk{}
	for _, m := range s.site(2) {
		early[m] = m.disk.copy()
	}
	killAll(s.site(1))
	s.nextEpoch(10 * time.Second)
	s.runFor(3 * time.Second)
	s.commit(s.west, credit(5))
	s.runFor(45 * time.Second)
	twin := s.record.epoch().Number
	for _, step := range apart {
		step()
	}
	lost = s.record.epoch()
	killAll(s.machines)
	for _, m := range s.site(0) {
		own[m], m.disk = m.disk, newDisk()
	}
	for _, m := range s.site(2) {
		m.disk = early[m]
	}
	s.record = kept
	clear(s.record.frontiers)
	s.startAll()
	s.within(20*time.Second, "all serve", s.allServe)
	s.expect(s.record.epoch().Number == twin, "the cluster is in epoch %d again", twin)
	return lost, own
}

// expectNoPart starts east on disks of the lost history. It must not serve, and must leave the others as they are.
func (s *stage) expectNoPart(own map[*machine]*disk, stops bool) {
	for _, m := range s.site(0) {
		s.startOffRecord(m, own[m])
	}
	s.expect(!s.runUntil(10*time.Second, s.east.serving), "east does not serve")
	for _, m := range s.others(s.site(0)) {
		s.expect(m.process != nil && s.hasRevision(m), "%s keeps to the history that ran", m.id)
	}
	for _, m := range s.site(0) {
		s.expect(m.process == nil || !stops, "%s has stopped", m.id)
		m.kill()
		m.offRecord = false
	}
	s.wipe(s.site(0)...)
}

func TestStoreOfATwinEpochServesNothing(t *testing.T) {
	t.Parallel()
	for _, handOffs := range []int{0, 2} {
		for _, fate := range []string{"kept", "lost"} {
			script(t, func(s *stage) {
				_, own := s.twinEpochs()
				for range handOffs {
					s.handOff()
				}
				if fate == "lost" {
					own[s.east] = own[s.east].without(controlFile)
				}
				s.expectNoPart(own, true)
			}, coarse)
		}
	}
}

func TestRevisionOfATwinEpochIsNotAdopted(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		lost, own := s.twinEpochs()
		s.expect(lost.Revision > s.record.epoch().Revision, "the lost revision, %d, is the higher", lost.Revision)
		s.expectNoPart(own, true)
	}, twoNodes, spread, coarse)
}

// With central down, neither east nor west can tell whose epoch is the lost one.
func TestTwinEpochsWaitForTheThirdSite(t *testing.T) {
	t.Parallel()
	for _, handOffs := range []int{0, 2} {
		script(t, func(s *stage) {
			_, own := s.twinEpochs()
			for range handOffs {
				s.handOff()
			}
			s.central.kill()
			s.startOffRecord(s.east, own[s.east])
			s.expect(!s.runUntil(20*time.Second, s.east.serving), "east does not serve")
			s.expect(s.west.process != nil && s.hasRevision(s.west), "west keeps to the history that ran")
			s.central.start()
			s.within(10*time.Second, "east stops", func() bool { return s.east.process == nil })
			s.east.offRecord = false
			s.wipe(s.east)
		}, coarse)
	}
}

// The lost history is ahead in both numbers, so east is told of no revision.
func TestSuccessorOfATwinEpochIsNotAdopted(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		lost, own := s.twinEpochs(s.handOff, s.handOff)
		running := s.record.epoch()
		s.expect(lost.Number > running.Number && lost.Revision > running.Revision, "the lost history is ahead")
		s.expectNoPart(own, false)
	}, coarse)
}

// Only the store is put back, and its epoch has a number that the cluster has yet to reach.
func TestStoreOfALaterEpochOfTheLostHistoryServesNothing(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		_, own := s.twinEpochs(s.handOff, s.handOff, s.handOff, func() { s.runFor(35 * time.Second) })
		own[s.east] = newDisk().with(own[s.east], storeFolder)
		s.expectNoPart(own, true)
	}, coarse)
}

func TestRevisionThatHasForgottenTheTwinEpochIsNotAdopted(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		lost, own := s.twinEpochs(s.handOff, s.handOff, s.handOff, func() { s.runFor(35 * time.Second) }, s.handOff)
		s.expect(lost.Past[0].Number > s.record.epoch().Number+1, "the lost history has forgotten the cluster's epoch")
		s.expectNoPart(own, false)
	}, coarse, func(s *shape) { s.settings.HistoryAge = 20 * time.Second })
}

// Both spoiled sites get their own disks back after the cluster has gone on. Central alone has the commits since.
func TestTwoSitesOfTheLostHistoryDoNotOutvoteTheThird(t *testing.T) {
	t.Parallel()
	for _, handOffs := range []int{0, 3} {
		script(t, func(s *stage) {
			var west *disk
			_, own := s.twinEpochs(func() { west = s.west.disk })
			for range handOffs {
				s.handOff()
			}
			s.commit(s.central, credit(6))
			own[s.west] = west
			later := map[*machine]*disk{s.east: s.east.disk, s.west: s.west.disk}
			for _, m := range only(s.east, s.west) {
				s.startOffRecord(m, own[m])
			}
			s.expect(!s.runUntil(20*time.Second, s.east.serving), "the lost history does not go on")
			s.expect(s.central.process != nil, "central stays up")
			for _, m := range only(s.east, s.west) {
				m.kill()
				m.disk, m.offRecord = later[m], false
			}
			s.startAll()
		}, coarse)
	}
}
