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
