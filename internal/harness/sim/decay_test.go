package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/cluster"
)

// runAhead lets central write on while it is cut off. It returns its log, and the offset of an entry there that no other site has.
func (s *stage) runAhead(lasts time.Duration) (own, at int) {
	own = slices.IndexFunc(s.record.epoch().Logs, func(l cluster.Log) bool { return l.Adjudicator().Node == s.central.id })
	file := s.central.logFiles()[own]
	at = len(file.data) + 40
	s.runFor(lasts)
	s.expect(at < len(file.data), "central has written on")
	return own, at
}

// decay spoils a byte of a log under a running node.
func (m *machine) decay(log, at int) {
	m.logFiles()[log].data[at] ^= 0xff
	m.decayed = true
}

// Nothing in the tail was acknowledged. Central has read it when it started, and tells the seal that it has it.
func TestTailThatGoesBadAfterARestartDoesNotStopTheSeal(t *testing.T) {
	t.Parallel()
	for _, size := range []func(*shape){coarse, spread, threeNodes} {
		script(t, func(s *stage) {
			s.commit(s.east, credit(1))
			heal := s.isolate(s.site(1)...)
			own, at := s.runAhead(300 * ms)
			for _, m := range s.machines {
				m.losePower()
			}
			heal()
			s.startAll()
			s.runFor(100 * ms)
			for _, m := range s.site(1) {
				m.decay(own, at)
			}
			s.within(20*time.Second, "all serve", s.allServe)
		}, size, coarse, oneFile)
	}
}

// No site reaches another for so long that the start of central's tail is no longer in its memory.
func TestTailThatGoesBadUnderItsAdjudicatorDoesNotStopTheSeal(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.east, credit(1))
		first, second := s.isolate(s.central), s.isolate(s.east)
		s.central.decay(s.runAhead(6 * time.Minute))
		first()
		second()
		s.within(30*time.Second, "all serve", s.allServe)
	}, coarse, oneFile)
}
