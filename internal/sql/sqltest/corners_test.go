package sqltest

import "testing"

func TestStoredArrayKeepsItsFirstSubscript(t *testing.T) {
	c := tidewater(t)
	c.must(`CREATE TABLE t (args text[]);
		CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.args := tg_argv; RETURN new; END';
		CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f('a', 'b'); INSERT INTO t DEFAULT VALUES`)
	c.gives("SELECT args[1] FROM t", "| b |")
}

func TestStableTriggerOfACascadeDoesNotSeeItsStatement(t *testing.T) {
	c := tidewater(t)
	c.must(`CREATE TABLE parent (n int PRIMARY KEY); CREATE TABLE t (n int REFERENCES parent ON DELETE CASCADE);
		INSERT INTO parent VALUES (1); INSERT INTO t VALUES (1);
		CREATE FUNCTION f() RETURNS trigger STABLE LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE 'raised %', (SELECT count(*) FROM t); RETURN NULL; END$$;
		CREATE TRIGGER g AFTER DELETE ON t FOR EACH ROW EXECUTE FUNCTION f()`)
	c.gives("DELETE FROM parent", "NOTICE raised 1")
}

func TestForUpdateSkipsARowThatItsFunctionHasChanged(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE TABLE t (n int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0)")
	c.must("CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'UPDATE t SET v = v + 1 WHERE n = 2; SELECT 1'")
	c.must("BEGIN")
	c.gives("SELECT n, v, f() FROM t FOR UPDATE", "SELECT 1")
}

func TestAggregateTakesTheValueOfAVolatileKey(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE TABLE t (n int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0)")
	c.must("CREATE SEQUENCE s")
	c.gives("SELECT nextval('s'), max(nextval('s')) FROM t GROUP BY nextval('s')", "| 1 | 1 |")
}

func TestAggregateInAnExpressionOfAFunction(t *testing.T) {
	tidewater(t).gives("DO $$DECLARE n int; BEGIN n := count(*); RAISE NOTICE 'raised %', n; END$$", "NOTICE raised 1")
}

func TestLoopOfADoBlockCallsNoFunctionForRowsThatItDoesNotReach(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE TABLE charged (n int); CREATE FUNCTION charge(k int) RETURNS int LANGUAGE sql AS 'INSERT INTO charged VALUES (k) RETURNING n'")
	c.must("DO $$DECLARE k int; BEGIN FOR k IN SELECT charge(n) FROM generate_series(1, 100) n LOOP EXIT WHEN k = 3; END LOOP; END$$")
	c.gives("SELECT count(*) FROM charged", "| 3 |")
}

func TestCallWithAnINOUTArgumentIsUnsupportedOnBothPaths(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE PROCEDURE p(INOUT x int) LANGUAGE plpgsql AS 'BEGIN x := 5; END'")
	for _, first := range []string{"NULL", "EXECUTE 'SELECT 1'"} {
		c.gives("DO $$DECLARE k int; BEGIN "+first+"; CALL p(k); END$$", "ERROR 0A000")
	}
}

func (c *client) roundsNoRecursiveRow() {
	for _, step := range []callCase{
		{"r (n) AS (SELECT 1::numeric(3, 0) UNION ALL SELECT n + 0.6 FROM r WHERE n < 2) TABLE r", "ERROR 42804"},
		{"r (n) AS (SELECT 1::numeric(3, 0) UNION ALL SELECT (n + 0.6)::numeric(3, 0) FROM r WHERE n < 2) TABLE r", "| 2 |"},
		{"r (n) AS (SELECT 1::numeric UNION ALL SELECT n + 0.6 FROM r WHERE n < 2) TABLE r", "| 2.2 |"},
		{"r (at, n) AS (SELECT '2020-01-01'::timestamp(0), 1 UNION SELECT at + '0.6 s', n + 1 FROM r WHERE n < 2) TABLE r", "ERROR 42804"},
		{"r (s, n) AS (SELECT 'a'::varchar(2), 1 UNION ALL SELECT (s || '   ')::varchar, n + 1 FROM r WHERE n < 2) TABLE r", "ERROR 42804"},
		{"r (a, n) AS (SELECT '{1}'::numeric(3, 0)[], 1 UNION ALL SELECT a || 0.6, n + 1 FROM r WHERE n < 2) TABLE r", "ERROR 42804"},
		{"r (s, c, m, n) AS (SELECT 'a'::varchar(2), 'b'::char(3), 1::numeric(5, 2), 1" +
			" UNION ALL SELECT coalesce(s, s), CASE WHEN n > 0 THEN c ELSE c END, (SELECT greatest(m, m)), n + 1 FROM r WHERE n < 2)" +
			" SELECT s::text, c::text, m::text FROM r", "| a | b | 1.00 |"},
	} {
		c.gives("WITH RECURSIVE "+step.sql, step.want)
	}
}

func TestRecursiveQueryRoundsNoRow(t *testing.T) { tidewater(t).roundsNoRecursiveRow() }

func TestDropChecksTheKindOfWhatItHasDroppedItself(t *testing.T) {
	c := newServer(t).connect("tidewater", "tidewater")
	c.must("CREATE TABLE t (id int PRIMARY KEY)")
	c.gives("DROP TABLE t, t_pkey", "ERROR 42809")
	c.must("DROP TABLE t, t")
}

func TestAggregateOfAnOuterViewsConstantIsNotTheSubquerys(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE TABLE t (n int); INSERT INTO t VALUES (1), (2); CREATE VIEW v AS SELECT n, 5 AS k FROM t")
	c.gives("SELECT (SELECT sum(v.k)) FROM v", "ERROR 0A000")
	c.gives("SELECT (SELECT sum(v.k * t.n) FROM t) FROM v", "| 15 |")
}
