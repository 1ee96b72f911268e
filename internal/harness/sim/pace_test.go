package sim

import (
	"testing"
	"time"
)

// East's logs have dozens of gaps, of which the other sites have trimmed all, and a few are in no copy. Its stores
// are rebuilt only once the mending has stalled.
func TestManyGapsInALogAreMendedSideBySide(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.east, credit(1))
		s.runFor(20 * time.Second)
		for _, m := range s.site(0) {
			m.losePower()
			for _, file := range m.logFiles() {
				m.rotEntries(file, 0.16)
			}
		}
		s.runFor(5 * time.Second)
		s.creditAll()
		s.startAll()
		s.within(18*time.Second, "all serve", s.allServe)
	}, threeNodes, shortHistory, func(s *shape) { s.segmentBytes = 2 << 10 })
}

// Two stores copy from one, whose disk is slow. Each of their requests names a later timestamp than the one before.
func TestCopiesDoNotEachWaitForALayerOfTheirOwn(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.creditAll()
		s.wipe(s.site(2)...)
		s.within(11*time.Second, "all serve", s.allServe)
	}, shortHistory, func(s *shape) {
		s.nodes, s.syncTime, s.settings.SecondCopies = [...]int{1, 1, 2}, 30*ms, "everywhere"
	})
}
