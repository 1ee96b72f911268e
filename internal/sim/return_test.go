package sim

import (
	"slices"
	"testing"
	"time"
)

// Central is down while the others begin an epoch and commit. The power fails, and each of those two comes back with less
// than it had. The cluster must wait, and go on once it has their disks, or else serve with the commit. The record judges that.
//
// A snapshot of a running node is left out: see TestCommitOutlivesTwoDisksThatLookOlder.
func TestStaleSiteIsNotTakenForCurrent(t *testing.T) {
	fates := []struct {
		name string
		// gone are the parts that are lost, and early those that are from before the node last started.
		gone, early []part
	}{
		{name: "empty", gone: []part{controlFile, logFolder, storeFolder, watermarkFile}},
		{name: "early", early: []part{controlFile, logFolder, storeFolder, watermarkFile}},
		{name: "only logs", gone: []part{controlFile, storeFolder, watermarkFile}},
		{name: "no logs", gone: []part{logFolder, watermarkFile}},
		{name: "early control", gone: []part{storeFolder}, early: []part{controlFile}},
		{name: "no store", gone: []part{storeFolder}},
	}
	for i, east := range fates {
		for _, west := range fates[i:] {
			t.Run(east.name+" and "+west.name, func(t *testing.T) {
				script(t, func(s *stage) {
					killAll(s.machines)
					earlyEast, earlyWest := s.east.disk.copy(), s.west.disk.copy()
					s.startAll()
					s.within(20*time.Second, "all serve", s.allServe)
					s.central.losePower()
					s.runFor(3 * time.Second)
					s.commit(s.west, credit(1))
					s.east.losePower()
					s.west.losePower()
					ownEast, ownWest := s.east.disk, s.west.disk
					s.east.disk = ownEast.with(newDisk(), east.gone...).with(earlyEast, east.early...)
					s.west.disk = ownWest.with(newDisk(), west.gone...).with(earlyWest, west.early...)
					s.startAll()
					if !s.runUntil(8*time.Second, func() bool { return slices.ContainsFunc(s.machines, (*machine).serving) }) {
						killAll(only(s.east, s.west))
						s.east.disk, s.west.disk = ownEast, ownWest
						s.startAll()
					}
				}, coarse)
			})
		}
	}
}
