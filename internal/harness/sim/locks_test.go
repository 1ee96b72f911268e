package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

// How lock requests take turns, and what that costs others. Each is told with one adjudicator and with three.

func underBothPlacements(t *testing.T, story func(*stage)) {
	t.Run("auto", func(t *testing.T) { script(t, story) })
	t.Run("spread", func(t *testing.T) { script(t, story, spread) })
}

func inTurn(card uint8, pause time.Duration) request {
	return request{steps: takeTurn(card), interactive: true, pause: pause}
}

// loops has each machine run so many clients that send a request again and again, and counts their commits.
func (s *stage) loops(perMachine int, r func(n int) request) (commits *int, stop func()) {
	commits = new(int)
	stopped, running := false, perMachine*len(s.machines)
	for n := range running {
		s.machines[n%len(s.machines)].process.spawn(func(c *client) {
			for !stopped {
				if c.send(r(n)).err == nil {
					*commits++
				}
			}
			running--
		})
	}
	return commits, func() {
		stopped = true
		s.within(time.Minute, "the clients stop", func() bool { return running == 0 })
	}
}

// keepLocked has a client read a card for update, and keep its transaction open until release is called.
func (s *stage) keepLocked(m *machine, card uint8) (release func()) {
	locked, released := false, false
	m.process.spawn(func(c *client) {
		locked = c.tryLock(card, func() {
			for locked = true; !released; {
				c.sleep(10 * ms)
			}
		})
	})
	s.within(2*time.Second, "the card is locked", func() bool { return locked })
	return func() { released = true }
}

// tryLock reads a card with NOWAIT in a transaction that is rolled back, after meanwhile if it got the card.
func (c *client) tryLock(card uint8, meanwhile func()) (locked bool) {
	c.busy = new(operation)
	tx, err := c.session.Begin(context.Background(), txn.Options{})
	if err != nil {
		return false
	}
	defer tx.Rollback()
	err = tx.Locking(func() (err error) {
		locked, err = tx.TryLock(rowKey(cardTable, card), txn.ForUpdate, txn.NoWait)
		return err
	})
	if locked = locked && err == nil; locked {
		meanwhile()
	}
	return locked
}

func (s *stage) isFree(m *machine, card uint8) bool {
	var free *bool
	m.process.spawn(func(c *client) { free = new(c.tryLock(card, func() {})) })
	s.within(15*time.Second, "NOWAIT is answered", func() bool { return free != nil })
	return *free
}

// Each arrives just after the one before it, and from a site that is nearer to the adjudicator.
func TestForUpdateGoesOldestFirst(t *testing.T) {
	t.Parallel()
	underBothPlacements(t, func(s *stage) {
		ops := []*operation{s.submit(s.central, inTurn(1, 200*ms))}
		s.runFor(200 * ms)
		for range 2 {
			for _, m := range []*machine{s.west, s.east, s.central} {
				ops = append(ops, s.submit(m, inTurn(1, 0)))
			}
		}
		for _, op := range ops {
			s.gets(op, "")
		}
		s.expect(slices.IsSortedFunc(ops, func(a, b *operation) int { return int(a.Commit - b.Commit) }), "they commit in the order in which they came")
	})
}

// They take almost all of the second that they are allowed. Under spread, their table is gathered meanwhile.
func TestForUpdateNeverConflictsAmongItsKind(t *testing.T) {
	t.Parallel()
	underBothPlacements(t, func(s *stage) {
		first := len(s.record.operations)
		commits, stop := s.loops(2, func(int) request { return inTurn(1, 490*ms) })
		s.runFor(20 * time.Second)
		stop()
		s.expect(*commits > 12, "they get their turns, but %d committed", *commits)
		for _, op := range s.record.operations[first:] {
			s.gets(op, "")
		}
	})
}

func TestForUpdateBesideAHotRowsWriters(t *testing.T) {
	t.Parallel()
	underBothPlacements(t, func(s *stage) {
		_, stop := s.loops(4, func(int) request { return request{steps: []step{credit(1)}} })
		// Under spread this has the table gathered, and writers may get ahead of a reservation in that hand-off.
		s.submit(s.central, inTurn(1, 0))
		s.runFor(5 * time.Second)
		for i := range 9 {
			s.gets(s.submit(s.machines[i%3], inTurn(1, 20*ms)), "")
		}
		stop()
	})
}

func TestForUpdateGivesUpAfterTenSeconds(t *testing.T) {
	t.Parallel()
	underBothPlacements(t, func(s *stage) {
		var ops []*operation
		for i := range 16 {
			ops = append(ops, s.submit(s.machines[i%3], inTurn(1, 450*ms)))
		}
		last := s.gets(ops[len(ops)-1], pgerr.LockNotAvailable)
		s.expect(last.ended-last.began >= 10*time.Second, "it has waited for 10 s, and not %v", last.ended-last.began)
	})
}

func TestOnlyWritersOfALockedRowWait(t *testing.T) {
	t.Parallel()
	underBothPlacements(t, func(s *stage) {
		s.commit(s.west, credit(1))
		release := s.keepLocked(s.east, 1)
		writer := s.submit(s.west, request{steps: []step{credit(1)}})
		s.commit(s.west, step{kind: get, row: 1}, credit(2))
		s.expect(!writer.over, "a commit that only reads the card goes first")
		s.gets(writer, pgerr.LockNotAvailable)
		s.expect(!s.isFree(s.central, 1), "the card is still locked")

		writer = s.submit(s.west, request{steps: []step{credit(1)}})
		s.runFor(8500 * ms)
		release()
		s.within(300*ms, "a writer goes on as soon as the lock has ended", func() bool { return writer.over && writer.err == nil })
	})
}

func TestLocksOutliveTheirAdjudicatorButNotTheirGateway(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1))
		holder := s.site(0)[1]
		s.keepLocked(holder, 1)
		home := s.machine(s.record.epoch().Logs[0].Adjudicator().Node)
		home.kill()
		s.nextEpoch(10 * time.Second)
		s.expect(!s.isFree(s.west, 1), "the card is still locked")
		home.start()
		s.runFor(10 * time.Second)

		holder.kill()
		s.runFor(5 * time.Second)
		s.expect(s.isFree(s.west, 1), "the card is free")
		holder.start()
	}, twoNodes)
}

func TestDeadlockEndsAtOnce(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		both := func(a, b uint8) request {
			return request{steps: []step{{kind: lock, row: a}, {kind: lock, row: b}, credit(a), credit(b)}, interactive: true, pause: 50 * ms}
		}
		began, first, second := s.now, s.submit(s.east, both(1, 2)), s.submit(s.west, both(2, 1))
		s.gets(second, pgerr.SerializationFailure)
		s.gets(first, "")
		s.expect(s.now-began < 800*ms, "no lease has to run out, but they took %v", s.now-began)
	})
}

// A replay could make up for a conflict, but not for having shown a client a row that another has.
func TestDeadlocksLoserIsShownNoRow(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1), credit(2))
		winner := s.submit(s.east, request{steps: []step{{kind: lock, row: 1}, {kind: lock, row: 2}}, interactive: true, pause: 50 * ms})
		loser := s.submit(s.west, request{
			Options: txn.Options{Replays: true}, steps: []step{{kind: lock, row: 2}, {kind: lock, row: 1}},
			interactive: true, pause: 50 * ms, linger: 4 * time.Second,
		})
		s.gets(winner, "")
		s.gets(loser, pgerr.SerializationFailure)
		s.expect(loser.partial && loser.ended-loser.began < time.Second, "it is told at its FOR UPDATE")
	})
}

// Reports scan all cards, think for most of a second, and try again until they win. Each must, and soon again.
func TestReportsHaveASmallShareOfABusyTable(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		commits, stop := s.loops(2, func(n int) request { return request{steps: []step{credit(uint8(n))}} })
		s.runFor(10 * time.Second)
		alone, reports, done := *commits, 0, false
		for n := range uint8(4) {
			s.machines[n%3].process.spawn(func(c *client) {
				r := request{steps: []step{{kind: survey}, {kind: claim, row: n}}, interactive: true, pause: 250 * ms}
				for r.tries = 1; !done; r.tries++ {
					if c.send(r).err == nil {
						reports, r.tries = reports+1, 0
						c.send(request{steps: []step{{kind: free, row: n}, credit(n)}})
					} else if r.tries == 5 {
						c.fail("script", "a fifth try was lost")
					}
				}
			})
		}
		s.runFor(60 * time.Second)
		beside := (*commits - alone) / 6
		done = true
		stop()
		s.runFor(15 * time.Second)
		s.expect(4*beside > 3*alone && reports >= 12, "writers keep their rate, but had %d of %d beside %d reports", beside, alone, reports)
	})
}

// A client locks a hot card with NOWAIT, keeps it for a second, and does so again at once.
func TestWritersWaitForOneLockOfAHotRow(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1))
		first := len(s.record.operations)
		_, stop := s.loops(8, func(int) request { return request{steps: []step{credit(1)}} })
		locks, done := 0, false
		s.central.process.spawn(func(c *client) {
			for !done {
				c.tryLock(1, func() { locks++; c.sleep(time.Second) })
			}
		})
		s.runFor(40 * time.Second)
		done = true
		stop()
		s.runFor(2 * time.Second)
		s.expect(locks >= 30, "the client gets the card, but did so %d times", locks)
		for _, op := range s.record.operations[first:] {
			s.expect(op.err == nil && op.ended-op.began < 1300*ms, "%v waits for one lock at most, and not for %v", op, op.ended-op.began)
		}
	})
}

// Two cards are each reserved without a break, and never change hands at the same moment.
func TestCommitOfManyRowsIsNotStarvedByReservations(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		_, stop := s.loops(4, func(n int) request { return inTurn(uint8(n%2), time.Duration(30+n)*ms) })
		s.runFor(2 * time.Second)
		for range 10 {
			began := s.now
			s.commit(s.west, credit(0), credit(1))
			s.expect(s.now-began < 600*ms, "it waits for one turn on each card, and not %v", s.now-began)
		}
		stop()
	})
}

// Sixty-four clients that each need most of a second make a line of nearly a minute.
func TestFifthTryWinsInALineOfAMinute(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		const clients = 64
		done, began := 0, s.now
		for i := range clients {
			s.machines[i%3].process.spawn(func(c *client) {
				r := request{steps: []step{credit(1)}, interactive: true, pause: 400 * ms}
				for r.tries = 1; c.send(r).err != nil; r.tries++ {
					if r.tries == 5 {
						c.fail("script", "a fifth try was lost")
					}
				}
				done++
			})
		}
		s.within(2*time.Minute, "all have won", func() bool { return done == clients })
		s.expect(s.now-began > 55*time.Second, "the line was nearly a minute long, and not %v", s.now-began)
	})
}

// Two cards are each locked with NOWAIT without a break, and never change hands at the same moment.
func TestCommitOfManyRowsIsNotStarvedByNoWait(t *testing.T) {
	t.Parallel()
	underBothPlacements(t, func(s *stage) {
		s.commit(s.west, credit(0), credit(1))
		done := false
		for card := range uint8(2) {
			s.adjudicator().process.spawn(func(c *client) {
				for !done {
					if !c.tryLock(card, func() { c.sleep(900 * ms) }) {
						c.sleep(10 * ms)
					}
				}
			})
			s.runFor(450 * ms)
		}
		for range 5 {
			op := s.submit(s.west, request{steps: []step{credit(0), credit(1)}})
			s.within(2500*ms, "it waits for one turn on each card", func() bool { return op.over && op.err == nil })
		}
		done = true
		s.runFor(2 * time.Second)
	})
}
