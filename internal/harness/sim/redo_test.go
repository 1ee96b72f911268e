package sim

import (
	"bytes"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/base/uncached"
	"tidewater/internal/storage/commitlog"
)

// logFiles returns a machine's segments, oldest first. If it is down, they first get what only the redo file has, so that a script can spoil any commit.
func (m *machine) logFiles() []*inode {
	if m.process == nil {
		if err := (commitlog.Disk{FS: m.disk, Dir: path.Dir(redoPath)}).ReplayRedo(); err != nil {
			m.fail("progress", "%s cannot replay its redo file: %v", m.id, err)
		}
	}
	return m.segmentFiles()
}

func withoutRedo(s *shape) { s.shortcuts[shortcut.Redo] = shortcut.Off }

// newestValueIn returns where a redo file has the value of the last writer.
func newestValueIn(data []byte) (newest int) {
	for at := range len(data) - valueLen {
		if bytes.HasPrefix(data[at:], []byte(valueMark)) && (newest == 0 || writerOf(data[at:]) > writerOf(data[newest:])) {
			newest = at
		}
	}
	return newest
}

// Only the redo files of east and central have the last commit, and both are spoiled. The cluster waits until one has it again.
func TestCommitOutlivesTheLossOfItsRedoFileInTwoSites(t *testing.T) {
	t.Parallel()
	cut := func(m *machine) {
		f := m.disk.names[redoPath]
		f.data = f.data[:newestValueIn(f.data)]
		f.synced = len(f.data)
	}
	flip := func(m *machine) {
		f := m.disk.names[redoPath]
		f.data[newestValueIn(f.data)] ^= 0xff
	}
	for name, spoil := range map[string]func(*machine){
		"cut":                          cut,
		"a bad byte":                   flip,
		"zeroed":                       func(m *machine) { clear(m.disk.names[redoPath].data) },
		"removed":                      func(m *machine) { m.disk = m.disk.without(redoPath) },
		"cut, and with no watermark":   func(m *machine) { cut(m); m.disk = m.disk.without(watermarkFile) },
		"a bad byte, and no watermark": func(m *machine) { flip(m); m.disk = m.disk.without(watermarkFile) },
	} {
		for keeper := range 2 {
			t.Run(name, func(t *testing.T) {
				script(t, func(s *stage) {
					for _, m := range only(s.east, s.central) {
						m.process.lanes[actor.LogWrites(0)] = append(m.process.lanes[actor.LogWrites(0)], job{work: func() {}}) // It never ends.
					}
					s.commitWithoutWest(0)
					m := s.site(keeper)[0]
					hasCommit := func(f *inode) bool { return bytes.Contains(f.data, []byte(valueMark)) }
					s.expect(!slices.ContainsFunc(m.segmentFiles(), hasCommit), "no segment has the commit")
					good := m.disk.copy()
					spoil(s.east)
					spoil(s.central)
					for range 2 { // A start must not make the logs pass for whole.
						killAll(s.machines)
						s.expectWait()
						s.expect(strings.Contains(strings.Join(s.west.report().Problems, " "), "has a damaged commit log"), "the status says why")
					}
					m.kill()
					m.disk = good
					m.start()
				}, coarse)
			})
		}
	}
}

// Central's last write to its redo file leaves a page of garbage. Nobody has voted for it.
func TestTornRedoPageBesideALostSiteNeedsNoOperator(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.east, credit(1))
		s.runFor(time.Second)
		heal, f := s.isolate(s.central), s.central.disk.names[redoPath]
		s.runFor(100 * ms)
		s.central.stuckUntil = s.now + time.Hour // The next write will not end.
		lane := &s.central.process.lanes[actor.LogRedo]
		s.runFor(100 * ms)
		s.expect(len(*lane) > 0, "a write is under way")
		s.central.disk.failAfter(1, (*lane)[0].work)
		s.expect(len(f.overwritten) == 1, "it has written a page, and has not synced that")
		clear(f.data[f.overwritten[0].Offset:][:uncached.Page])
		f.overwritten = nil
		for _, m := range s.machines {
			m.losePower()
		}
		heal()
		s.central.stuckUntil, s.east.disk = 0, newDisk()
		s.startAll()
		s.within(20*time.Second, "all serve", s.allServe)
	}, coarse, oneFile)
}
