package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/actor"
	"tidewater/internal/knownbug"
	"tidewater/internal/pgerr"
	"tidewater/internal/txn"
)

// The scripts of this file show bugs that are still open. Each has its page in journal/bugs.

func creditsOf(class uint64) func(int) request {
	return func(n int) request {
		return request{Options: txn.Options{Fingerprint: class}, steps: []step{credit(uint8(n % 32))}}
	}
}

// This is TestASurgeIsRefusedForABusyAdjudicator with other luck.
func TestNoFareWaitsLongAsASurgeBegins(t *testing.T) {
	var evidence error
	script(t, func(s *stage) {
		for range 4 {
			s.rand.Uint64()
		}
		s.central.process.loops[actor.Adjudicator].costPerByte = 2 * time.Microsecond
		fares := s.openLoop(s.east, 5*ms, creditsOf(1))
		s.runFor(4 * time.Second)
		surge := s.openLoop(s.east, ms/8, creditsOf(2))
		s.runFor(4 * time.Second)
		surge.ended, fares.ended = true, true
		if fares.longest >= 300*ms {
			evidence = fmt.Errorf("a fare took %v", fares.longest)
		}
	})
	knownbug.Sometimes(t, "overload-reaches-bystanders", evidence)
}

// The line is short enough when they join it. Then a slow client's retry has the card for 3 s.
func TestLineThatSlowsDownRefusesNobodyLate(t *testing.T) {
	var evidence error
	script(t, func(s *stage) {
		slow := request{steps: []step{credit(1)}, interactive: true, linger: 3 * time.Second}
		s.central.process.spawn(func(c *client) { c.transact(slow) })
		s.runFor(2 * time.Second)
		var ops []*operation
		for range 150 {
			ops = append(ops, s.submit(s.west, request{steps: []step{{kind: get, row: 1}, credit(1)}, local: true}))
		}
		for _, op := range ops {
			s.within(time.Minute, "it is answered", func() bool { return op.over })
			if op.code() == pgerr.Overloaded && op.ended-op.began > 2*time.Second {
				evidence = fmt.Errorf("53000 came after %v", op.ended-op.began)
			}
		}
	})
	knownbug.Always(t, "line-slows-and-refuses-late", evidence)
}
