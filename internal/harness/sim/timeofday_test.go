package sim

import (
	"testing"
	"time"

	"tidewater/internal/control"
)

// expectRightTime watches for a while that each node that has a time keeps it about as well as a healthy wall clock would.
func (s *stage) expectRightTime(lasting time.Duration) {
	for end := s.now + lasting; s.now < end; s.runFor(250 * ms) {
		for _, m := range s.machines {
			if m.process != nil && m.process.board.Clock.Now() != 0 {
				off := time.Duration(m.process.board.Clock.Now()) - time.Duration(dawn) - s.now
				s.expect(off.Abs() < 2*control.ClockBound, "%s has the time, and is not %v off", m.id, off)
			}
		}
	}
}

func TestStartBehindALinkThatIsSlowOneWayKeepsTheTime(t *testing.T) {
	t.Parallel()
	for _, all := range []bool{false, true} {
		script(t, func(s *stage) {
			restarted := only(s.east)
			if all {
				restarted = s.machines
			}
			for _, m := range restarted {
				m.kill()
			}
			s.runFor(2 * time.Second)
			heal := s.hinder(hindrance{from: only(s.east), to: s.others(only(s.east)), delay: 800 * ms})
			s.startAll()
			s.expectRightTime(8 * time.Second)
			heal()
			s.expectRightTime(3 * time.Second)
		})
	}
}

// The round trip is one that a link could also have evenly.
func TestLinkThatIsALittleSlowOneWayMovesNoTime(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.east.kill()
		s.runFor(2 * time.Second)
		heal := s.hinder(hindrance{from: only(s.east), to: s.others(only(s.east)), delay: 240 * ms})
		s.east.start()
		s.runFor(10 * time.Second)
		now := s.east.process.board.Clock.Now()
		off := time.Duration(s.east.process.board.Clock.TimeOfDay(now)) - time.Duration(dawn) - s.now
		s.expect(off.Abs() < control.ClockBound, "east has the time, and is not %v off", off)
		heal()
	})
}

func TestLinkThatStaysSlowOneWayMovesNoTime(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		heal := s.hinder(hindrance{from: only(s.east), to: s.others(only(s.east)), delay: 800 * ms})
		s.expectRightTime(260 * time.Second)
		heal()
	})
}

// West keeps the cluster's time, though its wall clock is wrong. East's link is as slow each way, so its readings are true.
func TestWrongClockSetsNoTimeOverASlowLink(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.west.setClock(350*ms, 0)
		s.runFor(2 * time.Second)
		s.east.kill()
		defer s.hinderBoth(hindrance{from: only(s.east), to: s.others(only(s.east)), delay: 400 * ms})()
		s.east.start()
		s.expectRightTime(8 * time.Second)
		s.west.setClock(0, 0)
	})
}
