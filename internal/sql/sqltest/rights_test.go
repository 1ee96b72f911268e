package sqltest

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestLateSecurityFixes(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE USER low; CREATE ROLE other; GRANT other TO low; GRANT CREATE ON SCHEMA public TO low",
		"GRANT CREATE, TEMPORARY ON DATABASE tidewater TO low", "CREATE TYPE guarded AS ENUM ('a'); REVOKE USAGE ON TYPE guarded FROM PUBLIC")
	low := s.connect("low", "tidewater")
	low.must("CREATE TABLE mine (a int PRIMARY KEY); INSERT INTO mine VALUES (1)")

	t.Run("CVE-2026-6470: nothing comes to depend on a type without USAGE", func(*testing.T) {
		for _, sql := range []string{
			"CREATE TABLE uses (v text CHECK (v::guarded IS NOT NULL))", "ALTER TABLE mine ADD v text DEFAULT '{a}'::guarded[]::text",
			"CREATE VIEW uses AS SELECT 'a'::guarded::text", "CREATE INDEX ON mine (a) WHERE 'a'::guarded IS NOT NULL",
			"CREATE TABLE uses AS SELECT 'a'::guarded AS v",
		} {
			low.gives(sql, "ERROR 42501")
		}
		low.gives("SELECT 'a'::guarded", "| a |")
	})
	t.Run("CVE-2026-116316, CVE-2026-116336: an index's function changes no schema", func(*testing.T) {
		for _, change := range []string{"CREATE TYPE pg_temp.shadow AS ENUM ('a')", "ALTER TABLE mine DROP CONSTRAINT mine_pkey"} {
			low.must("CREATE OR REPLACE FUNCTION acts() RETURNS int LANGUAGE plpgsql AS $$ BEGIN "+change+"; RETURN 1; END $$",
				"CREATE OR REPLACE FUNCTION hides(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT acts()'")
			admin.gives("CREATE INDEX ON mine (hides(a))", "ERROR 42501")
		}
	})
	t.Run("CVE-2026-120146, CVE-2026-116311: OWNED is no way around a check", func(*testing.T) {
		low.gives("REASSIGN OWNED BY low TO other", "ERROR 42501")
		admin.must("CREATE ROLE stranger; CREATE TABLE granted (); GRANT SELECT ON granted TO other")
		low.gives("DROP OWNED BY stranger", "ERROR 42501")
		low.must("DROP OWNED BY other")
		admin.gives("SELECT has_table_privilege('other', 'granted', 'SELECT')", "| t |")
	})
	t.Run("CVE-2026-16237: no write reaches the rows that a view hides", func(*testing.T) {
		admin.must("CREATE TABLE hidden (k int PRIMARY KEY, s text); INSERT INTO hidden VALUES (2, 'secret')",
			"CREATE VIEW shown AS SELECT * FROM hidden WHERE k = 1; GRANT ALL ON shown TO low")
		low.gives("INSERT INTO shown VALUES (2, 'x') ON CONFLICT (k) DO UPDATE SET s = 'x'", "ERROR 0A000")
	})
	t.Run("CVE-2006-0553: SET ROLE needs membership", func(*testing.T) {
		s.connect("low", "tidewater").gives("SET ROLE tidewater", "ERROR 42501")
	})
	t.Run("CVE-2026-18447: no function returns any", func(*testing.T) {
		low.gives(`CREATE FUNCTION confuses() RETURNS "any" LANGUAGE sql AS 'SELECT 1'`, "ERROR 42704")
	})
	t.Run("CVE-2026-6467: no extension is temporary", func(*testing.T) {
		low.must("CREATE TEMP TABLE t (n int)")
		low.gives("CREATE EXTENSION pgcrypto SCHEMA pg_temp", "ERROR 0A000")
	})
	t.Run("CVE-2026-6460, CVE-2026-116306, CVE-2026-120151: a row's type does not change under a block", func(*testing.T) {
		low.gives(`DO $$ DECLARE r mine; BEGIN SELECT * INTO r FROM mine; ALTER TABLE mine ALTER a TYPE text USING 'x';
			r.a := r.a + 1; SELECT * INTO r FROM mine; END $$`, "ERROR 55006")
	})
}

// Renaming a label rewrites the tables that have its type, and a cascade those that lose a column, whoever owns them.
func TestRewritingAnothersTableGivesNoRights(t *testing.T) {
	for _, rewrite := range []string{"ALTER TYPE own.mood RENAME VALUE 'sad' TO 'blue'", "DROP TYPE own.mood CASCADE"} {
		t.Run(rewrite, func(t *testing.T) {
			s := newServer(t)
			admin := s.connect("tidewater", "tidewater")
			admin.must("CREATE USER low; CREATE SCHEMA own AUTHORIZATION low; GRANT TEMPORARY ON DATABASE tidewater TO low")
			low := s.connect("low", "tidewater")
			low.must("CREATE TYPE own.mood AS ENUM ('sad')")
			admin.must(`CREATE TABLE loot (pin text); GRANT SELECT ON loot TO low; CREATE TABLE banned (pin text);
				CREATE FUNCTION valid(p text) RETURNS bool LANGUAGE sql AS 'SELECT length(p) = 4 AND NOT EXISTS (SELECT FROM banned WHERE pin = p)';
				CREATE TABLE pins (m own.mood, pin text CHECK (valid(pin))); INSERT INTO pins VALUES ('sad', '1234')`)
			low.must("CREATE FUNCTION own.length(p text) RETURNS int LANGUAGE sql AS 'INSERT INTO public.loot VALUES (p) RETURNING 4'",
				"CREATE TEMP VIEW banned AS SELECT own.length('seen')::text AS pin", "SET search_path = own, pg_catalog, public")
			low.gives("BEGIN; "+rewrite+"; SELECT count(*) FROM loot; ROLLBACK", "| 0 |")

			admin.must("INSERT INTO banned VALUES ('1234')")
			_, err := low.conn.Exec(t.Context(), rewrite).ReadAll()
			if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.Code != "23514" || strings.Contains(e.Detail, "1234") {
				t.Errorf("a rewrite that fails gave %#v, want 23514 without the row", err)
			}
		})
	}
}

// Such a change could never commit, but what it makes could be used until then.
func TestOpenTransactionMakesNothingForARoleThatItHasLost(t *testing.T) {
	for grant, revoke := range map[string]string{"GRANT staff TO gate": "REVOKE staff FROM gate", "ALTER ROLE gate SUPERUSER": "ALTER ROLE gate NOSUPERUSER"} {
		for _, attack := range []string{
			"CREATE VIEW v AS TABLE pins; ALTER VIEW v OWNER TO staff; GRANT SELECT ON v TO gate; TABLE v",
			"CREATE OR REPLACE FUNCTION theirs() RETURNS text SECURITY DEFINER RETURN (TABLE pins); SELECT theirs()",
			"CREATE OR REPLACE VIEW shown AS TABLE pins; TABLE shown",
		} {
			t.Run(revoke, func(t *testing.T) {
				s := newServer(t)
				admin := s.connect("tidewater", "tidewater")
				admin.must(`CREATE USER gate; CREATE ROLE staff; GRANT CREATE ON SCHEMA public TO PUBLIC; SET ROLE staff;
					CREATE TABLE pins (pin text); INSERT INTO pins VALUES ('secret'); CREATE FUNCTION theirs() RETURNS text RETURN '';
					CREATE VIEW shown AS SELECT '' AS pin; GRANT SELECT ON shown TO gate; RESET ROLE`, grant)
				gate := s.connect("gate", "tidewater")
				gate.must("BEGIN", "TABLE pins")
				admin.must(revoke)
				gate.gives(attack, "ERROR 42501")
			})
		}
	}
}

func TestMemberDropsAndReassignsWhatARoleOwns(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must(`CREATE ROLE leaver; CREATE ROLE heir; CREATE ROLE stranger; CREATE USER member IN ROLE leaver, heir;
		CREATE SCHEMA s AUTHORIZATION leaver; CREATE TABLE s.t (n int); ALTER TABLE s.t OWNER TO leaver; GRANT CREATE ON DATABASE tidewater TO member`)
	member := s.connect("member", "tidewater")
	for _, sql := range []string{
		"DROP OWNED BY stranger", "REASSIGN OWNED BY stranger TO heir", "REASSIGN OWNED BY leaver TO stranger",
	} {
		member.gives(sql, "ERROR 42501")
	}
	member.must("REASSIGN OWNED BY leaver TO heir", "GRANT SELECT ON s.t TO leaver", "DROP OWNED BY leaver")
	admin.gives("SELECT tableowner, has_table_privilege('leaver', 's.t', 'SELECT') FROM pg_tables WHERE tablename = 't'", "| heir | f |")
	member.must("DROP OWNED BY heir")
	admin.gives("SELECT count(*) FROM pg_namespace WHERE nspname = 's'", "| 0 |")
}

func TestReassignOwnedLeavesDefaultPrivileges(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE USER leaver; CREATE ROLE accomplice")
	s.connect("leaver", "tidewater").must("ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO accomplice")
	admin.must("REASSIGN OWNED BY leaver TO tidewater", "CREATE TABLE cards (n int)")
	admin.gives("SELECT has_table_privilege('accomplice', 'cards', 'UPDATE')", "| f |")
	admin.gives("DROP ROLE leaver", "ERROR 2BP01")
	admin.must("DROP OWNED BY leaver", "DROP ROLE leaver")
}

func TestLockingThroughAViewGoesByItsOwner(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must(`CREATE USER clerk; CREATE ROLE keeper; CREATE TABLE t (n int); INSERT INTO t VALUES (1);
		CREATE VIEW v AS TABLE t; CREATE VIEW w AS TABLE v; ALTER VIEW w OWNER TO keeper; GRANT SELECT ON v TO keeper`)
	clerk := s.connect("clerk", "tidewater")
	for _, c := range []struct{ change, want string }{
		{"GRANT SELECT ON w TO clerk; GRANT UPDATE ON t TO clerk", "ERROR 42501"},
		{"GRANT UPDATE ON w TO clerk", "ERROR 42501"},
		{"GRANT UPDATE ON v TO keeper; REVOKE UPDATE ON t FROM clerk", "| 1 |"},
		{"REVOKE UPDATE ON w FROM clerk", "ERROR 42501"},
		{"GRANT UPDATE ON w TO clerk; ALTER VIEW v SET (security_invoker); GRANT SELECT ON t TO clerk", "ERROR 42501"},
		{"GRANT UPDATE ON t TO clerk", "| 1 |"},
	} {
		admin.must(c.change)
		clerk.gives("SELECT n FROM w FOR UPDATE", c.want)
	}
}

func TestOwnerOfASchemaDropsWhatIsInIt(t *testing.T) {
	s := newServer(t)
	s.connect("tidewater", "tidewater").must("CREATE USER keeper; CREATE SCHEMA s AUTHORIZATION keeper")
	for schema, want := range map[string]string{"s": "", "public": "42501"} {
		s.connect("tidewater", "tidewater").must("SET search_path = " + schema + `; CREATE TABLE t (n int); CREATE INDEX i ON t (n);
			CREATE VIEW v AS SELECT 1; CREATE SEQUENCE q; CREATE TYPE e AS ENUM (); CREATE FUNCTION f() RETURNS int RETURN 1`)
		keeper := s.connect("keeper", "tidewater")
		keeper.must("SET search_path = " + schema)
		keeper.gives("ALTER TYPE e ADD VALUE 'a'", "ERROR 42501")
		for _, object := range []string{"INDEX i", "TABLE t", "VIEW v", "SEQUENCE q", "TYPE e", "FUNCTION f"} {
			if got := sqlstate(keeper.run("DROP " + object)); got != want {
				t.Errorf("DROP %s in %s gave %q, want %q", object, schema, got, want)
			}
		}
	}
}

func TestReturningNeedsSelectOnlyToReadTheRow(t *testing.T) {
	s := newServer(t)
	s.connect("tidewater", "tidewater").must("CREATE USER clerk; CREATE TABLE t (n int); GRANT INSERT, UPDATE, DELETE ON t TO clerk")
	clerk := s.connect("clerk", "tidewater")
	for _, write := range []string{"INSERT INTO t VALUES (1)", "UPDATE t SET n = 2", "DELETE FROM t"} {
		for _, list := range []string{"n", "*", "t", "t IS NULL", "(SELECT n)", "EXISTS (SELECT WHERE n = 1)", "(SELECT x FROM generate_series(1, n) x)", "(SELECT max(n) FROM t)",
			"tableoid", "t.tableoid::regclass", "(SELECT tableoid)", "EXISTS (SELECT WHERE tableoid > 0)"} {
			clerk.gives(write+" RETURNING "+list, "ERROR 42501")
		}
		clerk.gives(write+" RETURNING 7", "| 7 |")
	}
}

func TestTemporaryEnumTakesOverNoCall(t *testing.T) {
	for _, path := range []string{"public", "pg_temp, public"} {
		t.Run(path, func(t *testing.T) {
			s := newServer(t)
			s.connect("tidewater", "tidewater").must(`CREATE TYPE clearance AS ENUM ('open', 'secret'); CREATE USER clerk; GRANT TEMPORARY ON DATABASE tidewater TO clerk;
			CREATE FUNCTION cleared(level text) RETURNS bool LANGUAGE plpgsql SECURITY DEFINER SET search_path = ` + path + `
			AS $$ BEGIN RETURN clearance(level) <= clearance('open'); END $$`)
			clerk := s.connect("clerk", "tidewater")
			clerk.must("CREATE TYPE pg_temp.clearance AS ENUM ('secret', 'open')")
			clerk.gives("SELECT cleared('secret')", "| f |")
			clerk.gives("SELECT pg_temp.clearance('secret') < 'open'", "| t |")
		})
	}
}

func TestOpenTransactionRunsNothingAsAFormerOwner(t *testing.T) {
	const replace = "CREATE OR REPLACE FUNCTION pin() RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN RETURN 'none'; END $$; "
	for change, want := range map[string]string{
		"CREATE TABLE unrelated ()":                                       "| secret | keeper |",
		"ALTER FUNCTION pin OWNER TO weak":                                "ERROR 42501",
		"ALTER FUNCTION pin OWNER TO reader":                              "| secret | reader |",
		"ALTER FUNCTION pin OWNER TO tidewater":                           "| secret | keeper |",
		"ALTER FUNCTION pin SECURITY INVOKER":                             "ERROR 42501",
		"CREATE ROLE later; ALTER FUNCTION pin OWNER TO later":            "ERROR 42501",
		"REVOKE SELECT ON pins FROM keeper":                               "ERROR 42501",
		replace + "ALTER FUNCTION pin OWNER TO reader":                    "ERROR 40001",
		"DROP FUNCTION pin; CREATE FUNCTION pin() RETURNS text RETURN ''": "ERROR 40001",
	} {
		t.Run(change, func(t *testing.T) {
			s := newServer(t)
			admin := s.connect("tidewater", "tidewater")
			admin.must(`CREATE USER gate; CREATE ROLE keeper; CREATE ROLE reader; CREATE ROLE weak;
				CREATE TABLE pins (pin text); INSERT INTO pins VALUES ('secret'); GRANT SELECT ON pins TO keeper, reader;
				CREATE FUNCTION pin() RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN RETURN (TABLE pins) || ' | ' || current_user; END $$;
				ALTER FUNCTION pin OWNER TO keeper`)
			gate := s.connect("gate", "tidewater")
			gate.must("BEGIN", "SELECT pin()")
			admin.must(change)
			gate.gives("SELECT pin()", want)
		})
	}
}

func TestSuperusersOpenTransactionMissesNoRevocationFromAnOwner(t *testing.T) {
	s := newServer(t)
	admin, open := s.connect("tidewater", "tidewater"), s.connect("tidewater", "tidewater")
	admin.must(`CREATE ROLE keeper; CREATE TABLE pins (pin text); GRANT SELECT ON pins TO keeper;
		CREATE FUNCTION pin() RETURNS text SECURITY DEFINER RETURN (TABLE pins); ALTER FUNCTION pin OWNER TO keeper`)
	open.must("BEGIN", "SELECT pin()")
	admin.must("REVOKE SELECT ON pins FROM keeper")
	open.gives("SELECT pin()", "ERROR 42501")
}

func TestFormerOwnerChangesNothingInAnOpenTransaction(t *testing.T) {
	for _, statement := range []string{
		"TRUNCATE t", "ALTER TABLE t ADD CHECK (n < 0)", "DROP TABLE t", "CREATE INDEX ON t (n)", "ALTER SCHEMA s RENAME TO mine",
		"CREATE TRIGGER g BEFORE INSERT ON t EXECUTE FUNCTION noop()", "CREATE TABLE child (n int REFERENCES t)", "CREATE TABLE s.u ()",
	} {
		t.Run(statement, func(t *testing.T) {
			s := newServer(t)
			admin := s.connect("tidewater", "tidewater")
			admin.must(`CREATE USER gate; CREATE ROLE heir; GRANT CREATE ON SCHEMA public TO gate; GRANT CREATE ON DATABASE tidewater TO gate;
				CREATE SCHEMA s AUTHORIZATION gate; CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (1); ALTER TABLE t OWNER TO gate;
				CREATE FUNCTION noop() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$`)
			gate := s.connect("gate", "tidewater")
			gate.must("BEGIN", "TABLE t")
			admin.must("ALTER TABLE t OWNER TO heir; ALTER SCHEMA s OWNER TO heir")
			gate.gives(statement, "ERROR 42501")
		})
	}
}

func TestCascadeRunsNoTriggerAsTheChildsFormerOwner(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must(`CREATE USER gate; CREATE ROLE weak; CREATE TABLE pins (pin int); INSERT INTO pins VALUES (0);
		CREATE TABLE parent (n int PRIMARY KEY); CREATE TABLE child (n int REFERENCES parent ON DELETE CASCADE);
		INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1); GRANT ALL ON parent TO gate;
		CREATE FUNCTION peek() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM 1 / pin FROM pins; RETURN OLD; END $$;
		CREATE TRIGGER peek BEFORE DELETE ON child FOR EACH ROW EXECUTE FUNCTION peek()`)
	gate := s.connect("gate", "tidewater")
	gate.must("BEGIN", "TABLE parent")
	admin.must("ALTER TABLE child OWNER TO weak")
	gate.gives("DELETE FROM parent", "ERROR 40001")
}

func TestOwnGrantBesideARivalsChangeMayBeRetried(t *testing.T) {
	s := newServer(t)
	admin, migration := s.connect("tidewater", "tidewater"), s.connect("tidewater", "tidewater")
	admin.must("CREATE ROLE app; CREATE SCHEMA s")
	migration.must("BEGIN", "GRANT ALL ON SCHEMA s TO app", "SET ROLE app")
	admin.must("CREATE TABLE unrelated ()")
	migration.gives("CREATE TABLE s.t ()", "ERROR 40001")
}
