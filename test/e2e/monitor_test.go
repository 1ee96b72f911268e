package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/base/cluster"
	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
)

func TestMonitoring(t *testing.T) {
	o := labtest.Options(2)
	o.RTT = []float64{20, 30, 40}
	l := labtest.Up(t, o)
	connect(t, l, "east").must(`CREATE USER ann; CREATE USER bob;
		CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0); GRANT ALL ON counters TO ann`)
	run := func(name string, test func(*testing.T, *lab.Lab)) { t.Run(name, func(t *testing.T) { test(t, l) }) }
	run("Activity", testActivity)
	run("TerminatedWhileCommitting", testTerminatedWhileCommitting)
	run("Statements", testStatements)
	run("Sizes", testSizes)
	run("Locks", testLocksAreShown)
	run("AuditOfChanges", testAuditOfChanges)
	run("AuditOfAccess", testAuditOfAccess)
	run("NodesAway", testMonitoringWithNodesAway)
}

func connectAs(t *testing.T, l *lab.Lab, target, user string) client {
	t.Helper()
	c := client{t: t, node: l.Select(target)[0]}
	config, err := pgx.ParseConfig(c.node.SQL)
	check(t, err)
	config.User = user
	c.conn, err = pgx.ConnectConfig(c.context(), config)
	check(t, err)
	t.Cleanup(func() { c.conn.Close(t.Context()) })
	return c
}

func (c client) awaits(want, format string, args ...any) {
	c.t.Helper()
	eventually(c.t, fmt.Sprintf(format, args...)+" gives "+want, func() bool { return c.must(format, args...) == want })
}

func sqlstate(err error) string {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return refusal.Code
	}
	return fmt.Sprint(err)
}

func testActivity(t *testing.T, l *lab.Lab) {
	admin, ann, bob := connect(t, l, "east"), connectAs(t, l, "west-1", "ann"), connectAs(t, l, "central", "bob")
	pid := ann.number("SET application_name = 'gate'; SELECT pg_backend_pid()")
	ann.must("BEGIN; SELECT n FROM counters WHERE id = 1 FOR UPDATE")
	const about = "SELECT node, application_name, state, wait_event, xact_start <= query_start, query FROM pg_stat_activity WHERE pid = %d"
	admin.expect("west-1|gate|idle in transaction|ClientRead|t|SELECT n FROM counters WHERE id = 1 FOR UPDATE", about, pid)
	bob.expect("west-1|gate||||<insufficient privilege>", about, pid)
	bob.expect("ERROR 42501", "SELECT pg_cancel_backend(%d)", pid)
	bob.expect("ERROR 42501", "SELECT pg_terminate_backend(%d)", pid)
	admin.expect("f", "SELECT pg_cancel_backend(0)")

	t.Log("one that waits for ann's row is found and cancelled from a third site")
	second := connectAs(t, l, "central", "ann")
	waiting := second.conn.PgConn().Exec(second.context(), "BEGIN; SELECT n FROM counters WHERE id = 1 FOR UPDATE")
	connectAs(t, l, "east", "ann").awaits("t", "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event_type = 'Lock'")
	if got := sqlstate(waiting.Close()); got != "57014" {
		t.Errorf("the cancelled statement ended with %s", got)
	}

	t.Log("so is one that waits in a later statement")
	second.must("ROLLBACK; BEGIN; SELECT count(*) FROM pg_class")
	waiting = second.conn.PgConn().Exec(second.context(), "SELECT n FROM counters WHERE id = 1 FOR UPDATE")
	admin.awaits("t", "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event_type = 'Lock'")
	if got := sqlstate(waiting.Close()); got != "57014" {
		t.Errorf("the cancelled statement ended with %s", got)
	}

	t.Log("ann is terminated, which frees the row")
	admin.expect("t", "SELECT pg_terminate_backend(%d)", pid)
	admin.expect("", about, pid)
	if _, err := ann.conn.PgConn().ReceiveMessage(ann.context()); sqlstate(err) != "57P01" {
		t.Errorf("the terminated connection got %v", err)
	}
	admin.expect("0", "SELECT n FROM counters WHERE id = 1 FOR UPDATE")

	t.Log("a password is never shown")
	other := connect(t, l, "west")
	other.must("ALTER ROLE bob PASSWORD 'secret'")
	admin.expect("ALTER ROLE bob PASSWORD '...'", "SELECT query FROM pg_stat_activity WHERE pid = %d", other.conn.PgConn().PID())
	other.must("PREPARE renew(text) AS SELECT $1 AS password")
	other.must("EXECUTE renew('secret')")
	admin.expect("0", "SELECT count(*) FROM pg_stat_activity WHERE query ~ 's[e]cret'")
}

// Every error but 40003 means that nothing was committed. The signal nearly always comes while a commit is under way.
func testTerminatedWhileCommitting(t *testing.T, l *lab.Lab) {
	admin, ann := connect(t, l, "east"), connectAs(t, l, "west", "ann")
	admin.must("CREATE TABLE signalled (id int PRIMARY KEY); GRANT ALL ON signalled TO ann")
	pid, acknowledged, ended := ann.conn.PgConn().PID(), 0, make(chan error, 1)
	go func() {
		for ; ; acknowledged++ {
			if _, err := ann.query("INSERT INTO signalled VALUES (%d)", acknowledged+1); err != nil {
				ended <- err
				return
			}
		}
	}()
	admin.awaits("t", "SELECT count(*) > 1 FROM signalled")
	admin.expect("t", "SELECT pg_terminate_backend(%d)", pid)
	if refusal, told := errors.AsType[*pgconn.PgError](<-ended); told && refusal.Code != "40003" {
		admin.expect(fmt.Sprint(acknowledged), "SELECT max(id) FROM signalled")
	}
}

func testStatements(t *testing.T, l *lab.Lab) {
	admin, bob := connect(t, l, "east"), connectAs(t, l, "east", "bob")
	bob.expect("ERROR 42501", "SELECT pg_stat_statements_reset()")
	admin.must("CREATE EXTENSION pg_stat_statements; SELECT pg_stat_statements_reset()")
	const each = 20
	var attempts [6]int64
	together(t, len(attempts), func(t *testing.T, i int) {
		c := connectAs(t, l, l.Nodes[i].Name, "ann")
		for range each {
			if i%2 == 0 {
				c.must("UPDATE counters SET n = (n * %d + 1) %% 1000 WHERE id = 1", i+2)
			} else {
				_, err := c.conn.Exec(c.context(), "UPDATE counters SET n = (n * $1 + $2) % $3 WHERE id = $4", i+2, 1, 1000, 1)
				check(t, err)
			}
			attempts[i] += c.number("SELECT attempts FROM tidewater.last_transaction()")
		}
	})
	calls, reruns := int64(each*len(attempts)), int64(-each*len(attempts))
	for _, n := range attempts {
		reruns += n
	}
	const update = "FROM pg_stat_statements WHERE query = 'UPDATE counters SET n = (n * $1 + $2) %% $3 WHERE id = $4'"
	admin.expect(fmt.Sprintf("%d|%d|%d|0|0", calls, calls, reruns), "SELECT calls, rows, reruns, conflicts, errors "+update)
	// No commit is quicker than the shortest round trip, and nearly all of that is waiting.
	admin.expect("t|t|t", "SELECT min_exec_time >= 20, p99_exec_time BETWEEN median_exec_time AND max_exec_time, "+
		"total_wait_time BETWEEN 20 * calls AND total_exec_time "+update)
	bob.expect("", "SELECT calls "+update)
	bob.expect("<insufficient privilege>", "SELECT DISTINCT query FROM pg_stat_statements WHERE calls = %d", calls)

	t.Log("a conflict counts for the statements of its transaction, and an error for the one that got it")
	ann := connectAs(t, l, "west", "ann")
	ann.must("BEGIN; UPDATE counters SET n = 4 WHERE id = 1; INSERT INTO counters VALUES (2, 0); COMMIT")
	ann.must("BEGIN; UPDATE counters SET n = 5 WHERE id = 1")
	admin.must("UPDATE counters SET n = n + 1")
	ann.expect("ERROR 40001", "COMMIT")
	ann.expect("ERROR 23505", "INSERT INTO counters VALUES (1, 1); DELETE FROM counters")
	admin.expect("COMMIT|1|1|1\nINSERT INTO counters VALUES ($1, $2)|1|0|1\nUPDATE counters SET n = $1 WHERE id = $2|2|1|0",
		"SELECT query, calls, conflicts, errors FROM pg_stat_statements WHERE conflicts + errors > 0 OR query LIKE 'DELETE%%' ORDER BY 1")

	t.Log("a reset takes what it is told, at every node")
	admin.must("SELECT pg_stat_statements_reset(0, 0, queryid) " + update)
	admin.expect("", "SELECT calls "+update)
	admin.expect("1", "SELECT calls FROM pg_stat_statements WHERE query = 'COMMIT'")

	t.Log("a role does not see the statements of a dropped one of its name")
	const own = "SELECT count(*) FROM pg_stat_statements WHERE query = 'SELECT count(*) FROM pg_database'"
	admin.must("CREATE USER cy")
	first := connectAs(t, l, "east", "cy")
	first.must("SELECT count(*) FROM pg_database")
	first.expect("1", own)
	admin.must("DROP USER cy; CREATE USER cy")
	admin.expect("1", own) // This also brings the site's copy, by which a login without a password goes, up to date.
	connectAs(t, l, "east", "cy").expect("0", own)
}

func testSizes(t *testing.T, l *lab.Lab) {
	admin := connect(t, l, "west")
	admin.must("CREATE TABLE notes (id int PRIMARY KEY, body text, tag int); CREATE INDEX tags ON notes (tag)")
	admin.expect("0", "SELECT pg_total_relation_size('notes')")
	admin.must("INSERT INTO notes SELECT i, repeat('x', 1000), i FROM generate_series(1, 5000) i")
	admin.awaits("5000|5000", "SELECT pg_stat_get_live_tuples('notes'::regclass), pg_stat_get_live_tuples('tags'::regclass)")
	admin.expect("t|t|t|t", `SELECT pg_relation_size('notes') BETWEEN 5e6 AND 5.3e6, pg_indexes_size('notes') BETWEEN 5e4 AND 3e5,
		pg_total_relation_size('notes') = pg_table_size('notes') + pg_relation_size('tags'), pg_database_size('tidewater') > pg_total_relation_size('notes')`)
	admin.expect("0", "SELECT pg_database_size('postgres')")

	t.Log("a table with few first columns is estimated, whether it is in memory or on disk")
	admin.must("CREATE TABLE large (tag int, id int, PRIMARY KEY (tag, id)); INSERT INTO large SELECT i %% 3, i FROM generate_series(1, 90000) i")
	admin.awaits("t", "SELECT pg_stat_get_live_tuples('large'::regclass) BETWEEN 75000 AND 105000")
}

func testLocksAreShown(t *testing.T, l *lab.Lab) {
	watcher := connectAs(t, l, "central", "bob")
	const forUpdate = "SELECT FROM counters WHERE id = 1 FOR UPDATE"
	const rows = "relation|counters||RowShareLock|t\ntuple|counters||ExclusiveLock|f"
	for _, c := range []struct{ holds, waits, want string }{
		{forUpdate, "BEGIN; " + forUpdate, rows},
		{forUpdate, "UPDATE counters SET n = n + 1 WHERE id = 1", rows},
		{"SELECT pg_advisory_lock(7)", "SELECT pg_advisory_xact_lock_shared(7)", "advisory||7|ExclusiveLock|t\nadvisory||7|ShareLock|f"},
		{"LOCK counters", "BEGIN; LOCK counters IN SHARE MODE", "relation|counters||AccessExclusiveLock|t\nrelation|counters||ShareLock|f"},
	} {
		holder, waiter := connect(t, l, "west"), connect(t, l, "east")
		holder.must("BEGIN; %s", c.holds)
		waiting := waiter.conn.PgConn().Exec(waiter.context(), c.waits)
		held := holder.conn.PgConn().PID()
		watcher.awaits(fmt.Sprintf("{%d}|{}", held), "SELECT pg_blocking_pids(%d), pg_blocking_pids(%d)", waiter.conn.PgConn().PID(), held)
		watcher.expect(c.want, "SELECT locktype, relation::regclass, objid, mode, granted FROM pg_locks ORDER BY granted DESC")
		connect(t, l, "central").expect("t", "SELECT pg_terminate_backend(%d)", held)
		check(t, waiting.Close())
		waiter.must("ROLLBACK")
		watcher.expect("0", "SELECT count(*) FROM pg_locks")
	}
}

func testMonitoringWithNodesAway(t *testing.T, l *lab.Lab) {
	connectAs(t, l, "west-1", "bob")
	connectAs(t, l, "west-2", "bob")
	// Roles move on a busy machine, and to pause two voters would stop the queries too.
	var stays, goes map[cluster.Site]string
	eventually(t, "east and west each have a node that does not vote", func() bool {
		report, err := operate(t, l, l.Nodes[0]).Status(t.Context())
		check(t, err)
		stays, goes = map[cluster.Site]string{}, map[cluster.Site]string{}
		for _, n := range report.Nodes {
			if !slices.Contains(n.Roles, "adjudicator") && !slices.Contains(n.Roles, "voter") && goes[n.Site] == "" {
				goes[n.Site] = string(n.Name)
			} else {
				stays[n.Site] = string(n.Name)
			}
		}
		return goes["east"] != "" && goes["west"] != ""
	})
	config, err := pgx.ParseConfig(l.Select(stays["east"])[0].SQL)
	check(t, err)
	var warning string
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { warning = notice.Message }
	admin := client{t: t, node: l.Select(stays["east"])[0]}
	admin.conn, err = pgx.ConnectConfig(admin.context(), config)
	check(t, err)
	defer admin.conn.Close(t.Context())
	check(t, errors.Join(l.Pause(goes["west"]), l.Pause(goes["east"])))
	admin.expect(stays["west"], "SELECT node FROM pg_stat_activity WHERE usename = 'bob'")
	if !strings.HasSuffix(warning, "did not answer: "+goes["east"]+", "+goes["west"]) {
		t.Errorf("the warning is %q", warning)
	}
	admin.expect("5000", "SELECT pg_stat_get_live_tuples('notes'::regclass)")
}
