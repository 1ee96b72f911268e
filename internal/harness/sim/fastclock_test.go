package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
)

// A client counts the ten seconds by its own clock. The node's gains 500 parts in a million, which is the most that NTP would make it.
func TestFastClockDoesNotShortenALockWait(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		p := s.central.process
		before := p.Mono()
		p.rate = 500e-6
		p.origin += before - p.Mono()
		release := s.keepLocked(s.east, 1)
		var ops []*operation
		for range 12 { // Some deadline then falls just before the gateway looks at them.
			ops = append(ops, s.submit(s.central, request{steps: []step{credit(1)}}), s.submit(s.central, inTurn(1, 0)))
		}
		for _, op := range ops {
			s.gets(op, pgerr.LockNotAvailable)
			s.expect(op.hasWaitedOut(), "%v waits for ten seconds, and not %v", op, op.ended-op.began)
		}
		release()
	}, func(s *shape) { s.tick = ms })
}

func TestClockRisesAfterALinkThatWasSlowOneWay(t *testing.T) {
	t.Parallel()
	if violation := Run(80000071, Trace{}).Violation; violation != nil {
		t.Fatal(violation)
	}
}

func TestCommitWaitsUntilItCanBeAboveAClockThatIsFarAhead(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		_, central, west := s.atEachSite()
		ahead := s.west.process.board.Clock
		ahead.Observe(ahead.Now().Add(400 * ms))
		first := west.send(heat + "; " + readClock).integer()
		second := central.send(heat + "; " + readClock).integer()
		s.expect(first < second, "the later commit has the later time, and not %d after %d", second, first)
		s.runFor(6 * time.Second)
	}, withSQL)
}

func TestCommitIsAboveAClockFarAheadThatOnlyItsRerunReads(t *testing.T) {
	t.Parallel()
	script(t, onlyRerunReadsClock(400*ms), withSQL)
}
