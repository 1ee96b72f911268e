package sqltest

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/session"
	"tidewater/internal/txn/txntest"
)

// upgradingServer has format 9 until its upgrade is finalized.
func upgradingServer(t *testing.T) (s server, finalize func()) {
	return serverUpgrading(t, wire.Format9, wire.Format10)
}

func serverUpgrading(t *testing.T, from, to wire.Format) (s server, finalize func()) {
	return serverUpgradingWith(t, txntest.Options{}, from, to)
}

func serverUpgradingWith(t *testing.T, opts txntest.Options, from, to wire.Format) (s server, finalize func()) {
	t.Parallel()
	var format atomic.Uint32
	format.Store(uint32(from))
	engine := session.NewEngine()
	engine.FollowFormat(func() wire.Format { return wire.Format(format.Load()) })
	db := txntest.New(opts)
	return server{t, serveWith(t, engine, db)}, func() {
		format.Store(uint32(to))
		if err := engine.Migrate(t.Context(), db, to, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestNothingIsDefinedThatTheLastReleaseCannotRun(t *testing.T) {
	s, finalize := upgradingServer(t)
	c := s.connect("tidewater", "tidewater")
	c.must("CREATE TABLE t (id int, prefix text CHECK (prefix <> 'ART'), at timestamptz)", "CREATE INDEX ON t ((at AT TIME ZONE 'CET'))")
	c.must("CREATE VIEW writes AS SELECT op FROM tidewater.changes(0, 1)", "SELECT FROM tidewater.changes(0, 1, true)")
	later := map[string]string{
		"CREATE VIEW alters AS SELECT op FROM tidewater.changes(0, 1, true)":                               "0A000",
		"CREATE MATERIALIZED VIEW kept AS SELECT op FROM tidewater.changes(0, 1, with_alters => true)":     "0A000",
		"CREATE FUNCTION ops() RETURNS bigint RETURN (SELECT count(*) FROM tidewater.changes(0, 1, true))": "0A000",
		"CREATE INDEX ON t ((prefix || id))":                                                               "42P17",
		"ALTER TABLE t ADD code text GENERATED ALWAYS AS ('N' || id) STORED":                               "42P17",
		"SELECT now() AT TIME ZONE 'IST'":                                                                  "22023",
		"CREATE INDEX ON t ((at AT TIME ZONE 'IST'))":                                                      "22023",
		"ALTER TABLE t ADD CHECK (at = date_trunc('day', at, 'art'::text))":                                "22023",
	}
	for sql, code := range later {
		c.gives(sql, "ERROR "+code)
	}
	finalize()
	for sql := range later {
		c.must(sql)
	}
}

func TestFinalizingStopsNoWriteForAMereWord(t *testing.T) {
	s, finalize := upgradingServer(t)
	c := s.connect("tidewater", "tidewater")
	const orNull = " LANGUAGE plpgsql AS 'BEGIN RETURN %s; EXCEPTION WHEN others THEN RETURN NULL; END'"
	c.must("CREATE FUNCTION login(s text) RETURNS timestamptz"+fmt.Sprintf(orNull, "s"),
		"CREATE FUNCTION try_int(candidate text) RETURNS int IMMUTABLE"+fmt.Sprintf(orNull, "candidate::int"),
		"CREATE FUNCTION folded(login text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(folded.login) -- for login()'",
		"CREATE TABLE t (login text)", "CREATE UNIQUE INDEX ON t (lower(login))", "CREATE UNIQUE INDEX ON t (login) WHERE login <> 'login()'",
		"CREATE UNIQUE INDEX ON t (try_int(login))", "CREATE UNIQUE INDEX ON t (folded(login))")
	finalize()
	c.gives("SELECT count(*) FROM pg_index WHERE indcheckxmin", "| 0 |")
	c.must("INSERT INTO t VALUES ('7')")
}

func TestNoBodyRunsThatTheLastReleaseCannotRun(t *testing.T) {
	s, finalize := upgradingServer(t)
	c := s.connect("tidewater", "tidewater")
	const naming = "CREATE PROCEDURE naming() LANGUAGE plpgsql AS $$ DECLARE c refcursor := 'mine'; BEGIN END $$"
	c.must("CREATE TABLE t (a int, b int)", "CREATE PROCEDURE setting() LANGUAGE plpgsql AS 'BEGIN UPDATE t SET (a, b) = ROW(w.*) FROM (VALUES (1, 2)) w; END'")
	c.gives(naming, "ERROR 0A000")
	c.gives("CALL setting()", "ERROR 0A000")
	c.gives("UPDATE t SET (a) = ROW(w.*) FROM (VALUES (1)) w", "ERROR 0A000")
	finalize()
	c.must("CALL setting()", naming)
}

func TestArbiterWithARegprocIsFoundAsInTheLastRelease(t *testing.T) {
	s, finalize := upgradingServer(t)
	c := s.connect("tidewater", "tidewater")
	const byPartial = "INSERT INTO t VALUES (2) ON CONFLICT (n) WHERE p = 'f'::regproc DO NOTHING"
	c.must("CREATE TABLE t (id int PRIMARY KEY, n int, p regproc); CREATE FUNCTION f() RETURNS int RETURN 1", "CREATE UNIQUE INDEX ON t (n) WHERE p = 'f'::regproc")
	c.must("INSERT INTO t VALUES (1) ON CONFLICT (id) WHERE p = 'f'::regproc DO NOTHING")
	c.gives(byPartial, "ERROR 42P10")
	finalize()
	c.must("DELETE FROM t", byPartial)
}

func TestFirstSchemaChangeGoesByTheClustersFormat(t *testing.T) {
	for name, persistence := range map[string]string{"unfinalized": "| p |", "finalized": "| u |"} {
		t.Run(name, func(t *testing.T) {
			s, finalize := upgradingServer(t)
			if name == "finalized" {
				finalize()
			}
			c := s.connect("tidewater", "tidewater")
			c.must("CREATE UNLOGGED TABLE scratch ()")
			c.gives("SELECT relpersistence FROM pg_class WHERE relname = 'scratch'", persistence)
		})
	}
}

func TestAdditionsOfFormat11WaitForIt(t *testing.T) {
	s, finalize := serverUpgrading(t, wire.Format10, wire.Format11)
	c := s.connect("tidewater", "tidewater")
	c.must("CREATE TYPE stage AS ENUM ('new'); CREATE TABLE t (s text, n int); CREATE FUNCTION size(int[]) RETURNS int RETURN cardinality($1)",
		`SELECT 'a' ~ '\\y[\w]', to_char(1, '9'), to_timestamp(0)`)
	c.must(`CREATE FUNCTION worded(s text) RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN s ~ '\ya' AND to_number('1', '9') = 1; END$$`)
	later := []string{
		"SELECT worded('a')", "ALTER TABLE t ADD client inet DEFAULT inet_client_addr()", "SELECT inet_client_port()", "CREATE INDEX ON t (width_bucket(n, '{1}'))",
		"SELECT array_replace('{1}', 1, 2)", "SELECT to_date('1', 'Y')", "SELECT to_timestamp('1', 'Y')", "SELECT to_number('1', '9')",
		"SELECT to_char(1, '9MI')", `SELECT 'a' ~ '\ya'`, `SELECT 'a' COLLATE "C" ~* ANY (ARRAY['\ma'])`, `SELECT regexp_matches('a', 'a[[:>:]]')`,
		"SELECT stage('new')", "SELECT size(VARIADIC '{1}')", "CREATE FUNCTION listed(VARIADIC int[]) RETURNS int RETURN 1",
	}
	for _, sql := range later {
		c.gives(sql, "ERROR 0A000")
	}
	finalize()
	c.must(later...)
}

func TestUsersFunctionKeepsItsCallsUntilFormat11(t *testing.T) {
	s, finalize := serverUpgrading(t, wire.Format10, wire.Format11)
	c := s.connect("tidewater", "tidewater")
	const calls = "SELECT to_number('1', '9'), inet_client_port() = 0, by_name('1')"
	c.must("CREATE FUNCTION to_number(text, text) RETURNS numeric IMMUTABLE RETURN 7; CREATE FUNCTION inet_client_port() RETURNS int RETURN 0",
		"CREATE FUNCTION by_name(s text) RETURNS numeric IMMUTABLE LANGUAGE sql AS $$SELECT to_number(s, '9')$$",
		"CREATE TABLE t (s text); CREATE INDEX bound ON t (to_number(s, '9')); CREATE INDEX named ON t (by_name(s)); INSERT INTO t VALUES ('1')",
		"CREATE VIEW v AS SELECT to_number('1', '9')")
	c.gives(calls, "| 7 | t | 7 |")
	finalize()
	c.gives(calls, "| 1 | f | 1 |")
	c.gives("SELECT * FROM v", "| 7 |")
	c.findsBy("named", "SELECT s FROM t WHERE by_name(s) = 1", "| 1 |")
}
