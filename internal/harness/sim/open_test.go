package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/knownbug"
	"tidewater/internal/txn"
)

// The scripts of this file show bugs that are still open, or that no design can mend. Each has its page in journal/bugs.

// Nothing has been steady yet, so the heavy class gets no slow start.
func TestNoFareWaitsLongBesideAnOverloadFromTheStart(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		s.central.process.loops[actor.Adjudicator].costPerByte = 8 * time.Microsecond
		fares := s.openLoop(s.east, 5*ms, creditsOf(1))
		heavy := s.openLoop(s.east, ms, func(n int) request {
			card := uint8(n % 29)
			return request{Options: txn.Options{Fingerprint: 2}, steps: []step{credit(card), credit(card + 1), credit(card + 2), credit(card + 3)}}
		})
		s.runFor(2 * time.Second)
		heavy.ended, fares.ended = true, true
		if fares.longest >= 300*ms {
			evidence = fmt.Errorf("a fare took %v", fares.longest)
		}
	})
	knownbug.Always(t, "overload-reaches-bystanders", evidence)
}

// breach returns how a story fails one check, or nil. Any other failure is the test's.
func breach(t *testing.T, check string, story func(*stage), changes ...func(*shape)) error {
	t.Helper()
	violation, trace := perform(t, story, changes...)
	if violation == nil {
		return nil
	}
	if violation.Check != check {
		t.Fatalf("%v\n%s", violation, trace)
	}
	return violation
}

// Only east and central have the last commit. Each way of spoiling both leaves disks that a power loss alone could have left.
func TestCommitOutlivesTwoDisksThatLookOlder(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(s *stage, east, central *disk){
		"damage at home and a snapshot elsewhere": func(s *stage, east, _ *disk) {
			data := s.central.logFiles()[0].data
			clear(data[recordAround(data, lastCommitIn(data)-1):])
			s.east.disk = east
		},
		"two snapshots": func(s *stage, east, central *disk) { s.east.disk, s.central.disk = east, central },
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Always(t, "two-spoiled-disks-lose-a-commit", breach(t, "saved", func(s *stage) {
				east, central := s.east.disk.copy(), s.central.disk.copy()
				s.commitWithoutWest(300 * ms)
				spoil(s, east, central)
				s.startAll()
			}, coarse, oneFile))
		})
	}
}

// A commit needs one sync in each of two sites, so 10 s would be enough for it.
func TestCommitsGoOnWhileEverySyncTakesThreeSeconds(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		s.delaySyncs(3*time.Second, s.machines)
		s.runFor(30 * time.Second)
		if idle := s.awaitCommits([]int{0, 1, 2}); idle != "" {
			evidence = fmt.Errorf("%s commits nothing", idle)
		}
		s.endFaults()
	}, coarse, threeNodes)
	knownbug.Always(t, "commits-fail-while-every-sync-takes-seconds", evidence)
}
