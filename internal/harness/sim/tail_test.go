package sim

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/control"
	"tidewater/internal/storage/commitlog"
)

func oneFile(s *shape) { s.segmentBytes = 1 << 20 }

// recordAround returns the offset of the record that a byte of a segment lies in.
func recordAround(data []byte, at int) int {
	header := commitlog.HeaderOffset(data)
	return header + commitlog.WholeRecords(data[header:at])
}

// body returns a segment from the room for its mark on, which in earlier formats is all of it.
func body(data []byte) []byte { return data[commitlog.HeaderOffset(data)-markSize:] }

const checksumSalt = 0x7469_6465 // It is the commit log's.

// logFiles returns a machine's segments, oldest first. Their slots keep their marks and lose their images, so that a script can spoil any entry.
func (m *machine) logFiles() []*inode {
	files := m.segmentFiles()
	for _, f := range files {
		for slot := range slices.Chunk(f.data[:commitlog.HeaderOffset(f.data)-markSize], slotSize) {
			if commitlog.WholeRecords(slot) > 0 {
				_, header := binary.Uvarint(slot[markSize:])
				clear(slot[markSize+header:])
				record := slot[8 : markSize+header+1]
				binary.LittleEndian.PutUint32(slot, uint32(len(record)))
				binary.LittleEndian.PutUint32(slot[4:], wire.Checksum(record)^checksumSalt)
			}
		}
	}
	return files
}

// lastCommitIn returns the offset of the last record that has a value.
func lastCommitIn(data []byte) int {
	return recordAround(data, bytes.LastIndex(data, []byte(valueMark)))
}

// The last commit is bad at the very end of both its copies. It was acknowledged, so the cluster must not go on without it.
func TestDamagedEndDoesNotPassForATornOne(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(data []byte) []byte{
		"a byte of each entry": func(data []byte) []byte {
			for at := lastCommitIn(data); at < len(data); {
				at += 8 + int(binary.LittleEndian.Uint32(data[at:]))
				data[at-1] ^= 0xff
			}
			return data
		},
		"zeros":           func(data []byte) []byte { clear(data[lastCommitIn(data):]); return data },
		"the whole file":  func(data []byte) []byte { clear(data); return data },
		"cut off further": func(data []byte) []byte { return data[:recordAround(data, lastCommitIn(data)-1)-1] },
	} {
		for _, emptied := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				script(t, func(s *stage) {
					s.commitWithoutWest(300 * ms)
					epoch, file := s.record.epoch().Number, s.east.logFiles()[0]
					good := slices.Clone(file.data)
					for _, f := range []*inode{file, s.central.logFiles()[0]} {
						f.data = spoil(f.data)
						f.synced = len(f.data)
					}
					if emptied {
						s.central.disk = newDisk()
					}
					s.startAll()
					s.runFor(10 * time.Second)
					s.expect(s.record.epoch().Number == epoch, "the epoch does not end")
					s.expect(strings.Contains(strings.Join(s.west.report().Problems, " "), "east-1 has a damaged commit log"), "the status says why")
					s.east.kill()
					file.data, file.synced = good, len(good)
					s.east.start()
				}, coarse, oneFile)
			})
		}
	}
}

// Each site has a record whose length and checksum are both wrong, and which so begins as a torn one does.
func TestBadLengthAndChecksumLoseNoLaterCommit(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commitWithoutWest(0)
		for i, m := range only(s.east, s.central) {
			data := m.logFiles()[0].data
			at := recordAround(data, 2*slotSize+200*(i+1))
			data[at+2], data[at+5] = 1, ^data[at+5]
		}
		s.startAll()
	}, oneFile)
}

// One bad end needs nobody's help, and the node is then as good as any.
func TestDamagedEndInOneSiteIsMended(t *testing.T) {
	t.Parallel()
	for site := range siteNames {
		script(t, func(s *stage) {
			s.commit(s.east, credit(1))
			killAll(s.machines)
			data := s.site(site)[0].logFiles()[0].data
			clear(data[len(data)-40:])
			s.startAll()
			s.within(10*time.Second, "all serve", s.allServe)
			s.awaitHealth(s.east)
		}, coarse, oneFile)
	}
}

// A site is destroyed as the power fails everywhere. What the others were writing was never synced, whatever is left of it.
func TestUnsyncedWritesBesideALostSiteNeedNoOperator(t *testing.T) {
	t.Parallel()
	for _, tail := range [][]byte{make([]byte, 4<<10), bytes.Repeat([]byte("garbage"), 9)} {
		script(t, func(s *stage) {
			s.commit(s.east, credit(1))
			for _, m := range s.machines {
				m.losePower()
				f := m.logFiles()[0]
				f.data, f.synced = slices.Concat(f.data, tail), len(f.data)+len(tail)
			}
			s.west.disk = newDisk()
			s.startAll()
			s.within(10*time.Second, "all serve", s.allServe)
		}, coarse, oneFile)
	}
}

// West's voter is a node that has just been added, and dies before it has any log. Central's log then runs on
// alone, and gets a bad byte in that part, of which nothing was acknowledged.
func TestDamagedTailBesideANewVoterDoesNotStopTheSeal(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		old, added := s.site(2)[0], s.site(2)[1]
		if s.voters(2)[0] == added {
			old, added = added, old
		}
		s.remove(s.east, added)
		feed := s.dropAll(s.machines, only(added), replication, "pastEntries", "Feed")
		s.ask(s.east, control.Add, added)
		s.within(5*time.Second, "it is added", func() bool { return s.record.epoch().Member(added.id) != nil })
		added.start()
		s.runFor(time.Second)
		old.kill()
		s.runUntil(20*time.Second, func() bool { return len(s.voters(2)) == 1 && s.voters(2)[0] == added })
		added.losePower()
		s.runFor(100 * ms)

		files := s.central.logFiles()
		last := files[len(files)-1]
		heal, at := s.isolate(s.central), len(last.data)+40
		s.runFor(400 * ms)
		s.central.losePower()
		heal()
		feed()
		s.expect(at < len(last.data), "central has written on")
		last.data[at] ^= 0xff
		epoch := s.record.epoch().Number
		s.startAll()
		s.within(20*time.Second, "the epoch ends", func() bool { return s.record.epoch().Number > epoch })
	}, func(s *shape) { s.nodes = [...]int{1, 1, 2} })
}

// Central and east lose power in the middle of a write, of which a later part reaches the disk and an earlier does not.
// Nothing in it was acknowledged.
func TestWritesThatAreTornOutOfOrderDoNotStopTheSeal(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.east, credit(1))
		s.runFor(time.Second)
		later := s.central.process.board.Clock.Now().Add(time.Second)
		for _, m := range s.machines {
			m.losePower()
		}
		entry := commitlog.NewEntry(0)
		entry.Close(later)
		tail := binary.LittleEndian.AppendUint32(make([]byte, 4<<10), uint32(len(entry)))
		tail = append(binary.LittleEndian.AppendUint32(tail, wire.Checksum(entry)^checksumSalt), entry...)
		files := []*inode{s.east.logFiles()[0], s.central.logFiles()[0]}
		for _, f := range files {
			f.data, f.synced = slices.Concat(f.data, tail), len(f.data)+len(tail)
		}
		s.startAll()
		s.within(20*time.Second, "all serve", s.allServe)
	}, coarse, func(s *shape) { s.segmentBytes = 1 << 20 })
}

// One site's segments are removed, and the rest of its folder stays. That says no more against the other's last entries than an empty disk.
func TestFolderThatHasLostItsSegmentsIsBlank(t *testing.T) {
	t.Parallel()
	for site := range 2 {
		script(t, func(s *stage) {
			damaged, emptied := s.site(site)[0], s.site(1 - site)[0]
			s.commitWithoutWest(300 * ms)
			data, at := damaged.logFiles()[0].data, len(s.west.logFiles()[0].data)+40
			data[at] ^= 0xff
			for _, path := range emptied.disk.segments() {
				s.expect(emptied.disk.Remove(path) == nil, "a file is lost")
			}
			s.expectWait()
			damaged.kill()
			data[at] ^= 0xff
			damaged.start()
		}, coarse, oneFile)
	}
}

// expectWait fails if the epoch ends, although all nodes are started.
func (s *stage) expectWait() {
	epoch := s.record.epoch().Number
	s.startAll()
	s.runFor(10 * time.Second)
	s.expect(s.record.epoch().Number == epoch, "the epoch does not end")
}

// restartAsVoter restarts a machine, calls whileDown meanwhile, and waits until no earlier process of it is a voter.
func (s *stage) restartAsVoter(m *machine, whileDown func()) {
	m.kill()
	whileDown()
	m.start()
	s.within(20*time.Second, "it votes again", func() bool {
		log := s.record.epoch().Logs[0]
		return slices.Contains(log.Voters, m.process.board.Self) && len(log.Former) == 0
	})
	s.runFor(2 * time.Second)
}

// East's folder has no list of its processes, as after an upgrade. A copy that is made later must still be known to be old.
func TestOldCopyOfAnUpgradedDiskIsBlank(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		var old *disk
		s.restartAsVoter(s.east, func() { s.expect(s.east.disk.Remove("data/log/boots") == nil, "it had a list") })
		s.restartAsVoter(s.east, func() { old = s.east.disk.copy() })
		s.commitWithoutWest(300 * ms)
		files := s.central.logFiles()
		data := files[len(files)-1].data
		good, at := slices.Clone(data), lastCommitIn(data)
		clear(data[at:])
		s.east.disk = old
		s.expectWait()
		s.central.kill()
		copy(data, good)
		s.central.start()
	}, coarse, oneFile)
}

// Central's disk is put back from a snapshot that was taken while it adjudicated. East's damaged entries can only have come from there.
func TestEntryThatHomeLacksShowsThatItsDiskIsOld(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(commit []byte){
		"at the end":       func(commit []byte) { clear(commit) },
		"before good ones": func(commit []byte) { commit[20] ^= 0xff },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				old := s.central.disk.copy()
				s.commitWithoutWest(300 * ms)
				own, data := s.central.disk, s.east.logFiles()[0].data
				spoil(data[recordAround(data, lastCommitIn(data)-1):])
				s.central.disk = old
				s.expectWait()
				s.central.kill()
				s.central.disk = own
				s.central.start()
			}, coarse, oneFile)
		})
	}
}

// Two sites each have a file that was zeroed, one after the other, and have long fetched its entries again. Then the power fails.
func TestFilesThatWereMendedDoNotStopALaterSeal(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		epoch := s.record.epoch().Number
		for _, m := range only(s.east, s.west) {
			s.restartAsVoter(m, func() { clear(m.logFiles()[0].data) })
			s.awaitHealth(s.central)
		}
		s.expect(s.record.epoch().Number == epoch, "the epoch has gone on")
		s.commit(s.east, credit(1))
		for _, m := range s.machines {
			m.losePower()
		}
		s.central.disk = newDisk()
		s.startAll()
		s.within(20*time.Second, "all serve", s.allServe)
	}, coarse, oneFile)
}

// Other work mostly syncs the folder within a second, so the power has to fail at once.
func TestMendedFileDoesNotOutlastAPowerLoss(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for _, m := range only(s.east, s.west) {
			m.kill()
			path := m.disk.segments()[0]
			clear(m.disk.names[path].data)
			m.start()
			s.within(20*time.Second, "the damaged file is removed", func() bool { return m.disk.names[path] == nil })
			s.within(20*ms, "no power loss can bring it back", func() bool { return m.disk.durable[path] == nil })
			s.awaitHealth(s.central)
		}
	}, coarse, oneFile)
}
