package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewater/internal/cluster"
	"tidewater/internal/knownbug"
)

// twinEpochs has east and west commit in an epoch that central never hears of. East is then emptied and west is put back from a
// snapshot, so the cluster begins another of that number. It returns the lost epoch, and the disks of east that have it.
func (s *stage) twinEpochs() (lost *cluster.Epoch, own map[*machine]*disk) {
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
	s.expect(s.record.epoch().Number == lost.Number, "epoch %d is the twin of epoch %d", s.record.epoch().Number, lost.Number)
	return lost, own
}

func TestStoreOfATwinEpochServesNothing(t *testing.T) {
	var evidence error
	script(t, func(s *stage) {
		_, own := s.twinEpochs()
		s.handOff()
		s.handOff()
		s.startOffRecord(s.east, own[s.east])
		if s.runUntil(10*time.Second, s.east.serving) {
			evidence = errors.New("east serves from a store with a commit that no other site has")
		}
		s.east.kill()
		s.east.offRecord = false
		s.wipe(s.east)
	}, coarse)
	knownbug.Always(t, "twin-epochs-are-not-told-apart", evidence)
}

func TestRevisionOfATwinEpochIsNotAdopted(t *testing.T) {
	returned := false
	violation, trace := perform(t, func(s *stage) {
		lost, own := s.twinEpochs()
		s.expect(lost.Revision > s.record.epoch().Revision, "the lost revision, %d, is the higher", lost.Revision)
		for _, m := range s.site(0) {
			s.startOffRecord(m, own[m])
		}
		returned = true
		s.runFor(5 * time.Second)
		for _, m := range s.others(s.site(0)) {
			s.expect(m.process != nil && s.hasRevision(m), "%s keeps to the history that ran", m.id)
		}
		for _, m := range s.site(0) {
			m.kill()
			m.offRecord = false
		}
		s.wipe(s.site(0)...)
	}, twoNodes, spread, coarse)
	if !returned {
		t.Fatalf("%v\n%s", violation, trace)
	}
	var evidence error
	if violation != nil {
		evidence = fmt.Errorf("%.100v", violation)
	}
	knownbug.Always(t, "twin-epochs-are-not-told-apart", evidence)
}
