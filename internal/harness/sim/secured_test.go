package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/keys"
)

// East and central have gone on without west, and have trimmed their logs. East is lost, and the power fails at central.
// Only central's disk can then tell west that its store has been superseded.
func TestRestartDoesNotForgetWhyTheLogsWereTrimmed(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.creditAll()
		s.west.kill()
		s.nextRevision(10 * time.Second)
		s.creditAll()
		s.east.kill()
		s.runFor(2 * time.Second)
		s.central.losePower()
		s.central.start()
		s.west.start()
		s.within(30*time.Second, "west has caught up", func() bool {
			store := s.west.process.board.Store.Load()
			return store.Complete == keys.All && store.Frontier == s.central.process.board.Store.Load().Frontier
		})
		s.east.start()
	}, shortHistory)
}
