package sim

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/uncached"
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

// The file has three and a half pages, of which the first is overwritten and the last gets more.
func TestPowerLossTearsOnlyThePagesThatWereBeingWritten(t *testing.T) {
	t.Parallel()
	const page, size = uncached.Page, 3*uncached.Page + uncached.Page/2
	seen := map[string]bool{}
	for seed := range uint64(500) {
		n := new(inode)
		n.write(bytes.Repeat([]byte{1}, size), 0)
		n.sync()
		n.write(bytes.Repeat([]byte{2}, 2*page), size)
		n.write([]byte{2}, 0)
		n.tear(rand.New(rand.NewPCG(seed, 0)))
		isKept := func(from, to int) bool { return bytes.Count(n.data[from:to], []byte{1}) == to-from }
		if len(n.data) < size || !isKept(page, 3*page) || !isKept(1, page) && !isKept(3*page, size) {
			t.Fatalf("seed %d has harmed more than one page that was being written", seed)
		}
		for what, is := range map[string]bool{
			"the first page is garbage":   !isKept(1, page),
			"the last page is garbage":    !isKept(3*page, size),
			"the later write lands alone": n.data[0] == 2 && len(n.data) == size,
			"there is a hole":             len(n.data) == size+2*page && n.data[4*page] == 0 && n.data[5*page] == 2,
		} {
			if is {
				seen[what] = true
			}
		}
	}
	if len(seen) != 4 {
		t.Errorf("only these were seen: %v", seen)
	}
}
