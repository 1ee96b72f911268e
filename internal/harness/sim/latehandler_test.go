package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/base/pgerr"
)

const trySeats = `CREATE FUNCTION try_seats(last int) RETURNS int LANGUAGE plpgsql AS $$
	BEGIN
		FOR i IN 1..last LOOP
			BEGIN
				PERFORM FROM seats WHERE id = i FOR UPDATE;
			EXCEPTION WHEN lock_not_available THEN
			END;
		END LOOP;
		UPDATE seats SET n = last WHERE id = 3;
		RETURN last;
	END $$`

// The first locked seat takes all of the request's time. The second is then not waited for, and the third is free.
func TestHandlerGivesARequestNoSecondWait(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.run(trySeats)
		east.run("BEGIN; SELECT id FROM seats WHERE id < 3 FOR UPDATE")
		began := s.now
		west.run("SELECT try_seats(3)")
		s.expect(s.now-began < 10*time.Second, "it commits in time, and not after %v", s.now-began)
		east.run("ROLLBACK")
	})
}

// The links turn slow just as the wait ends, or just as the request's time does.
func TestHandlerGivesARequestLittleMoreTime(t *testing.T) {
	t.Parallel()
	for _, slowAt := range []time.Duration{8700 * ms, 9800 * ms} {
		t.Run(slowAt.String(), func(t *testing.T) {
			withSeats(t, func(s *stage, east, _, west *terminal) {
				east.run(trySeats)
				east.run("BEGIN; SELECT id FROM seats WHERE id = 1 FOR UPDATE")
				began := s.now
				west.send("SELECT try_seats(1)")
				s.runFor(slowAt)
				heal := s.hinderBoth(hindrance{from: s.site(2), to: s.others(s.site(2)), delay: 1200 * ms})
				west.await()
				s.expect(s.now-began < 10250*ms, "it is answered soon after its wait, and not after %v", s.now-began)
				heal()
				east.send("ROLLBACK").await()
			})
		})
	}
}

func TestTimeoutThatNoHandlerCatchesComesNoEarlier(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.run("%s", strings.Replace(trySeats, "lock_not_available", "division_by_zero", 1))
		east.run("BEGIN; SELECT id FROM seats WHERE id = 1 FOR UPDATE")
		for _, call := range []string{"SELECT try_seats(1)", "BEGIN; SELECT try_seats(1)"} {
			began := s.now
			west.send(call).gets(pgerr.LockNotAvailable)
			s.expect(s.now-began >= 10*time.Second, "%s waits 10 s, and not %v", call, s.now-began)
		}
		west.run("ROLLBACK")
		east.run("ROLLBACK")
	})
}

// The query is repeated as an open transaction, so that its client can go back to the savepoint.
func TestTimeoutAfterASavepointIsToldAsOne(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		east.run("BEGIN; SELECT id FROM seats WHERE id = 1 FOR UPDATE")
		for _, before := range []string{"", "UPDATE seats SET n = 1 WHERE id = 2;", "UPDATE seats SET n = 1 WHERE id = 1;"} {
			began := s.now
			west.send("BEGIN; " + before + " SAVEPOINT a; SELECT n FROM seats WHERE id = 1 FOR UPDATE; COMMIT").gets(pgerr.LockNotAvailable)
			s.expect(s.now-began >= 10*time.Second && s.now-began < 10250*ms, "after %q it waits 10 s, and not %v", before, s.now-began)
			west.run("ROLLBACK TO a")
			west.run("ROLLBACK")
		}
		east.run("ROLLBACK")
	})
}

func TestLockTimeoutRunsOnceForAQueryWithASavepoint(t *testing.T) {
	t.Parallel()
	var evidence error
	script(t, func(s *stage) {
		east, _, west := s.atEachSite()
		east.run("BEGIN; SELECT k FROM hot WHERE k = 1 FOR UPDATE")
		west.run("SET lock_timeout = '3s'")
		began := s.now
		west.send("BEGIN; SAVEPOINT a; SELECT k FROM hot WHERE k = 1 FOR UPDATE; COMMIT").gets(pgerr.LockNotAvailable)
		if took := s.now - began; took > 4500*ms {
			evidence = fmt.Errorf("under a lock_timeout of 3 s it waits %v", took)
		}
		west.run("ROLLBACK")
		east.run("ROLLBACK")
	}, withSQL)
	knownbug.Always(t, "repeated-query-starts-its-timeouts-anew", evidence)
}

// A schema change asks for its rows one by one. The first is free after 6 s.
func TestRowsThatAreLockedOneByOneShareADeadline(t *testing.T) {
	withSeats(t, func(s *stage, east, central, west *terminal) {
		east.run(`CREATE TABLE holds (seat int PRIMARY KEY); INSERT INTO holds VALUES (1), (2);
			CREATE FUNCTION take(int) RETURNS int LANGUAGE sql AS $$ SELECT id FROM seats WHERE id = $1 FOR UPDATE $$`)
		east.run("BEGIN; SELECT take(1)")
		central.run("BEGIN; SELECT take(2)")
		west.run("BEGIN; SELECT count(*) FROM holds")
		began := s.now
		west.start(func() { west.last = west.conn.tell("ALTER TABLE holds ADD CHECK (take(1) + take(2) > seat)") })
		s.runFor(6 * time.Second)
		east.run("ROLLBACK")
		west.gets(pgerr.LockNotAvailable)
		s.expect(s.now-began < 10250*ms, "it is answered in time, and not after %v", s.now-began)
		west.run("ROLLBACK")
		central.run("ROLLBACK")
	})
}

// The retry's first statement and its COMMIT are one request, and the card stays locked.
func TestFirstStatementAndCommitInOneRequestWaitInLineOnce(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		var retry *operation
		goOn := s.afterLosing(func(c *client) {
			retry = c.send(request{steps: []step{credit(1), credit(2)}, interactive: true, age: ms})
		})
		s.submit(s.east, request{steps: takeTurn(1), interactive: true, linger: 20 * time.Second})
		_, stop := s.loops(1, func(int) request { return request{steps: []step{credit(2)}} })
		s.runFor(time.Second)
		goOn()
		s.within(10*time.Second, "the request is answered", func() bool { return retry != nil })
		s.gets(retry, pgerr.SerializationFailure)
		stop()
		s.runFor(11 * time.Second)
	}, coarse)
}
