package sim

import (
	"testing"
	"time"
)

// logFiles returns a machine's segments, oldest first.
func (m *machine) logFiles() (files []*inode) {
	names, _ := m.disk.List("data/log")
	for _, name := range names {
		files = append(files, m.disk.names["data/log/"+name])
	}
	return files
}

// commitWithoutWest has east and central alone acknowledge a commit, and then cuts the power everywhere.
func (s *stage) commitWithoutWest(away time.Duration) {
	s.commit(s.east, credit(1))
	s.runFor(time.Second)
	s.west.losePower()
	s.runFor(away)
	s.commit(s.east, credit(2))
	s.east.losePower()
	s.central.losePower()
}

// The last commit is in two sites, each of which has a bad byte further up the same file.
func TestBadBytesInOldEntriesLoseNoLaterCommit(t *testing.T) {
	for name, c := range map[string]struct {
		away  time.Duration
		spoil func(s *stage, east, central []byte)
	}{
		"in different entries": {0, func(_ *stage, east, central []byte) { east[200] ^= 0xff; central[400] ^= 0xff }},
		"in the same entry":    {0, func(_ *stage, east, central []byte) { east[200] ^= 0xff; central[200] ^= 0xff }},
		"in the headers":       {0, func(_ *stage, east, central []byte) { east[10] ^= 0xff; central[1] ^= 0xff }},
		"over many entries":    {0, func(_ *stage, east, central []byte) { clear(east[100:300]); clear(central[250:500]) }},
		"that only a former voter has": {10 * time.Second, func(_ *stage, east, central []byte) {
			east[200] ^= 0xff
			central[200] ^= 0xff
		}},
		"beside a lost disk": {0, func(s *stage, east, _ []byte) { east[200] ^= 0xff; s.central.disk = newDisk() }},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				s.commitWithoutWest(c.away)
				c.spoil(s, s.east.logFiles()[0].data, s.central.logFiles()[0].data)
				s.startAll()
			}, func(s *shape) { s.segmentBytes = 1 << 20 })
		})
	}
}

// The adjudicator's last file begins with entries that it did not yet know to be durable.
func TestBadByteInTheLastFileButOneLosesNoLaterCommit(t *testing.T) {
	script(t, func(s *stage) {
		s.commitWithoutWest(0)
		files := s.central.logFiles()
		files[len(files)-2].data[100] ^= 0xff
		s.east.disk = newDisk()
		s.startAll()
	}, func(s *shape) { s.segmentBytes = 256 })
}

// Both copies of an entry are bad, and an acknowledged commit follows it. The cluster must not go on without that.
func TestClusterWaitsForAnEntryThatIsBadInEveryCopy(t *testing.T) {
	script(t, func(s *stage) {
		s.commitWithoutWest(300 * ms)
		epoch, at := s.record.epoch().Number, len(s.west.logFiles()[0].data)+40
		flip := func(m *machine) { m.logFiles()[0].data[at] ^= 0xff }
		flip(s.east)
		flip(s.central)
		s.startAll()
		s.runFor(15 * time.Second)
		s.expect(s.record.epoch().Number == epoch, "the epoch does not end")
		s.expect(s.west.process.board.View.Load().Peer(s.east.id).Status.LogDamaged, "east says why")
		s.central.kill()
		flip(s.central)
		s.central.start()
	}, coarse, func(s *shape) { s.segmentBytes = 1 << 20 })
}
