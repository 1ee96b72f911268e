package sqltest

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/sql/session"
	"tidewater/internal/txn/txntest"
)

// server is one empty cluster, for the tests that need several connections.
type server struct {
	t   *testing.T
	url string
}

func newServer(t *testing.T) server {
	t.Parallel()
	return server{t, serve(t)}
}

func (s server) config(user, database string) *pgconn.Config {
	config, err := pgconn.ParseConfig(s.url)
	if err != nil {
		s.t.Fatal(err)
	}
	config.User, config.Database = user, database
	return config
}

func (s server) connect(user, database string) *client { return dial(s.t, s.config(user, database)) }

func (s server) refuses(user, database, code string) {
	s.t.Helper()
	_, err := pgconn.ConnectConfig(s.t.Context(), s.config(user, database))
	if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.Code != code {
		s.t.Errorf("connecting as %s to %q gave %v, want %s", user, database, err, code)
	}
}

// gives checks that a line, such as a row or an error, is in the answer.
func (c *client) gives(sql, line string) {
	c.t.Helper()
	if got := c.run(sql); !slices.Contains(got, line) {
		c.t.Errorf("%s\ngot:  %s %s\nwant: %s", sql, strings.Join(got, "\n"), c.message, line)
	}
}

func (c *client) must(statements ...string) {
	c.t.Helper()
	for _, sql := range statements {
		if code := sqlstate(c.run(sql)); code != "" {
			c.t.Fatalf("%s: %s %s", sql, code, c.message)
		}
	}
}

func TestDatabasesAreApart(t *testing.T) {
	s := newServer(t)
	s.refuses("tidewater", "app", "3D000")
	s.refuses("tidewater", "-r/etc/passwd", "3D000") // CVE-2013-1899
	s.refuses("nobody", "", "3D000")
	admin := s.connect("tidewater", "postgres")
	admin.must("CREATE DATABASE app", "CREATE DATABASE app_test TEMPLATE template0 ENCODING 'UTF8'")
	admin.gives("CREATE DATABASE app", "ERROR 42P04")
	admin.gives("BEGIN; CREATE DATABASE inside", "ERROR 25001")
	admin.must("ROLLBACK")

	names := []string{"tidewater", "postgres", "app", "app_test"}
	clients := map[string]*client{}
	for _, name := range names {
		clients[name] = s.connect("tidewater", name)
		clients[name].must("CREATE TABLE t (name text)", "INSERT INTO t VALUES (current_database())")
	}
	for _, name := range names {
		clients[name].gives("SELECT string_agg(name, ',') FROM t", "| "+name+" |")
		clients[name].gives("SELECT count(*) FROM pg_tables WHERE tablename = 't'", "| 1 |")
		clients[name].gives("SELECT string_agg(new_row->>'name', ',') FROM tidewater.changes(0, 100)", "| "+name+" |")
	}

	admin.gives("DROP DATABASE postgres", "ERROR 55006")
	admin.must("DROP DATABASE app_test", "DROP DATABASE IF EXISTS app_test", "CREATE DATABASE app_test")
	clients["app_test"].gives("CREATE TABLE late (n int)", "ERROR 3D000")
	s.connect("tidewater", "app_test").gives("SELECT * FROM t", "ERROR 42P01")
	admin.must("ALTER DATABASE app RENAME TO renamed")
	s.connect("tidewater", "renamed").gives("SELECT * FROM t", "| app |")
}

func TestPrivilegesOnDatabases(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE USER maker CREATEDB", "CREATE USER plain", "CREATE DATABASE theirs", "GRANT EXECUTE ON FUNCTION tidewater.changes TO plain")
	maker, plain := s.connect("maker", "postgres"), s.connect("plain", "theirs")
	plain.gives("CREATE DATABASE d", "ERROR 42501")
	plain.gives("SELECT * FROM tidewater.changes(0, 1)", "ERROR 42501")
	maker.gives("DROP DATABASE theirs", "ERROR 42501")
	maker.gives("CREATE DATABASE d OWNER plain", "ERROR 42501")
	maker.must("CREATE DATABASE d", "REVOKE CONNECT ON DATABASE d FROM PUBLIC")
	s.refuses("plain", "d", "42501")
	s.connect("maker", "d").must("CREATE TABLE t (n int)", "CREATE SCHEMA s")
	admin.gives("DROP ROLE maker", "ERROR 2BP01")
	maker.must("DROP DATABASE d")
	admin.must("DROP ROLE maker")
}

// CVE-2014-8161
func TestDetailsShowOnlyWhatMayBeRead(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must(`CREATE USER gate; CREATE TABLE pins (pin text, n int, tries int NOT NULL CHECK (tries < 5), m int, PRIMARY KEY (pin, n), UNIQUE (pin, m));
		INSERT INTO pins VALUES ('secret', 1, 0, 1), ('secret', 2, 0, 2); GRANT UPDATE ON pins TO gate`)
	gate := s.connect("gate", "tidewater")
	for _, mayRead := range []bool{false, true} {
		for _, change := range []string{"tries = NULL", "tries = 5", "n = 3", "m = 3"} {
			_, err := gate.conn.Exec(t.Context(), "UPDATE pins SET "+change).ReadAll()
			e, ok := errors.AsType[*pgconn.PgError](err)
			if !ok || e.Code[:2] != "23" || strings.Contains(e.Detail, "secret") != mayRead {
				t.Errorf("SET %s, with SELECT %v: got %#v", change, mayRead, err)
			}
		}
		admin.must("GRANT SELECT ON pins TO gate")
	}
}

func TestRevocationsReachOpenTransactions(t *testing.T) {
	const direct = "GRANT SELECT ON s.pins TO gate"
	const view = "CREATE VIEW v AS TABLE s.pins; ALTER VIEW v OWNER TO staff; GRANT SELECT ON v TO gate"
	const definer = "ALTER FUNCTION reader SECURITY DEFINER; ALTER FUNCTION reader OWNER TO staff"
	for _, c := range []struct{ grant, use, revoke, want string }{
		{direct, "SELECT * FROM s.pins", "REVOKE SELECT ON s.pins FROM gate", "ERROR 42501"},
		{direct, "SELECT * FROM s.pins", "REVOKE USAGE ON SCHEMA s FROM PUBLIC", "ERROR 42501"},
		{direct, "SELECT * FROM s.pins", "ALTER TABLE s.pins RENAME TO moved; REVOKE ALL ON s.moved FROM gate", "ERROR 42501"},
		{direct, "SELECT reader()", "REVOKE SELECT ON s.pins FROM gate", "ERROR 42501"},
		{direct, "SELECT reader()", "REVOKE EXECUTE ON FUNCTION reader FROM PUBLIC", "ERROR 42501"},
		{view, "TABLE v", "REVOKE SELECT ON s.pins FROM staff", "ERROR 42501"},
		{view + "; CREATE VIEW w AS TABLE v; GRANT SELECT ON w TO gate", "TABLE w", "REVOKE SELECT ON s.pins FROM staff", "ERROR 42501"},
		{view, "TABLE v", "ALTER VIEW v OWNER TO gate", "ERROR 42501"},
		{view, "TABLE v", "DROP VIEW v; CREATE VIEW v AS TABLE s.pins; ALTER VIEW v OWNER TO gate", "ERROR 42501"},
		{view, "TABLE v", "ALTER VIEW v SET (security_invoker)", "ERROR 42501"},
		{view, "TABLE v", "DROP OWNED BY staff; DROP ROLE staff", "ERROR 42501"},
		{view, "TABLE v", "REVOKE SELECT ON s.pins FROM gate", "| secret |"},
		{definer, "SELECT reader()", "DROP OWNED BY staff; DROP ROLE staff", "ERROR 42501"},
		{direct, "SELECT 1", "DROP OWNED BY gate; DROP ROLE gate", "ERROR 28000"},
		{direct, "SELECT 1", "DROP OWNED BY gate; DROP ROLE gate; CREATE USER gate SUPERUSER", "ERROR 28000"},
		{"GRANT staff TO gate", "SELECT * FROM s.pins", "REVOKE staff FROM gate", "ERROR 42501"},
		{"GRANT staff TO gate", "SET ROLE staff; SELECT * FROM s.pins", "REVOKE staff FROM gate", "ERROR 42501"},
		{"ALTER ROLE gate SUPERUSER", "SELECT * FROM s.pins", "ALTER ROLE gate NOSUPERUSER", "ERROR 42501"},
		{"ALTER TABLE s.pins OWNER TO gate; GRANT CREATE ON SCHEMA s TO gate", "CREATE INDEX ON s.pins (pin)", "ALTER TABLE s.pins OWNER TO staff", "ERROR 42501"},
		{"GRANT EXECUTE ON FUNCTION tidewater.changes TO gate", "SELECT * FROM tidewater.changes(0, 9)", "DROP OWNED BY gate", "ERROR 42501"},
		{direct, "SELECT * FROM s.pins", "REVOKE SELECT ON s.pins FROM staff; CREATE ROLE other", "| secret |"},
	} {
		t.Run(c.revoke, func(t *testing.T) {
			s := newServer(t)
			admin := s.connect("tidewater", "tidewater")
			admin.must(`CREATE USER gate; CREATE ROLE staff; CREATE SCHEMA s; GRANT USAGE ON SCHEMA s TO PUBLIC;
				CREATE TABLE s.pins (pin text); INSERT INTO s.pins VALUES ('secret'); GRANT SELECT ON s.pins TO staff;
				CREATE FUNCTION reader() RETURNS text LANGUAGE sql AS 'SELECT pin FROM s.pins'`, c.grant)
			gate := s.connect("gate", "tidewater")
			gate.must("BEGIN", c.use)
			admin.must(c.revoke)
			gate.gives(c.use, c.want)
		})
	}
}

// CVE-2009-3230 and CVE-2009-4136
func TestFunctionsCannotChangeTheSession(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must("CREATE TABLE t (n int); INSERT INTO t VALUES (1)")
	for _, attack := range []string{"PERFORM set_config('role', 'tidewater', false)", "RESET ROLE", "SET search_path = public", "RESET SESSION AUTHORIZATION"} {
		c.must("CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN " + attack + "; RETURN 1; END $$")
		c.gives("CREATE INDEX ON t (f(n))", "ERROR 0A000")
	}
}

// CVE-2015-5289
func TestDeepJSONIsRefused(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	for _, name := range []string{"json", "jsonb"} {
		c.gives("SELECT (repeat('[', 1000000) || repeat(']', 1000000))::"+name, "ERROR 54000")
	}
}

func TestTemporaryTablesAreOneConnections(t *testing.T) {
	s := newServer(t)
	admin, first, second := s.connect("tidewater", "postgres"), s.connect("tidewater", "postgres"), s.connect("tidewater", "postgres")
	admin.must("CREATE TABLE t (n int); CREATE USER plain")
	s.connect("plain", "postgres").gives("CREATE TEMP TABLE t (n int)", "ERROR 42501")

	admin.must("BEGIN", "INSERT INTO t VALUES (0)")
	first.must("CREATE TEMP TABLE t AS SELECT 1 AS n")
	second.must("CREATE TEMP TABLE t AS SELECT 2 AS n")
	admin.must("COMMIT")
	for i, c := range []*client{admin, first, second} {
		c.gives("SELECT sum(n) FROM t", fmt.Sprintf("| %d |", i))
	}
	theirs := strings.Trim(first.run("SELECT (current_schemas(true))[1]")[1], "| ")
	second.gives("SELECT * FROM "+theirs+".t", "ERROR 42501")
	admin.gives("SELECT count(*) FROM tidewater.changes(0, 100)", "| 1 |")

	first.conn.Close(t.Context())
	admin.awaits("SELECT count(*) FROM pg_class WHERE relname = 't'", "| 2 |")
	second.gives("SELECT n FROM t", "| 2 |")
}

func (c *client) awaits(sql, line string) {
	c.t.Helper()
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		if slices.Contains(c.run(sql), line) {
			return
		}
	}
	c.gives(sql, line)
}

func TestFunctionMakesAConnectionsFirstTemporaryTable(t *testing.T) {
	s := newServer(t)
	s.connect("tidewater", "tidewater").must(`CREATE TABLE notes (a int); CREATE FUNCTION scratch(ending text) RETURNS bigint LANGUAGE plpgsql AS $$
		BEGIN EXECUTE 'CREATE TEMP TABLE notes (a serial) ' || ending; INSERT INTO notes DEFAULT VALUES; RETURN (SELECT count(*) FROM notes); END $$`)
	for _, call := range []string{"SELECT scratch('ON COMMIT DROP')", "BEGIN; SELECT scratch('ON COMMIT DROP'); COMMIT"} {
		c := s.connect("tidewater", "tidewater")
		c.gives(call, "| 1 |")
		c.gives(call, "| 1 |")
		c.gives("SELECT count(*) FROM notes", "| 0 |")
	}
	c := s.connect("tidewater", "tidewater")
	c.gives("SELECT scratch(''); INSERT INTO notes VALUES (7); SELECT sum(a) FROM notes", "| 8 |")
	c.gives("SELECT count(*) FROM public.notes", "| 0 |")
}

func TestTemporaryTablesGoOnlyWithTheirNodesMembership(t *testing.T) {
	db, engines := txntest.New(txntest.Options{}), map[string]*session.Engine{}
	connect := func(node string) *client {
		return server{t, serveWith(t, engines[node], db)}.connect("tidewater", "tidewater")
	}
	for _, node := range []string{"removed", "away", "here"} {
		engines[node] = session.NewEngine()
		engines[node].NameNode(node)
		connect(node).must("CREATE TEMP TABLE temp_" + node + " (n int)")
	}
	for range session.TidyCalls {
		engines["here"].Tidy(t.Context(), db, []string{"away", "here"}, []string{"here"})
	}
	// The janitor drops in order, so once this is gone it has done all that it was going to.
	other := connect("here")
	other.must("CREATE TEMP TABLE temp_last (n int)", "DISCARD TEMP")
	other.awaits("SELECT string_agg(relname, ' ' ORDER BY relname) FROM pg_class WHERE relname LIKE 'temp%'", "| temp_away temp_here |")
}

func TestANodeDropsTheTemporaryTablesOfItsLastProcess(t *testing.T) {
	db := txntest.New(txntest.Options{})
	process := func(node string) *client {
		engine := session.NewEngine()
		engine.NameNode(node)
		return server{t, serveWith(t, engine, db)}.connect("tidewater", "tidewater")
	}
	process("east-1").must("CREATE TEMP TABLE t (n int)")
	neighbour := process("east-2")
	neighbour.must("CREATE TEMP TABLE t (n int)")
	process("east-1").awaits("SELECT count(*) FROM pg_class WHERE relname = 't'", "| 1 |")
	neighbour.must("SELECT * FROM t")
}

func TestSettingsOfRolesAndDatabases(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE USER ann", "CREATE USER bob", "ALTER ROLE ann IN DATABASE postgres SET app.who = 'both'",
		"ALTER ROLE ann SET app.who = 'role'", "ALTER DATABASE postgres SET app.who = 'database'", "ALTER ROLE ALL SET app.who = 'all'",
		"CREATE SCHEMA s; CREATE TABLE s.t (n int); ALTER ROLE tidewater SET search_path TO s")
	s.connect("ann", "postgres").gives("SHOW app.who", "| both |")
	s.connect("bob", "postgres").gives("SET app.who = 'x'; RESET ALL; SHOW app.who", "| database |")
	s.connect("bob", "tidewater").gives("SHOW app.who", "| all |")
	s.connect("tidewater", "tidewater").must("SELECT * FROM t")

	ann := s.connect("ann", "tidewater")
	ann.gives("SHOW app.who", "| role |")
	ann.gives("ALTER ROLE bob SET app.who = 'x'", "ERROR 42501")
	ann.gives("ALTER DATABASE postgres SET app.who = 'x'", "ERROR 42501")
	ann.gives("ALTER ROLE ann SET statement_timeout = 'soon'", "ERROR 22023")
	ann.gives("ALTER ROLE ann SET app.big = '"+strings.Repeat("x", 10_000)+"'", "ERROR 54000")
	ann.must("ALTER ROLE ann SET role = 'tidewater'")
	s.connect("ann", "tidewater").gives("SELECT * FROM s.t", "ERROR 42501")
	admin.must("DROP ROLE ann; CREATE USER ann")
	s.connect("ann", "postgres").gives("SHOW app.who", "| database |")
}

// CVE-2023-5870
func TestSignallingConnections(t *testing.T) {
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE USER boss SUPERUSER; CREATE USER ann; CREATE USER bob; GRANT boss TO ann")
	ann, sleeper, bob := s.connect("ann", "tidewater"), s.connect("ann", "postgres"), s.connect("bob", "tidewater")
	s.connect("boss", "tidewater")
	for _, user := range []string{"tidewater", "boss", "bob"} {
		ann.gives("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = '"+user+"'", "ERROR 42501")
	}
	bob.must("BEGIN")
	admin.awaits("SELECT state FROM pg_stat_activity WHERE usename = 'bob'", "| idle in transaction |")
	ann.gives("SELECT state, client_addr FROM pg_stat_activity WHERE usename = 'bob'", "| ∅ | ∅ |")
	ann.gives("SELECT datname, now() - backend_start < '1h' FROM pg_stat_activity WHERE pid = pg_backend_pid()", "| tidewater | t |")

	sleeping := sleeper.conn.Exec(t.Context(), "SELECT pg_sleep(600)")
	ann.awaits("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'postgres' AND state = 'active'", "| t |")
	if sleeping.Close() == nil {
		t.Error("a connection that was terminated finished its query")
	}
	admin.awaits("SELECT count(*) FROM pg_stat_activity", "| 4 |")
}

func TestATemplateIsCopiedWhole(t *testing.T) {
	script, err := os.ReadFile("testdata/zoo.sql")
	if err != nil {
		t.Fatal(err)
	}
	s := newServer(t)
	admin := s.connect("tidewater", "tidewater")
	admin.must("CREATE USER zoo_reader CREATEDB", "CREATE DATABASE template")
	s.connect("zoo_reader", "postgres").gives("CREATE DATABASE stolen TEMPLATE template", "ERROR 42501")
	template := s.connect("tidewater", "template")
	template.must(string(script), "CREATE TEMP TABLE scratch (n int)")
	admin.must("CREATE DATABASE copy TEMPLATE template")
	template.must("DISCARD TEMP")
	template.awaits("SELECT count(*) FROM pg_class WHERE relname = 'scratch'", "| 0 |")

	// Whatever the copy still had of the template's would dangle once that is gone.
	queries := []string{
		"SELECT pg_describe_object(classid, objid, objsubid), pg_describe_object(refclassid, refobjid, refobjsubid) FROM pg_depend ORDER BY 1, 2",
		"SELECT pg_describe_object(classoid, objoid, objsubid), description FROM pg_description ORDER BY 1",
		"SELECT pg_get_functiondef(oid) FROM pg_proc WHERE oid >= 16384 ORDER BY 1",
		"SELECT name, feelings::text FROM people WHERE lower(email) = 'a@b' AND active",
		"SELECT * FROM debts ORDER BY name",
		"INSERT INTO people (email) VALUES ('A@b')",
		"INSERT INTO people (name) VALUES ('new') RETURNING id > 2, feeling::text",
		"DELETE FROM people WHERE id = 2; SELECT (SELECT count(*) FROM billing.invoices), count(*) FROM log",
	}
	var want [][]string
	for _, sql := range queries {
		want = append(want, template.run(sql))
	}
	admin.must("DROP DATABASE template")
	c := s.connect("tidewater", "copy")
	for i, sql := range queries {
		c.expect("the copy", step{sql: sql}, want[i])
	}
}

func TestTriggerSeesTheAddressOfEachClient(t *testing.T) {
	s := newServer(t)
	ann, bob := s.connect("tidewater", "tidewater"), s.connect("tidewater", "tidewater")
	ann.must("CREATE TABLE audit (client inet, port int)",
		"CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.client := inet_client_addr(); new.port := inet_client_port(); RETURN new; END'",
		"CREATE TRIGGER stamp BEFORE INSERT ON audit FOR EACH ROW EXECUTE FUNCTION stamp()")
	for _, c := range []*client{ann, bob, ann, bob} {
		own := c.conn.Conn().LocalAddr().(*net.TCPAddr)
		c.gives("INSERT INTO audit DEFAULT VALUES RETURNING *", fmt.Sprintf("| %s | %d |", own.IP, own.Port))
	}
}
