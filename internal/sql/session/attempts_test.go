package session

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/base/knownbug"
	"tidewater/internal/txn/txntest"
)

// deferring makes an update of c run some PL/pgSQL at its commit.
func deferring(code string) string {
	return "CREATE FUNCTION late() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN " + code + "; RETURN NULL; END$$;" +
		"CREATE CONSTRAINT TRIGGER late AFTER UPDATE ON c INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION late()"
}

// spending makes spend() take one from the first row of c, and run some PL/pgSQL if that leaves any.
func spending(code string) string {
	return `CREATE FUNCTION spend() RETURNS void LANGUAGE plpgsql AS $$DECLARE rest int; BEGIN
		UPDATE c SET n = n - 1 WHERE id = 1 RETURNING n INTO rest; IF rest > 0 THEN ` + code + "; END IF; END$$"
}

const topUp = "UPDATE c SET n = 10 WHERE id = 1"

func TestRandomValuesDoNotRepeatAfterATranscriptIsDropped(t *testing.T) {
	for what, first := range map[string]func(c *client){
		"COPY": func(c *client) { c.Query([]byte("BEGIN; COPY log FROM STDIN")); c.CopyDone() },
		"lock": func(c *client) { c.ask("SET tidewater.replay = on; BEGIN; SELECT pg_advisory_xact_lock(1)") },
	} {
		c := newClient(t, "")
		first(c)
		if drawn := c.ask("SELECT gen_random_uuid()"); drawn == c.ask("SELECT gen_random_uuid()") {
			t.Errorf("after a %s, two statements drew the same value", what)
		}
	}
}

func TestReplayMustRepeatTheNoticesOfDeferredTriggers(t *testing.T) {
	for shown, want := range map[string]string{"NEW.n": "40001", "NEW.id": ""} {
		c := newClient(t, deferring("RAISE NOTICE '%', "+shown))
		c.must("SET tidewater.replay = on; BEGIN; UPDATE c SET n = n - 1 WHERE id = 1")
		c.another().must(topUp)
		c.gives("COMMIT", want)
	}
}

func TestRerunAndReplayEndWithTheSettingsOfTheCommit(t *testing.T) {
	const write = "UPDATE c SET n = n + 1 WHERE id = 1; INSERT INTO ends VALUES ('statement');"
	for _, c := range []struct{ ending, want string }{
		{"SET LOCAL ROLE low", "low 00"},
		{"SET LOCAL ROLE low; SAVEPOINT a", "low 00"},
		{"SET LOCAL ROLE low; SELECT FROM ends LIMIT 0; RESET ROLE", "tidewater 00"},
		{"SAVEPOINT a; SET LOCAL ROLE low; SELECT FROM ends LIMIT 0; ROLLBACK TO a", "tidewater 00"},
		{"SET LOCAL TIME ZONE 'Asia/Tokyo'", "tidewater 09"},
		{"SAVEPOINT a; SET TRANSACTION READ ONLY; SELECT FROM ends LIMIT 0; RELEASE a", "tidewater 00"},
	} {
		for _, replays := range []bool{false, true} {
			client := newClient(t, "CREATE ROLE low; CREATE TABLE ends (entry text); GRANT ALL ON ends TO low;"+
				deferring("INSERT INTO ends SELECT current_user || to_char(to_timestamp(0), ' HH24') WHERE NEW.n <> 10"))
			if replays {
				client.must("SET tidewater.replay = on; BEGIN;" + write + c.ending)
				client.another().must(topUp)
				client.must("COMMIT")
			} else {
				client.must("BEGIN;" + write + c.ending + "; COMMIT")
			}
			if got := client.ask("SELECT string_agg(entry, ', ') FROM ends WHERE entry <> 'statement'"); got != c.want {
				t.Errorf("after %s, with replay %t, the trigger wrote %q, want %q", c.ending, replays, got, c.want)
			}
		}
	}
}

func TestDeferredTriggerMayTakeALock(t *testing.T) {
	c := newClient(t, deferring("PERFORM pg_advisory_xact_lock(1)"))
	c.must("SET tidewater.replay = on; BEGIN; " + topUp)
	c.gives("COMMIT; SELECT sum(n) FROM c", "10")
}

func TestReplayTakesNoLockOfItsOwn(t *testing.T) {
	for _, code := range []string{"PERFORM pg_advisory_lock(1)", "PERFORM pg_advisory_xact_lock(1); RAISE 'no'"} {
		c := newClient(t, spending(code))
		other := c.another()
		c.must("SET tidewater.replay = on; BEGIN; SELECT spend()")
		other.must(topUp)
		c.gives("COMMIT", "40001")
		other.gives("SELECT pg_try_advisory_lock(1)", "t")
	}
}

func TestCurrvalIsOfTheReplayThatCommitted(t *testing.T) {
	c := newClient(t, "CREATE TABLE notes (id serial);"+spending("INSERT INTO notes DEFAULT VALUES")+";"+topUp)
	c.must("SET tidewater.replay = on; BEGIN; SELECT spend(); INSERT INTO notes DEFAULT VALUES")
	c.another().must("UPDATE c SET n = 0")
	c.gives("COMMIT; SELECT currval('notes_id_seq') = max(id) FROM notes", "t")
}

func TestLastTransactionIsNeverADiscardedAttempt(t *testing.T) {
	c := newClient(t, "")
	c.gives("INSERT INTO log SELECT (commit_ts IS NOT NULL)::int FROM tidewater.last_transaction() RETURNING n", "1")
}

func TestFailedTransactionReleasesItsLocks(t *testing.T) {
	c := newClient(t, "")
	c.must("BEGIN; SELECT pg_advisory_xact_lock(1)")
	c.gives("SELECT 1 / 0", "22012")
	other := c.another()
	other.gives("SELECT pg_try_advisory_lock(1)", "t")

	c.must("ROLLBACK; BEGIN; SELECT pg_advisory_xact_lock(2); SAVEPOINT s")
	c.gives("SELECT pg_advisory_xact_lock(3); SELECT 1 / 0", "22012")
	other.gives("SELECT pg_try_advisory_lock(2), pg_try_advisory_lock(3)", "f|t")
}

func TestHandlerCatchesTheTimeoutOfAnAdvisoryLock(t *testing.T) {
	c := newClient(t, `CREATE FUNCTION try(key int) RETURNS bool LANGUAGE plpgsql AS $$BEGIN
		PERFORM pg_advisory_xact_lock(key); RETURN true; EXCEPTION WHEN lock_not_available THEN RETURN false; END$$; SET lock_timeout = 1`)
	holder := c.another()
	holder.must("SELECT pg_advisory_lock(1)")
	c.gives("SELECT try(1)", "f")
	c.gives("BEGIN; SELECT try(1)", "f")
	c.gives("SELECT pg_advisory_xact_lock(1)", "55P03")
}

// copyBeside sends a query with a COPY in it, whose data comes only after another client has written.
func (c *client) copyBeside(query string) string {
	c.Query([]byte(query))
	c.Session.CopyData([]byte("1\n"))
	c.another().must(topUp)
	c.CopyDone()
	return c.take()
}

func TestQueryThatBeginsWithCopyGetsNoConflict(t *testing.T) {
	c := newClient(t, "")
	if got := c.copyBeside("BEGIN; COPY log FROM STDIN; UPDATE c SET n = n + 1 WHERE id = 1 RETURNING n; COMMIT"); got != "BEGIN, COPY 1, UPDATE 1, COMMIT, I" {
		t.Errorf("got %s", got)
	}
}

func TestQueryThatShowsARowBeforeItsCopyGetsNoConflict(t *testing.T) {
	var evidence error
	if got := newClient(t, "").copyBeside("UPDATE c SET n = n + 1 WHERE id = 1 RETURNING n; COPY log FROM STDIN"); strings.Contains(got, "40001") {
		evidence = fmt.Errorf("one query got %s", got)
	}
	knownbug.Always(t, "copy-query-gets-40001", evidence)
}

func TestLoneParseTakesAFreshSnapshot(t *testing.T) {
	c := newClient(t, "")
	before := c.db.RoundTrips()
	c.Parse([]byte("p"), []byte("TABLE log"), nil)
	if c.Sync(); c.db.RoundTrips() == before {
		t.Error("the statement was compiled in a snapshot that need not be fresh")
	}
}

func TestDiscardSequencesGetsNoConflict(t *testing.T) {
	c := newClient(t, "")
	for _, sql := range []string{"UPDATE c SET n = n + 1 WHERE id = 1 RETURNING n", "DISCARD SEQUENCES"} {
		c.Parse(nil, []byte(sql), nil)
		c.Bind(nil, nil, nil, nil)
		c.Execute(nil, 0)
	}
	c.another().must(topUp)
	if c.Sync(); strings.Contains(c.take(), "40001") {
		t.Error("one message got 40001")
	}
	c.gives("SELECT n FROM c WHERE id = 1", "11")
}

func TestDiscardSequencesKeepsItsPlace(t *testing.T) {
	for _, step := range []struct {
		requests  []string
		currvalOf string
	}{
		{[]string{"DISCARD SEQUENCES"}, ""},
		{[]string{"SELECT currval('a'), nextval('b'); DISCARD SEQUENCES"}, ""},
		{[]string{"INSERT INTO log SELECT currval('a'); DISCARD SEQUENCES; INSERT INTO log SELECT nextval('b')"}, "b"},
		{[]string{"BEGIN; SELECT nextval('b'); SAVEPOINT s; DISCARD SEQUENCES; ROLLBACK TO s; ROLLBACK"}, ""},
		{[]string{"BEGIN; SELECT nextval('b'); DISCARD SEQUENCES", "ROLLBACK"}, ""},
		{[]string{"BEGIN", "DISCARD SEQUENCES", "SELECT nextval('b')", "COMMIT"}, "b"},
		{[]string{"SET tidewater.replay = on; BEGIN; UPDATE c SET n = n + currval('a') + nextval('b')", "DISCARD SEQUENCES", "COMMIT"}, ""},
	} {
		c := newClient(t, "CREATE SEQUENCE a; CREATE SEQUENCE b")
		c.gives("SELECT nextval('a')", "1")
		for _, request := range step.requests {
			c.another().must("UPDATE c SET n = n + 1")
			if got := c.ask(request); len(got) == len("40001") {
				t.Errorf("%s gave the error %s", request, got)
			}
		}
		for _, name := range []string{"a", "b"} {
			if got := c.ask("SELECT currval('" + name + "')"); (got != "55000") != (name == step.currvalOf) {
				t.Errorf("after %q, currval of %s gives %s", step.requests, name, got)
			}
		}
	}
	c := newClient(t, "CREATE SEQUENCE a")
	c.gives("SELECT nextval('a')", "1")
	c.gives("SELECT 1 / 0; DISCARD SEQUENCES", "22012")
	c.gives("SELECT lastval()", "1")
	c.gives(topUp+"; DISCARD SEQUENCES; SELECT lastval()", "55000")
}

// copyDuring has a migration commit while the data of a lone COPY arrives, and returns the rows that the table then has.
func copyDuring(t *testing.T, migration string) (rows string) {
	c := newClient(t, "CREATE TABLE fares (id int PRIMARY KEY, amount int, fee int)")
	c.Query([]byte("COPY fares FROM STDIN (FORMAT csv)"))
	c.Session.CopyData([]byte("1,10,20\n"))
	c.another().must("ALTER TABLE fares " + migration)
	c.CopyDone()
	c.take()
	return c.ask("SELECT fares FROM fares")
}

// The COPY may also be refused, and store nothing.
func TestCopyBesideAMigrationGivesWhatOneOrderWould(t *testing.T) {
	for migration, copiedFirst := range map[string]string{
		"RENAME amount TO z": "(1,10,20)",
		"RENAME amount TO x; ALTER TABLE fares RENAME fee TO amount; ALTER TABLE fares RENAME x TO fee":       "(1,10,20)",
		"ADD cents int; ALTER TABLE fares RENAME amount TO dollars; ALTER TABLE fares RENAME cents TO amount": "(1,10,20,)",
		"ADD note int": "(1,10,20,)",
		"ALTER amount TYPE bigint USING amount * 100":               "(1,1000,20)",
		"ADD note int, ALTER amount TYPE bigint USING amount * 100": "(1,1000,20,)",
		"ADD cents int; UPDATE fares SET cents = amount * 100":      "(1,10,20,1000)",
		"ALTER amount TYPE int USING amount * 100":                  "(1,1000,20)",
		"DROP fee, ADD fee int":                                     "(1,10,)",
		"DROP fee, ADD fee int, ADD note int":                       "(1,10,,)",
	} {
		if got := copyDuring(t, migration); got != "" && got != copiedFirst {
			t.Errorf("beside %s, a COPY stored %s, want %s or nothing", migration, got, copiedFirst)
		}
	}
}

func TestRerunOfACopyHeedsAConversion(t *testing.T) {
	for meanwhile, want := range map[string]string{"ALTER TABLE fares ALTER amount TYPE int USING amount * 100": "SELECT 0, I", "CREATE INDEX ON fares (amount)": "SELECT 1, I"} {
		db := meddler{Database: txntest.New(txntest.Options{Rerun: NewEngine().NewRerun()}), between: new(func())}
		loader, _ := start(t, db)
		other, seen := join(t, db.Database)
		loader.Query([]byte("CREATE TABLE fares (id int PRIMARY KEY, amount int)"))
		loader.Query([]byte("COPY fares FROM STDIN (FORMAT csv)"))
		loader.CopyData([]byte("1,10\n"))
		*db.between = func() {
			migrator, _ := join(t, db.Database)
			migrator.Query([]byte(meanwhile))
		}
		loader.CopyDone()
		other.Query([]byte("SELECT FROM fares WHERE amount = 10"))
		seen.expect(t, want)
	}
}

func TestCopyOutlastsAColumnThatIsAddedOrWidened(t *testing.T) {
	var evidence error
	for _, migration := range []string{"ADD note int", "ALTER amount TYPE bigint"} {
		if copyDuring(t, migration) == "" {
			evidence = fmt.Errorf("beside %s, a COPY was refused", migration)
		}
	}
	knownbug.Always(t, "copy-fails-beside-a-migration", evidence)
}
