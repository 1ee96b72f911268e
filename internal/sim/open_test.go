package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/knownbug"
	"tidewater/internal/txn"
)

// The scripts of this file show bugs that are still open. Each has its page in journal/bugs.

func creditsOf(class uint64) func(int) request {
	return func(n int) request {
		return request{Options: txn.Options{Fingerprint: class}, steps: []step{credit(uint8(n % 32))}}
	}
}

// This is TestASurgeIsRefusedForABusyAdjudicator with other luck.
func TestNoFareWaitsLongAsASurgeBegins(t *testing.T) {
	var evidence error
	script(t, func(s *stage) {
		for range 4 {
			s.rand.Uint64()
		}
		s.central.process.loops[actor.Adjudicator].costPerByte = 2 * time.Microsecond
		fares := s.openLoop(s.east, 5*ms, creditsOf(1))
		s.runFor(4 * time.Second)
		surge := s.openLoop(s.east, ms/8, creditsOf(2))
		s.runFor(4 * time.Second)
		surge.ended, fares.ended = true, true
		if fares.longest >= 300*ms {
			evidence = fmt.Errorf("a fare took %v", fares.longest)
		}
	})
	knownbug.Sometimes(t, "overload-reaches-bystanders", evidence)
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
	for name, spoil := range map[string]func(s *stage, snapshot *disk){
		"damage at home and a snapshot elsewhere": func(s *stage, snapshot *disk) {
			data := s.central.logFiles()[0].data
			clear(data[recordAround(data, lastCommitIn(data)-1):])
			s.east.disk = snapshot
		},
		"both files cut within their last writes": func(s *stage, _ *disk) {
			for _, m := range only(s.east, s.central) {
				f := m.logFiles()[0]
				f.data = f.data[:lastCommitIn(f.data)+1]
				f.synced = len(f.data)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Always(t, "two-spoiled-disks-lose-a-commit", breach(t, "saved", func(s *stage) {
				snapshot := s.east.disk.copy()
				s.commitWithoutWest(300 * ms)
				spoil(s, snapshot)
				s.startAll()
			}, coarse, oneFile))
		})
	}
}

func TestCommitOutlivesTheRemovalOfItsFileInTwoSites(t *testing.T) {
	knownbug.Always(t, "two-spoiled-disks-lose-a-commit", breach(t, "saved", func(s *stage) {
		s.commitWithoutWest(300 * ms)
		for _, m := range only(s.east, s.central) {
			paths, hadCommit := m.disk.segments(), false
			for i, files := len(paths)-1, m.logFiles(); !hadCommit; i-- {
				hadCommit = bytes.Contains(files[i].data, []byte(valueMark))
				s.expect(i > 0 && m.disk.Remove(paths[i]) == nil, "the last of several files is lost")
			}
		}
		s.startAll()
	}, coarse, func(s *shape) { s.segmentBytes = 256 }))
}

// The mark and the length of central's last write reach the disk, and its entries do not. Nobody has voted for them.
func TestTornWriteWithItsMarkBesideALostSiteNeedsNoOperator(t *testing.T) {
	var evidence error
	script(t, func(s *stage) {
		s.commit(s.east, credit(1))
		s.runFor(time.Second)
		heal, f := s.isolate(s.central), s.central.logFiles()[0]
		s.runFor(100 * ms)
		for _, m := range s.machines {
			m.losePower()
		}
		heal()
		last := f.data[recordAround(f.data, len(f.data)-1):]
		whole := slices.Clone(last)
		clear(last)
		s.east.disk = newDisk()
		s.startAll()
		if !s.runUntil(20*time.Second, s.allServe) {
			evidence = errors.New(strings.Join(s.west.report().Problems, "; "))
		}
		s.central.kill()
		copy(last, whole)
		s.central.start()
	}, coarse, oneFile)
	knownbug.Always(t, "torn-write-beside-a-lost-site-waits", evidence)
}
