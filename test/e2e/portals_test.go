package e2e

import (
	"testing"

	"tidewater/internal/harness/lab"
)

// The timeout is raised at the row that is taken, and not at one that the statement asked for along with it.
func testHandlerCatchesALockTimeout(t *testing.T, l *lab.Lab) {
	holder, c := connect(t, l, "east"), connect(t, l, "west")
	c.must(`CREATE TABLE lockers (id int PRIMARY KEY); INSERT INTO lockers VALUES (1), (2), (3);
		CREATE FUNCTION try_locker(wanted int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
			PERFORM FROM lockers WHERE id = wanted FOR UPDATE; RETURN true;
		EXCEPTION WHEN lock_not_available THEN RETURN false; END $$`)
	holder.must("BEGIN; SELECT FROM lockers WHERE id = 2 FOR UPDATE")
	c.must("SET lock_timeout = 1")
	// A reservation makes others wait only while its client is at work.
	eventually(t, "the handler has run", func() bool {
		holder.must("ROLLBACK")
		holder.must("BEGIN; SELECT FROM lockers WHERE id = 2 FOR UPDATE")
		defer c.must("ROLLBACK")
		return c.answer("BEGIN; SELECT try_locker(1), try_locker(2), try_locker(3)") == "t|f|t"
	})
	holder.must("ROLLBACK")
}

func testCursorSkipsLockedRows(t *testing.T, l *lab.Lab) {
	holder, c := connect(t, l, "east"), connect(t, l, "west")
	c.must(`CREATE TABLE errands (id int PRIMARY KEY, done bool); INSERT INTO errands SELECT g, false FROM generate_series(1, 4) g;
		CREATE FUNCTION do_errand() RETURNS int LANGUAGE sql AS
			'UPDATE errands SET done = true WHERE id = (SELECT id FROM errands WHERE NOT done ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id'`)
	holder.must("BEGIN; SELECT FROM errands WHERE id = 2 FOR UPDATE")
	c.must("BEGIN; DECLARE k CURSOR FOR SELECT do_errand() FROM generate_series(1, 3)")
	c.expect("1", "FETCH k")
	c.expect("3", "FETCH k")
	c.must("COMMIT")
	holder.must("ROLLBACK")
	c.expect("1\n3", "SELECT id FROM errands WHERE done ORDER BY id")
}

// What a deferred trigger reads under its lock must include what the lock's last holder committed.
func testLockOfADeferredTriggerMovesTheSnapshot(t *testing.T, l *lab.Lab) {
	first, second := connect(t, l, "east"), connect(t, l, "west")
	first.must(`CREATE TABLE seats (id int PRIMARY KEY);
		CREATE FUNCTION one_seat() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			PERFORM pg_advisory_xact_lock(72);
			IF (SELECT count(*) FROM seats) > 1 THEN RAISE 'full'; END IF; RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER one_seat AFTER INSERT ON seats INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION one_seat()`)
	// At REPEATABLE READ PostgreSQL too counts the seats of the snapshot.
	for level, want := range map[string]string{"SERIALIZABLE": "ERROR P0001", "REPEATABLE READ": "COMMIT"} {
		first.must("DELETE FROM seats")
		first.must("BEGIN ISOLATION LEVEL %s; INSERT INTO seats VALUES (1)", level)
		second.must("BEGIN ISOLATION LEVEL %s; INSERT INTO seats VALUES (2)", level)
		first.must("COMMIT")
		if got := second.answer("COMMIT"); got != want {
			t.Errorf("at %s the second commit gave %q", level, got)
		}
	}
}

// A write between two fetches leads the query to rows that it did not want when it began.
func testCursorLocksRowsThatItDidNotForesee(t *testing.T, l *lab.Lab) {
	holder, c := connect(t, l, "east"), connect(t, l, "west")
	c.must(`CREATE TABLE hampers (id int PRIMARY KEY, done bool); INSERT INTO hampers SELECT g, false FROM generate_series(1, 6) g;
		CREATE FUNCTION next_hamper() RETURNS int LANGUAGE sql AS
			'UPDATE hampers SET done = true WHERE id = (SELECT id FROM hampers WHERE NOT done ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id'`)
	holder.must("BEGIN; SELECT FROM hampers WHERE id = 3 FOR UPDATE")
	c.must("BEGIN; DECLARE k CURSOR FOR SELECT next_hamper() FROM generate_series(1, 2)")
	c.expect("1", "FETCH k")
	c.must("UPDATE hampers SET done = true WHERE id = 2")
	c.expect("4", "FETCH k")
	holder.expect("5", "SELECT id FROM hampers WHERE id > 3 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
	c.must("COMMIT")
	holder.must("ROLLBACK")

	c.must("CREATE FUNCTION last_hamper() RETURNS int LANGUAGE sql AS 'SELECT id FROM hampers WHERE id = (SELECT max(id) FROM hampers) FOR UPDATE'")
	c.must("BEGIN; DECLARE k CURSOR FOR SELECT last_hamper() FROM generate_series(1, 2)")
	c.expect("6", "FETCH k")
	c.must("DELETE FROM hampers WHERE id = 6")
	c.expect("5", "FETCH k")
	holder.expect("ERROR 55P03", "SELECT FROM hampers WHERE id = 5 FOR UPDATE NOWAIT")
	c.must("COMMIT")
}

// The first run of SKIP LOCKED takes every row to be free.
func testRowThatIsSkippedEndsNoConnection(t *testing.T, l *lab.Lab) {
	worker, reaper := connect(t, l, "east"), connect(t, l, "east")
	worker.must("CREATE TABLE crew (pid int PRIMARY KEY); INSERT INTO crew VALUES (pg_backend_pid())")
	worker.must("BEGIN; SELECT FROM crew FOR UPDATE")
	const reap = "SELECT pg_terminate_backend(pid) FROM crew FOR UPDATE SKIP LOCKED"
	reaper.must(reap)
	reaper.must("BEGIN; SELECT FROM crew")
	reaper.must(reap)
	reaper.must("COMMIT")
	worker.must("COMMIT")
	eventually(t, "the free row is taken", func() bool { return reaper.answer(reap) != "" })
}
