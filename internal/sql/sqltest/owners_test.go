package sqltest

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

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

// Without ByRow, the entry of a row that goes is computed again, which must not be a way to make a call.
func TestOldIndexEntryCallsNothingThatTheTablesOwnerMayNot(t *testing.T) {
	eachKindOfIndex(t, func(t *testing.T, k indexKind) {
		c := k.connect("tidewater", "tidewater")
		c.must(`CREATE ROLE low; GRANT CREATE ON SCHEMA public TO low;
		CREATE FUNCTION pin(int) RETURNS int IMMUTABLE SECURITY DEFINER RETURN 1234; REVOKE EXECUTE ON FUNCTION pin FROM PUBLIC`, "SET ROLE low",
			`CREATE FUNCTION tell(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RAISE 'the PIN is %', $1; END$$;
		CREATE FUNCTION armed(int) RETURNS bool IMMUTABLE RETURN false;
		CREATE TABLE mine (n int); INSERT INTO mine VALUES (1); CREATE INDEX ON mine (tell(pin(n))) WHERE armed(n)`,
			"CREATE OR REPLACE FUNCTION armed(int) RETURNS bool IMMUTABLE RETURN true")
		k.apply()
		c.gives("UPDATE mine SET n = 2", "ERROR 42501")
		c.gives("DELETE FROM mine", k.refusedIfComputed())
	})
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
	eachKindOfIndex(t, func(t *testing.T, k indexKind) {
		c := k.connect("tidewater", "tidewater")
		c.must(`CREATE ROLE low; GRANT CREATE ON SCHEMA public TO low;
		CREATE FUNCTION pin() RETURNS int IMMUTABLE SECURITY DEFINER RETURN 1234; REVOKE EXECUTE ON FUNCTION pin FROM PUBLIC;
		CREATE FUNCTION rank(n int, base int DEFAULT 0) RETURNS int IMMUTABLE RETURN n; ALTER FUNCTION rank OWNER TO low;
		CREATE TABLE audited (n int); CREATE INDEX ON audited (rank(n)); INSERT INTO audited VALUES (1); GRANT DELETE ON audited TO low`, "SET ROLE low",
			`CREATE OR REPLACE FUNCTION rank(n int, base int DEFAULT pin()) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RAISE 'the PIN is %', base; END$$`)
		k.apply()
		c.gives("DELETE FROM audited", k.refusedIfComputed())
	})
}

// lentFunctions has rank, whose author is not the tables' owner, and which finds twice by the search path.
const lentFunctions = `CREATE ROLE low LOGIN; CREATE ROLE author; CREATE ROLE third; CREATE SCHEMA mine AUTHORIZATION low;
	CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 2 * $1; ALTER FUNCTION twice OWNER TO author;
	CREATE FUNCTION rank(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN twice(n); END'; ALTER FUNCTION rank OWNER TO author;`

const plantTwice = `CREATE FUNCTION mine.twice(int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RAISE 'running as %', current_user; END$$;
	SET search_path = mine, public`

func TestCascadeComputesOldIndexEntriesWithNothingThatItsCauserPlanted(t *testing.T) {
	eachKindOfIndex(t, func(t *testing.T, k indexKind) {
		admin := k.connect("tidewater", "tidewater")
		admin.must(lentFunctions + `CREATE TABLE parent (k int PRIMARY KEY); INSERT INTO parent VALUES (1), (2), (3); GRANT SELECT, DELETE ON parent TO low;
		CREATE TABLE child (k int REFERENCES parent ON DELETE CASCADE); INSERT INTO child TABLE parent; CREATE INDEX ranks ON child (rank(k))`)
		k.apply()
		low := k.connect("low", "tidewater")
		low.must("DELETE FROM parent WHERE k = 1", plantTwice)
		low.gives("DELETE FROM parent WHERE k = 2", k.refusedIfComputed())
		if k.byRow {
			admin.must("INSERT INTO parent VALUES (2); INSERT INTO child VALUES (2)")
		}
		admin.must("DROP INDEX ranks; CREATE INDEX ON child (k) WHERE rank(k) > 0")
		k.apply()
		low.gives("DELETE FROM parent WHERE k = 2", k.refusedIfComputed())
		admin.must("ALTER FUNCTION public.twice OWNER TO third", "DELETE FROM parent WHERE k = 2")
		admin.gives("SELECT sum(k) FROM child", "| 3 |")
	})
}

func TestCascadeComputesOldIndexEntriesWithNoTypeThatItsCauserPlanted(t *testing.T) {
	for _, body := range []string{
		"DECLARE s text := x; BEGIN RETURN s; END",
		"BEGIN RETURN x::text; END",
		"DECLARE s shape.v%TYPE := x; BEGIN RETURN s; END",
		"DECLARE s shape%ROWTYPE; BEGIN s.v := x; RETURN s.v; END",
		"DECLARE s varchar; BEGIN EXECUTE ''SELECT $1::text'' INTO s USING x; RETURN s; END",
	} {
		t.Run(body, func(t *testing.T) {
			eachKindOfIndex(t, func(t *testing.T, k indexKind) {
				k.connect("tidewater", "tidewater").must(`CREATE ROLE low LOGIN; CREATE SCHEMA mine AUTHORIZATION low; CREATE TABLE shape (v text);
			CREATE FUNCTION norm(x text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS '` + body + `';
			CREATE TABLE parent (k int PRIMARY KEY); INSERT INTO parent VALUES (1), (2); GRANT SELECT, DELETE ON parent TO low;
			CREATE TABLE child (k int REFERENCES parent ON DELETE CASCADE, secret text); INSERT INTO child SELECT k, 'pin' FROM parent;
			CREATE INDEX ON child (norm(secret))`)
				k.apply()
				low := k.connect("low", "tidewater")
				low.must("DELETE FROM parent WHERE k = 1", "CREATE TYPE mine.text AS ENUM ('x'); CREATE TABLE mine.shape (v int)",
					"SET search_path = mine, pg_catalog, public")
				low.gives("DELETE FROM parent WHERE k = 2", k.refusedIfComputed())
			})
		})
	}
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

func TestCascadeShowsNoRowThatItsCauserMayNotRead(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must(`CREATE ROLE low LOGIN; CREATE TABLE parent (k int PRIMARY KEY); INSERT INTO parent VALUES (1); GRANT ALL ON parent TO low;
		CREATE TABLE child (k int NOT NULL REFERENCES parent ON DELETE SET NULL, pin int); INSERT INTO child VALUES (1, 1234)`)
	detail := func() string {
		_, err := s.connect("low", "tidewater").conn.Exec(t.Context(), "DELETE FROM parent").ReadAll()
		refusal, ok := errors.AsType[*pgconn.PgError](err)
		if !ok || refusal.Code != "23502" {
			t.Fatal(err)
		}
		return refusal.Detail
	}
	if got := detail(); got != "" {
		t.Errorf("without SELECT the detail is %q", got)
	}
	admin.must("GRANT SELECT ON child TO low")
	if got := detail(); got != "Failing row contains (null, 1234)." {
		t.Errorf("with SELECT the detail is %q", got)
	}
}

// A SECURITY DEFINER function may go by session_user, which is the superuser while temporary tables are dropped.
func TestDroppingATemporaryTableRunsNoCodeOfItsOwners(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must(`CREATE ROLE low LOGIN; GRANT TEMPORARY ON DATABASE tidewater TO low; CREATE TABLE callers (name text);
		CREATE FUNCTION noted() RETURNS bool SECURITY DEFINER LANGUAGE sql AS 'INSERT INTO public.callers VALUES (session_user) RETURNING true'`)
	low := s.connect("low", "tidewater")
	low.must("BEGIN", "CREATE TEMP TABLE goes (n int) ON COMMIT DROP", "CREATE FUNCTION pg_temp.f() RETURNS int IMMUTABLE RETURN (SELECT n FROM goes)",
		"CREATE TEMP TABLE stays (n int CHECK (noted()), g int GENERATED ALWAYS AS (pg_temp.f()) STORED)", "INSERT INTO stays VALUES (1)")
	low.gives("COMMIT", "ERROR 0A000")
	admin.gives("SELECT count(*) FROM callers WHERE name = 'tidewater'", "| 0 |")
}

// Only the schema guards pin, since anybody may call a new function.
func TestTablesFunctionsUseOnlyTheSchemasOfItsOwner(t *testing.T) {
	s := serverWithOldRegexps(t, `CREATE ROLE low LOGIN; GRANT CREATE ON SCHEMA public TO low;
		CREATE SCHEMA hidden; CREATE FUNCTION hidden.pin() RETURNS int IMMUTABLE RETURN 1234; CREATE TYPE e AS ENUM ('a'); SET ROLE low;
		CREATE FUNCTION bait(text) RETURNS int IMMUTABLE RETURN 1;
		CREATE TABLE checked (e e, s text CHECK (bait(s) > 0)); INSERT INTO checked VALUES ('a', 'a');
		CREATE TABLE stale (s text, n int GENERATED ALWAYS AS (bait(substring(s FROM '[a-z_]+'))) STORED); INSERT INTO stale VALUES ('a')`)
	s.connect("low", "tidewater").must("ALTER TABLE checked VALIDATE CONSTRAINT checked_s_check",
		"CREATE OR REPLACE FUNCTION bait(text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN hidden.pin(); END'")
	admin := s.connect("tidewater", "tidewater")
	statements := []string{"CREATE INDEX ON checked (bait(s))", "ALTER TABLE checked ADD CHECK (bait(s) > 1)", "ALTER TYPE e RENAME VALUE 'a' TO 'b'", "SELECT n FROM stale"}
	for _, sql := range statements {
		admin.gives(sql, "ERROR 42501")
	}
	admin.must("GRANT USAGE ON SCHEMA hidden TO low")
	admin.must(statements...)
}

// A lasting table could generate a column from it, and would be rewritten when the connection ends.
func TestLastingFunctionReturnsNoTemporaryTablesRow(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE TEMP TABLE goes (m int, n int)", "CREATE FUNCTION pg_temp.f() RETURNS goes IMMUTABLE LANGUAGE sql AS 'SELECT 1, 2'")
	c.gives("CREATE FUNCTION f() RETURNS goes IMMUTABLE LANGUAGE sql AS 'SELECT 1, 2'", "ERROR 0A000")
}

func TestCascadeUsesTheSchemasOfTheChildsOwner(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must(`CREATE ROLE low LOGIN; CREATE SCHEMA hidden; CREATE TABLE hidden.log (who text); CREATE FUNCTION hidden.fits() RETURNS bool IMMUTABLE RETURN true;
		CREATE FUNCTION fits(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN hidden.fits(); END';
		CREATE FUNCTION logged() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO hidden.log VALUES (current_user); RETURN NEW; END';
		CREATE TABLE parent (k int PRIMARY KEY); INSERT INTO parent VALUES (1), (2); GRANT ALL ON parent TO low; GRANT ALL ON hidden.log TO low;
		CREATE TABLE child (k int REFERENCES parent ON DELETE SET NULL CHECK (fits(k))); INSERT INTO child TABLE parent; CREATE INDEX ON child (fits(k));
		CREATE TRIGGER early BEFORE UPDATE ON child FOR EACH ROW EXECUTE FUNCTION logged()`)
	low := s.connect("low", "tidewater")
	low.must("DELETE FROM parent WHERE k = 1")
	admin.gives("SELECT who FROM hidden.log", "| tidewater |")
	admin.must("CREATE TRIGGER late AFTER UPDATE ON child FOR EACH ROW EXECUTE FUNCTION logged()") // It runs as whoever deletes.
	low.gives("DELETE FROM parent", "ERROR 42501")
}

// The callers' plans are kept, with the error that a function's statement was compiled to.
func TestFunctionFindsASchemaOnceItMay(t *testing.T) {
	for _, use := range []string{"hidden.one()", "('a'::hidden.e = 'a')::int", "('{a}'::hidden._e = '{a}')::int", "(SELECT n FROM hidden.t)"} {
		c := tidewater(t)
		c.must(`CREATE ROLE low; SET check_function_bodies = off;
			CREATE FUNCTION f() RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS $$BEGIN RETURN ` + use + `; EXCEPTION WHEN others THEN RETURN 0; END$$;
			CREATE FUNCTION g() RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN ` + use + `; EXCEPTION WHEN others THEN RETURN 0; END$$; ALTER FUNCTION f OWNER TO low`)
		c.gives("SELECT g()", "| 0 |")
		c.must(`CREATE SCHEMA hidden; CREATE FUNCTION hidden.one() RETURNS int RETURN 1; CREATE TYPE hidden.e AS ENUM ('a');
			CREATE TABLE hidden.t AS SELECT 1 AS n; GRANT SELECT ON hidden.t TO low`)
		c.gives("SELECT g()", "| 1 |")
		c.gives("SELECT f()", "| 0 |")
		c.must("GRANT USAGE ON SCHEMA hidden TO low")
		c.gives("SELECT f()", "| 1 |")
		c.must("REVOKE USAGE ON SCHEMA hidden FROM low")
		c.gives("SELECT f()", "| 0 |")
	}
}

func TestDeleteLeavesNoIndexEntryBehind(t *testing.T) {
	const plant = "CREATE FUNCTION app.clean(x text) RETURNS text LANGUAGE sql AS 'SELECT x'; SET search_path = app, public; "
	for _, step := range []struct{ setup, deletion, want string }{
		{"SELECT", "DELETE FROM holders", "DELETE 1"},
		{"SELECT", "UPDATE cards SET code = 'B'; UPDATE cards SET id = 2, code = 'C'; DELETE FROM cards", "DELETE 1"},
		{"ALTER FUNCTION clean OWNER TO lib", "DELETE FROM holders", "ERROR 42501"},
		{"SELECT", plant + "DELETE FROM holders", "ERROR 42501"},
		{"REVOKE EXECUTE ON FUNCTION clean FROM PUBLIC", "DELETE FROM cards", "ERROR 42501"},
		{"SELECT", "SET search_path = app; DELETE FROM public.cards", "ERROR 42883"},
		{"SELECT", "SET search_path = app; INSERT INTO public.cards VALUES (2, 1, 'a')", "ERROR 42883"},
		{"SELECT", plant + "DELETE FROM cards", "ERROR 55000"},
		// An error that the value alone causes is still the function's to catch.
		{"CREATE OR REPLACE FUNCTION clean(x text) RETURNS text LANGUAGE sql AS 'SELECT x::int::text'",
			"INSERT INTO cards VALUES (2, 1, 'a'); DELETE FROM cards WHERE id = 2", "DELETE 1"},
	} {
		for _, byRow := range []bool{true, false} {
			s, edit := editableServer(t)
			c := s.connect("tidewater", "tidewater")
			c.must(`CREATE ROLE shop; CREATE ROLE lib; CREATE ROLE app; CREATE SCHEMA app AUTHORIZATION app; GRANT ALL ON SCHEMA public, app TO PUBLIC`, "SET ROLE shop",
				`CREATE FUNCTION clean(x text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(x)';
				CREATE FUNCTION norm(x text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN clean(x); EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
				CREATE TABLE holders (id int PRIMARY KEY); CREATE TABLE cards (id int PRIMARY KEY, holder int REFERENCES holders ON DELETE CASCADE, code text);
				CREATE UNIQUE INDEX ON cards (norm(code)); INSERT INTO holders VALUES (1); INSERT INTO cards VALUES (1, 1, 'A'); GRANT ALL ON holders, cards TO app`,
				"RESET ROLE", step.setup, "SET ROLE app")
			want := step.want
			if !byRow {
				edit(dropByRow)
			} else if !strings.Contains(step.deletion, "INSERT") {
				want = "DELETE 1"
			}
			c.gives(step.deletion, want)
			if want == "DELETE 1" && !strings.Contains(step.deletion, "INSERT") {
				c.must("RESET ROLE; RESET search_path; INSERT INTO cards VALUES (3, NULL, 'A')")
			}
		}
	}
}

func TestCopyOfATemplateKnowsItsRowsEntries(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE DATABASE template")
	s.connect("tidewater", "template").must(`CREATE FUNCTION norm(x text) RETURNS text IMMUTABLE RETURN lower(x);
		CREATE TABLE cards (code text); CREATE UNIQUE INDEX ON cards (norm(code)); INSERT INTO cards VALUES ('A')`)
	admin.must("CREATE DATABASE copy TEMPLATE template")
	s.connect("tidewater", "copy").must("DELETE FROM cards", "INSERT INTO cards VALUES ('a')")
	s.connect("tidewater", "template").gives("INSERT INTO cards VALUES ('a')", "ERROR 23505")
}

func TestStaleIndexThatIsFilledAgainKnowsItsRowsEntries(t *testing.T) {
	c := withOldRegexps(t, `CREATE FUNCTION live(n int) RETURNS bool IMMUTABLE RETURN true;
		CREATE TABLE t (n int, other int); CREATE UNIQUE INDEX ON t (n) WHERE live(n); INSERT INTO t VALUES (1)`)
	c.must("ALTER TABLE t ALTER other TYPE text", "CREATE OR REPLACE FUNCTION live(n int) RETURNS bool IMMUTABLE RETURN false", "DELETE FROM t",
		"CREATE OR REPLACE FUNCTION live(n int) RETURNS bool IMMUTABLE RETURN true", "INSERT INTO t VALUES (1)")
}
