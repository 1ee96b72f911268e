package sim

import (
	"slices"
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

// The logs have a row that is bad in both other stores, so only a replay brings it back.
func TestEmptyStoreReplaysRatherThanCopyDamagedOnes(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.central.kill()
		s.nextEpoch(10 * time.Second)
		s.central.start()
		s.within(20*time.Second, "all serve", s.allServe)
		s.creditAll()
		s.creditAll()
		s.west.kill()
		for _, m := range only(s.east, s.central) {
			m.disk.engine.rot(rowKey(cardTable, 1))
			m.disk.engine.scrubbed = true
		}
		s.runFor(time.Second)
		// Pings come sooner than the first piece of an old log, which is read from a disk.
		heal := s.dropAll(only(s.east, s.central), only(s.west), "Feed")
		s.wipe(s.west)
		s.runFor(time.Second)
		heal()
		s.within(time.Minute, "all stores are sound", func() bool { return !slices.ContainsFunc(s.machines, (*machine).hasBadBlocks) })
	}, coarse, func(s *shape) { s.settings.HistoryAge = time.Hour })
}
