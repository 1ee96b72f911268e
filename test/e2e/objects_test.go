package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/lab/labtest"
)

// All sites update one row, so most transactions are decided by reruns. Each draws an id, fires a trigger
// and sends a notification, and listeners at all sites hear of them in the order of their commits.
func testTriggersAndNotificationsInReruns(t *testing.T, l *lab.Lab) {
	const clients, each = 9, 6
	admin := connect(t, l, "central")
	admin.must(`CREATE TABLE meters (id int PRIMARY KEY, n int); INSERT INTO meters VALUES (1, 0);
		CREATE TABLE readings (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, meter int REFERENCES meters, n int UNIQUE);
		CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO readings (meter, n) VALUES (NEW.id, NEW.n); PERFORM pg_notify('meters', NEW.n::text); RETURN NULL; END $$;
		CREATE TRIGGER note AFTER UPDATE ON meters FOR EACH ROW EXECUTE FUNCTION note()`)
	admin.must("NOTIFY meters, 'too early'")
	var listeners []client
	for _, site := range lab.Sites {
		listeners = append(listeners, connect(t, l, site))
		listeners[len(listeners)-1].must("LISTEN meters")
	}
	var attempts atomic.Int64
	together(t, clients, func(t *testing.T, i int) {
		c := connect(t, l, site(i))
		for range each {
			n := c.number("UPDATE meters SET n = n + 1 WHERE id = 1 RETURNING n")
			attempts.Add(c.number("SELECT attempts FROM tidewater.last_transaction()"))
			c.expect(fmt.Sprint(n), "SELECT n FROM readings WHERE id = (SELECT lastval())")
		}
	})
	if attempts.Load() == clients*each {
		t.Error("no transaction was run again")
	}
	admin.expect(fmt.Sprint(clients*each), "SELECT count(*) FROM readings")
	for _, c := range listeners {
		for n := 1; n <= clients*each; n++ {
			got, err := c.conn.WaitForNotification(c.context())
			if check(t, err); got.Payload != fmt.Sprint(n) {
				t.Fatalf("%s heard %q in place of %d", c.node.Name, got.Payload, n)
			}
		}
	}
	// A commit that only notifies is no change.
	admin.must("NOTIFY meters")
	_, commit := admin.lastCommit()
	admin.expect("0", "SELECT count(*) FROM tidewater.changes(%d, 1) WHERE commit_ts = %d", commit-1, commit)
}

// Under a lock of any kind, a read and a write in separate statements lose no update, and never conflict.
func testAdvisoryLocksExclude(t *testing.T, l *lab.Lab) {
	const clients, each = 3, 3
	admin := connect(t, l, "central")
	admin.must("CREATE TABLE guarded (id int PRIMARY KEY, n int); INSERT INTO guarded VALUES (0, 0), (1, 0)")
	ways := []struct {
		row          int
		lock, unlock string
	}{
		{0, "SELECT pg_advisory_lock(70)", "SELECT pg_advisory_unlock(70)"},
		{0, "BEGIN; SELECT pg_advisory_xact_lock(70)", "COMMIT"},
		{1, "BEGIN; LOCK guarded", "COMMIT"},
	}
	together(t, clients*len(ways), func(t *testing.T, i int) {
		c, way := connect(t, l, site(i)), ways[i/clients]
		for range each {
			c.must("%s", way.lock)
			c.must("UPDATE guarded SET n = %d WHERE id = %d", c.number("SELECT n FROM guarded WHERE id = %d", way.row)+1, way.row)
			c.must("%s", way.unlock)
		}
	})
	admin.expect(fmt.Sprintf("%d\n%d", 2*clients*each, clients*each), "SELECT n FROM guarded ORDER BY id")
}

func testReaderSeesTheLastHolderOfALock(t *testing.T, l *lab.Lab) {
	writer, reader := connect(t, l, "west"), connect(t, l, "east")
	writer.must("CREATE TABLE relay (n int); INSERT INTO relay VALUES (0)")
	for i, lock := range []string{"SELECT pg_advisory_xact_lock_shared(72)", "LOCK relay IN SHARE MODE"} {
		reader.must("BEGIN READ ONLY; SELECT 1")
		writer.must("BEGIN; SELECT pg_advisory_xact_lock(72); LOCK relay; UPDATE relay SET n = n + 1; COMMIT")
		reader.must("%s", lock)
		reader.expect(fmt.Sprint(i+1), "SELECT n FROM relay")
		reader.must("COMMIT")
	}
	// In one message the reader must have its snapshot before the writer commits, so it first takes a lock that shows.
	writer.must("BEGIN; SELECT pg_advisory_xact_lock(72); UPDATE relay SET n = 9")
	together(t, 2, func(t *testing.T, i int) {
		if i == 0 {
			c := connect(t, l, "east")
			c.must("SET default_transaction_read_only = on")
			c.expect("9", "SELECT pg_advisory_xact_lock(73); SELECT pg_advisory_xact_lock_shared(72); SELECT n FROM relay")
			return
		}
		eventually(t, "the reader has begun", func() bool { return reader.must("SELECT pg_try_advisory_xact_lock_shared(73)") == "f" })
		writer.must("COMMIT")
	})
}

func testAdvisoryDeadlock(t *testing.T, l *lab.Lab) {
	var clients []client
	for i, site := range lab.Sites {
		clients = append(clients, connect(t, l, site))
		clients[i].must("BEGIN; SELECT pg_advisory_xact_lock(71, %d)", i)
	}
	answers := make([]string, len(clients))
	together(t, len(clients), func(_ *testing.T, i int) {
		answers[i] = clients[i].answer("SELECT pg_advisory_xact_lock(71, %d)", (i+1)%len(clients))
		clients[i].must("ROLLBACK")
	})
	if slices.Sort(answers); strings.Join(answers, ",") != ",,ERROR 40P01" {
		t.Errorf("the cycle ended with %q", answers)
	}
}

// A frozen node cannot tell its clients that their locks are gone, so only the fence keeps them from committing.
func TestAdvisoryLockOfAFrozenNode(t *testing.T) {
	l := labtest.Up(t, labtest.Options(2))
	next, survivor := connect(t, l, "central"), connect(t, l, "east")
	next.must("CREATE TABLE log (id bigserial PRIMARY KEY, who text); LISTEN log")
	survivor.must("SELECT pg_advisory_lock(3)")
	open, idle := connect(t, l, "west"), connect(t, l, "west")
	open.must("SELECT pg_advisory_lock(1); BEGIN; INSERT INTO log (who) VALUES ('open')")
	idle.must("SELECT pg_advisory_lock(2); INSERT INTO log (who) VALUES ('in time')")

	check(t, l.Pause(open.node.Name))
	began := time.Now()
	eventually(t, "the lock is given to another", func() bool { return next.answer("SELECT pg_advisory_lock(1)") == "" })
	t.Logf("that took %v", time.Since(began))
	failures := make(chan error, 2)
	go func() { failures <- errorOf(open.query("COMMIT")) }()
	go func() { failures <- errorOf(idle.query("INSERT INTO log (who) VALUES ('idle')")) }()
	next.expect("t|f", "SELECT pg_try_advisory_lock(2), pg_try_advisory_lock(3)")
	check(t, l.Resume(open.node.Name))
	for range 2 {
		if err := <-failures; err == nil {
			t.Error("a former holder was told that it had committed")
		}
	}
	for _, c := range []client{open, idle} {
		eventually(t, "a former holder's connection is closed", func() bool { return errorOf(c.query("")) != nil && c.conn.IsClosed() })
	}
	survivor.expect("in time", "NOTIFY log, 'after'; SELECT who FROM log")
	got, err := next.conn.WaitForNotification(next.context())
	if check(t, err); got.Payload != "after" || got.PID != survivor.conn.PgConn().PID() {
		t.Errorf("the listener heard %+v", got)
	}

	// A client that goes away frees its locks at once, and the node that was frozen can get them.
	check(t, next.conn.Close(t.Context()))
	again := connect(t, l, "west")
	eventually(t, "the lock is free", func() bool { return again.answer("SELECT pg_try_advisory_lock(1)") == "t" })
}

func errorOf(_ string, err error) error { return err }

func TestBackupAndChangesHaveEveryKindOfObject(t *testing.T) {
	l, restored := labtest.Up(t, labtest.Options(1)), labtest.Up(t, labtest.Options(1))
	c := connect(t, l, "east")
	c.must(`CREATE TYPE tier AS ENUM ('low', 'high'); CREATE SEQUENCE spare START 50;
		CREATE TABLE riders (id serial PRIMARY KEY, tier tier, at time, host inet, twice int GENERATED ALWAYS AS (2 * id) STORED);
		CREATE TABLE rides (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, rider int REFERENCES riders ON DELETE CASCADE);
		CREATE FUNCTION first_ride() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO rides (rider) VALUES (NEW.id); RETURN NULL; END $$;
		CREATE TRIGGER first_ride AFTER INSERT ON riders FOR EACH ROW EXECUTE FUNCTION first_ride();
		CREATE VIEW best AS SELECT id FROM riders WHERE tier > 'low'`)
	_, created := c.lastCommit()
	c.must("SELECT pg_advisory_lock(1), setval('spare', 70)")
	c.must("INSERT INTO riders (tier, at, host) VALUES ('high', '08:30', '10.0.0.1')")
	c.must("DELETE FROM riders")
	c.expect(`riders|insert|{"at": "08:30:00", "id": 1, "host": "10.0.0.1", "tier": "high", "twice": 2}
rides|insert|{"id": 1, "rider": 1}
riders|delete|
rides|delete|`, "SELECT table_name, op, new_row FROM tidewater.changes(%d, 9) ORDER BY commit_ts, 1", created)
	last := connect(t, l, "west").number("INSERT INTO riders (tier) VALUES ('high') RETURNING id")

	backup := filepath.Join(t.TempDir(), "backup")
	says(t, l, true, "100%", "backup "+backup+" --url "+c.node.HTTP)
	says(t, restored, true, "loaded", "restore "+backup+" --url "+restored.Nodes[0].HTTP)
	c = connect(t, restored, "central")
	c.expect("t", "INSERT INTO riders (tier) VALUES ('low') RETURNING id > %d", last)
	c.expect(fmt.Sprint(last, "|2|71|t"), "SELECT id, (SELECT count(*) FROM rides), nextval('spare'), pg_try_advisory_lock(1) FROM best")
	c.expect("ERROR 23503", "INSERT INTO rides (rider) VALUES (0)")
}

// A node that was frozen for longer than it waits for a renewal still has its lease, if nobody has asked for its locks.
func TestAdvisoryLockOutlastsAPause(t *testing.T) {
	l := labtest.Up(t, labtest.Options(1))
	holder, other := connect(t, l, "west"), connect(t, l, "east")
	holder.must("CREATE TABLE log (n int); SELECT pg_advisory_lock(1)")
	check(t, l.Pause("west"))
	time.Sleep(10200 * time.Millisecond)
	check(t, l.Resume("west"))
	eventually(t, "the holder commits again", func() bool {
		_, err := holder.query("INSERT INTO log VALUES (1)")
		if holder.conn.IsClosed() {
			t.Fatalf("the holder's connection was closed: %v", err)
		}
		return err == nil
	})
	other.expect("f", "SELECT pg_try_advisory_lock(1)")
}
