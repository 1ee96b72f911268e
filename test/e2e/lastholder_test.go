package e2e

import (
	"fmt"
	"testing"

	"tidewater/internal/harness/lab"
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

	// It has read nothing that could keep its snapshot from moving.
	checker.must("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	paid = payer.must("SELECT paid FROM bills")
	payer.must(pay)
	checker.must("SELECT pg_advisory_xact_lock(74)")
	checker.expect(paid, "SELECT paid FROM bills")
	checker.must("COMMIT")

	for _, lock := range []string{"SELECT pg_advisory_xact_lock(74)", "SELECT lock_bills()", "LOCK bills IN SHARE MODE"} {
		checker.must("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT paid FROM bills")
		payer.must(pay)
		paid = payer.must("SELECT paid FROM bills")
		checker.must("%s", lock)
		checker.expect(paid, "SELECT paid FROM bills")
		checker.must("COMMIT")
	}

	checker.must(check)
	payer.must("TRUNCATE bills")
	checker.expect("ERROR 40001", "LOCK bills IN SHARE MODE")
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
