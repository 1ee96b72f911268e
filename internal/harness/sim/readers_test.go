package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
)

func TestLogsWaitForAReaderWithinBounds(t *testing.T) {
	t.Parallel()
	for _, passBound := range []func(*stage){
		func(s *stage) { s.showRoom(cluster.Room{Total: 1 << 30}) },
		func(s *stage) { s.showRoom(cluster.Room{Total: 5 * int64(s.west.logBytes()), Free: 1 << 30}) }, // A tenth is half of the logs.
		func(s *stage) { s.runFor(5 * time.Second) },
	} {
		script(t, func(s *stage) {
			s.creditAll()
			s.west.process.board.Readers.Store(&cluster.Readers{Passed: []clock.Timestamp{s.west.stored().Frontier}})
			s.commitFor(55 * time.Second)
			kept := s.west.logBytes()
			s.expect(kept > 2*s.central.logBytes(), "the node that knows of the reader keeps %d bytes, and another %d", kept, s.central.logBytes())
			passBound(s)
			s.within(2*time.Second, "the logs are trimmed", func() bool { return s.west.logBytes() < kept*3/4 })
		}, shortHistory, disksOf(1<<30), func(s *shape) { s.settings.HistoryAge = 5 * time.Second })
	}
}

// The reader's commits are in an epoch that ended over history_age ago. The operator empties each disk as soon as the status allows.
func TestLogsOfAReaderOutlastTheirHolders(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		first := s.commit(s.east, credit(1))
		s.central.kill()
		s.central.start()
		showReader(first, s.machines...)
		s.runFor(35 * time.Second)
		s.expectHistoryFrom(s.west, first)
		for _, m := range s.machines {
			s.wipe(m)
			showReader(first, m)
			s.within(20*time.Second, "it serves", m.serving)
			s.awaitHealth(m)
		}
		s.expectHistoryFrom(s.west, first)
	}, coarse, disksOf(1<<30), func(s *shape) { s.settings.HistoryAge = 20 * time.Second })
}

// A node with a large store may have read the readers' positions before it has measured its disk.
func TestLogsOfAReaderOutlastASlowMeasureOfTheDisk(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		first := s.commit(s.east, credit(1))
		s.central.kill()
		s.central.start()
		showReader(first, s.machines...)
		s.runFor(35 * time.Second)
		s.expectHistoryFrom(s.west, first)
		s.showRoom(cluster.Room{})
		for _, m := range s.machines {
			m.kill()
			m.start()
			showReader(first, m)
		}
		s.within(20*time.Second, "it serves", s.west.serving)
		s.awaitHealth(s.west)
		s.expectHistoryFrom(s.west, first)
	}, coarse, disksOf(1<<30), func(s *shape) { s.settings.HistoryAge = 20 * time.Second })
}

// showReader tells some machines of a reader that has yet to get a commit.
func showReader(needs *operation, machines ...*machine) {
	for _, m := range machines {
		m.process.board.Readers.Store(&cluster.Readers{Passed: []clock.Timestamp{needs.Commit - 1}})
	}
}
