package sqltest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/base/knownbug"
)

// difference is a case of journal/bugs/small-differences-from-postgres.md. want is a line of PostgreSQL's answer.
type difference struct {
	name   string
	answer func(c *client) []string
	want   string
}

// lastOf runs some queries, and gives the answer to the last.
func lastOf(queries ...string) func(*client) []string {
	return func(c *client) []string {
		c.must(queries[:len(queries)-1]...)
		return c.run(queries[len(queries)-1])
	}
}

// exchange sends messages and a Sync, and gives the types of the replies, with any error's SQLSTATE after them.
func (c *client) exchange(messages ...pgproto3.FrontendMessage) []string {
	return c.exchangeRows(func([][]byte) {}, messages...)
}

func (c *client) exchangeRows(visit func(row [][]byte), messages ...pgproto3.FrontendMessage) []string {
	wire := c.conn.Frontend()
	for _, m := range append(messages, &pgproto3.Sync{}) {
		wire.Send(m)
	}
	if err := wire.Flush(); err != nil {
		c.t.Fatal(err)
	}
	for bound, code := 0, "no error"; ; {
		switch m, err := wire.Receive(); m := m.(type) {
		case nil:
			c.t.Fatal(err)
		case *pgproto3.DataRow:
			visit(m.Values)
		case *pgproto3.BindComplete:
			bound++
		case *pgproto3.ErrorResponse:
			code = m.Code
		case *pgproto3.ReadyForQuery:
			return []string{fmt.Sprintf("%d bound, %s", bound, code)}
		}
	}
}

func inOnePipeline(queries ...string) func(*client) []string {
	return func(c *client) []string {
		var batch pgconn.Batch
		for _, sql := range queries {
			batch.ExecParams(sql, nil, nil, nil, nil)
		}
		return c.finish("a pipeline", nil, c.conn.ExecBatch(c.t.Context(), &batch).Close())
	}
}

const (
	sharedSerial = "CREATE TABLE s (id serial, n bigint DEFAULT nextval('s_id_seq'))"
	twoLabels    = "CREATE TYPE e AS ENUM ('a', 'b'); CREATE TABLE t (v e, n int); INSERT INTO t VALUES ('a', 1), ('b', 2)"
	swapLabels   = "ALTER TYPE e RENAME VALUE 'a' TO 'c'; ALTER TYPE e RENAME VALUE 'b' TO 'a'; ALTER TYPE e RENAME VALUE 'c' TO 'b'"
)

var differences = []difference{
	{"timeout", lastOf("SET statement_timeout = 100",
		"DO $$BEGIN PERFORM pg_sleep(30); EXCEPTION WHEN query_canceled THEN RAISE NOTICE 'raised it'; END$$"), "NOTICE raised it"},
	{"removable join", lastOf(lockedFunction, "SELECT t.n FROM t LEFT JOIN (SELECT DISTINCT n FROM t) u ON u.n = t.n AND locked(u.n) > 0 WHERE t.n = 1"), "| 1 |"},
	{"window", lastOf(lockedFunction, "SELECT n FROM (SELECT n, sum(locked(n)) OVER () FROM t) s WHERE n = 1"), "| 1 |"},
	{"columns of one name in a row", lastOf("CREATE TABLE t (a int, b int)", "UPDATE t SET (a, b) = ROW(z.*) FROM (SELECT 1 AS n, 2 AS n) z"), "UPDATE 0"},
	{"list of regclass", lastOf("CREATE TABLE t (r regclass); CREATE TABLE log ()", "CREATE INDEX ON t (r) WHERE r IN ('t', 'log')"), "CREATE INDEX"},
	{"array of regclass", lastOf("CREATE TABLE t (r regclass)", "CREATE INDEX ON t (r) WHERE r = ANY ('{t}'::regclass[])"), "CREATE INDEX"},
	{"orphan that comes and goes", lastOf("CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE t (id int, p int); INSERT INTO t VALUES (1, 1)",
		"ALTER TABLE t ADD FOREIGN KEY (p) REFERENCES p INITIALLY DEFERRED NOT VALID",
		"BEGIN; INSERT INTO t VALUES (2, 1); DELETE FROM t WHERE id = 2", "COMMIT"), "COMMIT"},
	{"arbiter that compares with true", lastOf("CREATE TABLE t (n int, d bool); CREATE UNIQUE INDEX ON t (n) WHERE d",
		"INSERT INTO t VALUES (1, true) ON CONFLICT (n) WHERE d = true DO NOTHING"), "INSERT 0 1"},

	callsFor("distinct groups", "SELECT u FROM (SELECT DISTINCT count(*) n, noted(k) u FROM t GROUP BY k) s WHERE n > 5", "∅"),
	callsFor("keys that contradict", "SELECT u FROM t o, LATERAL (SELECT id + 1 n, u FROM v WHERE id = o.k) y WHERE n = o.k", "∅"),
	{"modifier behind a folded condition", storing("CASE WHEN (n > 0 OR true) IS TRUE THEN n ELSE 0 END", "1.26"), "| 1.3 |"},
	{"write that PL/pgSQL returns", afterWriters("CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN bump(); END'", "EXECUTE adds(f())"), "UPDATE 0"},

	{"check after SET DEFAULT", lastOf("CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p VALUES (1)",
		"CREATE TABLE t (p int DEFAULT 1 REFERENCES p ON DELETE SET DEFAULT INITIALLY DEFERRED); INSERT INTO t VALUES (1)",
		"BEGIN", "DELETE FROM p"), "ERROR 23503"},
	{"update that is ruled out", lastOf(lockedFunction, "RESET ROLE; CREATE TABLE u (n int PRIMARY KEY); GRANT ALL ON u TO public; SET ROLE sqltest_low",
		"INSERT INTO u VALUES (1) ON CONFLICT (n) DO UPDATE SET n = locked(u.n) WHERE false"), "ERROR 42501"},
	{"unread column of a shared query", lastOf("WITH w AS (SELECT g, 1 / g FROM generate_series(0, 1) g) SELECT x.g FROM w x, w y"), "ERROR 22012"},
	{"constant that overflows", lastOf("CREATE TABLE t (n int)", "UPDATE t SET n = 2147483647 + 1"), "ERROR 22003"},
	{"name of a cursor", lastOf("BEGIN; DECLARE c CURSOR FOR SELECT 1", "DO 'DECLARE c CURSOR FOR SELECT 1; BEGIN OPEN c; END'"), "ERROR 42P03"},
	{"recursive term that fits", lastOf("WITH RECURSIVE r (n) AS (SELECT 1::numeric(3, 0) UNION ALL SELECT n + 1 FROM r WHERE n < 2) TABLE r"), "ERROR 42804"},
	{"Bind of a regclass", func(c *client) []string {
		return c.exchange(&pgproto3.Parse{Query: "SELECT $1::regclass"}, &pgproto3.Bind{Parameters: [][]byte{[]byte("nope")}})
	}, "0 bound, 42P01"},
	{"Bind of a label", func(c *client) []string {
		c.must(twoLabels)
		return c.exchange(&pgproto3.Parse{Query: "SELECT $1::e"}, &pgproto3.Bind{Parameters: [][]byte{[]byte("nope")}}, &pgproto3.Execute{})
	}, "0 bound, 22P02"},
}

func (c *client) describeAs(name, sql string) {
	if _, err := c.conn.Prepare(c.t.Context(), name, sql, nil); err != nil {
		c.t.Fatal(err)
	}
}

// shows returns an error if a database does not answer as PostgreSQL does.
func (d difference) shows(c *client) error {
	if got := d.answer(c); !slices.Contains(got, d.want) {
		return fmt.Errorf("got %q %s, want %q", got, c.message, d.want)
	}
	return nil
}

func TestCornersAnswerAsInPostgreSQL(t *testing.T) {
	for _, d := range differences {
		t.Run(d.name, func(t *testing.T) { knownbug.Always(t, "small-differences-from-postgres", d.shows(tidewater(t))) })
	}
}
