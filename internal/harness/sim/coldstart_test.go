package sim

import (
	"testing"
	"time"
)

// A node that has just started leaves the epoch alone for 1.2 s, lest it take others for dead. With all of them back it need not.
func TestClusterThatRestartsWholeDoesNotHoldOff(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		for _, m := range s.machines {
			m.kill()
		}
		for _, m := range s.machines {
			m.start()
		}
		s.within(1200*ms, "the log is being sealed", func() bool { return s.central.process.board.View.Load().Self().Status.Sealed })
		s.within(10*time.Second, "all serve", s.allServe)
		s.commit(s.west, credit(1))
	})
}
