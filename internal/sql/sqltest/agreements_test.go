package sqltest

import (
	"bytes"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"tidewater/internal/sql/types"
)

const (
	inTokyo   = "SET timezone = 'Asia/Tokyo'"
	epoch     = "extract(epoch FROM timestamptz '1970-01-01')::int"
	tempFirst = "SET search_path = pg_temp, public"
)

func countAfter(statements string) func(*client) []string {
	return lastOf(`DO $$DECLARE k int; r record; BEGIN ` + statements + `;
		EXCEPTION WHEN cardinality_violation THEN GET DIAGNOSTICS k = ROW_COUNT; RAISE NOTICE 'raised %', k; END$$`)
}

// restAfterSwap fetches one row of an UPDATE, swaps the labels, and gives the last letter of the row that had the label b.
func restAfterSwap(returning string, format int16) func(*client) []string {
	return func(c *client) (letters []string) {
		c.must(twoLabels, "BEGIN")
		c.exchange(&pgproto3.Parse{Query: "UPDATE t SET n = n RETURNING n, " + returning},
			&pgproto3.Bind{DestinationPortal: "p", ResultFormatCodes: []int16{format}}, &pgproto3.Execute{Portal: "p", MaxRows: 1})
		c.must(swapLabels)
		c.exchangeRows(func(row [][]byte) {
			value := bytes.TrimRight(row[1], ")")
			letters = append(letters, string(value[len(value)-1:]))
		}, &pgproto3.Execute{Portal: "p"})
		return letters
	}
}

// readOnlyAfterError gives the mode of the transaction that is chained to one that has failed.
func readOnlyAfterError(opening string) func(*client) []string {
	return func(c *client) []string {
		c.must(opening)
		c.gives("SELECT 1 / 0", "ERROR 22012")
		return lastOf("ROLLBACK AND CHAIN", "SHOW transaction_read_only")(c)
	}
}

// agreements are corners that once differed from PostgreSQL, and their neighbours.
var agreements = []difference{
	{"argument that a window's FILTER leaves out", lastOf("SELECT sum(8 / g) FILTER (WHERE g > 0) OVER () FROM generate_series(0, 2) g"), "| 12 |"},
	{"call that a window's FILTER leaves out", lastOf("CREATE SEQUENCE s", "SELECT max(nextval('s')) FILTER (WHERE g > 1) OVER () FROM generate_series(0, 2) g"), "| 1 |"},
	{"defaults after a list of rows", lastOf("CREATE TABLE t (id serial, prev int); INSERT INTO t DEFAULT VALUES",
		"INSERT INTO t (prev) VALUES (currval('t_id_seq')), (currval('t_id_seq')) RETURNING *"), "| 3 | 2 |"},
	{"order of a list of rows", lastOf("CREATE TABLE t (a int, b int); CREATE SEQUENCE s",
		"INSERT INTO t (b, a) VALUES (nextval('s'), nextval('s')), (0, 0) RETURNING *"), "| 2 | 1 |"},
	{"key that is renamed within a view's join", lastOf("CREATE TABLE l AS SELECT 1 a; CREATE TABLE r AS SELECT 2 b",
		"CREATE VIEW v AS SELECT j::text FROM (l JOIN r ON to_jsonb(r) ? 'c') j",
		"ALTER TABLE r ADD d int; ALTER TABLE r RENAME b TO c", "TABLE v"), "| (1,2) |"},
	{"chain after an error", readOnlyAfterError("BEGIN READ ONLY"), "| off |"},
	{"chain after an error in a savepoint", readOnlyAfterError("BEGIN READ ONLY; SAVEPOINT s"), "| on |"},
	{"chain after an error in a chain", readOnlyAfterError("BEGIN READ ONLY; COMMIT AND CHAIN; SET TRANSACTION READ WRITE"), "| on |"},
	{"arbiter with regproc", lastOf("CREATE TABLE t (n int, p regproc); CREATE FUNCTION f() RETURNS int RETURN 1",
		"CREATE UNIQUE INDEX ON t (n) WHERE p = 'f'::regproc", "INSERT INTO t VALUES (1) ON CONFLICT (n) WHERE p = 'f'::regproc DO NOTHING"), "INSERT 0 1"},
	{"one row of VALUES", lastOf(lockedFunction, "SELECT a FROM (VALUES (1, locked(1))) v (a, b)"), "| 1 |"},
	{"NOT MATERIALIZED", lastOf(lockedFunction, "WITH w AS NOT MATERIALIZED (SELECT n, locked(n) FROM t) SELECT a.n FROM w a, w b WHERE a.n = 1"), "| 1 |"},
	{"CREATE DATABASE in a pipeline", inOnePipeline("SET timezone = 'UTC'", "CREATE DATABASE piped"), "ERROR 25001"},
	{"DISCARD ALL in a pipeline", inOnePipeline("LISTEN ch", "DISCARD ALL"), "ERROR 25001"},
	{"stable trigger at a Sync", func(c *client) []string {
		c.must(`CREATE TABLE t (n int);
			CREATE FUNCTION f() RETURNS trigger STABLE LANGUAGE plpgsql AS 'BEGIN PERFORM 1 / (1 - count(*)) FROM t; RETURN NULL; END';
			CREATE CONSTRAINT TRIGGER g AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION f()`)
		return inOnePipeline("INSERT INTO t VALUES (1)")(c)
	}, "ERROR 22012"},
	{"label in a finished portal", restAfterSwap("v", 0), "a"},
	{"binary labels in a finished portal", restAfterSwap("ARRAY[v]", 1), "a"},
	{"label in a row of a finished portal", restAfterSwap("ROW(v)", 0), "a"},
	{"grantee that comes back", lastOf(lockedFunction, "RESET ROLE; CREATE FUNCTION g() RETURNS int RETURN 1; REVOKE ALL ON FUNCTION g FROM public",
		"GRANT ALL ON FUNCTION g TO sqltest_low, public; GRANT ALL ON FUNCTION g TO sqltest_low",
		"SELECT proacl[3]::text LIKE '=X/%' FROM pg_proc WHERE proname = 'g'"), "| t |"},
	{"order of default grantees", lastOf(lockedFunction, "RESET ROLE; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO sqltest_low, public; CREATE TABLE u ()",
		"SELECT relacl::text ~ '[{,]=r/.*sqltest_low' FROM pg_class WHERE oid = 'u'::regclass"), "| t |"},
	{"order of grantees", lastOf(lockedFunction, "RESET ROLE; CREATE TABLE u (); GRANT SELECT ON u TO sqltest_low; GRANT SELECT ON u TO public",
		"SELECT relacl[3]::text LIKE '=r/%' FROM pg_class WHERE oid = 'u'::regclass"), "| t |"},
	{"set of a function in SQL", lastOf("CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)",
		"CREATE FUNCTION touch() RETURNS int LANGUAGE sql AS 'UPDATE t SET n = n WHERE n = 2 RETURNING n'",
		"CREATE FUNCTION take() RETURNS SETOF int LANGUAGE sql AS 'SELECT n FROM t ORDER BY n LIMIT 2 FOR UPDATE'", "SELECT touch(), take()"), "| 2 | 3 |"},
	{"set of a function that writes", lastOf("CREATE TABLE t (n int)",
		"CREATE FUNCTION w(v int) RETURNS int LANGUAGE sql AS 'INSERT INTO t VALUES (v) RETURNING n'",
		"CREATE FUNCTION f() RETURNS SETOF int LANGUAGE sql AS 'SELECT w(g) FROM generate_series(1, 3) g'", "SELECT f() LIMIT 1", "SELECT count(*) FROM t"), "| 1 |"},
	{"lookup in a nested volatile query", lastOf("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)",
		`SELECT count(DISTINCT (SELECT u FROM (SELECT * FROM (SELECT id, gen_random_uuid() u FROM t) i) z WHERE id = g % 2 + 1))
		FROM generate_series(1, 20) g`), "| 20 |"},
	{"frame that ends before it starts", lastOf("SELECT count(*) OVER (ROWS BETWEEN CURRENT ROW AND 1 PRECEDING)"), "ERROR 42P20"},
	{"void argument", func(c *client) []string {
		c.must("CREATE PROCEDURE p(a int, INOUT b int) LANGUAGE plpgsql AS 'BEGIN b := a; END'")
		return c.exchange(&pgproto3.Parse{Query: "CALL p($1, $2)", ParameterOIDs: []uint32{types.Int4.OID, types.Void.OID}},
			&pgproto3.Bind{Parameters: [][]byte{[]byte("1"), nil}}, &pgproto3.Execute{})
	}, "1 bound, no error"},
	{"empty label", lastOf("CREATE TYPE e AS ENUM ('', 'z')", "ALTER TYPE e ADD VALUE 'a' BEFORE ''", "ALTER TYPE e ADD VALUE $$c$$ AFTER ''",
		"DO $$BEGIN ALTER TYPE e RENAME VALUE '' TO 'b'; END$$", "SELECT enum_range(NULL::e)::text"), "| {a,b,c,z} |"},
	{"label in a row of a held cursor", lastOf(twoLabels, "DECLARE d CURSOR WITH HOLD FOR SELECT t FROM t WHERE n = 1", swapLabels, "FETCH d"), "| (b,1) |"},
	{"prepared time", func(c *client) []string {
		c.describeAs("p", "SELECT "+epoch)
		c.must(inTokyo)
		return readResult(c.conn.ExecPrepared(c.t.Context(), "p", nil, nil, nil))
	}, "| 0 |"},
	{"prepared time and a parameter", func(c *client) []string {
		c.describeAs("p", "SELECT "+epoch+", extract(epoch FROM $1::timestamptz)::int, timestamptz '1970-01-01'::text")
		c.must(inTokyo)
		return readResult(c.conn.ExecPrepared(c.t.Context(), "p", [][]byte{[]byte("1970-01-01")}, nil, nil))
	}, "| 0 | -32400 | 1970-01-01 09:00:00+09 |"},
	{"prepared time that is stored", lastOf("CREATE TABLE t (at timestamptz)", inTokyo, "PREPARE p AS INSERT INTO t VALUES ('1970-01-01')",
		"SET timezone = 'UTC'", "EXECUTE p", "SELECT extract(epoch FROM at)::int, "+epoch+" FROM t"), "| -32400 | 0 |"},
	{"prepared time in a block", lastOf("PREPARE p AS SELECT "+epoch, "BEGIN; SELECT 1", inTokyo, "EXECUTE p"), "| 0 |"},

	{"label of RETURN NEXT", lastOf(twoLabels,
		"CREATE FUNCTION f() RETURNS SETOF e LANGUAGE plpgsql AS $$BEGIN RETURN NEXT 'a'; "+swapLabels+"; END$$", "SELECT * FROM f()"), "| b |"},
	{"label of an OUT parameter", lastOf(twoLabels,
		"CREATE FUNCTION f(k int, OUT n int, OUT v e[]) LANGUAGE plpgsql AS $$BEGIN n := k; v := '{a}'; "+swapLabels+"; END$$", "SELECT * FROM f(1)"), "| 1 | {b} |"},
	{"prepared label of a type that is made again", lastOf(twoLabels, "PREPARE p AS SELECT n FROM t WHERE v = 'a'",
		"DROP TABLE t; DROP TYPE e; CREATE TYPE e AS ENUM ('z', 'a'); CREATE TABLE t AS SELECT 'a'::e AS v, 1 AS n", "EXECUTE p"), "| 1 |"},
	{"prepared label", func(c *client) []string {
		c.must(twoLabels)
		c.describeAs("p", "SELECT n FROM t WHERE v = 'a'")
		c.must(swapLabels)
		return readResult(c.conn.ExecPrepared(c.t.Context(), "p", nil, nil, nil))
	}, "| 1 |"},
	{"label in a held cursor", lastOf(twoLabels, "DECLARE d CURSOR WITH HOLD FOR SELECT v FROM t WHERE n = 1", swapLabels, "FETCH d"), "| b |"},
	{"temporary schema in a function", lastOf("CREATE FUNCTION f() RETURNS text LANGUAGE sql AS 'SELECT current_schema()'",
		tempFirst, "SELECT public.f() ~ '^pg_temp_'"), "| t |"},

	{"shared serial with CASCADE", lastOf(sharedSerial, "ALTER TABLE s DROP id CASCADE"), "ALTER TABLE"},
	{"shared serial", lastOf(sharedSerial, "ALTER TABLE s DROP id"), "ERROR 2BP01"},
	{"prepared labels in an array and a list", lastOf(twoLabels, "PREPARE p (int) AS SELECT 'a', 'a'::e, '{b,NULL}'::e[], n FROM t WHERE v IN (E'a', 'a') AND n = $1",
		swapLabels, "EXECUTE p (1)"), "| a | b | {a,NULL} | 1 |"},
	{"prepared label that is renamed twice", lastOf(twoLabels, "PREPARE p AS INSERT INTO t VALUES ('a') RETURNING v",
		"ALTER TYPE e RENAME VALUE 'a' TO 'x'", "EXECUTE p", "ALTER TYPE e RENAME VALUE 'x' TO 'it''s'", "EXECUTE p"), "| it's |"},
	{"prepared label in one message", lastOf(twoLabels + "; PREPARE p AS SELECT n FROM t WHERE v = 'a'; " + swapLabels + "; EXECUTE p"), "| 1 |"},
	{"prepared label after a renaming is undone", lastOf(twoLabels, "PREPARE p AS SELECT n FROM t WHERE v = 'a'", "BEGIN; "+swapLabels+"; EXECUTE p", "ROLLBACK", "EXECUTE p"), "| 1 |"},
	{"label prepared after the renaming", lastOf(twoLabels, swapLabels, "PREPARE p AS SELECT n FROM t WHERE v = 'a'", "EXECUTE p"), "| 2 |"},
	{"swapped label of what is now text", lastOf(twoLabels, "PREPARE p AS SELECT n FROM t WHERE v = 'a'", swapLabels, "ALTER TABLE t ALTER v TYPE text", "EXECUTE p"), "| 2 |"},
	{"held cursor in one message", lastOf(twoLabels + "; DECLARE d CURSOR WITH HOLD FOR SELECT v, ARRAY[v], v::text, NULL::e IS NULL FROM t WHERE n = 1; COMMIT; " + swapLabels + "; FETCH d"), "| b | {b} | a | t |"},
	{"held cursor after the renaming", lastOf(twoLabels, swapLabels, "DECLARE d CURSOR WITH HOLD FOR SELECT v FROM t WHERE n = 1", "FETCH d"), "| b |"},
	{"held cursor after a renaming is undone", lastOf(twoLabels, "DECLARE d CURSOR WITH HOLD FOR SELECT v FROM t ORDER BY n",
		"BEGIN; "+swapLabels+"; FETCH d", "ROLLBACK", "FETCH d"), "| b |"},
	{"prepared label of what is now text", lastOf(twoLabels, "PREPARE p AS SELECT n FROM t WHERE v = 'a'", "ALTER TABLE t ALTER v TYPE text", "EXECUTE p"), "| 1 |"},
	{"cursor beside another's label", lastOf(twoLabels, "CREATE TABLE u AS SELECT 1 AS n", "BEGIN; DECLARE d CURSOR FOR TABLE u", swapLabels, "FETCH d"), "| 1 |"},
	{"cursor after a renaming is undone", lastOf(twoLabels, "BEGIN; DECLARE d CURSOR FOR SELECT v FROM t WHERE n = 1; SAVEPOINT s",
		swapLabels, "ROLLBACK TO s", "FETCH d"), "| a |"},

	{"parameter in a union", lastOf("DESCRIBE SELECT $1 UNION SELECT 1"), "$1 integer"},
	{"parameters in both arms", lastOf("PREPARE p AS SELECT $1, $2, 2.5 UNION ALL SELECT now()::date, $3, $4 ORDER BY 1 LIMIT 1", "EXECUTE p ('2001-02-03', 'x', 'y', 7)"), "| 2001-02-03 | x | 2.5 |"},
	{"enum parameter in a union", lastOf(twoLabels, "PREPARE p AS SELECT $1 INTERSECT SELECT v FROM t", "EXECUTE p ('b')"), "| b |"},

	{"count of too many", countAfter("k := n FROM generate_series(1, 3) n"), "NOTICE raised 3"},
	{"count of too many, bound late", countAfter("EXECUTE 'SELECT 1'; k := n FROM generate_series(1, 3) n"), "NOTICE raised 3"},
	{"count of too many for a record", countAfter("r := ROW(n) FROM generate_series(1, 3) n"), "NOTICE raised 3"},
	{"count of a record's query", countAfter("r := ROW(n) FROM generate_series(1, 1) n; RAISE cardinality_violation"), "NOTICE raised 1"},
	{"count past a record's expression", countAfter("PERFORM generate_series(1, 5); r := ROW(1); RAISE cardinality_violation"), "NOTICE raised 5"},
	{"count of too many in a subquery", countAfter("PERFORM generate_series(1, 5); k := (SELECT generate_series(1, 3))"), "NOTICE raised 5"},

	{"temporary schema", lastOf(tempFirst, "SELECT current_schema() ~ '^pg_temp_', cardinality(current_schemas(false)), cardinality(current_schemas(true))"), "| t | 2 | 3 |"},
	{"temporary schema keeps its name", lastOf(tempFirst, "CREATE TABLE public.t AS SELECT current_schema() AS s", "CREATE TABLE u ()",
		"SELECT s = current_schema() FROM t"), "| t |"},
	{"temporary schema comes second", lastOf("SET search_path = public, pg_temp", "SELECT current_schemas(false)"), "| {public} |"},

	{"new table beside a namesake", lastOf(namesakeInPublic, "CREATE TABLE o (id serial, n bigint DEFAULT nextval('o_id_seq'), r regclass DEFAULT 'o' CHECK (r = 'o'::regclass))",
		"INSERT INTO o DEFAULT VALUES RETURNING id, n, r"), "| 1 | 2 | o |"},
	{"later serial beside a namesake", lastOf(namesakeInPublic, "CREATE TABLE o (n bigint DEFAULT nextval('o_id_seq'), id serial)",
		"INSERT INTO o DEFAULT VALUES RETURNING n, id"), "| 1 | 2 |"},
	{"namesake with its schema", lastOf(namesakeInPublic, "CREATE TABLE o (id serial, n bigint DEFAULT nextval('public.o_id_seq'))",
		"INSERT INTO o DEFAULT VALUES RETURNING id, n"), "| 1 | 101 |"},
	{"temporary table beside a namesake", lastOf("CREATE TABLE log ()", "CREATE TEMP TABLE log (r regclass DEFAULT 'log')",
		"INSERT INTO log DEFAULT VALUES RETURNING r"), "| log |"},
	{"later serial", lastOf("CREATE TABLE s (n bigint DEFAULT nextval('s_id_seq'), id serial)", "INSERT INTO s DEFAULT VALUES RETURNING n, id"), "| 1 | 2 |"},
	{"enum named integer", lastOf(`CREATE TYPE "integer" AS ENUM ('x')`,
		`CREATE VIEW v AS SELECT 'integer'::regtype::oid a, 'integer[]'::regtype::oid b, '"integer"'::regtype c, 'public.integer'::regtype d`,
		`ALTER TYPE "integer" RENAME TO e`, "TABLE v"), "| 23 | 1007 | e | e |"},
	{"empty set of void", countOfSet("void", ""), "| 0 |"},
	{"RETURN NEXT of several rows", countOfSet("t", "RETURN NEXT t FROM t; EXCEPTION WHEN cardinality_violation THEN NULL;"), "| 0 |"},
	{"RETURN NEXT of the first row", lastOf("CREATE TABLE t (n int, s text); INSERT INTO t VALUES (1, 'a'), (2, 'b')",
		"CREATE FUNCTION f() RETURNS SETOF t LANGUAGE plpgsql AS 'BEGIN RETURN NEXT t FROM t WHERE n + 1 = 2; END'", "SELECT * FROM f()"), "| 1 | a |"},
	{"RETURN NEXT of no row", countOfSet("t", "RETURN NEXT t FROM t WHERE n = 3;"), "| 1 |"},
}

const namesakeInPublic = "CREATE TABLE o (id serial); SELECT setval('o_id_seq', 100); CREATE SCHEMA app; SET search_path = app, public"

// countOfSet counts the rows of a function that returns a set of a type.
func countOfSet(of, body string) func(*client) []string {
	return lastOf("CREATE TABLE t (n int); INSERT INTO t VALUES (1), (2)",
		"CREATE FUNCTION f() RETURNS SETOF "+of+" LANGUAGE plpgsql AS $$BEGIN "+body+" END$$", "SELECT count(*) FROM f()")
}

func TestMendedCornersAnswerAsInPostgreSQL(t *testing.T) {
	for _, d := range agreements {
		t.Run(d.name, func(t *testing.T) {
			if err := d.shows(tidewater(t)); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestCursorShowsNoOldLabel(t *testing.T) {
	for _, query := range []string{"SELECT v FROM t", "SELECT v::text FROM t", "SELECT 'a'::e"} {
		c := tidewater(t)
		c.must(twoLabels, "BEGIN; DECLARE d CURSOR FOR "+query, swapLabels)
		c.gives("FETCH d", "ERROR 55006")
	}
}
