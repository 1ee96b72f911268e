package sqltest

import (
	"strings"
	"testing"
)

func TestIndexOfAnEnumExpressionFollowsARenamedLabel(t *testing.T) {
	c := tidewater(t)
	c.must(`CREATE TYPE side AS ENUM ('plus', 'minus'); CREATE TABLE t (n int); CREATE TABLE u (n int);
		CREATE FUNCTION side_of(n int) RETURNS side IMMUTABLE LANGUAGE sql RETURN CASE WHEN n > 0 THEN 'plus'::side ELSE 'minus' END;
		CREATE UNIQUE INDEX ON t (side_of(n)); CREATE UNIQUE INDEX ON u ((ARRAY[side_of(n)])); INSERT INTO t VALUES (1); INSERT INTO u VALUES (1);
		CREATE TABLE v (n int); CREATE UNIQUE INDEX ON v ((side_of(n)::text)); INSERT INTO v VALUES (1)`)
	c.must("ALTER TYPE side RENAME VALUE 'plus' TO 'credit'")
	c.gives("SELECT n FROM t WHERE side_of(n) = 'credit'", "| 1 |")
	c.gives("INSERT INTO t VALUES (2)", "ERROR 23505")
	c.gives("INSERT INTO u VALUES (2)", "ERROR 23505")
	c.gives("INSERT INTO v VALUES (2)", "ERROR 23505")
}

func TestBeforeTriggerOfAGeneratedColumnFiresWhenItsSourceIsSet(t *testing.T) {
	c := tidewater(t)
	c.must(`CREATE TABLE t (n int, other int, twice int GENERATED ALWAYS AS (2 * n) STORED); INSERT INTO t VALUES (1, 1);
		CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'no'; END$$;
		CREATE TRIGGER whole BEFORE UPDATE OF twice ON t EXECUTE FUNCTION refuse()`)
	c.must("UPDATE t SET other = 2")
	c.gives("UPDATE t SET n = 2", "ERROR P0001")
	c.must("DROP TRIGGER whole ON t; CREATE TRIGGER each BEFORE UPDATE OF twice ON t FOR EACH ROW EXECUTE FUNCTION refuse()")
	c.gives("UPDATE t SET n = 2", "ERROR P0001")
	c.gives("UPDATE t SET other = 3", "ERROR P0001")
}

func TestKeyCannotTakeTheNameOfAnotherConstraint(t *testing.T) {
	c := tidewater(t)
	c.must(`CREATE TABLE t (n int CONSTRAINT k CHECK (n > 0), m int CONSTRAINT u UNIQUE); CREATE UNIQUE INDEX i ON t (n)`)
	for _, sql := range []string{
		"ALTER TABLE t ADD CONSTRAINT k UNIQUE (n)", "ALTER TABLE t ADD CONSTRAINT k PRIMARY KEY (n)",
		"ALTER TABLE t ADD CONSTRAINT k UNIQUE USING INDEX i", "ALTER INDEX u RENAME TO k",
	} {
		c.gives(sql, "ERROR 42710")
	}
	c.must("ALTER TABLE t ADD CONSTRAINT t_n_key CHECK (n < 9), ADD CONSTRAINT t_pkey CHECK (n < 9)", "ALTER TABLE t ADD UNIQUE (n), ADD PRIMARY KEY (n)")
	c.must("ALTER TABLE t DROP CONSTRAINT t_n_key1, DROP CONSTRAINT t_pkey1", "ALTER INDEX i RENAME TO k")
	c.gives("ALTER TABLE t ADD UNIQUE USING INDEX k", "ERROR 42710")
}

func TestDropConstraintLeavesAnIndexOfTheSameName(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE TABLE t (n int CONSTRAINT k CHECK (n > 0)); CREATE UNIQUE INDEX k ON t (n)", "ALTER TABLE t DROP CONSTRAINT k")
	c.must("INSERT INTO t VALUES (0)")
	c.gives("INSERT INTO t VALUES (0)", "ERROR 23505")
}

func TestIndexCannotDependOnTheZoneOrOnAnEnumsBounds(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE TYPE stage AS ENUM ('new', 'done'); CREATE TABLE t (day date, at timestamptz, s stage)")
	for _, condition := range []string{
		"day IS DISTINCT FROM at", "CASE day WHEN at THEN true END", "s = enum_first(s)", "s <> enum_last(s)", "s = ANY (enum_range(s))",
		"cardinality(enum_range(s, NULL)) = 1",
	} {
		c.gives("CREATE INDEX ON t (day) WHERE "+condition, "ERROR 42P17")
	}
}

func TestNewForeignKeyHoldsThoughOlderOnesAreDisabled(t *testing.T) {
	c := tidewater(t)
	c.must(`CREATE TABLE parent (n int PRIMARY KEY); CREATE TABLE child (old int REFERENCES parent, new int); INSERT INTO parent VALUES (1);
		ALTER TABLE parent DISABLE TRIGGER ALL; ALTER TABLE child DISABLE TRIGGER ALL; ALTER TABLE child ADD FOREIGN KEY (new) REFERENCES parent`)
	c.must("INSERT INTO child VALUES (2, 1)")
	c.gives("INSERT INTO child VALUES (1, 2)", "ERROR 23503")
	c.gives("DELETE FROM parent", "ERROR 23503")
	c.must("ALTER TABLE child DISABLE TRIGGER ALL", "INSERT INTO child VALUES (1, 2)")
	c.gives("DELETE FROM parent", "ERROR 23503")
	c.must("ALTER TABLE parent DISABLE TRIGGER ALL", "DELETE FROM parent")
}

func TestBinaryArrayOfAnEnumMayHaveAnotherServersOID(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE TYPE side AS ENUM ('a')")
	array := []byte{0, 0, 0, 1, 0, 0, 0, 0, 0, 9, 9, 9, 0, 0, 0, 1, 0, 0, 0, 1, 0, 0, 0, 1, 'a'}
	if result := c.conn.ExecParams(t.Context(), "SELECT $1::side[]", [][]byte{array}, nil, []int16{1}, nil).Read(); result.Err != nil {
		t.Fatal(result.Err)
	} else if got := string(result.Rows[0][0]); got != "{a}" {
		t.Errorf("got %s, want {a}", got)
	}
}

func TestCurrvalForgetsASequenceThatWasRolledBack(t *testing.T) {
	c := tidewater(t)
	c.must("BEGIN; CREATE SEQUENCE undone START 100; SELECT nextval('undone'); ROLLBACK", "CREATE SEQUENCE kept")
	c.gives("SELECT currval('kept')", "ERROR 55000")
}

func TestCopyLoadsATableWhoseColumnsAreAllGenerated(t *testing.T) {
	c := tidewater(t)
	c.must("CREATE TABLE t (one int GENERATED ALWAYS AS (1) STORED)")
	if _, err := c.conn.CopyFrom(t.Context(), strings.NewReader("\n\n"), "COPY t FROM STDIN"); err != nil {
		t.Fatal(err)
	}
	c.gives("SELECT sum(one) FROM t", "| 2 |")
}
