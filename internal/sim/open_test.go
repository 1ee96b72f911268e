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

// East's transactions read rows that its gateway has not seen, some of which the silent node stores. What the
// adjudicator runs in their place comes on top of all else that its one thread does.
func TestSilentNodeAddsNoWorkAtTheAdjudicator(t *testing.T) {
	var evidence error
	script(t, func(s *stage) {
		silent, reruns := s.site(0)[1], &s.adjudicator().process.cores.Adjudicator.Counters.Reruns
		fares := s.openLoop(s.east, 10*ms, func(n int) request {
			return request{steps: []step{{kind: get, row: uint8(n % s.cards)}, {kind: blind, row: uint8(n % s.cards)}}}
		})
		s.runFor(500 * ms)
		silent.pause()
		s.runFor(1500 * ms)
		fares.ended = true
		if run := int(reruns.Load()); run > len(fares.sent)/10 {
			evidence = fmt.Errorf("the adjudicator has run %d of east's %d transactions itself", run, len(fares.sent))
		}
		silent.resume()
	}, threeNodes, func(s *shape) { s.cards = 200 })
	knownbug.Sometimes(t, "silent-node-overloads-the-adjudicator", evidence)
}

// The new adjudicator can do a seventh of what it is offered.
func TestASurgeAfterAFailOverIsRefused(t *testing.T) {
	var evidence error
	script(t, func(s *stage) {
		fares := s.openLoop(s.east, 5*ms, creditsOf(1))
		s.runFor(2 * time.Second)
		s.central.kill()
		s.nextEpoch(5 * time.Second)
		s.runFor(time.Second)
		s.adjudicator().process.loops[actor.Adjudicator].costPerByte = 8 * time.Microsecond
		surge := s.openLoop(s.east, ms/2, creditsOf(2))
		s.runFor(4 * time.Second)
		surge.ended, fares.ended = true, true
		if surge.count(pgerr.Overloaded) == 0 && fares.longest > 300*ms {
			evidence = fmt.Errorf("nothing was refused, and a fare took %v", fares.longest)
		}
		s.central.start()
	})
	knownbug.Sometimes(t, "overload-reaches-bystanders", evidence)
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
