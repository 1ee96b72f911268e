package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/knownbug"
)

// The request carries its age, as a real one does. Its pieces commit slowly, until its node is cut off.
func TestLargeCommitThatStallsIsAnsweredInTime(t *testing.T) {
	t.Parallel()
	violation, trace := perform(t, func(s *stage) {
		slowDisks := func(sync time.Duration) {
			for _, m := range s.machines {
				m.slowSync = sync
			}
		}
		sizes := &s.west.process.cores.Gateway.Sizes
		sizes.WholeWrites, sizes.RequestBytes, sizes.PieceBytes, sizes.RequestsAhead = 0, 1, 1, 0
		slowDisks(600 * ms)
		steps := []step{{blind, 1, 1}, {claim, 1, 1}, {claim, 2, 2}, {claim, 3, 3}, {post, 4, 1}, {post, 5, 1}, {post, 6, 1}, {post, 7, 1}}
		op := s.submit(s.west, request{steps: steps, age: ms})
		s.runFor(8 * time.Second)
		defer s.isolate(s.west)()
		s.within(15*time.Second, "it is answered", func() bool { return op.over })
		slowDisks(0)
	})
	var evidence error
	if violation != nil && violation.Check != "patience" {
		t.Fatalf("%v\n%s", violation, trace)
	} else if violation != nil {
		evidence = violation
	}
	knownbug.Always(t, "large-commit-that-stalls-is-answered-late", evidence)
}
