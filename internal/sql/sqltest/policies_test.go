package sqltest

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/sql/fail"
)

func TestRowSecurityHoldsOnEveryWayOut(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE USER ann; CREATE USER bob", "CREATE TABLE note (id int PRIMARY KEY, who name); GRANT ALL ON note TO PUBLIC",
		"GRANT EXECUTE ON FUNCTION tidewater.changes TO ann", "INSERT INTO note VALUES (1, 'ann'), (2, 'bob')")
	ann, bob := s.connect("ann", "tidewater"), s.connect("bob", "tidewater")
	ann.must("PREPARE everyone AS SELECT string_agg(who, ' ' ORDER BY id) FROM note")
	ann.gives("EXECUTE everyone", "| ann bob |")

	admin.must("ALTER TABLE note ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON note USING (who = current_user)")
	ann.gives("EXECUTE everyone", "| ann |")
	for range 5 { // The later runs are calls.
		ann.gives("UPDATE note SET id = 1 WHERE id = 1", "UPDATE 1")
		bob.gives("UPDATE note SET id = 1 WHERE id = 1", "UPDATE 0")
	}
	admin.must("PREPARE everyone AS SELECT string_agg(who, ' ' ORDER BY id) FROM note", "EXECUTE everyone", "BEGIN; SET LOCAL ROLE bob")
	admin.gives("EXECUTE everyone", "| bob |")
	admin.must("END")

	var out strings.Builder
	if fail.Must(ann.conn.CopyTo(t.Context(), &out, "COPY note TO STDOUT")); out.String() != "1\tann\n" {
		t.Errorf("COPY showed %q", out.String())
	}
	if _, err := ann.conn.CopyFrom(t.Context(), strings.NewReader("3\tbob\n"), "COPY note FROM STDIN"); !strings.Contains(fmt.Sprint(err), "0A000") {
		t.Errorf("COPY of another's row gave %v", err)
	}
	const feed = "SELECT count(*) > 0 FROM tidewater.changes(0, 100)"
	ann.gives(feed, "ERROR 42501")
	admin.must("ALTER ROLE ann BYPASSRLS")
	ann.gives(feed, "| t |")
	ann.gives("EXECUTE everyone", "| ann bob |")
}

func TestFunctionThatWantsAllRowsIsNotGivenSome(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must("CREATE USER ann", "CREATE TABLE note (id int); INSERT INTO note VALUES (1), (2); GRANT ALL ON note TO ann",
		"ALTER TABLE note ENABLE ROW LEVEL SECURITY; CREATE POLICY first ON note USING (id = 1)",
		"CREATE FUNCTION whole() RETURNS bigint SET row_security = false LANGUAGE sql AS 'SELECT count(*) FROM note'",
		"CREATE FUNCTION part() RETURNS bigint SET row_security = on LANGUAGE sql AS 'SELECT count(*) FROM note'")
	c.gives("SELECT whole()", "| 2 |")
	c.must("SET ROLE ann")
	c.gives("SELECT whole()", "ERROR 42501")
	c.must("SET row_security = off")
	c.gives("SELECT part()", "| 1 |")
}

func TestOpenTransactionLosesRowsThatPoliciesHaveTaken(t *testing.T) {
	const secured = "ALTER TABLE note ENABLE ROW LEVEL SECURITY; CREATE POLICY seen ON note TO staff USING (true); "
	for _, c := range []struct{ before, mode, change, want string }{
		{"", "READ WRITE", secured, "ERROR 40001"},
		{"", "READ ONLY", secured, "ERROR 42501"},
		{secured, "READ ONLY", "ALTER POLICY seen ON note USING (false)", "ERROR 42501"},
		{secured, "READ ONLY", "CREATE POLICY shut ON note AS RESTRICTIVE USING (false)", "ERROR 42501"},
		{secured, "READ ONLY", "REVOKE staff FROM ann", "ERROR 42501"},
		{secured + "ALTER ROLE ann BYPASSRLS", "READ ONLY", "ALTER ROLE ann NOBYPASSRLS", "ERROR 42501"},
		{secured, "READ ONLY", "CREATE POLICY more ON note USING (id > 0); CREATE POLICY kept ON note AS RESTRICTIVE FOR DELETE USING (false)", "| 1 |"},
		{secured, "READ ONLY", "ALTER TABLE note DISABLE ROW LEVEL SECURITY", "| 1 |"},
	} {
		t.Run(c.change, func(t *testing.T) {
			s := newServer(t)
			admin := s.connect("tidewater", "tidewater")
			admin.must("CREATE USER ann; CREATE ROLE staff; GRANT staff TO ann",
				"CREATE TABLE note (id int); INSERT INTO note VALUES (1); CREATE VIEW owners AS TABLE note; GRANT ALL ON note, owners TO ann; "+c.before)
			ann := s.connect("ann", "tidewater")
			ann.must("BEGIN ISOLATION LEVEL REPEATABLE READ "+c.mode, "TABLE note")
			admin.must(c.change)
			ann.gives("TABLE owners", "| 1 |")
			ann.gives("TABLE note", c.want)
		})
	}
}
