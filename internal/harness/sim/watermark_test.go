package sim

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/actor"
)

const watermarkFile part = "data/watermark"

func smallFiles(s *shape) { s.segmentBytes = 256 }

func cutLastCommit(m *machine) {
	f := m.logFiles()[0]
	f.data = f.data[:lastCommitIn(f.data)+1]
	f.synced = len(f.data)
}

func removeLastCommit(m *machine) {
	paths, files := m.disk.segments(), m.logFiles()
	for i, hadCommit := len(paths)-1, false; !hadCommit; i-- {
		hadCommit = bytes.Contains(files[i].data, []byte(valueMark))
		m.disk = m.disk.without(part(paths[i]))
	}
}

// Only east and central have the last commit, and both lose the end of their logs. The cluster waits until one has it again.
func TestCommitOutlivesTheLossOfItsFileInTwoSites(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		files func(*shape)
		spoil func(*machine)
	}{
		"cut within the last write":   {oneFile, cutLastCommit},
		"cut, and with no watermark":  {oneFile, func(m *machine) { cutLastCommit(m); m.disk = m.disk.without(watermarkFile) }},
		"the last files are removed":  {smallFiles, removeLastCommit},
		"the whole folder is removed": {oneFile, func(m *machine) { m.disk = m.disk.without(logFolder) }},
	} {
		for keeper := range 2 {
			t.Run(name, func(t *testing.T) {
				script(t, func(s *stage) {
					s.commitWithoutWest(300 * ms)
					m := s.site(keeper)[0]
					good := m.disk.copy()
					c.spoil(s.east)
					c.spoil(s.central)
					for range 2 { // A start must not make the logs pass for whole.
						killAll(s.machines)
						s.expectWait()
						s.expect(strings.Contains(strings.Join(s.west.report().Problems, " "), "has a damaged commit log"), "the status says why")
					}
					m.kill()
					m.disk = good
					m.start()
				}, coarse, c.files)
			})
		}
	}
}

// One site's loss needs nobody's help, also in a power loss.
func TestFileThatIsLostInOneSiteIsFetchedAgain(t *testing.T) {
	t.Parallel()
	for site := range siteNames {
		script(t, func(s *stage) {
			s.commit(s.east, credit(1))
			s.runFor(200 * ms)
			killAll(s.machines)
			removeLastCommit(s.site(site)[0])
			s.startAll()
			s.within(10*time.Second, "all serve", s.allServe)
			s.awaitHealth(s.east)
		}, coarse, smallFiles)
	}
}

// The runbook's way to give up what two sites have lost.
func TestClusterGoesOnOnceTheWatermarkIsRemoved(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.east, credit(1))
		s.runFor(time.Second)
		s.west.losePower()
		s.runFor(300 * ms)
		killAll(s.machines)
		for _, m := range only(s.east, s.central) {
			paths := m.disk.segments()
			m.disk = m.disk.without(part(paths[len(paths)-1]), part(paths[len(paths)-2]))
			m.disk.engine.renew(nil)
		}
		s.expectWait()
		for _, m := range only(s.east, s.central) {
			m.kill()
			m.disk = m.disk.without(watermarkFile)
			m.start()
		}
		clear(s.record.frontiers) // The operator gives up the rest.
		s.within(20*time.Second, "all serve", s.allServe)
	}, coarse, smallFiles)
}

// The mark and the length of central's last write reach the disk, and its entries do not. Nobody has voted for them.
func TestTornWriteWithItsMarkBesideALostSiteNeedsNoOperator(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.east, credit(1))
		s.runFor(time.Second)
		heal, f := s.isolate(s.central), s.central.logFiles()[0]
		s.runFor(100 * ms)
		s.central.stuckUntil = s.now + time.Hour // The next write will not end.
		lane := &s.central.process.lanes[actor.LogWrites(0)]
		s.runFor(100 * ms)
		s.expect(len(*lane) > 0, "a write is under way")
		synced := len(f.data)
		s.central.disk.failAfter(2, (*lane)[0].work)
		s.expect(f.synced == synced && len(f.data) > synced && len(f.unsynced) == 2, "it has written entries and its mark, and synced neither")
		clear(f.data[synced:])
		f.sync()
		s.central.logFiles() // Or its image would make up for the entries.
		for _, m := range s.machines {
			m.losePower()
		}
		heal()
		s.central.stuckUntil, s.east.disk = 0, newDisk()
		s.startAll()
		s.within(20*time.Second, "all serve", s.allServe)
	}, coarse, oneFile)
}
