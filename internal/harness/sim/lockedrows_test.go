package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
)

// Which rows are locked, and by what. The answers are those of PostgreSQL 15.

// lockedSeats lists the seats that others have locked.
func (t *terminal) lockedSeats() string {
	var ids strings.Builder
	for id := 1; id <= 3; id++ {
		if !t.canLock(id, "UPDATE") {
			fmt.Fprint(&ids, id)
		}
	}
	return ids.String()
}

func TestFunctionLocksWhateverStatementCallsIt(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.run(`CREATE TABLE holds (seat int PRIMARY KEY, n int);
			CREATE FUNCTION take() RETURNS int LANGUAGE sql AS $$ SELECT id FROM seats WHERE id = 1 FOR UPDATE $$;
			CREATE FUNCTION taking() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM take(); RETURN NULL; END $$;
			CREATE CONSTRAINT TRIGGER later AFTER UPDATE ON holds INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION taking();
			CREATE TRIGGER emptied BEFORE TRUNCATE ON holds EXECUTE FUNCTION taking()`)
		east.run("INSERT INTO holds VALUES (1, 1)")
		east.does("PREPARE hold(int) AS INSERT INTO holds VALUES (2, $1)")
		for _, statement := range []string{
			"EXECUTE hold(take())", "UPDATE holds SET n = 2; SET CONSTRAINTS ALL IMMEDIATE", "TRUNCATE holds",
			"ALTER TABLE holds ADD m int DEFAULT take()", "ALTER TABLE holds ADD CHECK (take() = 1)", "ALTER TABLE holds ALTER n TYPE text USING take()",
		} {
			east.does("BEGIN; %s", statement)
			s.expect(west.lockedSeats() == "1", "%s locks the seat", statement)
			east.does("ROLLBACK")
		}
	})
}

func TestQueryLocksTheRowsThatPostgreSQLDoes(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.run("CREATE VIEW locking AS SELECT * FROM seats FOR UPDATE")
		for _, c := range []struct{ query, locks string }{
			{"SELECT id FROM seats WHERE id = 1 AND n = 7 FOR UPDATE", ""},
			{"SELECT id FROM seats WHERE id = 1 AND n = 0 FOR UPDATE", "1"},
			{"SELECT id FROM locking WHERE id = 2", "2"},
			{"SELECT id FROM locking", "123"},
			{"SELECT id FROM (SELECT * FROM seats WHERE id = 1 FOR UPDATE) s WHERE n = 7", ""},
			{"SELECT id FROM (SELECT * FROM seats WHERE id = 1 FOR UPDATE) s WHERE n = 0", "1"},
			{"SELECT k FROM (SELECT id + 1 AS k FROM seats ORDER BY -id FOR UPDATE SKIP LOCKED) s WHERE k = 2", "1"},
			{"SELECT id FROM (SELECT id FROM seats ORDER BY id LIMIT 2 FOR UPDATE) s WHERE id = 2", "12"},
			{"SELECT id FROM seats ORDER BY -id LIMIT 1 OFFSET 1 FOR UPDATE", "23"},
			{"SELECT id FROM seats ORDER BY -id LIMIT 1 FOR UPDATE", "3"},
		} {
			east.does("BEGIN; %s", c.query)
			got := west.lockedSeats()
			s.expect(got == c.locks, "%s locks %q, and not %q", c.query, c.locks, got)
			east.does("ROLLBACK")
		}
	})
}

func TestUpdateDoesNotWeakenItsRowsLock(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.run("CREATE TABLE loads (id int PRIMARY KEY, filler text)")
		for _, before := range []string{"SELECT 1", "INSERT INTO loads SELECT g, repeat('x', 100000) FROM generate_series(1, 12) g"} {
			east.run("BEGIN; SELECT id FROM seats WHERE id = 1 FOR KEY SHARE")
			west.send(before + "; SELECT n FROM seats WHERE id = 1 FOR UPDATE; UPDATE seats SET n = n + 1 WHERE id = 1")
			s.runFor(4 * time.Second)
			s.expect(west.waiting(), "it waits, after %s", before)
			east.run("COMMIT")
			west.gets("")
		}
	})
}

func TestHolderFollowsOneThatOnlyARerunTried(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, central, west := s.atEachSite()
		central.run("INSERT INTO hot VALUES (2, 0), (3, 0), (4, 0), (5, 0)")
		const post = "SELECT k FROM hot WHERE k = (SELECT 2 + n FROM hot WHERE k = 1) FOR UPDATE NOWAIT; UPDATE hot SET n = n + 1 WHERE k = 4"
		warm([]*terminal{central, west}, post)
		s.runFor(time.Second)
		east.run("BEGIN; SELECT n FROM hot WHERE k = 5")
		west.send(post)
		central.run(heat)
		west.gets("")
		east.run("SELECT k FROM hot WHERE k = 3 FOR UPDATE")
		s.expect(east.run("SELECT n FROM hot WHERE k = 4") == "3", "it sees what the last holder wrote")
		east.run("COMMIT")
	}, withSQL)
}

func TestLockedRowIsCurrentUnderReplay(t *testing.T) {
	withSeats(t, func(s *stage, _, _, west *terminal) {
		for _, read := range []string{"SELECT n FROM seats WHERE id = 1", "SELECT count(*) FROM seats WHERE id < 2 AND n > 0"} {
			east := s.connect(s.east)
			east.does("SET tidewater.replay = on")
			east.does("BEGIN; UPDATE seats SET n = n + 1 WHERE id = 2")
			west.run("UPDATE seats SET n = 5 - n")
			east.does("SELECT id FROM seats WHERE id = 1 FOR UPDATE")
			s.expect(east.tries("%s", read) == pgerr.SerializationFailure, "%s does not see the row as it was", read)
			east.does("ROLLBACK")
		}
	})
}

func TestLockedRowIsUpdatedUnderReplay(t *testing.T) {
	withSeats(t, func(s *stage, _, _, west *terminal) {
		west.run("ALTER TABLE seats ADD m int, ADD CHECK (n < 100)")
		const conflict = pgerr.SerializationFailure
		for _, c := range []struct {
			statements string
			want       pgerr.Code
		}{
			{"UPDATE seats SET n = n + 1 WHERE id = 1; UPDATE seats SET n = n * 2 WHERE id = 1 RETURNING id", ""},
			{"UPDATE seats SET n = 7 WHERE id = 1; SELECT n FROM seats WHERE id = 1", ""},
			{"UPDATE seats SET n = n + 1 WHERE id = 1 RETURNING n", conflict},
			{"UPDATE seats SET n = n + 1 WHERE id = 1 AND n < 5", conflict},
			{"UPDATE seats SET n = n + 1 WHERE id < 2; UPDATE seats SET n = n * 2 WHERE id + 0 = 1 RETURNING id", ""},
			{"DELETE FROM seats WHERE id < 2 AND n < 9; SELECT n FROM seats WHERE id < 2", ""},
			{"UPDATE seats SET n = n + 1 WHERE id < 2 RETURNING n", conflict},
			{"UPDATE seats SET n = n + 1 WHERE id < 2 AND n < 5", conflict},
			{"UPDATE seats SET n = n + 1 WHERE id < 2 AND n = 5", conflict},
			{"UPDATE seats SET n = n + 1 WHERE id < 2; SELECT sum(n) FROM seats WHERE id < 2", conflict},
			{"UPDATE seats SET n = n + 99 WHERE id = 1", conflict},
			{"UPDATE seats SET m = n WHERE id = 1; SELECT m FROM seats WHERE id = 1", conflict},
			{"INSERT INTO seats SELECT 4, n FROM seats WHERE id = 1", conflict},
			{"DELETE FROM seats WHERE id = 1; SELECT n FROM seats WHERE id = 1", ""},
			{"UPDATE seats SET m = 1 WHERE id = 1; UPDATE seats SET n = n + 1 WHERE id = 1", ""},
			{"UPDATE seats SET m = 1 WHERE id = 1 RETURNING (SELECT n FROM seats own WHERE own.id = seats.id)", conflict},
			{"SAVEPOINT s; UPDATE seats SET n = n * 0 WHERE id = 1; ROLLBACK TO s; SELECT n FROM seats WHERE id = 1", conflict},
		} {
			east := s.connect(s.east)
			west.run("UPDATE seats SET n = 0")
			east.does("SET tidewater.replay = on")
			east.does("BEGIN; UPDATE seats SET n = n + 1 WHERE id = 2")
			west.run("UPDATE seats SET n = 5 WHERE id = 1") // What this wrote beside the locked row could not be scanned at all.
			west.run("UPDATE seats SET n = 5 WHERE id > 1")
			east.does("SELECT id FROM seats WHERE id = 1 FOR UPDATE")
			got := east.tries("%s", c.statements)
			s.expect(got == c.want, "%s gets %q, and not %q", c.statements, c.want, got)
			east.does("ROLLBACK")
		}
	})
}

func TestRowThatWasWrittenBeforeItsLockIsCurrentUnderReplay(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		west.run("ALTER TABLE seats ADD m int")
		east.does("SET tidewater.replay = on")
		east.does("BEGIN; UPDATE seats SET m = 1 WHERE id = 1")
		west.run("UPDATE seats SET n = 5")
		got := east.tries("SELECT n FROM seats WHERE id = 1 FOR UPDATE")
		s.expect(got == pgerr.SerializationFailure, "it is not shown the old value, but gets %q", got)
		east.does("ROLLBACK")
	})
}

// Before each lock it reads another busy row, so that no lock can move its snapshot unless that row is reserved.
func TestRetryWithManyLocksSeesEachRowAsItIsAndWins(t *testing.T) {
	withSeats(t, func(s *stage, east, _, _ *terminal) {
		const stages = 6
		east.run("INSERT INTO seats SELECT generate_series(4, %d), 0", 2*stages)
		for _, width := range []int{2, 2 * stages} {
			east.run("UPDATE seats SET n = 0")
			acknowledged, won := make([]int64, 2*stages/width), false
			var writers []*terminal
			for i := range acknowledged {
				w := s.connect(s.west)
				writers = append(writers, w.start(func() {
					for !won && w.conn.say(sql(fmt.Sprintf("UPDATE seats SET n = n + 1 WHERE id BETWEEN %d AND %d", i*width+1, (i+1)*width))).err == nil {
						acknowledged[i]++
					}
				}))
			}
			try := func() bool {
				east.run("BEGIN")
				for id := 1; id < 2*stages; id += 2 {
					east.run("SELECT n FROM seats WHERE id = %d", id)
					s.runFor(60 * ms)
					if east.send(fmt.Sprintf(lockSeat, id+1, "UPDATE")).await().last.err != nil {
						east.run("ROLLBACK")
						return false
					}
					s.expect(east.integer() >= acknowledged[id/width], "seat %d is shown as it is", id+1)
				}
				return east.send("COMMIT").await().last.err == nil
			}
			for tries := 1; !won; tries++ {
				s.expect(tries <= 5, "it wins within five tries")
				won = try()
			}
			for _, w := range writers {
				w.await()
			}
		}
	})
}

// loseAtTwoLocks makes four seats, and has two transactions lose at their first and their second lock.
func (t *terminal) loseAtTwoLocks(rival *terminal) {
	t.run("CREATE TABLE seats (id int PRIMARY KEY, n int); INSERT INTO seats SELECT generate_series(1, 4), 0")
	for _, losesAt := range []int{2, 4} {
		t.run("BEGIN")
		for id := 2; id <= losesAt; id += 2 {
			var want pgerr.Code
			if t.run("SELECT n FROM seats WHERE id = %d", id-1); id == losesAt {
				rival.run("UPDATE seats SET n = 1 WHERE id IN (%d, %d)", id-1, id)
				want = pgerr.SerializationFailure
			}
			t.send(fmt.Sprintf(lockSeat, id, "UPDATE")).gets(want)
		}
		t.run("ROLLBACK")
	}
}

func TestLargeResultIsReadBesideAnOutdatedRow(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.does("SET tidewater.replay = on")
		east.does("BEGIN; UPDATE seats SET n = n + 1 WHERE id = 2")
		west.run("UPDATE seats SET n = 5")
		east.does("SELECT id FROM seats WHERE id = 1 FOR UPDATE")
		east.does("SELECT repeat('x', 1000000) FROM generate_series(1, 68)")
		east.does("ROLLBACK")
	})
}

// No reservation can foresee a table that the transaction has yet to name. So each lock may cost a try, but never two.
func TestRetryComesALockFurtherWithEachTry(t *testing.T) {
	withSeats(t, func(s *stage, east, _, _ *terminal) {
		const locks = 6
		won := false
		var writers []*terminal
		for i := range locks {
			east.run("CREATE TABLE stage%d (id int PRIMARY KEY, n int); INSERT INTO stage%[1]d VALUES (1, 0), (2, 0)", i)
		}
		for i := range locks {
			w := s.connect(s.west)
			writers = append(writers, w.start(func() {
				for !won && w.conn.say(sql(fmt.Sprintf("UPDATE stage%d SET n = n + 1", i))).err == nil {
				}
			}))
		}
		// try returns how many locks it got.
		try := func() int {
			east.run("BEGIN")
			for i := range locks {
				east.run("SELECT n FROM stage%d WHERE id = 1", i)
				s.runFor(60 * ms)
				if east.send(fmt.Sprintf("SELECT n FROM stage%d WHERE id = 2 FOR UPDATE", i)).await().last.err != nil {
					east.run("ROLLBACK")
					return i
				}
			}
			east.run("COMMIT")
			return locks
		}
		for last := -1; last < locks; {
			got := try()
			s.expect(got > last, "a try gets more than the last one's %d locks, and not %d", last, got)
			last = got
		}
		won = true
		for _, w := range writers {
			w.await()
		}
	})
}

func TestQueueInASubqueryConflictsOnlyOverWhatRejectedARow(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.run("CREATE TABLE tasks (id int PRIMARY KEY, kind int, n int)")
		east.run("INSERT INTO tasks VALUES (1, 0, 0), (2, 1, 0), (3, 1, 0)")
		for _, order := range []string{"id", "id + 0"} {
			for i, want := range []pgerr.Code{"", pgerr.SerializationFailure} {
				got := east.does("BEGIN; SELECT id + n FROM (SELECT * FROM tasks ORDER BY %s FOR UPDATE SKIP LOCKED) q WHERE kind = 1 LIMIT 1", order)
				s.expect(got == "2", "it takes task 2, and not %s", got)
				change := []string{"n = n + 1 WHERE id <> 2", "kind = 1 WHERE id = 1"}[i]
				west.run("UPDATE tasks SET %s", change)
				s.expect(east.tries("COMMIT") == want, "in the order of %s, the commit gets %q after %s", order, want, change)
			}
			west.run("UPDATE tasks SET kind = 0 WHERE id = 1")
		}
	})
}

func TestLookupOfARowThatAQueuesReaderRejectsIsChecked(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.run("CREATE TABLE tasks (id int PRIMARY KEY, slot int UNIQUE, shelf int, kind int); CREATE INDEX ON tasks (shelf); CREATE TABLE closed ()")
		for _, found := range []string{"slot = 7", "slot IN (7, 8)", "slot > 6", "shelf = 7"} {
			east.run("DELETE FROM tasks; INSERT INTO tasks VALUES (1, 7, 7, 0), (2, NULL, NULL, 1)")
			east.does("BEGIN; SELECT id FROM (SELECT * FROM tasks WHERE %s FOR UPDATE SKIP LOCKED) q WHERE kind = 1", found)
			west.run("UPDATE tasks SET slot = NULL, shelf = NULL WHERE id = 1; UPDATE tasks SET slot = 7, shelf = 7 WHERE id = 2")
			s.expect(east.tries("INSERT INTO closed DEFAULT VALUES; COMMIT") == pgerr.SerializationFailure, "a task with %s has come meanwhile", found)
		}
	})
}
