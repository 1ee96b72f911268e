package sqltest

import "testing"

// PostgreSQL leaves it to its planner whether these fail. Release 0.1.0 answered them.
func TestPushedConditionFailsOnNoRowThatItsQueryLeavesOut(t *testing.T) {
	c := tidewater(t)
	c.must(`CREATE TABLE t (s text); INSERT INTO t VALUES ('1'), ('x'), ('2');
		CREATE FUNCTION is_number(text) RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN $1 ~ '^[0-9]+$'; END$$;
		CREATE VIEW numbers AS SELECT s::int AS n FROM t WHERE is_number(s)`)
	c.gives("SELECT n FROM numbers WHERE n > 1", "| 2 |")
	c.gives("SELECT sum((SELECT n FROM numbers WHERE n = g)) FROM generate_series(1, 3) g", "| 3 |")
}
