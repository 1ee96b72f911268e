package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/transport"
)

// After two sites have been lost there are two histories: the one that they went on with, and the one that the third
// began on an operator's word. In these scripts a disk of the first comes back.

// fork has central and west go on without east, and both be lost. East goes on as the runbook says. It returns the lost disks.
func (s *stage) fork(apart func()) (central, west *disk) {
	s.commit(s.west, credit(1))
	s.runFor(time.Second)
	heal, kept := s.isolate(s.east), s.record
	apart()
	s.central.kill()
	s.west.kill()
	central, west = s.central.disk, s.west.disk
	destroy(s.central, s.west)
	s.record = kept // The operator gives up the rest.
	clear(s.record.frontiers)
	heal()
	s.wipe(s.central)
	s.runFor(3 * time.Second)
	s.insist(s.east, s.west)
	s.wipe(s.west)
	s.within(20*time.Second, "all serve", s.allServe)
	return central, west
}

// handOff has the adjudicator's machine give up that role.
func (s *stage) handOff() {
	from := s.machine(s.record.epoch().Logs[0].Adjudicator().Node).process.board
	from.Draining.Store(true)
	s.nextEpoch(10 * time.Second)
	from.Draining.Store(false)
	s.runFor(3 * time.Second)
}

// outnumber has the first history commit, and get more revisions than the second will have.
func (s *stage) outnumber() {
	for s.record.epoch().Revision < 10 {
		s.commit(s.central, credit(2))
		s.handOff()
	}
}

// startOffRecord starts a machine on a disk of the first history, whose revisions the record is not to take up.
func (s *stage) startOffRecord(m *machine, d *disk) {
	m.kill()
	m.disk, m.offRecord = d, true
	m.start()
}

// hasRevision reports whether a machine's revision is one of the record's.
func (s *stage) hasRevision(m *machine) bool {
	own := wire.Append(nil, m.process.board.View.Load().Epoch)
	for _, e := range s.record.revisions {
		if bytes.Equal(own, wire.Append(nil, e)) {
			return true
		}
	}
	return false
}

// The first history had abandoned east, so each of the two has had one abandonment.
func TestDiskIsRefusedThoughItsHistoryHadAnAbandonment(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		old, _ := s.fork(func() {
			s.restartSite(1)
			s.runFor(5 * time.Second)
			s.insist(s.west, s.east)
			s.outnumber()
		})
		s.startOffRecord(s.central, old)
		s.runFor(10 * time.Second)
		s.expect(s.hasRevision(s.west), "west keeps to its history")
		s.expect(!s.central.serving() && !s.east.process.board.View.Load().Peer(s.central.id).Alive, "the old disk is refused")
		s.central.offRecord = false
		s.wipe(s.central)
	}, coarse)
}

// As before, but all clocks were an hour ahead while the first history lasted. So its generation has the higher number.
func TestDiskIsRefusedThoughItsGenerationSeemsLater(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"kept", "lost"} {
		script(t, func(s *stage) {
			setClocks := func(offset time.Duration) {
				for _, m := range only(s.central, s.west) {
					m.setClock(offset, 0)
				}
			}
			var first *cluster.Epoch
			old, _ := s.fork(func() {
				s.restartSite(1)
				s.runFor(5 * time.Second)
				setClocks(time.Hour)
				s.insist(s.west, s.east)
				setClocks(0)
				s.runFor(10 * time.Second)
				s.outnumber()
				first = s.record.epoch()
			})
			s.expect(first.Generation > s.record.epoch().Generation, "the clocks have misled")
			own := s.central.disk
			if fate == "lost" {
				old = old.without(controlFile)
			}
			s.startOffRecord(s.central, old)
			s.runFor(10 * time.Second)
			s.expect(s.hasRevision(s.west) && s.hasRevision(s.east), "the others keep to their history")
			s.expect(!s.central.serving() && !s.east.process.board.View.Load().Peer(s.central.id).Alive, "the old disk is refused")
			s.commit(s.west, credit(1))
			s.central.kill()
			s.central.offRecord = false
			s.expectRefused(s.central, own.with(old, storeFolder), "the old store")
		}, coarse)
	}
}

// Both disks of the first history come back, and hear east. They do not take that history up again.
func TestTwoDisksOfTheLostHistoryDoNotGoOn(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		central, west := s.fork(func() {
			s.restartSite(1)
			s.runFor(5 * time.Second)
			s.insist(s.west, s.east)
		})
		killAll(only(s.central, s.west))
		ownCentral, ownWest := s.central.disk, s.west.disk
		s.startOffRecord(s.central, central)
		s.startOffRecord(s.west, west)
		s.expect(!s.runUntil(10*time.Second, func() bool { return s.central.serving() || s.west.serving() }), "neither serves")
		s.expect(s.hasRevision(s.east), "east keeps to its history")
		killAll(only(s.central, s.west))
		s.central.disk, s.west.disk = ownCentral, ownWest
		s.central.offRecord, s.west.offRecord = false, false
		s.startAll()
	}, coarse)
}

// East is emptied while it can hear only west, which has been started on its old disk.
func TestEmptiedNodeThatTookUpTheLostHistoryIsRefused(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		_, old := s.fork(s.outnumber)
		s.runFor(35 * time.Second)
		heal := s.isolate(s.central)
		s.west.kill()
		own := s.west.disk
		s.startOffRecord(s.east, newDisk())
		s.startOffRecord(s.west, old)
		s.within(20*time.Second, "east has rows", func() bool { return s.east.stored().Frontier > 0 })
		s.expect(!s.hasRevision(s.east), "they are of the lost history")
		s.west.kill()
		s.west.disk, s.west.offRecord = own, false
		s.west.start()
		heal()
		s.runFor(10 * time.Second)
		s.expect(!s.central.process.board.View.Load().Peer(s.east.id).Alive, "east is refused")
		s.east.offRecord = false
		s.wipe(s.east)
	}, coarse)
}

// West is emptied and asks central for the log that began with the abandonment. Central has been started on its old disk when that arrives.
func TestRefusedDiskAnswersNothing(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.handOff() // East adjudicates, so the first history's cut lies below the second's.
		number := s.record.epoch().Number + 1
		old, _ := s.fork(func() {
			s.east.kill()
			s.nextEpoch(5 * time.Second)
			s.runFor(10 * time.Second)
			s.commit(s.central, credit(2))
			s.handOff()
			s.east.start()
		})
		asked := false
		heal := s.hinder(hindrance{from: only(s.west), to: only(s.central), delay: 50 * ms, only: func(e *transport.Envelope) bool {
			m, ok := e.Message.(*commitlog.Subscribe)
			asked = asked || ok && m.Name.Epoch == number
			return asked
		}})
		// A node that has only just met its peers may prefer east, and the race then does not begin.
		for range 3 {
			if !asked {
				s.wipe(s.west)
				giveUp := s.now + 4*time.Second
				s.within(5*time.Second, "it asks somebody", func() bool { return asked || s.now > giveUp })
			}
		}
		s.expect(asked, "it asks central")
		heal()
		s.central.kill()
		own := s.central.disk
		s.startOffRecord(s.central, old)
		s.runFor(time.Second)
		s.central.kill()
		s.central.disk, s.central.offRecord = own, false
		s.central.start()
	}, coarse)
}

// The log of the first history's third epoch is left among central's own files. The second history will give that number to other commits.
func TestOneSegmentOfTheLostHistoryIsRefused(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"kept", "lost"} {
		script(t, func(s *stage) {
			old, _ := s.fork(s.outnumber)
			segment := logFolder + "000000000003-"
			s.central.kill()
			mixed := s.central.disk.with(old, segment)
			if fate == "lost" {
				mixed = mixed.with(newDisk(), controlFile)
			}
			s.expectRefused(s.central, mixed, string(segment))
		}, coarse)
	}
}

// East is down while the others commit. Then all start, and those two find their data folders empty, as if a volume were not mounted.
func TestTwoEmptiedSitesWaitForTheirDisks(t *testing.T) {
	t.Parallel()
	for _, size := range []func(*shape){coarse, threeNodes} {
		script(t, func(s *stage) {
			for _, m := range s.site(0) {
				m.kill()
			}
			s.runFor(3 * time.Second)
			s.commit(s.central, credit(1))
			emptied, own := s.others(s.site(0)), map[*machine]*disk{}
			for _, m := range emptied {
				m.kill()
				own[m], m.disk = m.disk, newDisk()
			}
			for range 2 { // They have saved a revision by the second start.
				s.startAll()
				s.expect(!s.runUntil(8*time.Second, s.east.serving), "the cluster does not go on without the commit")
				s.expect(strings.Contains(s.east.report().Summary, "empty or old disks"), "the status says why: %s", s.east.report().Summary)
				for _, m := range emptied {
					m.kill()
				}
			}
			for _, m := range emptied {
				m.disk = own[m]
			}
			s.startAll()
		}, size, coarse)
	}
}

// Their disks are gone for good, so the operator stops one of them again, and abandons it.
func TestOneOfTwoEmptiedSitesCanBeAbandoned(t *testing.T) {
	t.Parallel()
	for _, size := range []func(*shape){coarse, threeNodes} {
		script(t, func(s *stage) {
			s.commit(s.west, credit(1))
			s.runFor(time.Second)
			s.wipe(s.others(s.site(0))...)
			s.runFor(5 * time.Second)
			destroy(s.site(2)...)
			clear(s.record.frontiers)
			s.runFor(time.Second)
			s.insist(s.east, s.site(2)...)
			s.startAll()
		}, size, coarse)
	}
}

// Five of nine commit by themselves. Four of those then start on empty disks, and the fifth stays down.
func TestEmptiedNodesWaitForTheOneThatKnows(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		adjudicator := s.machine(s.record.epoch().Logs[0].Adjudicator().Node)
		mates := slices.DeleteFunc(s.site(1), func(m *machine) bool { return m == adjudicator })
		for _, m := range append(s.site(0), mates[0]) {
			m.kill()
		}
		s.runFor(3 * time.Second)
		s.commit(s.west, credit(1))
		adjudicator.kill()
		adjudicator.away = true
		own := map[*machine]*disk{}
		for _, m := range append(s.site(2), mates[1]) {
			m.kill()
			own[m], m.disk = m.disk, newDisk()
		}
		s.startAll()
		s.expect(!s.runUntil(10*time.Second, s.east.serving), "the cluster does not go on without the commit")
		s.expect(strings.Contains(s.east.report().Summary, "empty or old disks"), "the status says why: %s", s.east.report().Summary)
		for _, m := range append(s.site(2), mates[1]) {
			m.kill()
			m.disk = own[m]
		}
		adjudicator.away = false
		s.startAll()
	}, threeNodes, coarse)
}

// Central adjudicates and goes down. East and west begin an epoch and commit. Both then lose some files, with which only those could
// tell of that epoch.
func TestTwoSitesThatLostPartsOfTheirDisksWait(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(own, early *disk) *disk{
		"control":              func(own, _ *disk) *disk { return own.without(controlFile) },
		"control and store":    func(own, _ *disk) *disk { return own.with(newDisk(), controlFile, storeFolder) },
		"store, early control": func(own, early *disk) *disk { return own.with(newDisk(), storeFolder).with(early, controlFile) },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				spoiled, early, own := only(s.east, s.west), map[*machine]*disk{}, map[*machine]*disk{}
				for _, m := range spoiled {
					early[m] = m.disk.copy()
				}
				s.central.losePower()
				s.nextEpoch(5 * time.Second)
				s.runFor(time.Second)
				s.commit(s.west, credit(1))
				killAll(spoiled)
				for _, m := range spoiled {
					own[m], m.disk = m.disk, spoil(m.disk, early[m])
				}
				for range 2 { // A start must not make the disks pass for whole.
					s.expectWait()
					s.expect(strings.Contains(s.central.report().Summary, "own disks back"), "the status says why: %s", s.central.report().Summary)
					killAll(spoiled)
				}
				for _, m := range spoiled {
					m.disk = own[m]
				}
				s.startAll()
			}, coarse)
		})
	}
}

// While east is down, the others revise the epoch and keep its logs. To decide those revisions anew would make two of each number.
func TestTwoSitesThatLostControlDecideNoRevisionTwice(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.east.losePower()
		s.nextRevision(time.Minute)
		s.commit(s.west, credit(1))
		spoiled := only(s.central, s.west)
		killAll(spoiled)
		for _, m := range spoiled {
			m.disk = m.disk.with(newDisk(), controlFile, storeFolder)
		}
		for range 2 {
			s.expectWait()
			killAll(spoiled)
		}
		// The runbook's way on, in which central's log brings the commit.
		destroy(s.west)
		s.central.start()
		s.record.revisions = s.record.revisions[:1]
		s.runFor(3 * time.Second)
		s.insist(s.east, s.west)
		s.startAll()
	}, coarse)
}

// With two nodes a site, the voters are mostly not in the council. East is down, and the two voters that have the last commit are emptied.
func TestTwoEmptiedVotersWaitThoughTheCouncilRemembers(t *testing.T) {
	t.Parallel()
	for _, theirDisks := range []string{"come back", "are lost"} {
		script(t, func(s *stage) {
			s.commit(s.west, credit(1))
			s.runFor(time.Second)
			if killAll(s.site(0)); theirDisks == "come back" {
				s.commit(s.west, credit(2))
			}
			killAll(s.machines)
			var emptied []*machine
			own := map[*machine]*disk{}
			for _, node := range s.record.epoch().Logs[0].Nodes() {
				if m := s.machine(node); m.site != 0 {
					emptied, own[m], m.disk = append(emptied, m), m.disk, newDisk()
				}
			}
			s.expectWait()
			s.expect(strings.Contains(s.east.report().Summary, "empty or old disks"), "the status says why: %s", s.east.report().Summary)
			if theirDisks == "come back" {
				for _, m := range emptied {
					m.kill()
					m.disk = own[m]
				}
			} else {
				destroy(emptied[1])
				clear(s.record.frontiers)
				s.runFor(time.Second)
				s.insist(s.east, emptied[1])
			}
			s.startAll()
		}, coarse, twoNodes)
	}
}

// East is down while the others revise their epoch. Central is then emptied, and west forgets those revisions. So the next epoch
// has a lower revision than central's own disks, which come back.
func TestForgottenRevisionUndoesNoEpoch(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1))
		s.runFor(2 * time.Second)
		kept, early, own := s.record, map[*machine]*disk{}, map[*machine]*disk{}
		for _, m := range s.site(2) {
			early[m] = m.disk.copy()
		}
		killAll(s.site(0))
		s.runFor(3 * time.Second)
		for i := 0; i < 10 && s.record.epoch().Revision < 6; i++ {
			s.west.kill()
			s.west.start()
			s.runFor(3 * time.Second)
		}
		forgotten := s.record.epoch()
		killAll(s.others(nil))
		for _, m := range s.site(1) {
			own[m], m.disk = m.disk, newDisk()
		}
		for _, m := range s.site(2) {
			m.disk = m.disk.with(newDisk(), storeFolder).with(early[m], controlFile)
		}
		s.record.revisions = kept.revisions
		s.startAll()
		s.within(20*time.Second, "east serves", s.east.serving)
		s.commit(s.east, credit(2))
		next := s.record.epoch()
		s.expect(next.Number > forgotten.Number && next.Revision < forgotten.Revision, "epoch %d has revision %d, and epoch %d had %d",
			next.Number, next.Revision, forgotten.Number, forgotten.Revision)
		for _, m := range s.site(1) {
			s.startOffRecord(m, own[m])
		}
		s.runFor(time.Second)
		for _, m := range s.others(nil) {
			s.expect(s.hasRevision(m) && m.process.board.View.Load().Epoch.Number >= next.Number, "%s is in the later epoch", m.id)
			m.offRecord = false
		}
		s.within(20*time.Second, "all serve", s.allServe)
		s.commit(s.central, credit(1))
	}, threeNodes, coarse)
}

// All sites are put back from snapshots, and go on. East then returns on its own disk, which has a later epoch and a lower revision.
func TestFailOverAdoptsNoEpochThatOneSiteAloneHas(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1))
		s.runFor(2 * time.Second)
		kept, early := s.record, map[*machine]*disk{}
		for _, m := range s.machines {
			early[m] = m.disk.copy()
		}
		for range 3 {
			s.handOff()
		}
		killAll(s.machines)
		other, own := s.record.epoch(), s.east.disk
		for _, m := range s.machines {
			m.disk = early[m]
		}
		s.record = kept
		clear(s.record.frontiers)
		s.startAll()
		s.within(20*time.Second, "all serve", s.allServe)
		for i := 0; i < 20 && s.record.epoch().Revision <= other.Revision; i++ {
			s.west.kill()
			s.west.start()
			s.runFor(3 * time.Second)
		}
		s.commit(s.central, credit(2))
		running := s.record.epoch()
		s.expect(running.Number < other.Number && running.Revision > other.Revision, "epoch %d has revision %d, and epoch %d had %d",
			running.Number, running.Revision, other.Number, other.Revision)
		s.startOffRecord(s.east, own)
		s.runFor(5 * time.Second)
		rest := []*machine{s.central, s.west}
		killAll(rest)
		for _, m := range rest {
			m.start()
		}
		s.runFor(5 * time.Second)
		for _, m := range rest {
			s.expect(m.process != nil && s.hasRevision(m), "%s keeps to the history that ran", m.id)
		}
		s.east.offRecord = false
		s.wipe(s.east)
	}, coarse)
}

// Central and west have a commit. Central is then emptied and west is put back from a snapshot, so the cluster goes on without it.
// Central's own disk comes back, with the commit in its store.
func TestStoreBeyondTheCutServesNothing(t *testing.T) {
	t.Parallel()
	for _, handOffs := range []int{0, 3} { // The cluster's revision is below that disk's, or above.
		script(t, func(s *stage) {
			s.commit(s.west, credit(1))
			s.runFor(2 * time.Second)
			kept, early := s.record, s.west.disk.copy()
			s.east.kill()
			s.commit(s.central, credit(5))
			s.runFor(45 * time.Second)
			killAll(s.machines)
			own := s.central.disk
			s.central.disk, s.west.disk, s.record = newDisk(), early, kept
			clear(s.record.frontiers)
			s.startAll()
			s.within(20*time.Second, "all serve", s.allServe)
			for range handOffs {
				s.handOff()
			}
			for range 2 {
				s.startOffRecord(s.central, own)
				s.within(10*time.Second, "central stops", func() bool { return s.central.process == nil })
				own = s.central.disk
				s.runFor(3 * time.Second)
			}
			s.commit(s.west, credit(5))
			s.central.offRecord = false
			s.wipe(s.central)
		}, coarse)
	}
}
