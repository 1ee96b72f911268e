package sim

import (
	"testing"
	"time"
)

// Behind a link that is slow one way, all other clocks seem off by half of the delay.
func TestTimeIsNotSteeredByALinkThatIsSlowOneWay(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{250 * ms, 1200 * ms} {
		for _, outward := range []bool{true, false} {
			script(t, func(s *stage) {
				slow := hindrance{from: s.site(2), to: s.others(s.site(2)), delay: delay}
				if !outward {
					slow.from, slow.to = slow.to, slow.from
				}
				agree := func() bool {
					return s.west.process.board.Clock.Now().Sub(s.central.process.board.Clock.Now()).Abs() < 20*ms
				}
				heal := s.hinder(slow)
				s.throughout(15*time.Second, "west keeps the cluster's time", agree)
				heal()
				s.throughout(3*time.Second, "west keeps the cluster's time once healed", agree)
			}, func(s *shape) { s.skew = 39 * ms })
		}
	}
}
