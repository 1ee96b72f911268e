package sqltest

import (
	"testing"

	"tidewater/internal/base/knownbug"
)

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
}

var lastWritesHidden = []difference{
	{"trigger after a plain write", afterWriters("UPDATE t SET n = 5"), "UPDATE 1"},
	{"write of an argument", afterWriters("EXECUTE adds(bump())"), "UPDATE 0"},
}

func TestLastWriteIsSeenWherePostgreSQLShowsIt(t *testing.T) {
	for _, d := range lastWritesSeen {
		t.Run(d.name, func(t *testing.T) {
			if err := d.shows(tidewater(t)); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestLastWriteIsHiddenWherePostgreSQLHidesIt(t *testing.T) {
	for _, d := range lastWritesHidden {
		t.Run(d.name, func(t *testing.T) { knownbug.Always(t, "last-write-is-seen-too-soon", d.shows(tidewater(t))) })
	}
}
