package e2e

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/harness/lab"
)

// A sweeper asks after the requests that are overdue, and then waits for a row. Meanwhile one of them is given more time, and one commits.
func testRunThatIsThrownAwayForbidsNoName(t *testing.T, l *lab.Lab) {
	holder, gate := connect(t, l, "central"), connect(t, l, "east")
	gate.must(`CREATE TABLE overdue (name text PRIMARY KEY); CREATE TABLE swept (name text, committed bool);
		CREATE TABLE brooms (n int); INSERT INTO brooms VALUES (0); CREATE TABLE refunds ();
		CREATE FUNCTION sweep() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO swept SELECT name, committed FROM overdue, tidewater.outcome(name); PERFORM FROM brooms FOR UPDATE; END $$`)
	for round, before := range []string{"SELECT 1", "BEGIN; SELECT FROM swept WHERE false"} {
		refund := func(name string) string {
			gate.must("SET tidewater.next_name = '%s%d'", name, round)
			return gate.answer("INSERT INTO refunds DEFAULT VALUES")
		}
		gate.must("DELETE FROM overdue; DELETE FROM swept; INSERT INTO overdue VALUES ('extended%d'), ('late%[1]d'), ('lost%[1]d')", round)
		holder.must("BEGIN; SELECT FROM brooms FOR UPDATE")
		got := ""
		together(t, 2, func(t *testing.T, i int) {
			if i == 0 {
				sweeper := connect(t, l, "west")
				sweeper.must("%s", before)
				sweeper.must("SELECT sweep()")
				sweeper.must("COMMIT")
				return
			}
			eventually(t, "the sweeper waits", func() bool {
				return gate.number("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'") > 0
			})
			gate.must("DELETE FROM overdue WHERE name LIKE 'extended%%'")
			got = refund("late")
			holder.must("UPDATE brooms SET n = n + 1; COMMIT")
		})
		if got = fmt.Sprint(got, ", ", refund("extended"), ", ", refund("lost")); got != "INSERT 0 1, INSERT 0 1, ERROR 23505" {
			t.Errorf("after %q, the late, the extended and the lost request got %s", before, got)
		}
		gate.expect(fmt.Sprintf("late%d|t\nlost%[1]d|f", round), "SELECT * FROM swept ORDER BY name")
	}

	// The commit that forbids a name does not bear it.
	gate.must("DELETE FROM overdue; INSERT INTO overdue VALUES ('forgotten')")
	gate.must("SELECT sweep()")
	start, _ := gate.lastCommit()
	gate.expect("0", "SELECT count(name) FROM tidewater.changes(%d, 100)", start)
}

// A message holds its signals back until it counts, but must not then wait for the very connection that it is to end.
func testHolderIsEndedAndItsLockTaken(t *testing.T, l *lab.Lab) {
	reaper := connect(t, l, "east")
	reaper.must("CREATE TABLE posts (id int PRIMARY KEY, n int); INSERT INTO posts VALUES (1, 0); CREATE TABLE reapings ()")
	const row, update = "SELECT FROM posts WHERE id = 1 FOR UPDATE", "UPDATE posts SET n = n + 1 WHERE id = 1"
	for _, c := range []struct{ holds, then string }{
		{row, update},
		{row, row},
		{row, row + "; SELECT 1 / 0"},
		{"SELECT pg_advisory_xact_lock(78)", "SELECT pg_advisory_xact_lock(78)"},
		{"LOCK posts", update},
		{row, "DO $$ BEGIN WHILE EXISTS (SELECT FROM pg_stat_activity WHERE pid = PID) LOOP PERFORM pg_stat_clear_snapshot(); END LOOP; END $$"},
	} {
		holder := connect(t, l, "central")
		pid := holder.must("SELECT pg_backend_pid()")
		holder.must("BEGIN; %s", c.holds)
		got := reaper.answer("INSERT INTO reapings DEFAULT VALUES; SELECT pg_terminate_backend(%s); %s", pid, strings.ReplaceAll(c.then, "PID", pid))
		if strings.HasPrefix(got, "ERROR") && got != "ERROR 22012" {
			t.Errorf("%s gave %s beside a holder that it had ended", c.then, got)
		}
		eventually(t, "the holder has gone", func() bool { return reaper.number("SELECT count(*) FROM pg_stat_activity WHERE pid = %s", pid) == 0 })
	}
}
