package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

// An openLoop sends each request from a new client, whatever became of the last.
type openLoop struct {
	every   time.Duration
	sent    []*operation
	longest time.Duration
	ended   bool
}

func (s *stage) openLoop(m *machine, every time.Duration, draw func(n int) request) *openLoop {
	l := &openLoop{every: every}
	var send func()
	send = func() {
		if l.ended {
			return
		}
		m.process.spawn(func(c *client) {
			began := s.now
			c.transact(draw(len(l.sent)))
			l.sent, l.longest = append(l.sent, c.busy), max(l.longest, s.now-began)
		})
		s.after(l.every, send)
	}
	send()
	return l
}

func (l *openLoop) count(code pgerr.Code) (n int) {
	for _, op := range l.sent {
		if op.code() == code {
			n++
		}
	}
	return n
}

// One card takes about ten interactive transactions a second, and is offered forty.
func TestAQueueForOneRowIsRefusedAndOthersAreNot(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		hot := s.openLoop(s.east, 25*ms, func(int) request {
			return request{Options: txn.Options{Fingerprint: 1}, steps: []step{credit(0)}, interactive: true}
		})
		fares := s.openLoop(s.east, 25*ms, func(n int) request {
			return request{Options: txn.Options{Fingerprint: 2}, steps: []step{credit(uint8(1 + n%31))}}
		})
		s.runFor(15 * time.Second)
		hot.ended, fares.ended = true, true
		queue := &s.central.process.cores.Adjudicator.Counters.Queued
		s.expect(queue.Load() > 0 && queue.Load() < 30, "a short queue stands, but %d wait", queue.Load())
		s.expect(hot.count("") > 100, "the card is kept busy, but %d committed", hot.count(""))
		s.expect(hot.count(pgerr.Overloaded) > 200, "the excess is refused, but only %d were", hot.count(pgerr.Overloaded))
		s.expect(fares.count("") == len(fares.sent), "every fare commits, but %d of %d did", fares.count(""), len(fares.sent))
	})
}

func creditsOf(class uint64) func(int) request {
	return func(n int) request {
		return request{Options: txn.Options{Fingerprint: class}, steps: []step{credit(uint8(n % 32))}}
	}
}

// The adjudicator's core is short of time, and east learns of that only from its status.
func TestASurgeIsRefusedForABusyAdjudicator(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.central.process.loops[actor.Adjudicator].costPerByte = 2 * time.Microsecond
		fares := s.openLoop(s.east, 5*ms, creditsOf(1))
		s.runFor(4 * time.Second)
		surge := s.openLoop(s.east, ms/8, creditsOf(2))
		s.runFor(4 * time.Second)
		surge.ended, fares.ended = true, true
		s.expect(fares.longest < 300*ms, "no fare waits long, but one took %v", fares.longest)
		s.expect(surge.count(pgerr.Overloaded) > 10_000, "the excess is refused, but only %d were", surge.count(pgerr.Overloaded))
		s.expect(surge.count("") > 8000, "the adjudicator is kept busy, but %d committed", surge.count(""))
		s.expect(fares.count("") == len(fares.sent), "every fare commits, but %d of %d did", fares.count(""), len(fares.sent))
	})
}

// This is TestASurgeIsRefusedForABusyAdjudicator with other luck, and with an adjudicator that is slower still.
func TestNoFareWaitsLongAsASurgeBegins(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		draws              int
		costPerByte, every time.Duration
	}{{4, 2 * time.Microsecond, ms / 8}, {1, 8 * time.Microsecond, ms / 4}} {
		script(t, func(s *stage) {
			for range c.draws {
				s.rand.Uint64()
			}
			s.central.process.loops[actor.Adjudicator].costPerByte = c.costPerByte
			fares := s.openLoop(s.east, 5*ms, creditsOf(1))
			s.runFor(4 * time.Second)
			surge := s.openLoop(s.east, c.every, creditsOf(2))
			s.runFor(4 * time.Second)
			surge.ended, fares.ended = true, true
			s.expect(fares.longest < 300*ms, "no fare waits long, but one took %v", fares.longest)
		})
	}
}

// West's requests are long in flight, and at first none has been answered. That is no queue, whoever else is parked.
func TestTrafficThatBeginsBesideAQueueIsNotRefused(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		hot := s.openLoop(s.east, 20*ms, func(int) request { return request{steps: []step{credit(0)}, interactive: true} })
		s.runFor(1500 * ms)
		fares := s.openLoop(s.west, 4*ms, func(n int) request {
			return request{Options: txn.Options{Fingerprint: 1}, steps: []step{credit(uint8(1 + n%31))}}
		})
		s.runFor(2 * time.Second)
		hot.ended, fares.ended = true, true
		s.expect(fares.count("") == len(fares.sent), "every fare commits, but %d of %d did", fares.count(""), len(fares.sent))
	})
}

// The new adjudicator can do a seventh of what it is offered.
func TestASurgeAfterAFailOverIsRefused(t *testing.T) {
	t.Parallel()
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
		s.expect(surge.count(pgerr.Overloaded) > 0, "the excess is refused, but nothing was, and a fare took %v", fares.longest)
		s.expect(fares.count("") == len(fares.sent), "every fare commits, but %d of %d did", fares.count(""), len(fares.sent))
		s.central.start()
	})
}

// The adjudicator is nearly at its capacity, and has no room for all of east's transactions that need the silent node's rows.
func TestSilentNodeDoesNotOverloadTheAdjudicator(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		core, silent := &s.adjudicator().process.loops[actor.Adjudicator], s.site(0)[1]
		core.costPerByte, core.costPerRerun = 3*time.Microsecond, 800*time.Microsecond
		uncached := s.openLoop(s.central, 20*ms, func(int) request { return request{steps: []step{credit(199)}} })
		east := s.openLoop(s.east, ms, func(n int) request {
			return request{steps: []step{{kind: get, row: uint8(n % 100)}, {kind: blind, row: uint8(n % 50)}}}
		})
		west := s.openLoop(s.west, ms, func(n int) request { return request{steps: []step{{kind: blind, row: uint8(50 + n%50)}}} })
		s.runFor(2 * time.Second)
		silent.pause()
		s.runFor(1500 * ms)
		s.expect(max(east.longest, west.longest) < time.Second, "the loss is only a short pause, but one took %v", max(east.longest, west.longest))
		east.longest, west.longest = 0, 0
		s.runFor(2500 * ms)
		uncached.ended, east.ended, west.ended = true, true, true
		for _, site := range []*openLoop{east, west} {
			s.expect(site.count(pgerr.Overloaded) == 0 && site.longest < 200*ms, "after that no site is refused or waits long, but %d were, and one took %v",
				site.count(pgerr.Overloaded), site.longest)
		}
		silent.resume()
	}, threeNodes, func(s *shape) { s.cards = 200 })
}
