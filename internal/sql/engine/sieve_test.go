package engine

import (
	"testing"

	"tidewater/internal/keys"
	"tidewater/internal/txn"
)

// siftedTx records the filters of its scans, and counts what they cost.
type siftedTx struct {
	txn.Tx
	filters        []string
	visited, steps int
}

func (s *siftedTx) Step() error { s.steps++; return nil }

func (s *siftedTx) Scan(span keys.Span, opts txn.ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	s.filters = append(s.filters, string(opts.Filter))
	return s.Tx.Scan(span, opts, func(key keys.Key, value []byte) (bool, error) {
		s.visited++
		return visit(key, value)
	})
}

const siftedSchema = `CREATE TABLE t (id int PRIMARY KEY, a int, b int, note text, at timestamptz);
	INSERT INTO t SELECT i, i % 100, i % 100, repeat('x', 2000), '2001-01-01' FROM generate_series(1, 300) i;
	CREATE FUNCTION same(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'`

func (db *database) sift(sql string) *siftedTx {
	db.t.Helper()
	tx := &siftedTx{Tx: db.begin(txn.Serializable)}
	if _, err := db.runIn(tx, sql); err != nil {
		db.t.Fatalf("%s: %v", sql, err)
	}
	return tx
}

func TestScansRejectRowsUnvisited(t *testing.T) {
	db := newDatabase(t, siftedSchema)
	for sql, want := range map[string]int{
		"SELECT note FROM t WHERE a = 7":                                  3,
		"UPDATE t SET b = 0 WHERE id > 100 AND a IN (7, 8) AND at < now()": 4,
		"DELETE FROM t WHERE same(b) = 7 AND a = 7":                       3,
		"SELECT FROM t WHERE a = 7 FOR UPDATE":                            3,
		"SELECT FROM t WHERE same(a) = 7":                                 300,
		"SELECT FROM t WHERE a = (SELECT 7)":                              300,
		"SELECT FROM t WHERE a + random() < 7":                            300,
	} {
		if tx := db.sift(sql); tx.visited != want || want < 300 && tx.steps >= 300 {
			t.Errorf("%s visited %d rows in %d steps, and should visit %d", sql, tx.visited, tx.steps, want)
		}
	}
	if _, err := db.run("SELECT FROM t WHERE 1 / (a - 50) > 0"); codeOf(err) != "22012" {
		t.Errorf("a condition that divides by zero gave %v", err)
	}
	// The statement sees the rows as they were, though its function has changed which of them match.
	db.must("CREATE FUNCTION shift() RETURNS int LANGUAGE sql AS 'UPDATE t SET a = a + 1; SELECT 7'")
	db.expect("SELECT t.id FROM shift() s, LATERAL (SELECT id FROM t WHERE a = s LIMIT 9) t", "7\n107\n207")
}

func TestFiltersAreEqualOnlyForEqualConditions(t *testing.T) {
	db, seen := newDatabase(t, siftedSchema), map[string]string{}
	for _, sql := range []string{
		"SELECT FROM t WHERE a = 1", "SELECT FROM t WHERE a = 2", "SELECT FROM t WHERE b = 1", "SELECT FROM t WHERE a > 1",
		"SELECT FROM t WHERE a = 1 AND b = 1", "SELECT FROM t WHERE a = 1 OR b = 1", "SELECT FROM t WHERE a IN (1, 2)",
		"SELECT FROM t WHERE note::varchar(1) = 'x'", "SELECT FROM t WHERE note::varchar(2) = 'x'",
		"SELECT (SELECT count(*) FROM t WHERE a > i) FROM generate_series(1, 1) i",
		"SELECT (SELECT count(*) FROM t WHERE a > i) FROM generate_series(2, 2) i",
		"DO 'DECLARE x int := 1; y int := 2; BEGIN PERFORM FROM t WHERE a BETWEEN x AND y; END'",
		"DO 'DECLARE x int := 1; y int := 2; BEGIN PERFORM FROM t WHERE a BETWEEN y AND x; END'",
		"DO 'DECLARE x int := 1; y int := 3; BEGIN PERFORM FROM t WHERE a BETWEEN x AND y; END'",
	} {
		filter := db.sift(sql).filters[0]
		if other, ok := seen[filter]; ok || filter == "" {
			t.Errorf("%s has the filter %q, and so has %q", sql, filter, other)
		}
		seen[filter], db.engine = sql, New()
		if db.sift(sql).filters[0] != filter {
			t.Errorf("%s has another filter on another node", sql)
		}
	}
}
