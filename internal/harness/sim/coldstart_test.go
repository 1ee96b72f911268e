package sim

import (
	"bytes"
	"testing"
	"time"
)

// A node that has just started leaves the epoch alone for 1.2 s, lest it take others for dead. With all of them back it need not.
func TestClusterThatRestartsWholeDoesNotHoldOff(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for _, m := range s.machines {
			m.kill()
		}
		for _, m := range s.machines {
			m.start()
		}
		s.within(1200*ms, "the log is being sealed", func() bool { return s.central.process.board.View.Load().Self().Status.Sealed })
		s.within(10*time.Second, "all serve", s.allServe)
		s.commit(s.west, credit(1))
	})
}

// All restart with two sites' disks spoiled, so the cluster goes on without a commit. West's own disk then comes back with that
// commit in its log, and the longer it had run on, in its store and under its checkpoint too. West must never show the commit.
func TestDiskBeyondTheCutStopsOrAgrees(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		ranOn                  time.Duration
		earlyControl, mustStop bool
	}{
		{ranOn: 0},
		{ranOn: 9 * time.Second, mustStop: true},
		{ranOn: 45 * time.Second, earlyControl: true, mustStop: true}, // Only the store can tell.
	} {
		script(t, func(s *stage) {
			s.commit(s.west, credit(1))
			s.runFor(2 * time.Second)
			kept, early, westEarly := s.record, s.central.disk.copy(), s.west.disk.copy()
			s.east.kill()
			s.commit(s.central, credit(5))
			s.runFor(c.ranOn)
			killAll(s.machines)
			own := s.west.disk
			if c.earlyControl {
				own = own.with(westEarly, controlFile)
			}
			s.west.disk, s.central.disk, s.record = newDisk(), early, kept
			clear(s.record.frontiers)
			s.startAll()
			s.within(20*time.Second, "all serve", s.allServe)
			for range 2 { // It may have saved the cluster's revision by the second start.
				s.startOffRecord(s.west, own)
				s.within(10*time.Second, "west stops or serves", func() bool { return s.west.process == nil || s.west.serving() })
				s.expect(!c.mustStop || s.west.process == nil, "west stops")
				own = s.west.disk
			}
			if s.west.process != nil {
				here, there := s.gets(s.audit(s.west), ""), s.gets(s.audit(s.east), "")
				s.expect(len(here.answer) > 0 && bytes.Equal(here.answer, there.answer), "west reads %x as east does, and not %x", there.answer, here.answer)
			}
			s.west.kill()
			s.west.offRecord = false
			s.wipe(s.west)
		}, coarse)
	}
}
