package sqltest

import (
	"fmt"
	"strings"
	"testing"
)

func TestReadOnlyTransactionWritesATemporaryTable(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE TEMP TABLE notes (id serial PRIMARY KEY, n int UNIQUE)", "BEGIN READ ONLY", "INSERT INTO notes (n) VALUES (1)")
	c.must("SELECT * FROM notes FOR UPDATE", "SELECT setval('notes_id_seq', 10)", "COMMIT")
	c.must("BEGIN READ ONLY; INSERT INTO notes (n) VALUES (2); UPDATE notes SET n = n + 10; COMMIT", "SET default_transaction_read_only = on")
	if _, err := c.conn.CopyFrom(t.Context(), strings.NewReader("3\n"), "COPY notes (n) FROM STDIN"); err != nil {
		t.Fatal(err)
	}
	c.gives("SELECT string_agg(id || ':' || n, ' ' ORDER BY id) FROM notes", "| 1:11 11:12 12:3 |")
}

func TestReadOnlyTransactionWritesNothingThatLasts(t *testing.T) {
	c := withTwoRows(t)
	c.must(`CREATE SEQUENCE ids; CREATE TEMP TABLE at_once (command text); CREATE TEMP TABLE at_commit (command text);
		CREATE FUNCTION obey() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE NEW.command; RETURN NEW; END';
		CREATE TRIGGER obey AFTER INSERT ON at_once FOR EACH ROW EXECUTE FUNCTION obey();
		CREATE CONSTRAINT TRIGGER obey AFTER INSERT ON at_commit INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION obey()`)
	for _, command := range []string{
		"DELETE FROM t", "UPDATE t SET v = 1 WHERE false", "SELECT FROM t FOR UPDATE", "SELECT nextval('ids')", "SELECT setval('ids', 5)",
		"WITH gone AS (DELETE FROM t RETURNING n) INSERT INTO at_once SELECT 'SELECT' FROM gone", "TRUNCATE t", "CREATE TEMP TABLE more ()", "NOTIFY news",
	} {
		for _, form := range []string{"%s", "INSERT INTO at_once VALUES ($$%s$$)", "INSERT INTO at_commit VALUES ($$%s$$)"} {
			sql := fmt.Sprintf(form, command)
			c.gives("BEGIN READ ONLY; "+sql+"; COMMIT", "ERROR 25006")
			c.must("ROLLBACK", "BEGIN READ ONLY", "SELECT FROM t")
			c.gives(sql+"; COMMIT", "ERROR 25006")
			c.must("ROLLBACK")
		}
	}
	c.must("BEGIN READ ONLY")
	if _, err := c.conn.CopyFrom(t.Context(), strings.NewReader(""), "COPY t FROM STDIN"); err == nil || !strings.Contains(err.Error(), "25006") {
		t.Errorf("COPY gave %v", err)
	}
	c.must("ROLLBACK")
	c.gives("SELECT count(*), nextval('ids') FROM t", "| 2 | 1 |")
}

func TestStaleTransactionWritesNoTemporaryTable(t *testing.T) {
	c := withTwoRows(t)
	c.must("CREATE TEMP TABLE notes (n int)", "SET tidewater.max_staleness = '1s'")
	c.gives("BEGIN READ ONLY; INSERT INTO notes VALUES (1); COMMIT", "ERROR 25006")
	c.must("ROLLBACK", "BEGIN READ ONLY", "SELECT FROM t", "SET tidewater.max_staleness = 0")
	c.gives("INSERT INTO notes VALUES (1)", "ERROR 25006")
}
