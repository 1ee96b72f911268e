package sim

import (
	"testing"
	"time"
)

// How long a hand-off takes, and what it survives.

// The adjudicator reaches only its own site. A read at west is answered all the same, by the lanes of the log.
func TestFreshReadIsAnsweredThroughTheLog(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		write := s.commit(s.east, credit(1))
		defer s.drop(s.adjudicator(), s.site(2))()
		read := s.submit(s.west, request{steps: []step{{get, 1, 0}}, interactive: true})
		s.within(150*time.Millisecond, "it is answered", func() bool { return read.over })
		s.expect(s.gets(read, "").Start >= write.Commit, "the read sees the write")
	}, fourNodes)
}

func TestGatewaysAreWarnedOfAPlannedMove(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		heal := s.isolate(s.site(1)...)
		s.nextEpoch(time.Second)
		heal()
		s.within(15*time.Second, "the standby is at central", func() bool { return s.record.epoch().SiteOf(s.record.epoch().Standby.Node) == "central" })
		excess := s.longestExcess(2*time.Second, nil, func() { s.expect(s.adjudicator().site == 0, "east still adjudicates") })
		s.expect(s.adjudicator().site == 1 && excess < 265*ms-110*ms, "central adjudicates, and no request was %v above its floor", excess)
	}, fourNodes)
}
