package sim

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// Central is down while the others begin an epoch and commit. The power fails, and each of those two comes back with less
// than it had. The cluster must wait, and go on once it has their disks, or else serve with the commit. The record judges that.
//
// A snapshot of a running node is left out: see TestCommitOutlivesTwoDisksThatLookOlder.
func TestStaleSiteIsNotTakenForCurrent(t *testing.T) {
	t.Parallel()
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

// While east is down, west's vote moves to its other node, within the epoch. After a commit central loses its disk, and west its
// stores and the revisions that tell of the move. The commit is then only in the log of a node that is not known as a voter.
func TestCommitOfAForgottenVoterIsKept(t *testing.T) {
	t.Parallel()
	for _, size := range []func(*shape){twoNodes, func(s *shape) { s.nodes[2] = 2 }} {
		script(t, func(s *stage) {
			early, voter := map[*machine]*disk{}, s.voters(2)[0]
			for _, m := range s.site(2) {
				early[m] = m.disk.copy()
			}
			killAll(s.site(0))
			voter.process.board.Draining.Store(true)
			s.runFor(5 * time.Second)
			s.expect(s.voters(2)[0] != voter && s.record.epoch().Number == 1, "the vote has moved within the epoch")
			s.commit(s.central, credit(1))
			killAll(s.machines)
			s.record.revisions = s.record.revisions[:1] // No disk tells of the others.
			for _, m := range s.site(1) {
				m.disk = newDisk()
			}
			for _, m := range s.site(2) {
				m.disk = m.disk.with(newDisk(), storeFolder).with(early[m], controlFile)
			}
			s.startAll()
		}, size, coarse)
	}
}

// The same, but that node's syncs are slow, as they may well be after a power loss. Central's disk is empty, or a snapshot.
func TestSlowForgottenVoterIsNotPassedOver(t *testing.T) {
	t.Parallel()
	for _, central := range []string{"empty", "old"} {
		t.Run(central, func(t *testing.T) {
			script(t, func(s *stage) {
				early, voter := map[*machine]*disk{}, s.voters(2)[0]
				for _, m := range s.machines {
					early[m] = m.disk.copy()
				}
				s.east.kill()
				voter.process.board.Draining.Store(true)
				s.runFor(5 * time.Second)
				forgotten := s.voters(2)[0]
				s.expect(forgotten != voter && s.record.epoch().Number == 1, "the vote has moved within the epoch")
				s.commit(s.central, credit(1))
				killAll(s.machines)
				s.record.revisions = s.record.revisions[:1] // No disk tells of the others.
				if s.central.disk = early[s.central]; central == "empty" {
					s.central.disk = newDisk()
				}
				for _, m := range s.site(2) {
					m.disk = m.disk.with(newDisk(), storeFolder).with(early[m], controlFile)
				}
				forgotten.slowSync = 100 * ms
				forgotten.start()
				s.within(20*time.Second, "it finds its disk slow", func() bool {
					view := forgotten.process.board.View.Load()
					return view != nil && view.Self().Status.SlowDisk
				})
				s.startAll()
				s.runFor(10 * time.Second)
				forgotten.slowSync = 0
			}, func(s *shape) { s.nodes[2] = 2 }, coarse)
		})
	}
}

// As in TestCommitOfAForgottenVoterIsKept, but that node's log is damaged too. It still shows that there was more, so the cluster waits for central's own disk.
func TestDamagedLogOfAForgottenVoterIsNotPassedOver(t *testing.T) {
	t.Parallel()
	badByte := func(m *machine) {
		data := m.logFiles()[0].data
		data[recordAround(data, lastCommitIn(data))-1] ^= 0xff
	}
	for _, harm := range []func(*machine){badByte, cutLastCommit} {
		script(t, func(s *stage) {
			early, voter := map[*machine]*disk{}, s.voters(2)[0]
			for _, m := range s.site(2) {
				early[m] = m.disk.copy()
			}
			s.east.kill()
			voter.process.board.Draining.Store(true)
			s.runFor(5 * time.Second)
			s.expect(s.voters(2)[0] != voter && s.record.epoch().Number == 1, "the vote has moved within the epoch")
			s.commit(s.central, credit(1))
			killAll(s.machines)
			own := s.central.disk
			s.central.disk = newDisk()
			for _, m := range s.site(2) {
				m.disk = m.disk.with(newDisk(), storeFolder).with(early[m], controlFile)
			}
			harm(s.voters(2)[0])
			decided := s.record.revisions
			s.record.revisions = decided[:1:1] // Only central's own disk tells of the others.
			s.expectWait()
			for _, m := range s.machines {
				s.expect(strings.Contains(m.report().Summary, "is damaged or cut short"), "the status says why: %s", m.report().Summary)
			}
			s.central.kill()
			s.central.disk, s.record.revisions = own, decided
			s.central.start()
		}, func(s *shape) { s.nodes[2] = 2 }, coarse)
	}
}

// West is down for long enough that the others flush their stores. Then both get old logs.
func TestStatusNamesAStoreThatIsAheadOfTheLogs(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		spoiled, early, own := only(s.east, s.central), map[*machine]*disk{}, map[*machine]*disk{}
		for _, m := range spoiled {
			early[m] = m.disk.copy()
		}
		s.commitWithoutWest(35 * time.Second)
		for _, m := range spoiled {
			own[m], m.disk = m.disk, m.disk.with(early[m], logFolder, watermarkFile)
		}
		s.expectWait()
		s.expect(strings.Contains(s.west.report().Summary, "further than every copy"), "the status says why: %s", s.west.report().Summary)
		killAll(spoiled)
		for _, m := range spoiled {
			m.disk = own[m]
		}
		s.startAll()
	}, coarse)
}
