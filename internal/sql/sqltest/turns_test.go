package sqltest

import (
	"fmt"
	"slices"
	"testing"
)

// lacks returns an error unless a line is in the answer.
func (c *client) lacks(sql, line string) error {
	if got := c.run(sql); !slices.Contains(got, line) {
		return fmt.Errorf("%s gave %q, want %s", sql, got, line)
	}
	return nil
}

func withTwoRows(t *testing.T) *client {
	c := tidewater(t)
	c.must("CREATE TABLE t (n int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0)")
	return c
}

func TestWithQueryWritesEachRowAsItIsRead(t *testing.T) {
	c := withTwoRows(t)
	c.must("CREATE FUNCTION remaining() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t'")
	if err := c.lacks("WITH gone AS (DELETE FROM t RETURNING n) SELECT remaining() FROM gone UNION ALL SELECT 0 FROM gone", "| 1 |"); err != nil {
		t.Error(err)
	}
}

func TestLoopMayChangeWhatItsQuerysFunctionsRead(t *testing.T) {
	for _, change := range []string{"COMMENT ON TABLE t IS 'read'", "ALTER TABLE t ADD COLUMN IF NOT EXISTS w int", "TRUNCATE t", "REVOKE INSERT ON t FROM PUBLIC"} {
		c := withTwoRows(t)
		c.must("GRANT INSERT ON t TO PUBLIC; CREATE FUNCTION value(k int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT v FROM t WHERE n = k); END'")
		loop := "DO $$DECLARE k int; BEGIN FOR k IN SELECT value(g) FROM generate_series(1, 2) g LOOP " + change + "; END LOOP; END$$"
		if err := c.lacks(loop, "DO"); err != nil {
			t.Error(err)
		}
	}
}

// A function that is not volatile sees the tables as its caller's statement found them. To that view, what has been built since is empty.
func TestStableFunctionDoesNotTakeANewIndexForEmpty(t *testing.T) {
	const ways = `CREATE FUNCTION found(k int) RETURNS bigint STABLE LANGUAGE plpgsql AS $$DECLARE c bigint;
			BEGIN EXECUTE 'SELECT count(*) FROM u WHERE v = 0 AND n = $1' INTO c USING k; RETURN c; END$$;
		CREATE FUNCTION run(command text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE command; RETURN 0; END'; CREATE TABLE u AS TABLE t`
	for change, want := range map[string]string{
		"CREATE INDEX ON u (v)": "55006", "CREATE UNIQUE INDEX ON u (n)": "55006", "ALTER TABLE u ADD PRIMARY KEY (n)": "55006",
		"CREATE INDEX ON t (v)": "", "ALTER TABLE u ADD w int": "",
	} {
		for _, query := range []string{
			"SELECT run('%s'), 1 / found(1)",
			"DO $$DECLARE c CURSOR FOR SELECT 1 / found(1) FROM generate_series(1, 2) WHERE run('SELECT') = 0; k int; BEGIN OPEN c; %s; FETCH c INTO k; END$$",
		} {
			c := withTwoRows(t)
			c.must(ways)
			query = fmt.Sprintf(query, change)
			if got := sqlstate(c.run(query)); got != want {
				t.Errorf("%s gave %q, want %q: %s", query, got, want, c.message)
			}
		}
	}
}

func TestLoopTakesTurnsWithAFunctionThatOnlyDraws(t *testing.T) {
	for _, query := range []string{"SELECT draw() FROM generate_series(1, 100)", "EXECUTE 'SELECT indirectly() FROM generate_series(1, 100)'"} {
		c := tidewater(t)
		c.must(`CREATE SEQUENCE ids; CREATE FUNCTION draw() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RETURN nextval('ids'); END$$;
			CREATE FUNCTION indirectly() RETURNS bigint LANGUAGE sql AS 'SELECT draw()'`)
		c.must("DO $$DECLARE k int; BEGIN FOR k IN " + query + " LOOP EXIT; END LOOP; END$$")
		c.gives("SELECT currval('ids')", "| 1 |")
	}
}

func TestLockingViewInSetSkipsTheRowsUpdatedSoFar(t *testing.T) {
	for _, from := range []string{"locking", "(SELECT * FROM t FOR UPDATE)"} {
		c := withTwoRows(t)
		c.must("CREATE VIEW locking AS SELECT * FROM t FOR UPDATE")
		c.gives("UPDATE t SET v = (SELECT l.n FROM "+from+" l WHERE l.n = t.n - 1) RETURNING *", "| 2 | ∅ |")
	}
}
