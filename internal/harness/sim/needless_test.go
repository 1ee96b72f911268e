package sim

import (
	"testing"
	"time"

	"tidewater/internal/base/pgerr"
)

// Conflicts and waits that a transaction is promised to be spared.

func TestRetryHasTheRowsOfAShortSumReserved(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, central, _ := s.atEachSite()
		central.run("INSERT INTO hot SELECT generate_series(2, 1000), 0")
		s.runFor(5 * time.Second)
		for _, want := range []pgerr.Code{pgerr.SerializationFailure, ""} {
			east.run("BEGIN; SELECT sum(n) FROM hot")
			central.send(heat)
			s.runFor(200 * ms)
			east.send("UPDATE cards SET balance = balance WHERE id = 1; COMMIT").gets(want)
			central.gets("")
		}
	}, withSQL)
}

func TestFetchOfAnEnumKeepsItsMessageWhole(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.run("CREATE TYPE state AS ENUM ('new', 'old')")
		west.does("DECLARE c CURSOR WITH HOLD FOR VALUES ('new'::state), ('new'), ('old')")
		east.run("BEGIN; "+lockSeat+"; UPDATE seats SET n = 1", 1, "UPDATE")
		west.start(func() {
			west.last = west.conn.aside("SELECT n FROM seats; SELECT n FROM seats FOR UPDATE; FETCH c; MOVE c; FETCH c")
		})
		s.runFor(time.Second)
		east.run("COMMIT")
		s.expect(west.gets("").value() == "old", "the last fetch has the last row")
	})
}

func TestMessageGetsTheErrorOfItsSessionAndNoConflict(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.run("BEGIN; "+lockSeat+"; UPDATE seats SET n = 1", 1, "UPDATE")
		west.start(func() {
			west.last = west.conn.aside("BEGIN; SELECT n FROM seats; SELECT n FROM seats FOR UPDATE; SAVEPOINT a; SET timezone = 'nowhere'; COMMIT")
		})
		s.runFor(time.Second)
		east.run("COMMIT")
		west.gets("22023")
		s.expect(west.aside("ROLLBACK TO a; SELECT n FROM seats WHERE id = 1").value() == "1", "the transaction goes on from its savepoint")
		west.aside("ROLLBACK")
	})
}

func TestLargeTransactionOnlyReadWhatItHasUndone(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		east, central, _ := s.atEachSite()
		central.run("CREATE TABLE loads (id int PRIMARY KEY, filler text)")
		for i, c := range []struct {
			level, rival string
			want         pgerr.Code
		}{
			{"REPEATABLE READ", heat, ""},
			{"SERIALIZABLE", "BEGIN; SELECT k FROM hot FOR UPDATE", ""},
			{"SERIALIZABLE", heat, pgerr.SerializationFailure},
		} {
			east.run("BEGIN ISOLATION LEVEL %s; INSERT INTO loads SELECT %d + g, repeat('x', 100000) FROM generate_series(1, 12) g", c.level, 100*i)
			east.run("SAVEPOINT a; " + heat + "; ROLLBACK TO a")
			central.run("%s", c.rival)
			if east.send("COMMIT").gets(c.want); c.rival != heat {
				central.run("ROLLBACK")
			}
		}
	}, withSQL)
}
