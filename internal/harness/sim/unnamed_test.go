package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// The files of these scripts name no process: stores from before format 6, and logs without their list of boots.

const bootsFile part = "data/log/boots"

func (d *disk) without(parts ...part) *disk {
	for _, p := range parts {
		d = d.with(newDisk(), p)
	}
	return d
}

// ageStore takes the epoch, and some bytes before it, off a store's checkpoints, which is how an earlier format wrote them.
func (d *disk) ageStore(format wire.Format, by int) *disk {
	d = d.copy()
	rows := slices.Clone(d.engine.versions[0])
	for i, row := range rows {
		if bytes.HasSuffix(row.key, []byte("checkpoint")) {
			rows[i].value = append([]byte{byte(format)}, row.value[1:len(row.value)-stagingSize-epochSize-by]...)
		}
	}
	d.engine.versions[0] = rows
	return d
}

// epochSize is that of a small number and a founder, and stagingSize that of no pieces.
const bootSize, epochSize, stagingSize = 8, 1 + 8, 3

// expectRefusedForGood starts a machine several times, since a process that is refused must not make the files pass for its own.
func (s *stage) expectRefusedForGood(m *machine, d *disk) {
	m.kill()
	s.runFor(time.Second)
	m.disk = d
	for start := range 2 {
		m.start()
		s.expect(!s.runUntil(10*time.Second, m.serving), "start %d is refused", start)
		m.kill()
	}
	s.expectRefused(m, d, "those files")
}

func TestOldFileThatNamesNoProcessIsRefused(t *testing.T) {
	t.Parallel()
	for name, mix := range map[string]func(own, old *disk) *disk{
		"a store of format 5":    func(own, old *disk) *disk { return own.with(old.ageStore(wire.Format5, bootSize), storeFolder) },
		"a log without its list": func(own, old *disk) *disk { return own.with(old, logFolder).without(bootsFile) },
		"a store beside no list": func(own, old *disk) *disk { return own.with(old, storeFolder).without(bootsFile) },
	} {
		for _, fate := range []string{"lost", "early"} {
			t.Run(name+" and "+fate+" control", func(t *testing.T) {
				script(t, func(s *stage) {
					early := s.central.disk.copy()
					old := s.loseTwoSites(35 * time.Second) // The store has flushed.
					s.runFor(35 * time.Second)
					if fate == "lost" {
						early = newDisk()
					}
					s.expectRefusedForGood(s.central, mix(s.central.disk, old).with(early, controlFile))
				}, coarse)
			})
		}
	}
}

func TestOldLogWithoutItsListIsRefusedBesideALaterControlFile(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		old := s.loseTwoSites(3 * time.Second)
		s.expectRefused(s.central, s.central.disk.with(old, logFolder).without(bootsFile), "its old log")
	}, coarse)
}

// Such a store says nothing of its generation either.
func TestAbandonedStoreOfFormat4IsRefusedWithoutAControlFile(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		owner := s.record.epoch().Owner(s.west.id)
		s.abandonWest()
		old := s.west.disk.ageStore(wire.Format4, len(wire.Append(nil, &owner))+bootSize)
		s.wipe(s.west)
		s.within(20*time.Second, "all serve", s.allServe)
		s.runFor(2 * time.Second)
		s.expectRefusedForGood(s.west, s.west.disk.with(old, storeFolder).without(controlFile))
	}, coarse)
}

// vouchForCentral has the cluster go on without west, after central has restarted on a disk that has been changed.
func (s *stage) vouchForCentral(change func(*disk) *disk) (before *disk) {
	s.runFor(35 * time.Second)
	destroy(s.west)
	s.central.kill()
	s.central.disk = change(s.central.disk)
	s.central.start()
	s.runFor(5 * time.Second)
	before = s.central.disk.copy()
	s.insist(s.east, s.west)
	s.wipe(s.west)
	s.within(20*time.Second, "all serve", s.allServe)
	return before
}

// Central is vouched for straight after an upgrade, and may lose power before it has saved that.
func TestUpgradedDiskCanBeVouchedFor(t *testing.T) {
	t.Parallel()
	for _, saved := range []bool{false, true} {
		script(t, func(s *stage) {
			var upgraded *disk
			before := s.vouchForCentral(func(d *disk) *disk {
				upgraded = d.ageStore(wire.Format5, bootSize).without(bootsFile)
				return upgraded.copy()
			})
			if s.central.kill(); !saved {
				s.central.disk = before.with(upgraded, controlFile)
			}
			s.central.start()
			s.within(20*time.Second, "all serve", s.allServe)
		}, coarse)
	}
}

// A process that votes rewrites its list of boots, and the power fails before it has saved control's file even once.
func TestListThatIsSavedBeforeControlKeepsItsLog(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.vouchForCentral(func(d *disk) *disk { return d })
		var before *disk
		s.restartAsVoter(s.central, func() {
			before = s.central.disk.copy()
			s.central.disk = before.without(bootsFile)
		})
		s.central.kill()
		s.central.disk = s.central.disk.with(before, controlFile, storeFolder)
		s.central.start()
		s.within(20*time.Second, "all serve", s.allServe)
	}, coarse)
}

// The standby has a seat and no log, and before format 6 it kept no list of boots. It has forgotten nothing, so one disk may be emptied.
func TestUpgradeBesideAnEmptyDiskNeedsNoOperator(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.runFor(35 * time.Second) // The stores have flushed.
		holdsNoLog := func(p cluster.Process) bool { return len(s.machine(p.Node).disk.segments()) == 0 }
		s.expect(slices.ContainsFunc(s.record.epoch().Council, holdsNoLog), "a member of the council holds no log")
		killAll(s.machines)
		for _, m := range s.machines {
			m.disk = m.disk.ageStore(wire.Format5, bootSize).without(bootsFile, watermarkFile)
		}
		emptied := s.voters(2)[0]
		for _, m := range s.others(only(emptied)) {
			m.start()
		}
		s.runFor(5 * time.Second)
		killAll(s.machines) // A start must not make it seem to have forgotten either.
		emptied.disk = newDisk()
		s.startAll()
		s.within(30*time.Second, "all serve", s.allServe)
	}, twoNodes, coarse)
}
