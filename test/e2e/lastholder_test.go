package e2e

import (
	"fmt"
	"testing"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
)

// A client checks, takes a lock, and checks again. In between another has had the lock, and changed what was checked.
func testLockProtectsOrConflicts(t *testing.T, l *lab.Lab) {
	const pay = "BEGIN; SELECT pg_advisory_xact_lock(74); UPDATE bills SET paid = paid + 1; COMMIT"
	var checker client
	payer := connect(t, l, "central")
	payer.must(`CREATE TABLE bills (paid int); INSERT INTO bills VALUES (0);
		CREATE FUNCTION lock_bills() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock(74); END $$`)
	const check = "BEGIN; SELECT paid FROM bills"
	for _, c := range []struct{ before, meanwhile, lock string }{
		{check, pay, "SELECT pg_advisory_xact_lock(74)"},
		{check, pay, "SELECT pg_advisory_lock(74)"},
		{check, pay, "SELECT pg_try_advisory_xact_lock_shared(74)"},
		{check, pay, "SELECT lock_bills()"},
		{check, pay, "DECLARE k CURSOR FOR SELECT lock_bills(); FETCH k"},
		{"BEGIN READ ONLY; SELECT paid FROM bills", pay, "SELECT pg_advisory_xact_lock(74)"},
		{"BEGIN; DECLARE k CURSOR FOR SELECT generate_series(1, 3); FETCH k", pay, "SELECT pg_advisory_xact_lock(74)"},
		{check, "BEGIN; LOCK bills IN ROW SHARE MODE; UPDATE bills SET paid = paid + 1; COMMIT", "LOCK bills IN EXCLUSIVE MODE"},
		{check, "UPDATE bills SET paid = paid + 1", "LOCK bills IN SHARE MODE"},
	} {
		checker = connect(t, l, "east") // The last one's next try would have the row reserved.
		checker.must("%s", c.before)
		payer.must("%s", c.meanwhile)
		checker.expect("ERROR 40001", "%s", c.lock)
		checker.must("ROLLBACK")
		payer.expect("t", "SELECT pg_try_advisory_xact_lock(74)")
	}
	// A node gives the ID of a holder that has gone to the next, so the lock's row shows both as one.
	checker = connect(t, l, "central")
	checker.must(check)
	payer.must(pay)
	checker.expect("ERROR 40001", "SELECT pg_advisory_xact_lock(74)")
	checker.must("ROLLBACK")

	paid := checker.must(check)
	checker.must("SELECT pg_advisory_xact_lock(74)")
	checker.expect(paid, "SELECT paid FROM bills")
	checker.must("COMMIT")

	checker.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT paid FROM bills")
	payer.must(pay)
	checker.must("SELECT pg_advisory_xact_lock(74); LOCK bills IN SHARE MODE")
	checker.expect(paid, "SELECT paid FROM bills")
	checker.must("COMMIT")

	checker.must(check)
	payer.must("TRUNCATE bills")
	checker.expect("ERROR 40001", "LOCK bills IN SHARE MODE")
	checker.must("ROLLBACK")

	checker = connect(t, l, "east")
	checker.must("BEGIN; CREATE TABLE receipts (n int)")
	payer.must("TRUNCATE bills")
	checker.expect("ERROR 40001", "LOCK bills IN SHARE MODE")
	checker.must("ROLLBACK")
}

// The snapshot cannot move here either, but no earlier holder of the lock can have committed anything that it lacks.
func testLockWithoutARivalGivesNoConflict(t *testing.T, l *lab.Lab) {
	c, other := connect(t, l, "east"), connect(t, l, "central")
	other.must("CREATE TABLE tolls (n int); CREATE TABLE booths (n int); INSERT INTO tolls VALUES (0); SELECT pg_advisory_xact_lock(75)")
	c.must("SELECT pg_advisory_xact_lock(76)")
	c.must("BEGIN; SELECT n FROM tolls")
	other.must("SELECT pg_advisory_xact_lock_shared(75); UPDATE tolls SET n = 1")
	c.must("SELECT pg_advisory_xact_lock_shared(75), pg_advisory_lock(76); LOCK booths IN SHARE MODE")
	c.must("SELECT pg_advisory_unlock(76)")
	c.must("SELECT pg_advisory_xact_lock(76)")
	c.must("COMMIT")
}

// Each holder changes which lock the message wants, until that gives up starting over and waits where it stands.
func testOneMessageSeesTheLastHolder(t *testing.T, l *lab.Lab) {
	const first, last = 7701, 7710
	holder := connect(t, l, "central")
	holder.must(`CREATE TABLE batons (at int); INSERT INTO batons VALUES (%d);
		CREATE FUNCTION locked_baton() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
			PERFORM pg_advisory_xact_lock(at) FROM batons; RETURN (SELECT at FROM batons); END $$;
		SELECT pg_advisory_lock(g) FROM generate_series(%[1]d, %d) g`, first, last-1)
	together(t, 2, func(t *testing.T, i int) {
		if i == 0 {
			connect(t, l, "east").expect(fmt.Sprint(last), "SELECT locked_baton()")
			return
		}
		for at := first; at < last; at++ {
			eventually(t, "the reader waits", func() bool {
				return holder.number("SELECT count(*) FROM pg_locks WHERE objid = %d AND NOT granted", at) == 1
			})
			holder.must("UPDATE batons SET at = at + 1; SELECT pg_advisory_unlock(%d)", at)
		}
	})
}

// whileItWaits has a holder commit, once another client is waiting for a lock.
func whileItWaits(t *testing.T, l *lab.Lab, holder client, wait func()) {
	together(t, 2, func(t *testing.T, i int) {
		if i == 0 {
			wait()
			return
		}
		watcher := connect(t, l, "central")
		eventually(t, "the next one waits", func() bool { return watcher.number("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0 })
		holder.must("COMMIT")
	})
}

// A first statement has been planned, or described, before its wait. The holder then replaces the table's rows by a change of the schema.
func testFirstLockSeesItsHoldersSchemaChange(t *testing.T, l *lab.Lab) {
	loader, day := connect(t, l, "central"), 0
	loader.must("CREATE TABLE rates (day int); CREATE TABLE zones (n int)")
	const lock, read = "LOCK rates IN SHARE MODE", "SELECT day FROM rates"
	for _, c := range []struct{ begin, described, first string }{
		{"BEGIN ISOLATION LEVEL REPEATABLE READ", "", lock},
		{"BEGIN ISOLATION LEVEL REPEATABLE READ", lock, lock},
		{"BEGIN ISOLATION LEVEL REPEATABLE READ", "", "LOCK zones; " + lock},
		{"BEGIN ISOLATION LEVEL REPEATABLE READ; SET CONSTRAINTS ALL DEFERRED", "", lock},
		{"BEGIN ISOLATION LEVEL REPEATABLE READ; NOTIFY rates; LISTEN zones", "", lock},
		{"BEGIN", "", lock},
		{"BEGIN", read, lock},
		{"BEGIN", read, "SELECT pg_advisory_xact_lock(78)"},
	} {
		day++
		loader.must("BEGIN; SELECT pg_advisory_xact_lock(78); LOCK rates; TRUNCATE rates; INSERT INTO rates VALUES (%d)", day)
		report := connect(t, l, "east")
		if report.must("%s", c.begin); c.described != "" {
			_, err := report.conn.PgConn().Prepare(t.Context(), "", c.described, nil)
			check(t, err)
		}
		whileItWaits(t, l, loader, func() { report.expect(fmt.Sprint(day), "%s; %s", c.first, read) })
		report.must("COMMIT")
	}
}

// These are PostgreSQL's answers.
func testRepeatableSnapshotIsThatOfItsFirstQuery(t *testing.T, l *lab.Lab) {
	const begin, add, count = "BEGIN ISOLATION LEVEL REPEATABLE READ", "INSERT INTO stamps DEFAULT VALUES", "SELECT count(*) FROM stamps"
	reader, writer := connect(t, l, "east"), connect(t, l, "central")
	writer.must("CREATE TABLE stamps (n int); CREATE TABLE pads (n int)")
	for _, lock := range []string{"SELECT pg_advisory_xact_lock(79)", "SELECT pg_try_advisory_xact_lock(79)", "LOCK pads IN SHARE MODE", "LOCK stamps"} {
		was := writer.must(count)
		reader.must("%s; SELECT FROM pads", begin)
		writer.must(add)
		reader.must("%s", lock)
		reader.expect(was, count)
		reader.must("COMMIT")
	}

	was := writer.must(count)
	writer.must("BEGIN; SELECT pg_advisory_xact_lock(79); %s", add)
	whileItWaits(t, l, writer, func() { reader.must("%s; SELECT pg_advisory_xact_lock(79)", begin) })
	reader.expect(was, count)
	reader.must("COMMIT")

	reader.must("%s; LOCK pads", begin)
	writer.must(add)
	reader.expect(writer.must(count), count)
	reader.must("COMMIT")
}

func testTableLockCoversNewPartitions(t *testing.T, l *lab.Lab) {
	admin := connect(t, l, "central")
	admin.must("CREATE TABLE vouchers (month int) PARTITION BY LIST (month); CREATE TABLE vouchers0 PARTITION OF vouchers FOR VALUES IN (0); CREATE TABLE loose (month int)")
	for month, level := range []string{"SERIALIZABLE", "REPEATABLE READ"} {
		closer := connect(t, l, "east")
		closer.must("BEGIN ISOLATION LEVEL %s; SELECT count(*) FROM vouchers", level)
		admin.must("CREATE TABLE vouchers%d PARTITION OF vouchers FOR VALUES IN (%[1]d); INSERT INTO vouchers VALUES (%[1]d)", month+1)
		if level == "SERIALIZABLE" {
			closer.expect("ERROR 40001", "LOCK vouchers IN SHARE MODE")
			closer.must("ROLLBACK")
			continue
		}
		closer.must("LOCK vouchers IN SHARE MODE")
		admin.must("SET lock_timeout = '100ms'")
		for _, write := range []string{
			"INSERT INTO vouchers2 VALUES (2)", "DROP TABLE vouchers1", "ALTER TABLE vouchers DETACH PARTITION vouchers1",
			"ALTER TABLE vouchers ATTACH PARTITION loose FOR VALUES IN (9)", "CREATE TABLE vouchers9 PARTITION OF vouchers FOR VALUES IN (9)",
		} {
			admin.expect("ERROR 55P03", "%s", write)
		}
		closer.must("COMMIT")
	}
}

// A third try that is very slow has its rows locked for it. Its client takes an advisory lock first, and so does the rows' other writer.
func TestSlowRetryHoldsNoRowWhileItWaitsForItsFirstLock(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	const begin, write = "BEGIN; SELECT pg_advisory_xact_lock(1)", "UPDATE tallies SET n = n + 1 WHERE id = 1"
	slow, other := connect(t, l, "east"), connect(t, l, "central")
	other.must("CREATE TABLE tallies (id int PRIMARY KEY, n int); INSERT INTO tallies VALUES (1, 0)")
	for range 2 {
		slow.must(begin)
		slow.must(write)
		other.must(write)
		slow.must("SELECT pg_sleep(4.2)")
		slow.expect("ERROR 40001", "COMMIT")
	}
	other.must("%s; %s", begin, write)
	whileItWaits(t, l, other, func() { slow.must(begin) })
	other.expect("ERROR 55P03", "SELECT FROM tallies WHERE id = 1 FOR UPDATE NOWAIT")
	slow.must("%s; COMMIT", write)
	other.expect("4", "SELECT n FROM tallies")
}
