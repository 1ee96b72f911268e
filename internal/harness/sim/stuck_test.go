package sim

import (
	"strings"
	"testing"
	"time"

	"tidewater/internal/server/status"
)

func TestStuckAdjudicatorLosesItsRole(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		heal := s.drop(s.east, only(s.central), "Packet")
		op := s.submit(s.east, request{steps: []step{credit(1)}})
		s.central.process.board.Stuck.Store(true)
		next := s.nextEpoch(2 * time.Second)
		s.expect(next.Logs[0].Adjudicator().Node != s.central.id && strings.Contains(next.Reason, "stuck"), "the role moves")
		s.gets(op, "")
		s.expect(s.west.report().Member(s.central.id).State == status.Stuck && s.west.report().Health == status.Degraded, "the status says so")
		heal()
		s.central.process.board.Stuck.Store(false)
		s.within(15*time.Second, "the role comes back", func() bool { return s.record.epoch().Logs[0].Adjudicator().Node == s.central.id })
	})
}

// Pings and the feed reach the node, so only its own requests can show that it commits nothing.
func TestNodeWhoseRequestsAreLostIsNotHealthy(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		heal := s.drop(s.east, only(s.central), "Packet")
		op := s.submit(s.east, request{steps: []step{credit(1)}})
		s.within(4*time.Second, "another node shows it", func() bool { return s.west.report().Member(s.east.id).State == status.Blocked })
		s.expect(s.west.report().Health == status.Degraded, "the cluster is degraded")
		heal()
		s.gets(op, "")
		s.within(time.Second, "it is healthy again", func() bool { return s.west.report().Health == status.Healthy })
	})
}
