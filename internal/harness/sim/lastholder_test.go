package sim

import (
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/base/pgerr"
)

// The first seat guards the second. Something that is no read keeps the next holder's snapshot from moving.
func TestHolderWhoseSnapshotIsPinnedMissesNoEarlierHolder(t *testing.T) {
	withSeats(t, func(s *stage, _, central, west *terminal) {
		west.run("CREATE TABLE spare (n int)")
		for _, pin := range [][]string{
			{"BEGIN", "DECLARE c CURSOR FOR SELECT n FROM spare"},
			{"BEGIN", "SELECT pg_current_wal_lsn()"},
			{"BEGIN", "SELECT count(*) FROM tidewater.changes(0, 1)"},
			{"BEGIN", "CREATE INDEX ON spare (n)"},
			{"SET tidewater.replay = on", "BEGIN", "SELECT n FROM seats WHERE id = 2"},
		} {
			for _, lock := range []string{lockSeat, lockSeat + " NOWAIT", lockSeat + " SKIP LOCKED"} {
				next := s.connect(s.east)
				for _, text := range pin {
					next.does("%s", text)
				}
				central.run(lockSeat+"; UPDATE seats SET n = n + 1 WHERE id = 2", 3, "UPDATE")
				next.does(lockSeat, 4, "UPDATE") // A holder of another row is no reason to fail.
				west.run("BEGIN; "+lockSeat, 1, "UPDATE")
				west.run("UPDATE seats SET n = n + 1 WHERE id = 2; COMMIT")
				got := next.tries(lock, 1, "UPDATE")
				s.expect(got == pgerr.SerializationFailure, "after %q, %s gets 40001, and not %q", pin, lock, got)
				next.does("ROLLBACK")
			}
		}
	})
}

// No adjudicator remembers a holder that came in one message and wrote its row.
func TestReplayShowsNothingOldThatAWriterOfItsLockedRowGuarded(t *testing.T) {
	withSeats(t, func(s *stage, _, _, west *terminal) {
		west.run("CREATE TABLE bills (id int PRIMARY KEY, n int); CREATE INDEX ON bills (n); INSERT INTO bills VALUES (1, 0), (2, -1)")
		for read, want := range []struct {
			text string
			code pgerr.Code
		}{
			{"SELECT n FROM bills WHERE id = 1", pgerr.SerializationFailure},
			{"SELECT id FROM bills WHERE n = 2", pgerr.SerializationFailure},
			{"SELECT sum(n) FROM bills", pgerr.SerializationFailure},
			{"SELECT n FROM bills WHERE id = 2", ""},
		} {
			east := s.connect(s.east)
			east.does("SET tidewater.replay = on")
			east.does("BEGIN; UPDATE seats SET n = n + 1 WHERE id = 2")
			west.run(lockSeat+"; UPDATE seats SET n = n + 1 WHERE id = 1; UPDATE bills SET n = %d WHERE id = 1", 1, "NO KEY UPDATE", read+1)
			west.run("UPDATE seats SET n = n + 1 WHERE id <= 2")
			east.does("SELECT id FROM seats WHERE id = 1 FOR UPDATE")
			got := east.tries("%s", want.text)
			s.expect(got == want.code, "%s gets %q, and not %q", want.text, want.code, got)
			east.does("ROLLBACK")
		}
	})
}

func TestLockOfAnUnchangedRowMovesNoRepeatableSnapshot(t *testing.T) {
	withSeats(t, func(s *stage, _, _, west *terminal) {
		for _, first := range []string{"SELECT n FROM seats WHERE id = 3", "SELECT count(*) FROM generate_series(1, 2)"} {
			east := s.connect(s.east)
			was := west.run("SELECT n FROM seats WHERE id = 2")
			east.does("BEGIN ISOLATION LEVEL REPEATABLE READ; %s", first)
			west.run("BEGIN; "+lockSeat, 1, "UPDATE")
			west.run("UPDATE seats SET n = n + 1 WHERE id = 2; COMMIT")
			east.does(lockSeat, 1, "UPDATE")
			s.expect(east.does("SELECT n FROM seats WHERE id = 2") == was, "it keeps its snapshot")
			s.expect(east.tries(lockSeat, 2, "UPDATE") == pgerr.SerializationFailure, "and cannot lock a row that has changed since it read it")
			east.does("ROLLBACK")
		}
	})
}

func TestRowIsFreeOnceItsHolderHasBeenAnswered(t *testing.T) {
	withSeats(t, func(s *stage, east, central, west *terminal) {
		const lock = "SELECT n FROM seats WHERE id = 1 FOR UPDATE"
		for _, holder := range []*terminal{east, central, west} {
			for _, story := range [][]string{
				{"BEGIN; " + lock, "ROLLBACK"},
				{"BEGIN; " + lock, "COMMIT"},
				{"BEGIN; SAVEPOINT s; " + lock, "ROLLBACK TO s"},
				{"BEGIN; " + lock, "SELECT 1 / (n - n) FROM seats"},
				{"BEGIN", "DO $$ BEGIN PERFORM FROM seats FOR UPDATE; RAISE 'no'; EXCEPTION WHEN others THEN END $$"},
				{"SELECT pg_sleep(0.01) FROM seats WHERE id = 1 FOR UPDATE"},
			} {
				for _, asker := range []*machine{s.east, s.central, s.west} {
					other := s.connect(asker)
					for _, text := range story {
						holder.tries("%s", text)
					}
					got := other.tries(lock + " NOWAIT")
					s.expect(got == "", "after %q the row is free, but NOWAIT gets %q", story, got)
					holder.does("ROLLBACK")
				}
			}
		}
	})
}

// A client that has lost goes on to another row, and is taken for the retry. It locks just one row, and so can be in no deadlock.
func TestReservationIsNoPartOfADeadlock(t *testing.T) {
	withSeats(t, func(s *stage, east, _, _ *terminal) {
		const read = "BEGIN; SELECT n FROM seats WHERE id = %d"
		for _, guesserIsLast := range []bool{false, true} {
			guesser, rival := s.connect(s.west), s.connect(s.east)
			guesser.does(read, 1)
			east.run("UPDATE seats SET n = n + 1 WHERE id = 1")
			s.expect(guesser.tries(lockSeat, 1, "UPDATE") == pgerr.SerializationFailure, "it loses")
			guesser.does("ROLLBACK")

			rival.does("BEGIN; "+lockSeat, 2, "UPDATE")
			guesser.does(read, 3)
			wants := map[*terminal]int{guesser: 2, rival: 1}
			order := []*terminal{guesser, rival}
			if guesserIsLast {
				slices.Reverse(order)
			}
			for _, c := range order {
				c.start(func() { c.last = c.conn.aside(fmt.Sprintf(lockSeat, wants[c], "UPDATE")) })
				s.runFor(150 * ms)
			}
			rival.gets("")
			rival.does("ROLLBACK")
			guesser.gets("")
			guesser.does("ROLLBACK")
		}
	})
}
