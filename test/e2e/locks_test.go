package e2e

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater/internal/harness/lab"
)

// Clients that begin with FOR UPDATE never conflict, whatever way they find the row.
func testForUpdateTakesTurns(t *testing.T, l *lab.Lab) {
	const clients, each = 9, 3
	admin := connect(t, l, "central")
	admin.must(`CREATE TABLE tills (id int PRIMARY KEY, name text UNIQUE, shop int, n bigint); INSERT INTO tills VALUES (1, 'a', 1, 0), (2, 'b', 2, 0);
		CREATE FUNCTION open_till() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE v bigint; BEGIN SELECT n INTO v FROM tills WHERE id = 1 FOR UPDATE; RETURN v; END $$`)
	reads := []string{"SELECT n FROM tills WHERE id = 1 FOR UPDATE", "SELECT n FROM tills WHERE name = 'a' FOR UPDATE", "SELECT n FROM tills WHERE shop = 1 FOR UPDATE", "SELECT open_till()"}
	together(t, clients, func(t *testing.T, i int) {
		c := connect(t, l, site(i))
		for range each {
			n := c.number("BEGIN; %s", reads[i%len(reads)])
			c.expect("COMMIT", "UPDATE tills SET n = %d WHERE id = 1; COMMIT", n+1)
		}
	})
	admin.expect(fmt.Sprint(clients*each), "SELECT n FROM tills WHERE id = 1")
}

// Workers at all sites empty queues of several shapes. A job runs between its SELECT and its COMMIT, so a 40001
// would run it twice. One worker in four takes its jobs in one message.
func testEachJobRunsOnce(t *testing.T, l *lab.Lab) {
	const workers, jobs = 8, 24
	shapes := []struct{ index, take, finish string }{
		{"", "ORDER BY id LIMIT 1", "DELETE FROM %s"},
		{"", "WHERE NOT done ORDER BY due LIMIT 1", "UPDATE %s SET done = true"},
		{"(done, due)", "WHERE done = false ORDER BY due LIMIT 1", "UPDATE %s SET done = true"},
		{"(done)", "WHERE done = false ORDER BY due LIMIT 1", "DELETE FROM %s"},
	}
	admin := connect(t, l, "central")
	for n, shape := range shapes {
		admin.must("CREATE TABLE jobs%d (id int PRIMARY KEY, done boolean, due int); INSERT INTO jobs%[1]d SELECT i, false, -i FROM generate_series(1, %d) i", n, jobs)
		if shape.index != "" {
			admin.must("CREATE INDEX ON jobs%d %s", n, shape.index)
		}
	}
	var ran sync.Map
	var runs atomic.Int64
	together(t, len(shapes)*workers, func(t *testing.T, i int) {
		c, shape, table := connect(t, l, site(i)), shapes[i/workers], fmt.Sprint("jobs", i/workers)
		take := fmt.Sprintf("(SELECT id FROM %s %s FOR UPDATE SKIP LOCKED)", table, shape.take)
		finish := fmt.Sprintf(shape.finish, table)
		for {
			var job int64
			if i%4 == 3 {
				job = c.number("WITH taken AS (%s WHERE id = %s RETURNING id) SELECT coalesce(max(id), 0) FROM taken", finish, take)
			} else if job = c.number("BEGIN; SELECT coalesce(%s, 0)", take); job != 0 {
				c.expect("COMMIT", "%s WHERE id = %d; COMMIT", finish, job)
			}
			if job == 0 {
				return
			}
			if _, twice := ran.LoadOrStore(fmt.Sprint(table, job), true); twice {
				t.Errorf("job %d of %s ran twice", job, table)
			}
			runs.Add(1)
		}
	})
	if runs.Load() != int64(len(shapes)*jobs) {
		t.Errorf("%d of %d jobs ran", runs.Load(), len(shapes)*jobs)
	}
}

// The row is locked for as long as anybody will wait, until its connection goes.
func testLocksLastAsLongAsTheirTransaction(t *testing.T, l *lab.Lab) {
	holder, other := connect(t, l, "east"), connect(t, l, "west")
	other.must("CREATE TABLE berths (id int PRIMARY KEY, n int); INSERT INTO berths VALUES (1, 0), (2, 0)")
	holder.expect("0", "BEGIN; SELECT n FROM berths WHERE id = 1 FOR UPDATE")
	other.expect("ERROR 55P03", "SET LOCAL lock_timeout = '2s'; UPDATE berths SET n = 1 WHERE id = 1")
	other.expect("ERROR 55P03", "SELECT n FROM berths WHERE id = 1 FOR UPDATE NOWAIT")
	other.expect("2", "SELECT id FROM berths FOR UPDATE SKIP LOCKED")
	check(t, holder.conn.PgConn().Conn().Close())
	for other.answer("SELECT n FROM berths WHERE id = 1 FOR UPDATE NOWAIT") != "0" {
		check(t, other.context().Err())
	}
}

// Each has one row and wants the other's. The loser's retry has both reserved.
func testLockingInOppositeOrders(t *testing.T, l *lab.Lab) {
	admin := connect(t, l, "central")
	admin.must("CREATE TABLE forks (id int PRIMARY KEY, n int); INSERT INTO forks VALUES (0, 0), (1, 0)")
	var haveFirst sync.WaitGroup
	haveFirst.Add(2)
	together(t, 2, func(t *testing.T, i int) {
		c := connect(t, l, site(2*i))
		for attempt := 1; ; attempt++ {
			if c.must("BEGIN; SELECT FROM forks WHERE id = %d FOR UPDATE", i); attempt == 1 {
				haveFirst.Done()
				haveFirst.Wait()
			}
			answer := c.answer("SELECT FROM forks WHERE id = %d FOR UPDATE; UPDATE forks SET n = n + 1; COMMIT", 1-i)
			if answer == "COMMIT" {
				return
			}
			if answer != "ERROR 40001" || attempt == 5 {
				t.Fatalf("attempt %d ended with %s", attempt, answer)
			}
			c.must("ROLLBACK")
		}
	})
	admin.expect("4", "SELECT sum(n) FROM forks")
}

// What these statements lock is known only as they run.
func testLocksOfStatementsThatAreCompiledLate(t *testing.T, l *lab.Lab) {
	const take = "SELECT id FROM parcels ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
	first, second, third := connect(t, l, "east"), connect(t, l, "central"), connect(t, l, "west")
	first.must(`CREATE TABLE parcels (id int PRIMARY KEY); INSERT INTO parcels SELECT generate_series(1, 4);
		CREATE FUNCTION take_parcel() RETURNS int LANGUAGE plpgsql AS $$ DECLARE v int; BEGIN EXECUTE '%s' INTO v; RETURN v; END $$`, take)
	first.expect("1", "BEGIN; SELECT take_parcel()")
	second.expect("2", "BEGIN; SELECT take_parcel()")
	third.expect("3", "BEGIN; CREATE TEMP TABLE batch AS %s; SELECT id FROM batch", take)
	connect(t, l, "east").expect("4", "%s", take)
}

// A later FOR UPDATE cannot move the snapshot past commits that touched what was read, even if they undid each other.
func testSnapshotStaysBehindWhatWasUndone(t *testing.T, l *lab.Lab) {
	other := connect(t, l, "central")
	other.must("CREATE TABLE dials (id int PRIMARY KEY, n int, note text); INSERT INTO dials VALUES (1, 0), (2, 0); CREATE TABLE levers AS SELECT 0 AS n")
	for _, c := range []struct{ read, do, undo, want string }{
		{"SELECT n FROM dials WHERE id = 1", "UPDATE dials SET note = 'a'", "UPDATE dials SET note = 'b'", "locked"},
		{"SELECT n FROM dials WHERE id = 1", "UPDATE dials SET n = 7", "UPDATE dials SET n = 0", "ERROR 40001"},
		{"SELECT id FROM dials WHERE n = 7", "UPDATE dials SET n = 7", "UPDATE dials SET n = 0", "ERROR 40001"},
		{"SELECT n FROM dials WHERE id = 1", "UPDATE dials SET n = 7", "UPDATE dials SET n = 0, note = 'c'", "ERROR 40001"},
		{"SELECT id FROM dials WHERE n = 7", "UPDATE dials SET n = 7", "UPDATE dials SET n = 0, note = 'd'", "ERROR 40001"},
		{"SELECT n FROM dials WHERE id = 1", "UPDATE dials SET n = 7 WHERE id = 2", "UPDATE dials SET note = 'e'", "locked"},
		{"SELECT id FROM dials WHERE n = 7", "INSERT INTO dials VALUES (3, 7)", "DELETE FROM dials WHERE id = 3", "ERROR 40001"},
	} {
		mover := connect(t, l, "east")
		mover.must("BEGIN; %s", c.read)
		other.must("%s", c.do)
		other.must("%s; UPDATE levers SET n = n + 1", c.undo)
		mover.expect(c.want, "SELECT 'locked' FROM levers FOR UPDATE")
		mover.must("ROLLBACK")
	}
}
