package sqltest

import "testing"

// afterWriters gives the last answer, where a deferred STABLE trigger refuses a 5 in t.
func afterWriters(queries ...string) func(*client) []string {
	return lastOf(append([]string{`CREATE TABLE t (n int, at timestamptz); INSERT INTO t VALUES (0);
		CREATE FUNCTION no_five() RETURNS trigger STABLE LANGUAGE plpgsql AS 'BEGIN PERFORM 1 / (n - 5) FROM t; RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER g AFTER UPDATE ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION no_five();
		CREATE FUNCTION bump() RETURNS int LANGUAGE sql AS 'UPDATE t SET n = n + 10 RETURNING 1';
		PREPARE adds(int) AS UPDATE t SET n = n + $1`}, queries...)...)
}

var lastWritesSeen = []difference{
	{"trigger after an EXECUTE", afterWriters("EXECUTE adds(5)"), "ERROR 22012"},
	{"trigger after a CALL", afterWriters("CREATE PROCEDURE p() LANGUAGE sql AS 'UPDATE t SET n = 5'", "CALL p()"), "ERROR 22012"},
	{"trigger after another", afterWriters("CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at := now(); RETURN NEW; END'",
		"CREATE TRIGGER s BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION stamp()", "UPDATE t SET n = 5"), "ERROR 22012"},
	{"write within an argument", afterWriters("CREATE FUNCTION timely(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n + (now() IS NULL)::int; END'",
		"EXECUTE adds(timely(bump()))"), "UPDATE 1"},
	{"trigger after a block", afterWriters("BEGIN; UPDATE t SET n = 5; COMMIT"), "ERROR 22012"},
	{"trigger after a query", afterWriters("UPDATE t SET n = 5; SELECT"), "ERROR 22012"},
	{"trigger after a pipeline", func(c *client) []string {
		afterWriters("SELECT")(c)
		return inOnePipeline("UPDATE t SET n = 5")(c)
	}, "ERROR 22012"},
	{"trigger after a foreign key", afterWriters(withParents, "ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES p", "UPDATE t SET n = 5"), "ERROR 22012"},
	{"trigger after the key of a new row", afterWriters(withParents, "ALTER TABLE t ADD k int DEFAULT 0 REFERENCES p", "UPDATE t SET n = 4; UPDATE t SET n = 5"), "ERROR 22012"},
	{"trigger after a parent's check", afterWriters("ALTER TABLE t ADD UNIQUE (n); CREATE TABLE c (n int REFERENCES t (n))", "UPDATE t SET n = 5"), "ERROR 22012"},
	{"trigger after a volatile query", callingFive("LANGUAGE sql AS 'SELECT 5 FROM t'"), "ERROR 22012"},
	{"trigger after a handler", callingFive("STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 5; EXCEPTION WHEN others THEN RETURN 0; END'"), "ERROR 22012"},
	{"write of PL/pgSQL", afterWriters("CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM bump(); RETURN 1; END'", "EXECUTE adds(f())"), "UPDATE 1"},
}

const withParents = "CREATE TABLE p (n int PRIMARY KEY); INSERT INTO p VALUES (0), (5)"

func callingFive(body string) func(*client) []string {
	return afterWriters("CREATE FUNCTION five(n int) RETURNS int "+body, "UPDATE t SET n = five(n)")
}

var lastWritesHidden = []difference{
	{"trigger after a plain write", afterWriters("UPDATE t SET n = 5"), "UPDATE 1"},
	{"write of an argument", afterWriters("EXECUTE adds(bump())"), "UPDATE 0"},
	{"trigger after a function's write", afterWriters("UPDATE t SET n = -5", "SELECT bump()"), "SELECT 1"},
	{"trigger after a deferred key", afterWriters(withParents, "ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES p INITIALLY DEFERRED", "UPDATE t SET n = 0; UPDATE t SET n = 5"), "UPDATE 1"},
	{"trigger after a deferred child", afterWriters("ALTER TABLE t ADD UNIQUE (n); CREATE TABLE c (n int REFERENCES t (n) INITIALLY DEFERRED)", "UPDATE t SET n = 5"), "UPDATE 1"},
	{"trigger after an inlined function", callingFive("LANGUAGE sql AS 'SELECT n + 5'"), "UPDATE 1"},
	{"trigger after arithmetic", callingFive("LANGUAGE plpgsql AS 'BEGIN RETURN n + 5; END'"), "UPDATE 1"},
	{"lock of an argument's write", afterWriters("PREPARE locks(int) AS SELECT n FROM t FOR UPDATE", "EXECUTE locks(bump())"), "SELECT 0"},
	{"copy of an argument's write", afterWriters("PREPARE copies(int) AS INSERT INTO t SELECT n + $1 FROM t RETURNING n", "EXECUTE copies(bump())"), "| 1 |"},
	{"merge of an argument's write", afterWriters("PREPARE m(int) AS MERGE INTO t USING (SELECT) x ON true WHEN MATCHED THEN DELETE", "EXECUTE m(bump())"), "ERROR 21000"},
}

func TestLastWriteIsSeenWherePostgreSQLShowsIt(t *testing.T) { showsAll(t, lastWritesSeen) }

func TestLastWriteIsHiddenWherePostgreSQLHidesIt(t *testing.T) { showsAll(t, lastWritesHidden) }

func showsAll(t *testing.T, cases []difference) {
	for _, d := range cases {
		t.Run(d.name, func(t *testing.T) {
			if err := d.shows(tidewater(t)); err != nil {
				t.Error(err)
			}
		})
	}
}
