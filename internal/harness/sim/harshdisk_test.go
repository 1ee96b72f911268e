package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/actor"
)

// One sync of a segment takes very long, and the disk's other writes do not. The next epoch's log will wait for all that is in the lane.
func TestSlowDiskQueuesNoSyncs(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.east, credit(1))
		s.runFor(time.Second)
		lane := &s.west.process.lanes[actor.LogWrites(0)]
		s.within(time.Second, "the lane is idle", func() bool { return len(*lane) == 0 })
		*lane = append(*lane, job{work: func() {}}) // It never ends.
		s.runFor(5 * time.Second)
		s.expect(len(*lane) <= 3, "%d jobs wait for the disk", len(*lane))
		s.west.kill()
		s.west.start()
	}, coarse, func(s *shape) { s.segmentBytes = 32 << 20 })
}
