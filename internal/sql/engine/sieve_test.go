package engine

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/filter"
	"tidewater/internal/txn"
)

// siftedTx counts the rows that its scans visit. It tests them as another node would, by the filter alone.
type siftedTx struct {
	txn.Tx
	visited int
	filters [][]byte
}

func (s *siftedTx) Scan(span keys.Span, opts txn.ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	opts.Match, s.filters = filter.Compile(opts.Filter), append(s.filters, opts.Filter)
	return s.Tx.Scan(span, opts, func(key keys.Key, value []byte) (bool, error) {
		s.visited++
		return visit(key, value)
	})
}

const siftedSchema = `
	CREATE TABLE t (code text, id numeric, a int, note varchar(9), flag boolean, day date, pad char(3), PRIMARY KEY (code, id));
	INSERT INTO t SELECT 'k' || i % 3, i / 2.0, nullif(i % 10, 9), nullif('n' || i % 20, 'n0'), nullif(i % 3, 0) = 1, date '2001-01-01' + i, i % 4
		FROM generate_series(1, 100) i;
	ALTER TABLE t ADD later int DEFAULT 4; UPDATE t SET later = nullif(a, 1) WHERE id < 10;
	CREATE TABLE x AS SELECT * FROM t; ALTER TABLE x ADD PRIMARY KEY (code, id); CREATE INDEX ON x (day, note DESC, (a + 1), flag);
	CREATE FUNCTION same(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'`

func (db *database) sift(sql string) (string, *siftedTx) {
	db.t.Helper()
	tx := &siftedTx{Tx: db.begin(txn.Serializable)}
	rows, err := db.runIn(tx, sql)
	if err != nil {
		db.t.Fatalf("%s: %v", sql, err)
	}
	return rows, tx
}

// Each condition, and its negation, must find what it finds when IS TRUE hides it from the filter.
func TestFiltersPassOverOnlyUnwantedRows(t *testing.T) {
	db := newDatabase(t, siftedSchema)
	const table, index = "t WHERE", "x WHERE day > '2000-01-01' AND"
	for _, c := range []struct {
		from string
		// exact says that no other rows may be visited, for the condition as it is written.
		exact      bool
		conditions string
	}{
		{table, true, "a = 7|a <> 7|3 < a|a <= 3::bigint|a = NULL|a IS NULL|a IS NOT NULL|a BETWEEN 2 AND 4|a IN (1, 2, NULL)|a = ANY ('{}')"},
		{table, true, "flag|NOT flag|note = 'n1'|note LIKE 'n1_'|note NOT LIKE '%2'|pad = '1 '|id > 20.50|later = 4|later IS NULL"},
		{table, true, "day < now()::date - 9000|a = 1 OR flag AND note > 'n3'|(a, id) > (5, 20)|code <> 'k1'"},
		{table, false, "a = 1 OR same(a) = 2|a < 5 AND same(a) = 2|a = later|a + 1 = 3|a = (SELECT 7)|a NOT IN (1, 2)|pad LIKE '1'"},
		{table, false, "a = CASE WHEN id > 0 THEN 1 ELSE 1 / 0 END|id > 0 OR a = 1 / (now() IS NULL)::int"},
		{index, true, "note = 'n1'|note IS NULL|note > 'n15'|a + 1 = 3|flag|id < 9|code LIKE '%1'"},
		{index, false, "a = 3|later = 4 AND flag"},
	} {
		for condition := range strings.SplitSeq(c.conditions, "|") {
			for _, not := range []string{"", "NOT"} {
				const query = "SELECT count(*), sum(id) FROM %s (%s (%s))"
				got, tx := db.sift(fmt.Sprintf(query, c.from, not, condition))
				want, all := db.sift(fmt.Sprintf(query+" IS TRUE", c.from, not, condition))
				if got != want || all.visited != 100 || c.exact && not == "" && !strings.HasPrefix(got, fmt.Sprint(tx.visited, "|")) {
					t.Errorf("%s %s (%s) visited %d rows and found %s; without a filter %d and %s", c.from, not, condition, tx.visited, got, all.visited, want)
				}
			}
		}
	}
}

func TestFiltersTakeVariablesAndOuterRows(t *testing.T) {
	db := newDatabase(t, siftedSchema)
	for sql, want := range map[string]int{
		"SELECT (SELECT count(*) FROM t WHERE a > i) FROM generate_series(7, 7) i":      10,
		"DO 'BEGIN FOR i IN 1..2 LOOP UPDATE t SET pad = i WHERE a = i; END LOOP; END'": 20,
	} {
		if _, tx := db.sift(sql); tx.visited != want {
			t.Errorf("%s visited %d rows, not %d", sql, tx.visited, want)
		}
	}
	// A statement sees the rows as they were, though its function has changed which of them match.
	db.must("CREATE FUNCTION shift() RETURNS int LANGUAGE sql AS 'UPDATE t SET a = a + 1; SELECT 7'")
	db.expect("SELECT (SELECT sum(id * 2)::int FROM t WHERE a = s) FROM shift() s", "520")
}

// An adjudicator compiles whatever it is sent, and tries it on rows of any table.
func FuzzFilterNeverPanics(f *testing.F) {
	db := newDatabase(f, siftedSchema)
	for _, sql := range []string{
		"SELECT FROM t WHERE a IN (1, 2) OR note LIKE 'n%' AND later IS NULL AND code > 'k'",
		"SELECT FROM x WHERE day > '2000-01-01' AND note <> 'n1' AND id < 9",
	} {
		_, tx := db.sift(sql)
		for i := range tx.filters[0] {
			for _, b := range []byte{0, 1, 7, 12, 13, 0x8c, 0xff} {
				mutant := append([]byte{}, tx.filters[0]...)
				mutant[i] = b
				f.Add(mutant, []byte("head.\x01k\x00\x11"), []byte("\x03\x00\x02\x01n\x02"))
			}
		}
	}
	f.Fuzz(func(_ *testing.T, encoded, key, value []byte) {
		if match := filter.Compile(encoded); match != nil {
			match(key, value)
		}
	})
}
