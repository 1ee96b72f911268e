package sim

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/control"
	"tidewater/internal/transport"
)

func filePerWrite(s *shape) { s.segmentBytes = 1 }

// commitAheadOfWest has west's voters hear that a commit is durable, and write that in a header, without getting its entry.
// It stays so until heal is called.
func (s *stage) commitAheadOfWest() (heal func()) {
	west, revision := s.site(2), s.record.epoch().Revision
	lose := func(from, to []*machine, names ...string) func() {
		return s.hinder(hindrance{from: from, to: to, loss: 1, only: func(e *transport.Envelope) bool { return slices.Contains(names, nameOf(e.Message)) }})
	}
	for _, m := range west {
		m.stuckUntil = s.now + 400*ms // Earlier entries wait meanwhile, and begin the next file.
	}
	s.runFor(60 * ms)
	asking, pushing := lose(west, s.others(west), "gap", "fetch", "Subscribe"), lose(s.others(west), west, "push")
	s.runFor(60 * ms)
	s.commit(s.central, credit(1))
	pushing()
	s.runFor(west[0].stuckUntil + 50*ms - s.now)
	s.expect(s.record.epoch().Revision == revision, "no checkpoint tells of the commit")
	return asking
}

// loseAllButAHeader puts east and central back from snapshots after that. It returns their own disks.
func (s *stage) loseAllButAHeader() map[*machine]*disk {
	early, own := map[*machine]*disk{}, map[*machine]*disk{}
	for _, m := range s.machines {
		early[m] = m.disk.copy()
	}
	heal := s.commitAheadOfWest()
	killAll(s.machines)
	heal()
	for _, m := range s.others(s.site(2)) {
		own[m], m.disk = m.disk, early[m]
	}
	return own
}

func TestNoLogEndsBelowWhatIsKnownToBeDurable(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	for _, size := range []func(*shape){coarse, twoNodes, threeNodes} {
		for site := range 2 {
			script(t, func(s *stage) {
				own := s.loseAllButAHeader()
				for range 2 { // A start must not wipe out the sign.
					killAll(s.machines)
					s.expectWait()
				}
				for _, m := range s.machines {
					s.expect(strings.Contains(m.report().Summary, "was durable further"), "the status says why: %s", m.report().Summary)
				}
				killAll(s.site(site))
				s.putBack(own, s.site(site))
			}, size, coarse, filePerWrite)
		}
	}
}

func TestOperatorMayGiveUpWhatIsKnownToBeDurable(t *testing.T) {
	t.Parallel()
	for _, size := range []func(*shape){coarse, threeNodes} {
		for site := range 2 {
			script(t, func(s *stage) {
				kept := s.record
				s.loseAllButAHeader()
				s.expectWait()
				s.record = kept // The operator gives up the commit.
				clear(s.record.frontiers)
				destroy(s.site(site)...)
				s.within(15*time.Second, "the status offers to abandon the site", func() bool {
					awaits := s.west.report().Awaits
					return awaits != nil && awaits.Abandonable
				})
				for _, m := range s.site(site) {
					s.ask(s.west, control.Abandon, m)
				}
				s.nextEpoch(10 * time.Second)
				s.within(20*time.Second, "the rest serve", s.west.serving)
				s.wipe(s.site(site)...)
			}, size, coarse, filePerWrite)
		}
	}
}

// The same header, a power loss, and one site that is empty or old.
func TestHeaderThatIsAheadOfItsEntriesNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for _, size := range []func(*shape){coarse, threeNodes} {
		for site := range siteNames {
			for _, emptied := range []bool{false, true} {
				script(t, func(s *stage) {
					spoiled := map[*machine]*disk{}
					for _, m := range s.site(site) {
						if spoiled[m] = m.disk.copy(); emptied {
							spoiled[m] = newDisk()
						}
					}
					heal := s.commitAheadOfWest()
					for _, m := range s.machines {
						m.losePower()
					}
					heal()
					s.putBack(spoiled, s.site(site))
					s.within(20*time.Second, "all serve", s.allServe)
				}, size, coarse, filePerWrite)
			}
		}
	}
}

// East and central begin an epoch without west, and commit. East is put back from snapshots, and central keeps only its watermarks.
func TestWatermarkOfAForgottenEpochIsHeeded(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	t.Parallel()
	for _, size := range []func(*shape){coarse, threeNodes} {
		script(t, func(s *stage) {
			own := s.loseStart()
			for _, m := range s.site(1) {
				m.disk = newDisk().with(own[m], watermarkFile)
			}
			for range 2 { // A start must not wipe out the sign.
				killAll(s.machines)
				s.startAll()
				s.expect(!s.runUntil(10*time.Second, s.west.serving), "the cluster does not serve")
			}
			s.expect(strings.Contains(s.west.report().Summary, "watermark of an epoch"), "the status says why: %s", s.west.report().Summary)
			killAll(s.machines)
			s.putBack(own, s.others(s.site(2)))
		}, spread, size, coarse)
	}
}

// The same, but east has its own disks.
func TestWatermarkInAnEmptiedFolderNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for _, size := range []func(*shape){coarse, threeNodes} {
		script(t, func(s *stage) {
			own := s.loseStart()
			for _, m := range s.site(1) {
				m.disk = newDisk().with(own[m], watermarkFile)
			}
			s.putBack(own, s.site(0))
			s.within(20*time.Second, "all serve", s.allServe)
		}, spread, size, coarse)
	}
}

// West's folder is emptied but for a watermark of a later epoch, which is from another cluster. Then the power fails.
func TestWatermarkOfAnotherClusterStopsNothing(t *testing.T) {
	t.Parallel()
	const checksumSalt = 0x7469_6465 // It is the commit log's.
	script(t, func(s *stage) {
		s.commit(s.east, credit(1))
		killAll(s.machines)
		s.west.disk = newDisk().with(s.west.disk, watermarkFile)
		const slotSize, magic, beforeEpoch = 4 << 10, 4, 9
		for slot := range slices.Chunk(s.west.disk.names[string(watermarkFile)].data, slotSize) {
			record := slot[magic:]
			body := record[8:][:binary.LittleEndian.Uint32(record)]
			body[beforeEpoch] += 9
			body[len(body)-2] ^= 0xff // The cluster.
			binary.LittleEndian.PutUint32(record[4:], wire.Checksum(body)^checksumSalt)
		}
		s.startAll()
		s.within(20*time.Second, "all serve", s.allServe)
		s.expect(s.west.process.board.View.Load().Self().Status.Voted.Epoch == 10, "west has read it")
	}, coarse)
}

// Central's store has flushed a commit, and cannot be opened. Its other files, and east's, are put back from snapshots.
func TestStoreThatIsSetAsideStillShowsThatLogsAreOld(t *testing.T) {
	t.Parallel()
	for site := range 2 {
		script(t, func(s *stage) {
			east, central := s.east.disk.copy(), s.central.disk.copy()
			s.west.losePower()
			s.commit(s.east, credit(1))
			s.runFor(35 * time.Second)
			killAll(s.machines)
			own, decided := map[*machine]*disk{s.east: s.east.disk, s.central: s.central.disk}, s.record.revisions
			s.record.revisions = decided[:1:1] // No disk tells of the others.
			s.east.disk, s.central.disk = east, central.with(s.central.disk, storeFolder)
			s.central.disk.engine.corrupt = true
			for range 2 { // A start must not wipe out the sign.
				killAll(s.machines)
				s.expectWait()
			}
			s.expect(strings.Contains(s.west.report().Summary, "was durable further"), "the status says why: %s", s.west.report().Summary)
			killAll(s.machines)
			s.record.revisions = decided
			s.putBack(own, s.site(site))
		}, coarse)
	}
}

// One site has such a store beside old files, as the power fails.
func TestStoreThatIsSetAsideBesideOldLogsNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for site := range siteNames {
		script(t, func(s *stage) {
			m := s.site(site)[0]
			early := m.disk.copy()
			s.commit(s.east, credit(1))
			s.runFor(35 * time.Second)
			killAll(s.machines)
			m.disk = early.with(m.disk, storeFolder)
			m.disk.engine.corrupt = true
			s.startAll()
			s.within(20*time.Second, "all serve", s.allServe)
		}, coarse)
	}
}
