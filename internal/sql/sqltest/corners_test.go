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
