package sim

import (
	"testing"
	"time"
)

func TestEmptyStoreCopiesRowsRatherThanReplayALongHistory(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		// The logs of two epochs do not come in one feed, as those of a real cluster never do.
		s.central.kill()
		s.nextEpoch(10 * time.Second)
		s.central.start()
		s.work(80 * time.Second)
		s.west.kill()
		s.west.disk = newDisk()
		s.west.start()
		copied := false
		s.within(20*time.Second, "all serve", func() bool {
			status := s.west.process.board.Store.Load()
			copied = copied || status.Frontier != 0 && status.Complete.Empty()
			return s.allServe() && s.incomplete() == ""
		})
		s.expect(copied, "it has not replayed the logs from their start")
		s.expectAgreement()
	}, func(s *shape) { s.settings.HistoryAge = time.Hour })
}
