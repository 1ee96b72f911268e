package sqltest

import (
	"testing"

	"tidewater/internal/base/wire"
)

const tenths = "CREATE TABLE m AS SELECT g::numeric(3, 1) n FROM generate_series(1, 2) g"

// storing gives what becomes of a value in a table that is made of an expression.
func storing(expression, value string) func(*client) []string {
	return storingIn("SELECT "+expression+" FROM m", value)
}

func storingIn(query, value string) func(*client) []string {
	return lastOf(tenths, "CREATE TABLE t AS "+query, "INSERT INTO t VALUES ("+value+") RETURNING *")
}

// onceSilent are cases that differed from PostgreSQL with no error.
var onceSilent = []difference{
	{"aliased row", lastOf("CREATE TABLE t (a int); INSERT INTO t VALUES (1)", "SELECT row_to_json(x)::text FROM t x (c)"), `| {"a":1} |`},
	{"row that a view has had to alias", lastOf("CREATE TABLE l AS SELECT 1 a; CREATE TABLE r AS SELECT 2 b",
		"CREATE VIEW v AS SELECT j::text, (SELECT row_to_json(r)::text FROM r) FROM (l CROSS JOIN r) j",
		"ALTER TABLE r ADD d int; ALTER TABLE r DROP d; ALTER TABLE r RENAME b TO c", "TABLE v"), `| (1,2) | {"c":2} |`},
	{"field of an aliased row", lastOf("CREATE TABLE t AS SELECT 1 AS id", "SELECT (r).id FROM (SELECT x AS r FROM t x (p)) q"), "| 1 |"},
	{"modifier of an ARRAY", lastOf("CREATE TABLE t AS SELECT ARRAY[n] a, ARRAY(SELECT n) b, n FROM (SELECT 1::numeric(3, 1) n) s",
		"INSERT INTO t VALUES ('{1.26}', '{1.26}', 1.26) RETURNING a[1], b[1], n"), "| 1.3 | 1.3 | 1.3 |"},
	{"modifier of a folded expression", lastOf("CREATE TABLE t AS SELECT coalesce(n, NULL) n FROM (SELECT g::numeric(3, 1) n FROM generate_series(1, 2) g) s",
		"INSERT INTO t VALUES (1.26) RETURNING n"), "| 1.3 |"},
	{"modifier behind an OR that holds", storing("CASE WHEN n > 0 OR true THEN n ELSE 0 END", "1.26"), "| 1.3 |"},
	{"modifier behind an AND that fails", storing("CASE WHEN n > 0 AND 2 < 1 THEN 0 ELSE n END", "1.26"), "| 1.3 |"},
	{"modifier behind a NOT", storing("CASE WHEN NOT (1 IS NULL AND n > 0) THEN n ELSE 0 END", "1.26"), "| 1.3 |"},
	{"modifier behind a comparison with NULL", storing("CASE WHEN NOT n = NULL OR 1 <> 1 THEN 0 ELSE n END", "1.26"), "| 1.3 |"},
	{"no modifier behind an AND with NULL", storing("CASE WHEN n > 0 AND NULL THEN 0 ELSE n END", "1.26"), "| 1.26 |"},
	callsFor("computed column of a nullable LATERAL",
		"SELECT n FROM t o LEFT JOIN LATERAL (SELECT id + 1 n FROM v WHERE id = o.k) y ON n > 5 WHERE o.k = 2", "∅"),
	callsFor("constant key beside an aggregate", "SELECT u FROM (SELECT 1 id, noted(count(*)::int) u FROM t) s WHERE id = 2", "∅"),
	{"value that is overridden", lastOf("CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY); CREATE SEQUENCE s",
		"INSERT INTO t OVERRIDING USER VALUE VALUES (nextval('s')), (nextval('s'))", "SELECT nextval('s')"), "| 3 |"},
	{"order of assignments", lastOf("CREATE TABLE t AS SELECT 0 a, 0 b; CREATE SEQUENCE s",
		"UPDATE t SET b = nextval('s'), a = nextval('s') RETURNING a, b"), "| 1 | 2 |"},

	{"row of an aliased view", lastOf("CREATE VIEW v AS SELECT 1 a, 2 b", "SELECT to_jsonb(x), (x).b, (x).* FROM v x (b, a)"), `| {"a": 1, "b": 2} | 1 | 1 | 2 |`},
	{"record of an aliased row", lastOf("CREATE TABLE t AS SELECT 1 a",
		"DO $$DECLARE r record; BEGIN r := (SELECT x FROM t x (c)); RAISE NOTICE 'raised %', to_jsonb(r); END$$"), `NOTICE raised {"a": 1}`},
	{"row of an aliased subquery", lastOf("SELECT to_jsonb(x) FROM (SELECT 1 a) x (c)"), `| {"c": 1} |`},

	{"modifier of a folded CASE", storing("CASE WHEN 1 = 1 THEN n ELSE 0 END", "1.26"), "| 1.3 |"},
	{"modifier of an element", storing("(ARRAY[n, n])[1]", "1.26"), "| 1.3 |"},
	{"modifier of an open CASE", storing("CASE WHEN n > 0 THEN n END", "1.26"), "| 1.26 |"},
	{"modifier of a mixed ARRAY", storing("ARRAY[n, 1]", "'{1.26}'"), "| {1.26} |"},
	{"modifier of a subquery", storingIn("SELECT * FROM (SELECT ARRAY[n] FROM m) s", "'{1.26}'"), "| {1.3} |"},
	{"modifier of a materialized WITH", storingIn("WITH w AS MATERIALIZED (SELECT coalesce(n, NULL) FROM m) TABLE w", "1.26"), "| 1.26 |"},
	{"modifier of a UNION ALL", storingIn("SELECT coalesce(n, NULL) FROM m UNION ALL SELECT n FROM m", "1.26"), "| 1.26 |"},
	{"modifier in a materialized view", lastOf(tenths, "CREATE MATERIALIZED VIEW v AS SELECT ARRAY[n] a FROM m", "REFRESH MATERIALIZED VIEW v", "TABLE v"), "(a numeric(3,1)[])"},

	callsFor("condition on an aggregate", "SELECT u FROM (SELECT count(*) + k n, noted(k) u FROM t GROUP BY k) s WHERE n > 3", "∅"),
	callsFor("lookup by an aggregate", "SELECT (SELECT max(u) FROM (SELECT count(*) n, noted(k) u FROM t GROUP BY k) s WHERE n = o.k) FROM t o", "{1,2,2}"),
	{"order of an upsert's assignments", lastOf("CREATE TABLE t (a int, b int, id int PRIMARY KEY); INSERT INTO t VALUES (0, 0, 1); CREATE SEQUENCE s",
		"INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET b = nextval('s'), a = nextval('s') RETURNING a, b"), "| 1 | 2 |"},
	{"order of a subquery's assignments", lastOf("CREATE TABLE t AS SELECT 0 a, 0 b, 0 c; CREATE SEQUENCE s",
		"UPDATE t SET (c, b) = (SELECT nextval('s'), nextval('s')), a = nextval('s') RETURNING *"), "| 1 | 3 | 2 |"},
}

func TestCornersDifferInSilenceNoMore(t *testing.T) { showsAll(t, onceSilent) }

func TestRecursivePathIsNotRoundedByItsTable(t *testing.T) {
	c := tidewater(t)
	c.must(tenths, "CREATE TABLE t AS WITH RECURSIVE r (p, i) AS (SELECT ARRAY[n], 1 FROM m UNION ALL SELECT p || 1.26, 2 FROM r WHERE i = 1) TABLE r")
	c.gives("SELECT max(p[2]) FROM t", "| 1.26 |")
}

func TestAliasedRowChangesItsKeysOnlyWithItsIndexesRebuilt(t *testing.T) {
	s, finalize := serverUpgrading(t, wire.Format10, wire.Format11)
	c := s.connect("tidewater", "tidewater")
	const returning = "(k int) RETURNS text IMMUTABLE LANGUAGE sql AS "
	c.must("CREATE TABLE names AS SELECT 1 a; CREATE TABLE t (k int); INSERT INTO t VALUES (1)",
		"CREATE VIEW shown AS SELECT to_jsonb(x)::text j FROM names x (c); CREATE VIEW picked AS SELECT (r).c FROM (SELECT x r FROM names x (c)) s",
		"CREATE FUNCTION direct"+returning+`'SELECT k || to_jsonb(X.*)::text FROM public.names AS "x"(c)'`,
		"CREATE FUNCTION by_view"+returning+"'SELECT k || j FROM shown'",
		"CREATE FUNCTION by_call"+returning+"'SELECT direct(k)'",
		"CREATE FUNCTION by_column"+returning+"'SELECT lower(k::text) || x.c FROM names x (c) WHERE k IN (k) AND k > 0'")
	for _, f := range []string{"direct", "by_view", "by_call", "by_column"} {
		c.must("CREATE UNIQUE INDEX " + f + "_key ON t (" + f + "(k))")
	}
	c.gives("SELECT direct(1)", `| 1{"c": 1} |`)
	c.gives("INSERT INTO t VALUES (1)", "ERROR 23505")
	finalize()
	for _, f := range []string{"direct", "by_view", "by_call"} {
		c.findsBy(f+"_key", "SELECT k FROM t WHERE "+f+`(k) = '1{"a": 1}'`, "| 1 |")
	}
	c.must("DROP INDEX by_column_key")
	c.gives("INSERT INTO t VALUES (1)", "ERROR 23505")
	c.gives("TABLE picked", "| 1 |")
}
