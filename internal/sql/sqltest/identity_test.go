package sqltest

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/server/pgwire"
	"tidewater/internal/sql/session"
	"tidewater/internal/txn/txntest"
)

// lending is a place where eve's code runs during a superuser's statement, and must run as eve.
type lending struct{ name, byEve, bySuperuser string }

var lendings = []lending{
	{"refresh", "CREATE MATERIALIZED VIEW m AS SELECT probe(1) WITH NO DATA", "REFRESH MATERIALIZED VIEW m"},
	{"concurrent refresh", "CREATE MATERIALIZED VIEW m AS SELECT probe(1); CREATE UNIQUE INDEX ON m (probe)", "REFRESH MATERIALIZED VIEW CONCURRENTLY m"},
	{"refresh in a function", "CREATE MATERIALIZED VIEW m AS SELECT probe(1); CREATE UNIQUE INDEX ON m (probe)", "DO 'BEGIN REFRESH MATERIALIZED VIEW CONCURRENTLY m; END'"},
	{"refresh through a view", "CREATE VIEW v WITH (security_invoker) AS SELECT probe(1); CREATE MATERIALIZED VIEW m AS TABLE v", "REFRESH MATERIALIZED VIEW m"},
	{"index", "", "CREATE INDEX ON t (probe(n))"},
	{"predicate", "", "CREATE INDEX ON t (n) WHERE probe(n) > 0"},
	{"reindex", "CREATE INDEX ON t (probe(n))", "REINDEX TABLE t"},
	{"new check", "", "ALTER TABLE t ADD CHECK (probe(n) > 0)"},
	{"validation", "ALTER TABLE t ADD CONSTRAINT c CHECK (probe(n) > 0) NOT VALID", "ALTER TABLE t VALIDATE CONSTRAINT c"},
	{"check in a rewrite", "ALTER TABLE t ADD CHECK (probe(n) > 0)", "ALTER TABLE t ADD r float DEFAULT random()"},
	{"using", "", "ALTER TABLE t ALTER n TYPE bigint USING probe(n)"},
	{"generated column", "", "ALTER TABLE t ADD g int GENERATED ALWAYS AS (probe(n)) STORED"},
	{"default in a rewrite", "", "ALTER TABLE t ADD d float DEFAULT probe(1) + random()"},
	{"definer", "CREATE FUNCTION definer() RETURNS int SECURITY DEFINER RETURN probe(1)", "SELECT definer()"},
	{"cascade", "ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES parent ON UPDATE CASCADE, ADD CHECK (probe(n) > 0)", "UPDATE parent SET n = 2"},
}

func TestOwnersCodeBorrowsNothingOfTheRoleThatRunsIt(t *testing.T) {
	for _, theft := range []struct{ name, body, want string }{
		{"nothing", "NULL", ""},
		{"table", "PERFORM FROM public.cards", "42501"},
		{"function", "PERFORM public.secret()", "42501"},
		{"search path", "PERFORM FROM keys", "42P01"},
		{"dynamic search path", "EXECUTE 'SELECT FROM keys'", "42P01"},
		{"status", "PERFORM tidewater.status()", "42501"},
		{"status as a setting", "PERFORM current_setting('tidewater.status')", "42704"},
		{"setting", "PERFORM set_config('log_statement', 'none', false)", "0A000"},
		{"slot", "PERFORM pg_create_logical_replication_slot('s', 'pgoutput')", "42501"},
	} {
		t.Run(theft.name, func(t *testing.T) {
			c := newMonitoredServer(t).connect("tidewater", "tidewater")
			c.must(`CREATE ROLE eve; GRANT CREATE ON SCHEMA public TO eve; CREATE TABLE cards (pin text);
				CREATE FUNCTION secret() RETURNS int RETURN 1; REVOKE ALL ON FUNCTION secret FROM PUBLIC;
				CREATE SCHEMA vault; CREATE TABLE vault.keys (); GRANT SELECT ON vault.keys TO PUBLIC;
				CREATE TABLE parent (n int PRIMARY KEY); INSERT INTO parent VALUES (1); GRANT REFERENCES ON parent TO eve`,
				"SET search_path = public, vault", "SELECT tidewater.status()")
			const probe = "CREATE OR REPLACE FUNCTION probe(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN %; RETURN 1; END$$"
			for _, l := range lendings {
				c.must("BEGIN; SET ROLE eve; CREATE TABLE t (n int); INSERT INTO t VALUES (1)", strings.Replace(probe, "%", "NULL", 1), l.byEve,
					strings.Replace(probe, "%", theft.body, 1), "RESET ROLE")
				if got := sqlstate(c.run(l.bySuperuser)); got != theft.want {
					t.Errorf("%s: got %q %s, want %q", l.name, got, c.message, theft.want)
				}
				c.must("ROLLBACK")
			}
		})
	}
}

func newMonitoredServer(t *testing.T) server {
	t.Parallel()
	engine := session.NewEngine()
	db := txntest.New(txntest.Options{Rerun: engine.NewRerun()})
	return server{t, serveAs(t, pgwire.Options{Engine: engine, Database: db, Status: func() []byte { return []byte("{}") }})}
}

func TestRefreshReadsAnInvokersViewAsTheOwner(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must("CREATE ROLE eve; GRANT CREATE ON SCHEMA public TO eve; CREATE TABLE cards (id int); GRANT SELECT ON cards TO eve", "SET ROLE eve",
		`CREATE VIEW invoker WITH (security_invoker) AS TABLE cards; CREATE VIEW plain AS TABLE invoker;
		CREATE MATERIALIZED VIEW near AS TABLE invoker; CREATE UNIQUE INDEX ON near (id);
		CREATE MATERIALIZED VIEW far AS SELECT (SELECT max(id) FROM plain) id; CREATE UNIQUE INDEX ON far (id)`, "RESET ROLE")
	for _, view := range []string{"near", "far", "CONCURRENTLY near", "CONCURRENTLY far"} {
		c.must("GRANT SELECT ON cards TO eve", "REFRESH MATERIALIZED VIEW "+view, "REVOKE SELECT ON cards FROM eve")
		c.gives("REFRESH MATERIALIZED VIEW "+view, "ERROR 42501")
	}
}

func TestRoleIsCheckedHoweverItIsSet(t *testing.T) {
	s, log := newLoggingServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE USER clerk; CREATE ROLE high SUPERUSER; CREATE USER deputy IN ROLE high")
	clerk := s.connect("clerk", "tidewater")
	for _, sql := range []string{
		"SELECT set_config('role', 'tidewater', false), set_config('log_statement', 'all', false), set_config('role', 'none', false)",
		"SELECT set_config('role', 'high', true), set_config('log_statement', 'all', false), set_config('role', NULL, true)",
		"SELECT set_config('role', 'high', false), current_user, set_config('role', 'none', false)",
		"SET ROLE high; SET log_statement = 'all'; SELECT 'flood'",
	} {
		clerk.gives(sql, "ERROR 42501")
		clerk.gives("SHOW log_statement", "| none |")
		if lines := log.take(); lines != "" {
			t.Errorf("%s has logged %s", sql, lines)
		}
	}
	for role, want := range map[string]string{"tidewater": "42501", "high": "42501", "missing": "22023"} {
		config := s.config("clerk", "tidewater")
		config.RuntimeParams["options"] = "-c role=" + role
		_, err := pgconn.ConnectConfig(t.Context(), config)
		if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.Code != want {
			t.Errorf("a login with the role %s gave %v, want %s", role, err, want)
		}
	}

	config := s.config("deputy", "tidewater")
	config.RuntimeParams["role"] = "high"
	deputy := dial(t, config)
	deputy.must("SELECT 1", "SET log_duration = off")
	admin.must("REVOKE high FROM deputy")
	deputy.gives("SET log_duration = off", "ERROR 42501")
}

func TestDroppingAnObjectDoesNotUndoARevocation(t *testing.T) {
	const revoke = "REVOKE SELECT ON pins FROM gate"
	for _, c := range []struct{ begin, use, first, then, want string }{
		{"BEGIN", "TABLE pins", revoke, "DROP TABLE pins", "ERROR 40001"},
		{"BEGIN READ ONLY", "TABLE pins", revoke, "DROP TABLE pins", "ERROR 42501"},
		{"BEGIN READ ONLY", "TABLE pins", revoke, "DROP TABLE pins; CREATE TABLE pins (pin text)", "ERROR 42501"},
		{"BEGIN READ ONLY", "SELECT pin()", "REVOKE ALL ON FUNCTION pin FROM PUBLIC", "DROP FUNCTION pin", "ERROR 42501"},
		{"BEGIN READ ONLY", "TABLE own", "ALTER TABLE own OWNER TO tidewater", "DROP TABLE own", "ERROR 42501"},
		{"BEGIN READ ONLY", "TABLE pins", "DROP TABLE pins", "CREATE TABLE pins (pin text); GRANT SELECT ON pins TO gate", "| secret |"},
		{"BEGIN", "SELECT count(*) FROM pg_logical_slot_peek_binary_changes('s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')",
			"ALTER ROLE gate NOREPLICATION", "", "ERROR 42501"},
		{"BEGIN", "SELECT last_value IS NULL FROM pg_sequences", "REVOKE ALL ON q FROM gate", "", "| t |"},
	} {
		t.Run(c.first+" "+c.then, func(t *testing.T) {
			s := newServer(t)
			admin := s.connect("tidewater", "tidewater")
			admin.must(`CREATE USER gate REPLICATION; CREATE TABLE pins AS SELECT 'secret' pin; GRANT SELECT ON pins TO gate; CREATE PUBLICATION p;
				CREATE TABLE own (); ALTER TABLE own OWNER TO gate; CREATE SEQUENCE q; GRANT SELECT ON q TO gate;
				CREATE FUNCTION pin() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'TABLE pins'`,
				"SELECT nextval('q')", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
			gate := s.connect("gate", "tidewater")
			gate.must(c.begin, c.use)
			admin.must(c.first, c.then)
			gate.gives(c.use, c.want)
		})
	}
}

// Both tables get the same OID. Only one of them can commit, so the client must be told to try again.
func TestOwnNewTableIsNotTakenForARivals(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE USER gate; GRANT CREATE ON SCHEMA public TO gate")
	gate := s.connect("gate", "tidewater")
	gate.must("BEGIN", "CREATE TABLE mine ()")
	admin.must("CREATE TABLE other ()")
	gate.gives("INSERT INTO mine DEFAULT VALUES", "ERROR 40001")
}
