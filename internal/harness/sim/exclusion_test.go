package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/control"
	"tidewater/internal/txn"
)

// A lock excludes: each sentence of that rule in docs/guarantees.md.

const lockSeat = "SELECT n FROM seats WHERE id = %d FOR %s"

// withSeats tells a story of SQL under both placements. It has a table of three seats, and a connection at each site.
func withSeats(t *testing.T, story func(s *stage, east, central, west *terminal)) {
	t.Parallel()
	tell := func(s *stage) {
		east, central, west := s.connect(s.east), s.connect(s.central), s.connect(s.west)
		east.run("CREATE TABLE seats (id int PRIMARY KEY, n int)")
		east.run("INSERT INTO seats VALUES (1, 0), (2, 0), (3, 0)")
		story(s, east, central, west)
	}
	t.Run("auto", func(t *testing.T) { script(t, tell, withSQL) })
	t.Run("spread", func(t *testing.T) { script(t, tell, withSQL, spread) })
}

// canLock reports whether NOWAIT gets a seat.
func (t *terminal) canLock(id int, strength string) bool {
	t.runFor(300 * ms) // An unlock gets no answer, and may have farther to go.
	err := t.aside(fmt.Sprintf(lockSeat+" NOWAIT", id, strength)).err
	t.expect(err == nil || err.Code == pgerr.LockNotAvailable, "NOWAIT is answered, but got %v", err)
	return err == nil
}

func TestLockOutlastsItsWaitersAndKeepsTheirOrder(t *testing.T) {
	withSeats(t, func(s *stage, east, central, west *terminal) {
		east.run("BEGIN; "+lockSeat, 1, "UPDATE")
		s.runFor(20 * time.Second)
		central.send(fmt.Sprintf("BEGIN; "+lockSeat, 1, "UPDATE"))
		s.runFor(time.Second)
		west.send("UPDATE seats SET n = n * 10 WHERE id = 1")
		reader := s.connect(s.west).send(fmt.Sprintf(lockSeat, 1, "SHARE"))
		s.runFor(3 * time.Second)
		s.expect(central.waiting() && west.waiting() && reader.waiting(), "all wait, in one message or not")
		east.run("UPDATE seats SET n = 4 WHERE id = 1; COMMIT")
		s.expect(central.gets("").value() == "40", "the write goes before the lock that was not yet granted")
		s.expect(reader.gets("").value() == "40", "and the reader sees both")
		central.run("COMMIT")
		west.gets("")
	})
}

func TestReturnToASavepointUnlocks(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.run("BEGIN; "+lockSeat, 1, "SHARE")
		east.run("SAVEPOINT a")
		east.run("SELECT n FROM seats WHERE id <= 2 FOR UPDATE")
		east.run("SAVEPOINT b")
		east.run(lockSeat, 3, "UPDATE")
		east.run("ROLLBACK TO b")
		s.expect(west.canLock(3, "UPDATE") && !west.canLock(2, "SHARE") && !west.canLock(1, "SHARE"), "only the last seat is free")
		east.run("ROLLBACK TO a")
		s.expect(west.canLock(1, "SHARE") && !west.canLock(1, "UPDATE"), "the first is locked as it was")
		west.run("UPDATE seats SET n = n WHERE id = 2")

		east.run(`DO $$ BEGIN PERFORM FROM seats WHERE id = 3 FOR UPDATE; RAISE 'no'; EXCEPTION WHEN others THEN END $$`)
		s.expect(west.canLock(3, "UPDATE"), "a handler unlocks too")
		east.run("SAVEPOINT c")
		east.run(lockSeat, 3, "UPDATE")
		east.send("SELECT 1 / (n - n) FROM seats WHERE id = 1").gets("22012")
		s.expect(west.canLock(3, "UPDATE") && !west.canLock(1, "UPDATE"), "and so does an error, as far as the last savepoint")
		east.run("ROLLBACK")
	})
}

func TestStrengthsExcludeAsInPostgreSQL(t *testing.T) {
	strengths := []string{"KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"}
	withSeats(t, func(s *stage, east, _, west *terminal) {
		for i, held := range strengths {
			east.run("BEGIN; "+lockSeat, 1, held)
			for j, wanted := range strengths {
				s.expect(west.canLock(1, wanted) == (i+j < 3), "FOR %s beside FOR %s is granted: %v", wanted, held, i+j < 3)
			}
			east.run("COMMIT")
		}
		east.run("BEGIN; SELECT 1 FROM seats WHERE id = 1 FOR KEY SHARE")
		west.run("UPDATE seats SET n = 1 WHERE id = 1")
		west.send("DELETE FROM seats WHERE id = 1")
		s.runFor(2 * time.Second)
		s.expect(west.waiting(), "a deletion waits")
		east.run("COMMIT")
		west.gets("")
	})
}

func TestWaitOfACommitEndsByItsTimeouts(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.run("BEGIN; "+lockSeat, 1, "SHARE")
		const write = "UPDATE seats SET n = n + 1 WHERE id = 1"
		for _, c := range []struct {
			set, text string
			code      pgerr.Code
			after     time.Duration
		}{
			{"SET lock_timeout = '1s'", write, pgerr.LockNotAvailable, time.Second},
			{"SET lock_timeout = '2s'", fmt.Sprintf(lockSeat, 1, "UPDATE"), pgerr.LockNotAvailable, 2 * time.Second},
			{"SET lock_timeout = '25s'", write, pgerr.LockNotAvailable, 25 * time.Second},
			{"SET statement_timeout = '1s'", write, pgerr.QueryCanceled, time.Second},
		} {
			west.aside(c.set)
			began := s.now
			err := west.aside(c.text).err
			took := s.now - began
			s.expect(err != nil && err.Code == c.code && took >= c.after && took < c.after+600*ms, "after %s it gets %s, and not %v after %v", c.set, c.code, err, took)
		}
		west.aside("SET statement_timeout = 0")
		west.aside("BEGIN")
		west.aside(write)
		west.aside("SET LOCAL lock_timeout = '1s'")
		err := west.aside("COMMIT").err
		s.expect(err != nil && err.Code == pgerr.LockNotAvailable, "a COMMIT waits likewise, but got %v", err)
		west.aside("SET lock_timeout = '1s'")
		err = west.aside(`DO $$ BEGIN PERFORM FROM seats WHERE id = 1 FOR UPDATE; EXCEPTION WHEN lock_not_available THEN END $$`).err
		s.expect(err == nil, "a handler catches the timeout, but %v", err)
		east.run("COMMIT")
		s.expect(west.run("SELECT n FROM seats WHERE id = 1") == "0", "none of them has committed")
	})
}

// Two thousand writers and lockers wait for one card, with the same statements as those of another.
func TestOtherRowsDoNotNoticeWaiters(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.commit(s.west, credit(1))
		release := s.keepLocked(s.east, 1)
		write, locks := request{steps: []step{credit(1)}}, inTurn(1, 0)
		locks.Fingerprint = 1
		committed := 0
		for i := range 1000 {
			s.machines[i%3].process.spawn(func(c *client) {
				if c.send(write).err == nil {
					committed++
				}
			})
			s.machines[i%3].process.spawn(func(c *client) { c.send(locks) })
		}
		s.runFor(2 * time.Second)
		write.steps, locks.steps = []step{credit(2)}, takeTurn(3)
		for i := range 9 {
			for _, op := range []*operation{s.submit(s.machines[i%3], write), s.submit(s.machines[i%3], locks)} {
				s.expect(s.gets(op, "").ended-op.began < 300*ms, "%v is prompt", op)
			}
		}
		release()
		s.within(time.Second, "all the writers commit", func() bool { return committed == 1000 })
		s.runFor(10 * time.Second)
	})
}

// A retry wants a card that is locked for long, and a free one.
func TestRetryBehindALockHoldsUpNoOtherRow(t *testing.T) {
	t.Parallel()
	underBothPlacements(t, func(s *stage) {
		both, goOn := request{steps: []step{credit(1), credit(2)}, interactive: true, pause: 200 * ms}, false
		var retry *operation
		s.west.process.spawn(func(c *client) {
			for c.send(both); !goOn; {
				c.sleep(ms)
			}
			retry = c.send(both)
		})
		s.runFor(300 * ms)
		s.commit(s.central, credit(1))
		s.runFor(time.Second)
		release := s.keepLocked(s.east, 1)
		goOn = true
		s.runFor(2 * time.Second)
		op := s.gets(s.submit(s.central, inTurn(2, 0)), "")
		s.expect(op.ended-op.began < 500*ms && retry == nil, "the free card is had at once, and not after %v", op.ended-op.began)
		release()
		s.within(2*time.Second, "the retry wins", func() bool { return retry != nil && retry.err == nil })
	})
}

// The cycle goes through a line that is longer than any search.
func TestDeadlockBehindALongLineEndsAtOnce(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		both := func(a, b uint8) request {
			return request{steps: []step{{kind: lock, row: a}, {kind: lock, row: b}}, interactive: true, pause: time.Second}
		}
		line := func(card uint8) {
			for range 300 {
				s.central.process.spawn(func(c *client) { c.send(inTurn(card, 0)) })
			}
		}
		first, second := s.submit(s.east, both(1, 2)), s.submit(s.west, both(2, 1))
		s.runFor(300 * ms)
		line(1)
		line(2)
		s.within(1500*ms, "one of them is told", func() bool {
			return first.code() == pgerr.SerializationFailure || second.code() == pgerr.SerializationFailure
		})
		s.runFor(12 * time.Second)
	})
}

// The holder's next statement comes while it is still away, or long after it is back. The second holder writes nothing.
func TestLocksOfASilentNodeAreReleasedAndItsHolderIsTold(t *testing.T) {
	t.Parallel()
	for name, silence := range map[string]func(*stage) func(){
		"cut off": func(s *stage) func() { return s.isolate(s.west) },
		"unheard": func(s *stage) func() {
			return s.hinder(hindrance{from: only(s.west), to: s.others(only(s.west)), loss: 1})
		},
		"deaf": func(s *stage) func() {
			return s.hinder(hindrance{from: s.others(only(s.west)), to: only(s.west), loss: 1})
		},
	} {
		for _, pause := range []time.Duration{1500 * ms, 8 * time.Second} {
			t.Run(fmt.Sprint(name, pause), func(t *testing.T) {
				script(t, func(s *stage) {
					holder := s.submit(s.west, inTurn(1, pause))
					s.runFor(300 * ms)
					next := s.submit(s.central, request{steps: []step{{kind: lock, row: 1}}, interactive: true})
					s.runFor(100 * ms)
					heal, began := silence(s), s.now
					s.within(2*time.Second, "the next client gets the card", func() bool { return len(s.holds[1]) == 2 })
					s.expect(s.now-began < time.Second+150*ms, "that takes a second and a round trip, and not %v", s.now-began)
					s.gets(next, "")
					s.runFor(2 * time.Second)
					heal()
					s.expect(s.gets(holder, pgerr.SerializationFailure).partial, "the holder is told at its next statement")
					s.runFor(10 * time.Second)
				})
			})
		}
	}
}

// The holder is cut off at every point of a hand-off, so that it reasserts its lock late, or never hears that it was revoked.
func TestHandOffMakesNoSecondHolder(t *testing.T) {
	t.Parallel()
	for before := time.Duration(0); before < 1500*ms; before += 300 * ms {
		for _, away := range []time.Duration{300 * ms, 900 * ms, 1600 * ms} {
			script(t, func(s *stage) {
				home := s.adjudicator()
				holder := s.submit(s.west, inTurn(1, 5*time.Second))
				s.runFor(300 * ms)
				next := s.submit(s.east, request{steps: []step{{kind: lock, row: 1}, {kind: get, row: 2}}, interactive: true, pause: 20 * ms})
				s.after(away, s.isolate(s.west))
				s.runFor(before)
				home.process.loops[actor.Control].Post(actor.Control, &control.MembershipChange{Kind: control.Drain, Member: cluster.Member{ID: home.id, Site: siteNames[home.site]}})
				s.within(20*time.Second, "both end", func() bool { return holder.over && next.over })
				s.expect(holder.err != nil || next.err != nil || next.ended > holder.ended-time.Second, "the holder goes on only if it has had the card alone")
			}, func(s *shape) { s.nodes = [...]int{1, 3, 1} })
		}
	}
}

// Neither a planned hand-off nor the loss of the adjudicator costs a holder its lock, if nobody has written its row.
func TestHolderGoesOnThroughAHandOff(t *testing.T) {
	t.Parallel()
	for _, killed := range []bool{false, true} {
		script(t, func(s *stage) {
			home := s.adjudicator()
			holder := s.submit(s.west, inTurn(1, 3*time.Second))
			s.runFor(300 * ms)
			next := s.submit(s.east, inTurn(1, 0))
			s.runFor(2500 * ms)
			if killed {
				home.kill()
				defer home.start()
			} else {
				home.process.loops[actor.Control].Post(actor.Control, &control.MembershipChange{Kind: control.Drain, Member: cluster.Member{ID: home.id, Site: siteNames[home.site]}})
			}
			s.nextEpoch(5 * time.Second)
			s.expect(s.gets(holder, "").Commit < s.gets(next, "").Commit, "the holder commits first")
		}, func(s *shape) { s.nodes = [...]int{1, 3, 1} })
	}
}

// A worker reads a seat, and then locks it, while another takes it. It does so with one seat after another, on one connection.
func TestHolderIsShownNoOutdatedRow(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		for id := 1; id <= 3; id++ {
			east.run("BEGIN; SELECT n FROM seats WHERE id = %d", id)
			west.run("UPDATE seats SET n = 1 WHERE id = %d", id)
			east.send(fmt.Sprintf(lockSeat, id, "UPDATE")).gets(pgerr.SerializationFailure)
			east.run("ROLLBACK")
		}
	})
}

// Each of six busy cards is read, and then locked.
func TestTransactionOfManyLockingStatementsWinsInFiveTries(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		var steps []step
		for card := range uint8(6) {
			steps = append(steps, step{kind: get, row: card}, step{kind: lock, row: card})
		}
		_, stop := s.loops(2, func(n int) request { return request{steps: []step{credit(uint8(n))}} })
		s.gets(s.tryUntilSettled(request{steps: steps, interactive: true}), "")
		stop()
	})
}

// The lock is undone, so that a writer gets by. It changes a column that the holder has not looked at.
func TestAllOfALockedRowIsChecked(t *testing.T) {
	story := func(failOver bool) func(s *stage, east, _, west *terminal) {
		return func(s *stage, east, _, west *terminal) {
			east.run("BEGIN; SAVEPOINT a; SELECT 1 FROM seats WHERE id = 1 FOR UPDATE")
			east.run("ROLLBACK TO a")
			west.run("UPDATE seats SET n = 1 WHERE id = 1")
			if failOver {
				s.central.kill()
				defer s.central.start()
			}
			east.send("UPDATE seats SET n = 1 WHERE id = 2; COMMIT").gets(pgerr.SerializationFailure)
		}
	}
	t.Run("by the adjudicators", func(t *testing.T) { withSeats(t, story(false)) })
	t.Run("against the stores", func(t *testing.T) { withSeats(t, story(true)) })
}

func TestUndoneLockAbortsNoReader(t *testing.T) {
	withSeats(t, func(_ *stage, east, _, west *terminal) {
		east.run("BEGIN; SAVEPOINT a; "+lockSeat, 1, "UPDATE")
		east.run("ROLLBACK TO a")
		west.run("UPDATE seats SET n = 1 WHERE id = 1")
		east.run("COMMIT")
	})
}

func TestSlowSiteGetsItsTurnAmongLockers(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.hinderBoth(hindrance{from: s.site(2), to: s.others(s.site(2)), delay: 400 * ms})
		s.runFor(5 * time.Second)
		first := len(s.record.operations)
		_, stop := s.loops(1, func(int) request { return inTurn(1, 0) })
		s.runFor(30 * time.Second)
		stop()
		for _, op := range s.record.operations[first:] {
			s.gets(op, "")
		}
	})
}

// Each waits for longer than an adjudicator remembers. The holder changes the card, unless the writer could not be run again.
func TestEveryKindOfWriterOutwaitsALongLock(t *testing.T) {
	t.Parallel()
	write := []step{{kind: get, row: 1}, credit(1)}
	for name, r := range map[string]request{
		"run again":   {steps: write},
		"commuted":    {steps: []step{{tally, 1, 1}}},
		"local":       {steps: write, local: true},
		"only locks":  {steps: []step{{kind: lock, row: 1}, credit(2)}, local: true},
		"replayed":    {steps: []step{{tally, 1, 1}}, interactive: true, Options: txn.Options{Replays: true}},
		"interactive": {steps: write, interactive: true},
	} {
		t.Run(name, func(t *testing.T) {
			underBothPlacements(t, func(s *stage) {
				s.commit(s.west, credit(1))
				holds := request{steps: takeTurn(1), interactive: true, linger: 8500 * ms}
				if r.interactive && !r.Replays {
					holds.steps = holds.steps[:1]
				}
				holder := s.submit(s.east, holds)
				s.runFor(200 * ms)
				writer := s.submit(s.west, r)
				s.runFor(8 * time.Second)
				s.expect(!writer.over, "it waits, but %v", writer)
				s.gets(holder, "")
				s.gets(writer, "")
			})
		})
	}
}

// A write of two seats waits for the holder of one. The other is wanted by a third client, and then by that holder.
func TestNoCycleClosesThroughAWaitingWrite(t *testing.T) {
	for first := 1; first <= 3; first++ {
		for second := 1; second <= 3; second++ {
			if first == second {
				continue
			}
			t.Run(fmt.Sprint(first, second), func(t *testing.T) {
				withSeats(t, func(s *stage, east, central, west *terminal) {
					east.run("BEGIN; "+lockSeat, first, "UPDATE")
					west.send(fmt.Sprintf("UPDATE seats SET n = n + 1 WHERE id IN (%d, %d)", first, second))
					s.runFor(500 * ms)
					central.send(fmt.Sprintf("BEGIN; "+lockSeat, second, "UPDATE"))
					s.runFor(500 * ms)
					east.send(fmt.Sprintf(lockSeat, second, "UPDATE"))
					s.within(time.Second, "the holder passes those who wait for it", func() bool { return !east.waiting() })
					east.gets("")
					east.run("COMMIT")
					s.expect(central.gets("").value() == "1", "the write goes before the lock that was not yet granted")
					central.run("COMMIT")
					west.gets("")
				})
			})
		}
	}
}

// A replay could make up for the busy counter, but not for a seat that the worker has been shown as free.
func TestReplayShowsNoOutdatedRow(t *testing.T) {
	withSeats(t, func(_ *stage, east, _, west *terminal) {
		east.aside("SET tidewater.replay = on")
		east.aside("BEGIN; UPDATE seats SET n = n + 1 WHERE id = 3")
		west.run("UPDATE seats SET n = n + 1 WHERE id IN (1, 3)")
		east.expect(east.aside("SELECT id FROM seats WHERE id = 1 FOR UPDATE").err == nil, "a lock that shows nothing outdated is granted")
		east.aside("ROLLBACK") // The record has no place for what is sent aside. replay.script commits this.

		east.aside("BEGIN; UPDATE seats SET n = n + 1 WHERE id = 3")
		west.run("UPDATE seats SET n = n + 1 WHERE id IN (1, 3)")
		shown := east.aside(fmt.Sprintf(lockSeat, 1, "UPDATE"))
		east.expect(shown.err != nil && shown.err.Code == pgerr.SerializationFailure, "it is told at its FOR UPDATE, but got %v", shown.err)
		east.aside("ROLLBACK")
	})
}

// The first seat is locked only to guard the second. The next holder has read the third before, with its snapshot.
func TestHolderSeesWhatTheLastHolderDid(t *testing.T) {
	withSeats(t, func(s *stage, east, central, west *terminal) {
		for n, waits := range []bool{true, false} {
			west.run("BEGIN; SELECT n FROM seats WHERE id = 3")
			east.run("BEGIN; "+lockSeat, 1, "UPDATE")
			if waits {
				west.send(fmt.Sprintf(lockSeat, 1, "UPDATE"))
				s.runFor(500 * ms)
			}
			if east.run("UPDATE seats SET n = n + 1 WHERE id = 2; COMMIT"); !waits {
				west.send(fmt.Sprintf(lockSeat, 1, "UPDATE"))
			}
			west.gets("")
			s.expect(west.run("SELECT n FROM seats WHERE id = 2") == fmt.Sprint(n+1), "it sees the guarded seat as it is")
			west.run("COMMIT")
		}

		west.run("BEGIN; SELECT n FROM seats WHERE id = 3")
		central.run(lockSeat+"; UPDATE seats SET n = n + 1 WHERE id IN (2, 3)", 1, "UPDATE")
		west.send(fmt.Sprintf(lockSeat, 1, "UPDATE")).gets(pgerr.SerializationFailure)
		west.run("ROLLBACK")
	})
}

// Each worker makes sure that the row is there, and then locks it.
func TestRowThatTwoInsertHasOneHolder(t *testing.T) {
	withSeats(t, func(s *stage, east, central, west *terminal) {
		for _, worker := range []*terminal{east, central, west} {
			worker.run("BEGIN; INSERT INTO seats VALUES (4, 0) ON CONFLICT DO NOTHING")
		}
		east.run(lockSeat, 4, "UPDATE")
		central.send(fmt.Sprintf(lockSeat+" NOWAIT", 4, "UPDATE")).gets(pgerr.LockNotAvailable)
		west.send(fmt.Sprintf(lockSeat, 4, "UPDATE"))
		s.runFor(2 * time.Second)
		s.expect(west.waiting(), "the second waits")
		east.run("UPDATE seats SET n = 1 WHERE id = 4; COMMIT")
		west.gets(pgerr.SerializationFailure)
		west.run("ROLLBACK")
		central.run("ROLLBACK")
	})
}

// A client at each site locks a busy card, and takes 2 s over it, again and again.
func TestSlowLockersWinAndWritersWaitForOneOfThem(t *testing.T) {
	t.Parallel()
	underBothPlacements(t, func(s *stage) {
		first := len(s.record.operations)
		_, stopWriters := s.loops(1, func(int) request { return request{steps: []step{credit(1)}} })
		s.runFor(5 * time.Second)
		turns, stopLockers := s.loops(1, func(int) request { return request{steps: takeTurn(1), interactive: true, linger: 2 * time.Second} })
		s.runFor(25 * time.Second)
		s.expect(*turns >= 10, "the card is hardly ever idle, but was locked %d times", *turns)
		stopLockers()
		stopWriters()
		for _, op := range s.record.operations[first:] {
			s.gets(op, "")
			s.expect(op.interactive || op.ended-op.began < 2700*ms, "%v waits for one lock at most, and not for %v", op, op.ended-op.began)
		}
	})
}
