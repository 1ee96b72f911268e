package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

func staleRead(bound, timeout time.Duration) request {
	return request{steps: []step{{kind: get, row: 1}}, interactive: true, timeout: timeout, Options: txn.Options{ReadOnly: true, MaxStaleness: bound}}
}

// All that comes to west is late, so the others' clocks seem to be behind, and it follows them there. Its
// snapshot then looks younger than it is, although every wall clock is right.
func TestLinkThatIsSlowOneWayDoesNotHideASnapshotsAge(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		defer s.hinder(hindrance{from: s.others(only(s.west)), to: only(s.west), delay: 1400 * ms})()
		for range 100 {
			s.commit(s.east, credit(1))
			s.submit(s.west, staleRead(time.Second, 10*ms))
		}
		s.gets(s.submit(s.west, staleRead(2*time.Second, 10*ms)), "")
	})
}

// However west's time has come to be behind, it says that the snapshot is new. West goes by when its last question was answered.
func TestClockThatIsBehindDoesNotHideASnapshotsAge(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		defer s.isolate(s.west)()
		s.commit(s.east, credit(1))
		s.runFor(2 * time.Second)
		s.west.process.board.Clock.Set(s.west.process.frontier)
		s.gets(s.submit(s.west, staleRead(time.Second, 0)), pgerr.CannotServe)
		s.gets(s.submit(s.west, staleRead(time.Minute, 0)), "")
	})
}

// West's monotonic clock all but stands still, as in a machine that is suspended. Its wall clock goes on.
func TestMonotonicClockThatStopsDoesNotHideASnapshotsAge(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		west := s.west.process
		setRate := func(rate float64) {
			before := west.Mono()
			west.rate = rate
			west.origin += before - west.Mono()
		}
		defer s.isolate(s.west)()
		setRate(-0.99)
		s.commit(s.east, credit(1))
		s.runFor(2 * time.Second)
		setRate(0)
		s.gets(s.submit(s.west, staleRead(time.Second, 0)), pgerr.CannotServe)
		s.gets(s.submit(s.west, staleRead(time.Minute, 0)), "")
	})
}

// No read is fresh and nothing commits, so nothing but the gateway's own questions dates its frontier.
func TestStaleReadsAreLocalWhileAllIsWell(t *testing.T) {
	t.Parallel()
	for _, placement := range []func(*shape){func(*shape) {}, spread} {
		script(t, func(s *stage) {
			for range 50 {
				for _, m := range s.machines {
					s.gets(s.submit(m, staleRead(270*ms, 10*ms)), "")
				}
				s.runFor(7 * ms)
			}
		}, placement)
	}
}

// West's snapshot soon lacks a commit for longer than the reader allows, and every step of the way is tried.
func TestStaleReadIsNoOlderThanItsBound(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		defer s.hinder(hindrance{from: s.others(only(s.west)), to: only(s.west), delay: 1400 * ms})()
		for range 200 {
			s.commit(s.east, credit(1))
			if age := s.age(s.west.process.frontier); age > ms {
				s.submit(s.west, staleRead(age-ms, 10*ms))
			}
		}
	}, func(s *shape) { s.trips = [...]time.Duration{10 * ms, 10 * ms, 10 * ms} })
}

// The others commit without west, and nothing but the reader's own bound ends its reads there. A lease on rights would.
func TestCopyAgesInACutAndNotWhileNobodyCommits(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		heal := s.isolate(s.west)
		s.runFor(5 * time.Second)
		s.expect(s.west.process.cores.Gateway.Age() >= 5*time.Second && s.east.process.cores.Gateway.Age() < time.Second, "only the copy that is cut off is old")
		heal()
		s.within(10*time.Second, "all serve", s.allServe)
		s.delaySyncs(20*time.Second, []*machine{s.central, s.west})
		defer s.endFaults()
		s.runFor(8 * time.Second)
		for _, m := range s.machines {
			s.expect(m.process.cores.Gateway.Age() < time.Second, "%s has missed nothing, but its copy counts as %v old", m.id, m.process.cores.Gateway.Age())
		}
	}, coarse)
}

func TestStaleReadsGoOnThroughALongCut(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		defer s.isolate(s.west)()
		s.commit(s.east, credit(1))
		s.runFor(30 * time.Second)
		s.gets(s.submit(s.west, staleRead(time.Minute, 0)), "")
	}, coarse)
}
