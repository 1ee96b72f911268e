package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/transport"
)

// What a successor may do with the requests that it is sent ahead, or that are carried over.

// A request has committed so long before the cut that the standby's tail does not reach back to it, and its gateway has yet to hear.
func TestStandbyRefusesWhatIsOlderThanItsTail(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		op, heal := s.hedge(s.spare(1), request{steps: []step{{kind: blind}}})
		s.runFor(time.Second)
		old := s.adjudicator()
		old.kill()
		s.nextEpoch(time.Second)
		s.runFor(200 * ms)
		heal()
		s.expect(len(s.stamps(s.gets(op, ""))) == 1, "it is accepted once")
		old.start()
	}, fourNodes)
}

// holdBack keeps the messages of one type from arriving for a while.
func (s *stage) holdBack(from, to []*machine, kind string, length time.Duration) {
	s.hinder(hindrance{from: from, to: to, until: s.now + length, only: func(e *transport.Envelope) bool { return nameOf(e.Message) == kind }})
}

// A request is sent ahead on a false alarm, and then refused for a write that turns out to be void. Its client has heard
// that, so the standby's copy must not commit.
func TestCopyDoesNotOutliveItsAlarm(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		old, m := s.adjudicator(), s.spare(1)
		op := s.submit(m, request{steps: []step{credit(1)}, interactive: true, linger: 20 * ms})
		s.within(time.Second, "it has read", func() bool { return op.shown })
		s.holdBack(only(m), only(old), "Packet", 240*ms)
		s.holdBack(s.machines, only(m), "Feed", 200*ms)
		s.runFor(220 * ms)
		s.expect(s.reached["requests were sent ahead to the standby"] > 0, "it has been sent ahead")
		s.drop(old, s.machines, replication)
		s.awaitStamp(s.submit(old, request{steps: []step{credit(1)}}))
		s.within(50*ms, "it is refused", func() bool { return op.code() == pgerr.SerializationFailure })
		old.kill()
		s.network.hindrances = nil
		s.nextEpoch(time.Second)
		s.runFor(time.Second)
		old.start()
	}, fourNodes)
}
