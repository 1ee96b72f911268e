package sim

import (
	"testing"
	"time"
)

// Its first call would otherwise wait for the keys of the schema, and all of the backlog with it.
func TestSuccessorHasRehearsedTheCalls(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		client := s.inLoop(s.connect(s.east), inspectCard, 2)
		client.call(inspectCard, 2).gets("")
		s.runFor(time.Second)
		s.adjudicator().kill()
		s.nextEpoch(time.Second)
		s.runFor(time.Second)
		client.call(inspectCard, 2).gets("")
		counters := s.adjudicator().counters()
		calls, fetches := counters.TypedCalls.Load(), counters.Fetches.Load()
		s.expect(calls == 1 && fetches == 0, "the successor runs its first call at once, but has made %d fetches for %d", fetches, calls)
		s.startAll()
	}, withSQL, threeNodes)
}
