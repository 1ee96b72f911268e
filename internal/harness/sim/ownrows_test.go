package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
)

func TestLockOfARowThatTheMessageHasWrittenWaitsForItsHolder(t *testing.T) {
	const (
		load   = "INSERT INTO loads SELECT g, repeat('x', 500) FROM generate_series(1, 2200) g;"
		write  = "UPDATE seats SET n = 5 WHERE id = 1;"
		undone = "BEGIN " + write + " RAISE 'no'; EXCEPTION WHEN raise_exception THEN END;"
		byKey  = "PERFORM FROM seats WHERE id = 1 FOR "
		byScan = "PERFORM FROM seats WHERE n = 5 FOR "
	)
	withSeats(t, func(s *stage, east, central, _ *terminal) {
		east.run("CREATE TABLE loads (id int PRIMARY KEY, x text)")
		central.does("SET lock_timeout = 500")
		for _, c := range []struct{ held, body string }{
			{"UPDATE", load + undone + byKey + "UPDATE;"},
			{"UPDATE", load + byKey + "NO KEY UPDATE;" + undone},
			{"KEY SHARE", write + byKey + "UPDATE;"},
			{"KEY SHARE", write + byScan + "UPDATE;"},
			{"KEY SHARE", load + write + byScan + "UPDATE;"},
		} {
			east.does("BEGIN; "+lockSeat, 1, c.held)
			got := central.tries("DO $$ BEGIN %s END $$", c.body)
			s.expect(got == pgerr.LockNotAvailable, "%s waits for a holder of FOR %s, but got %q", c.body, c.held, got)
			east.does("ROLLBACK")
		}
	})
}

// updateAfterTwoLostLocks has a connection lose at two locks. Its next transaction runs some statement, and then updates a row that has changed.
func updateAfterTwoLostLocks(t *testing.T, statement string) (got pgerr.Code) {
	script(t, func(s *stage) {
		east, west := s.connect(s.east), s.connect(s.west)
		east.run("CREATE TABLE others (id int PRIMARY KEY, n int); INSERT INTO others VALUES (1, 0)")
		east.loseAtTwoLocks(west)
		east.run("BEGIN")
		east.run("SELECT n FROM seats WHERE id = 1")
		east.run("%s", statement)
		west.run("UPDATE others SET n = 100 WHERE id = 1")
		east.run("UPDATE others SET n = n + 7 WHERE id = 1")
		if err := east.send("COMMIT").await().last.err; err != nil {
			got = pgerr.From(err).Code
		}
	}, withSQL)
	return got
}

func TestRetryThatLocksNothingKeepsItsSnapshot(t *testing.T) {
	t.Parallel()
	if got := updateAfterTwoLostLocks(t, "SELECT n FROM seats WHERE id = 2"); got != pgerr.SerializationFailure {
		t.Errorf("the second of two overlapping writers got %q", got)
	}
}

func TestRetryMovesItsSnapshotOnlyAtALock(t *testing.T) {
	t.Parallel()
	if got := updateAfterTwoLostLocks(t, fmt.Sprintf(lockSeat, 2, "UPDATE")); got != pgerr.SerializationFailure {
		t.Errorf("the second of two overlapping writers got %q", got)
	}
}

func TestLargeUpdateThatStoresTheTimeWinsBesideSharers(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		west := s.connect(s.west)
		west.run("CREATE TABLE stamps (id int PRIMARY KEY, n int); INSERT INTO stamps SELECT generate_series(1, 3000), 0")
		s.runFor(time.Second)
		ended := false
		sharers := []*terminal{s.connect(s.east), s.connect(s.central), s.connect(s.west)}
		for _, sharer := range sharers {
			sharer.start(func() {
				for !ended && sharer.last.err == nil {
					sharer.last = sharer.conn.aside("SELECT id FROM stamps WHERE id = 1 FOR SHARE")
				}
			})
		}
		west.run("UPDATE stamps SET n = sign(extract(epoch FROM clock_timestamp()))")
		ended = true
		for _, sharer := range sharers {
			s.expect(sharer.await().last.err == nil, "no reader fails")
		}
	}, withSQL)
}

func TestStoppedSetvalGoesBackIntoAnotherSitesBlock(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.run("CREATE SEQUENCE ids CACHE 100")
		east.does("SELECT max(nextval('ids')) FROM generate_series(1, 20)")
		west.does("SELECT nextval('ids')")
		west.does("SET statement_timeout = 2000")
		east.does("BEGIN; "+lockSeat, 1, "UPDATE")
		got := west.tries("SELECT setval('ids', 5); "+lockSeat, 1, "UPDATE")
		east.does("ROLLBACK")
		next := east.does("SELECT nextval('ids')")
		s.expect(got == pgerr.QueryCanceled && next == "6", "the message is cancelled, and followed by 6: not %q and %s", got, next)
	})
}

func TestSetvalOutlastsATimeoutOfItsMessage(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.run("CREATE SEQUENCE ids")
		east.does("BEGIN; "+lockSeat, 1, "UPDATE")
		const write, lock = "UPDATE seats SET n = 1 WHERE id = 1;", "SELECT FROM seats WHERE id = 1 FOR UPDATE;"
		for _, timeout := range []struct {
			setting string
			code    pgerr.Code
		}{{"lock_timeout", pgerr.LockNotAvailable}, {"statement_timeout", pgerr.QueryCanceled}} {
			west.does("RESET ALL; SET %s = 700", timeout.setting)
			for _, c := range []struct{ message, next string }{
				{"SELECT setval('ids', 100);" + write, "101"},
				{"SELECT setval('ids', 10), nextval('ids');" + lock, "12"},
				{lock + "SELECT setval('ids', 200)", "13"}, // PostgreSQL would not have come so far.
				{write + "SELECT setval('ids', 200)", "14"},
				{"UPDATE seats SET n = 2 WHERE id = 2; SELECT setval('ids', 300);" + write + "SELECT setval('ids', 400)", "301"},
				{"SELECT FROM seats WHERE id = 2 FOR UPDATE; SELECT setval('ids', 30);" + lock, "31"},
				{"INSERT INTO seats VALUES (4, 0); DELETE FROM seats WHERE id = 3; SELECT setval('ids', 20);" + write, "21"},
				{"DELETE FROM seats; SELECT setval('ids', 1)", "22"},
			} {
				got := west.tries("%s", c.message)
				next := west.does("SELECT nextval('ids')")
				s.expect(got == timeout.code && next == c.next, "%s gets %s, and is followed by %s: not %q and %s", c.message, timeout.code, c.next, got, next)
			}
		}
		east.does("ROLLBACK")
	})
}
