package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/pgerr"
)

// The disks report that they have room, which is true until two of these commits have landed.
func TestLargeCommitsOfAllSitesReserveTheirRoom(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		var loads []*operation
		for _, m := range s.machines {
			loads = append(loads, s.submit(m, request{steps: []step{{kind: ballast}, {kind: blind}}}))
		}
		codes := map[pgerr.Code]int{}
		for _, load := range loads {
			s.within(10*time.Second, "it is answered", func() bool { return load.over })
			codes[load.code()]++
		}
		s.expect(codes[""] > 0 && codes[pgerr.Overloaded] > 0 && len(codes) == 2, "some commit and the others are refused, not %v", codes)
		s.runFor(3 * time.Second)
		s.commit(s.east, step{kind: ballast}, step{kind: blind})
		s.commit(s.west, step{kind: ballast}, step{kind: blind})
	}, coarse, func(s *shape) { s.room = cluster.Room{Total: 64 << 20, Free: 2 << 20} })
}
