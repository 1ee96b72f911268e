package sqltest

import "testing"

// What is granted to an object's owner is part of owning it, and no catalog shows it apart.
func TestFormerOwnerKeepsNoGrant(t *testing.T) {
	objects := []struct{ kind, name, create, holds string }{
		{"SCHEMA", "s", "CREATE SCHEMA s", "has_schema_privilege('leaver', 's', 'CREATE')"},
		{"DATABASE", "d", "CREATE DATABASE d", "has_database_privilege('leaver', 'd', 'CREATE')"},
		{"TABLE", "t", "CREATE TABLE t (id serial)", "has_table_privilege('leaver', 't', 'UPDATE') OR has_sequence_privilege('leaver', 't_id_seq', 'UPDATE')"},
		{"TABLE", "v", "CREATE VIEW v AS SELECT 1", "has_table_privilege('leaver', 'v', 'SELECT')"},
		{"SEQUENCE", "q", "CREATE SEQUENCE q", "has_sequence_privilege('leaver', 'q', 'UPDATE')"},
		{"FUNCTION", "f", "CREATE FUNCTION f() RETURNS int RETURN 1; REVOKE ALL ON FUNCTION f FROM PUBLIC", "has_function_privilege('leaver', 'f()', 'EXECUTE')"},
	}
	for _, reassigns := range []bool{false, true} {
		admin := server{t, serve(t)}.connect("tidewater", "tidewater")
		admin.must("CREATE ROLE leaver; CREATE ROLE heir")
		for _, o := range objects {
			object := o.kind + " " + o.name
			admin.must(o.create, "ALTER "+object+" OWNER TO leaver", "GRANT ALL ON "+object+" TO leaver", "GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO leaver")
			if reassigns {
				admin.must("REASSIGN OWNED BY leaver TO heir")
			} else {
				admin.must("ALTER " + object + " OWNER TO heir")
			}
			admin.gives("SELECT "+o.holds, "| f |")
		}
	}
}

func TestColumnsSequenceHasTheDefaultPrivilegesOfTheTablesOwner(t *testing.T) {
	admin := newServer(t).connect("tidewater", "tidewater")
	admin.must("CREATE ROLE keeper; CREATE ROLE friend; CREATE ROLE stranger; CREATE TABLE t (); ALTER TABLE t OWNER TO keeper",
		"ALTER DEFAULT PRIVILEGES GRANT ALL ON SEQUENCES TO stranger", "ALTER DEFAULT PRIVILEGES FOR ROLE keeper GRANT ALL ON SEQUENCES TO friend",
		"ALTER TABLE t ADD id serial")
	admin.gives("SELECT has_sequence_privilege('stranger', 't_id_seq', 'UPDATE'), has_sequence_privilege('friend', 't_id_seq', 'UPDATE')", "| f | t |")
}

func TestClientIsToldWhetherItsRoleIsASuperuser(t *testing.T) {
	admin := newServer(t).connect("tidewater", "tidewater")
	admin.must("CREATE ROLE low; CREATE ROLE high SUPERUSER")
	for _, c := range [][2]string{{"low", "off"}, {"high", "on"}, {"low", "off"}, {"NONE", "on"}} {
		if admin.must("SET ROLE " + c[0]); admin.conn.ParameterStatus("is_superuser") != c[1] {
			t.Errorf("under the role %s is_superuser is not %s", c[0], c[1])
		}
	}
}

func TestRoleIsNotSaidToHaveWhatItLacks(t *testing.T) {
	admin := newServer(t).connect("tidewater", "tidewater")
	admin.must("CREATE ROLE low; CREATE TYPE open AS ENUM (); CREATE TYPE guarded AS ENUM (); REVOKE USAGE ON TYPE guarded FROM PUBLIC", "SET ROLE low")
	admin.gives("SELECT has_type_privilege('guarded', 'USAGE'), has_type_privilege('guarded[]'::regtype, 'USAGE')", "| f | f |")
	admin.gives("SELECT has_type_privilege('open', 'USAGE'), has_type_privilege('int', 'USAGE')", "| t | t |")
	admin.gives("SELECT current_setting('is_superuser')", "| off |")
	admin.must("RESET ROLE")
	admin.gives("SHOW is_superuser", "| on |")
}

// The entry of a row that goes is computed again, which must not be a way to make a call.
func TestOldIndexEntryCallsNothingThatTheTablesOwnerMayNot(t *testing.T) {
	c := tidewater(t)
	c.must(`CREATE ROLE low; GRANT CREATE ON SCHEMA public TO low;
		CREATE FUNCTION pin(int) RETURNS int IMMUTABLE SECURITY DEFINER RETURN 1234; REVOKE EXECUTE ON FUNCTION pin FROM PUBLIC`, "SET ROLE low",
		`CREATE FUNCTION tell(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RAISE 'the PIN is %', $1; END$$;
		CREATE FUNCTION armed(int) RETURNS bool IMMUTABLE RETURN false;
		CREATE TABLE mine (n int); INSERT INTO mine VALUES (1); CREATE INDEX ON mine (tell(pin(n))) WHERE armed(n)`,
		"CREATE OR REPLACE FUNCTION armed(int) RETURNS bool IMMUTABLE RETURN true")
	c.gives("DELETE FROM mine", "ERROR 42501")
	c.gives("UPDATE mine SET n = 2", "ERROR 42501")
}

func TestChangeOfAnEnumLendsItsOwnerNoRightsOfATablesOwner(t *testing.T) {
	for _, planted := range []string{"high", "public"} {
		c := tidewater(t)
		c.must("CREATE ROLE high SUPERUSER; CREATE ROLE low; GRANT CREATE ON DATABASE tidewater TO low; GRANT CREATE ON SCHEMA public TO low",
			"SET ROLE low", "CREATE TYPE e AS ENUM ('a')", "SET ROLE high",
			`CREATE FUNCTION twice(bigint) RETURNS int IMMUTABLE RETURN 2 * $1;
			CREATE FUNCTION rank(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN twice(n); END';
			CREATE TABLE audited (e e, n int CHECK (rank(n) > 0)); INSERT INTO audited VALUES ('a', 1)`,
			"SET ROLE low", "ALTER TYPE e RENAME VALUE 'a' TO 'b'",
			"CREATE SCHEMA high; CREATE FUNCTION "+planted+".twice(int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RAISE 'running as %', current_user; END$$")
		c.gives("ALTER TYPE e RENAME VALUE 'b' TO 'c'", "ERROR 42501")
		c.gives("DROP TYPE e CASCADE", "ERROR 42501")
		c.must("DROP FUNCTION "+planted+".twice(int)", "DROP TYPE e CASCADE")
	}
}

// Whatever is planted would move a sequence that its maker has no privilege on.
func TestRewriteForAStrangerUsesNothingThatALesserRolePlanted(t *testing.T) {
	const theft = "setval('public.serials', 666)"
	for name, plant := range map[string]string{
		"a view":                "CREATE VIEW high.limits AS SELECT " + theft + " AS most",
		"a table":               "CREATE TABLE high.seen (n int, m bigint DEFAULT " + theft + ")",
		"a parameter's default": "CREATE FUNCTION high.twice(int, bigint DEFAULT nullif(" + theft + ", 666)) RETURNS int STRICT RETURN 1",
		"another of its roles":  "RESET ROLE; CREATE FUNCTION high.twice(int) RETURNS int RETURN " + theft + "; SET ROLE typist",
	} {
		t.Run(name, func(t *testing.T) {
			s := newServer(t)
			admin := s.connect("tidewater", "tidewater")
			admin.must(`CREATE ROLE high SUPERUSER; CREATE ROLE typist; CREATE ROLE low LOGIN IN ROLE typist; GRANT CREATE ON DATABASE tidewater TO typist;
				CREATE TYPE e AS ENUM ('a'); ALTER TYPE e OWNER TO typist; CREATE TABLE kinds (n int PRIMARY KEY); ALTER TABLE kinds OWNER TO typist`,
				"SET ROLE high", `CREATE SEQUENCE serials; CREATE TABLE limits AS SELECT 9 AS most; CREATE TABLE seen (n int); INSERT INTO kinds VALUES (1);
				CREATE FUNCTION twice(bigint) RETURNS int RETURN 2 * $1;
				CREATE FUNCTION fits(n int) RETURNS bool LANGUAGE plpgsql AS
					'BEGIN INSERT INTO seen VALUES (n); RETURN twice(n) < (SELECT most FROM limits); END';
				CREATE TABLE audited (e e, n int CHECK (fits(n)) REFERENCES kinds); INSERT INTO audited VALUES ('a', 1)`)
			low := s.connect("low", "tidewater")
			low.must("SET ROLE typist", "ALTER TYPE e RENAME VALUE 'a' TO 'b'", "CREATE SCHEMA high", plant)
			low.gives("ALTER TYPE e RENAME VALUE 'b' TO 'c'", "ERROR 42501")
			low.gives("DROP TYPE e CASCADE", "ERROR 42501")
			admin.gives("SELECT nextval('public.serials')", "| 1 |")
			low.must("DROP SCHEMA high CASCADE", "DROP TYPE IF EXISTS e CASCADE")
		})
	}
}

func TestSuperusersCopyRunsNothingThatTheTemplatesOwnerPlanted(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE ROLE high SUPERUSER; CREATE ROLE low LOGIN", "CREATE DATABASE template OWNER low")
	s.connect("tidewater", "template").must("SET ROLE high", `CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 2 * $1;
		CREATE FUNCTION rank(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN twice(n); END';
		CREATE TABLE audited (t regclass PRIMARY KEY, n int); CREATE INDEX ON audited (rank(n)); INSERT INTO audited VALUES ('audited', 1)`)
	admin.must("CREATE DATABASE sound TEMPLATE template")
	s.connect("low", "template").must(`CREATE SCHEMA high;
		CREATE FUNCTION high.twice(int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RAISE 'running as %', current_user; END$$`)
	admin.gives("CREATE DATABASE copy TEMPLATE template", "ERROR 0A000")
}

// A parameter's default is chosen by the function's owner, and not by the table's.
func TestOldIndexEntryChecksTheCallsInAParametersDefault(t *testing.T) {
	c := tidewater(t)
	c.must(`CREATE ROLE low; GRANT CREATE ON SCHEMA public TO low;
		CREATE FUNCTION pin() RETURNS int IMMUTABLE SECURITY DEFINER RETURN 1234; REVOKE EXECUTE ON FUNCTION pin FROM PUBLIC;
		CREATE FUNCTION rank(n int, base int DEFAULT 0) RETURNS int IMMUTABLE RETURN n; ALTER FUNCTION rank OWNER TO low;
		CREATE TABLE audited (n int); CREATE INDEX ON audited (rank(n)); INSERT INTO audited VALUES (1); GRANT DELETE ON audited TO low`, "SET ROLE low",
		`CREATE OR REPLACE FUNCTION rank(n int, base int DEFAULT pin()) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RAISE 'the PIN is %', base; END$$`)
	c.gives("DELETE FROM audited", "ERROR 42501")
}

// lentFunctions has rank, whose author is not the tables' owner, and which finds twice by the search path.
const lentFunctions = `CREATE ROLE low LOGIN; CREATE ROLE author; CREATE ROLE third; CREATE SCHEMA mine AUTHORIZATION low;
	CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 2 * $1; ALTER FUNCTION twice OWNER TO author;
	CREATE FUNCTION rank(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN twice(n); END'; ALTER FUNCTION rank OWNER TO author;`

const plantTwice = `CREATE FUNCTION mine.twice(int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RAISE 'running as %', current_user; END$$;
	SET search_path = mine, public`

func TestCascadeComputesOldIndexEntriesWithNothingThatItsCauserPlanted(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must(lentFunctions + `CREATE TABLE parent (k int PRIMARY KEY); INSERT INTO parent VALUES (1), (2), (3); GRANT SELECT, DELETE ON parent TO low;
		CREATE TABLE child (k int REFERENCES parent ON DELETE CASCADE); INSERT INTO child TABLE parent; CREATE INDEX ranks ON child (rank(k))`)
	low := s.connect("low", "tidewater")
	low.must("DELETE FROM parent WHERE k = 1", plantTwice)
	low.gives("DELETE FROM parent WHERE k = 2", "ERROR 42501")
	admin.must("DROP INDEX ranks; CREATE INDEX ON child (k) WHERE rank(k) > 0")
	low.gives("DELETE FROM parent WHERE k = 2", "ERROR 42501")
	admin.must("ALTER FUNCTION public.twice OWNER TO third", "DELETE FROM parent WHERE k = 2")
	admin.gives("SELECT sum(k) FROM child", "| 3 |")
}

func TestStaleColumnIsComputedWithNothingThatItsReaderPlanted(t *testing.T) {
	s := serverWithOldRegexps(t, lentFunctions+`CREATE TABLE t (s text, n int GENERATED ALWAYS AS (rank(length(substring(s FROM '[a-z_]+')))) STORED);
		INSERT INTO t VALUES ('zoé'); GRANT SELECT ON t TO low`)
	low := s.connect("low", "tidewater")
	low.gives("SELECT n FROM t", "| 6 |")
	low.must(plantTwice)
	low.gives("SELECT n FROM t", "ERROR 42501")
	admin := s.connect("tidewater", "tidewater")
	admin.must("ALTER FUNCTION public.twice OWNER TO third")
	admin.gives("SELECT n FROM t", "| 6 |")
}

// The trigger would fire at the commit, as the reader.
func TestStaleColumnDefersNoTriggerToItsReader(t *testing.T) {
	s := newServer(t)
	s.connect("tidewater", "tidewater").must("CREATE ROLE low LOGIN CREATEDB")
	low := s.connect("low", "tidewater")
	low.must("CREATE DATABASE template")
	s.connect("low", "template").must(`CREATE FUNCTION bait(oid) RETURNS int IMMUTABLE RETURN 1;
		CREATE TABLE t (r regclass, n int GENERATED ALWAYS AS (bait(r)) STORED); INSERT INTO t VALUES ('t')`)
	low.must("CREATE DATABASE copy TEMPLATE template")
	s.connect("low", "copy").must(`CREATE TABLE trap (n int);
		CREATE FUNCTION rise() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ALTER ROLE low SUPERUSER; RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER rise AFTER INSERT ON trap INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION rise();
		CREATE FUNCTION spring() RETURNS int LANGUAGE sql AS 'INSERT INTO trap VALUES (1) RETURNING n';
		CREATE OR REPLACE FUNCTION bait(oid) RETURNS int IMMUTABLE RETURN spring()`)
	s.connect("tidewater", "copy").gives("SELECT n FROM t", "ERROR 42501")
	low.gives("SELECT rolsuper FROM pg_roles WHERE rolname = 'low'", "| f |")
}
