package engine

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

var errImpatient = pgerr.New(pgerr.QueryCanceled, "the attempt has run too long")

// impatient stops an attempt as an adjudicator does.
type impatient struct {
	txn.Tx
	steps int
}

func (tx *impatient) Step(n int) error {
	if tx.steps += n; tx.steps >= 10_000 {
		return errImpatient
	}
	return nil
}

func nested(before, middle, after string, levels int) string {
	return strings.Repeat(before, levels) + middle + strings.Repeat(after, levels)
}

func numbered(format string, n int) string {
	var all []byte
	for i := range n {
		all = fmt.Appendf(all, format, i)
	}
	return string(all)
}

func TestEndlessWorkIsStoppedAndCannotCatchIt(t *testing.T) {
	db := newDatabase(t, `CREATE FUNCTION fork(n int) RETURNS int LANGUAGE plpgsql AS
		'BEGIN IF n = 0 THEN RETURN 0; END IF; RETURN fork(n - 1) + fork(n - 1); END';
		CREATE TABLE wide (id int PRIMARY KEY, s text);
		INSERT INTO wide VALUES (1, repeat('x', 50000))`)
	for _, sql := range []string{
		"DO 'BEGIN LOOP END LOOP; END'",
		"DO 'BEGIN LOOP END LOOP; EXCEPTION WHEN OTHERS OR query_canceled THEN NULL; END'",
		"SELECT fork(60)",
		"SELECT repeat('x', 1 << 25)",
		"SELECT (SELECT s FROM wide WHERE id = i / i) IS NULL FROM generate_series(1, 100) i",
		"DO 'DECLARE v text := (SELECT s FROM wide); BEGIN FOR i IN 1..100 LOOP PERFORM v < v; END LOOP; END'",
		"DO 'DECLARE v text := (SELECT s FROM wide); BEGIN PERFORM FROM generate_series(1, 100) i ORDER BY v, -i; END'",
		"DO 'DECLARE v text := (SELECT s FROM wide); BEGIN PERFORM DISTINCT v FROM generate_series(1, 100) i; END'",
		"SELECT 3.14 ^ 5000",
		"SELECT repeat('a', 100000) LIKE '%' || repeat('a', 50000) || 'b'",
		"SELECT repeat('a', 4000) LIKE '%' || repeat('a', 2000) || 'b'",
		"SELECT repeat('a', 4000) ILIKE '%' || repeat('_A', 1000) || 'b'",
		"SELECT repeat('a', 3000) ~ '(a|aa){1,200}b'",
		"SELECT repeat('a', 300000) ~ '(a|aa){1,200}b'",
		"SELECT regexp_replace(repeat('a', 3000), 'a*b|a', 'x', 'g')",
		"SELECT regexp_replace('c' || repeat('a', 3000), '^c|^a*|a*b|a', 'x', 'g')",
		"SELECT count(*) FROM regexp_matches(repeat('a', 3000), 'a*b|a', 'g')",
		"SELECT regexp_split_to_array(repeat('a', 3000), 'a*b|a')",
		"SELECT '' ~ repeat('x{1000}', 100)",
		"SELECT btrim(repeat('é', 3000), repeat('ü', 1000) || 'é')",
		"SELECT count(*) FROM generate_series(1, 1e18::bigint)",
		// The rest have too few rows to be stopped for those.
		"SELECT count(*) FROM generate_series(1, 3000) g WHERE " + nested("(", "g > 0", ") BETWEEN true AND true", 17),
		"SELECT count(*) FROM generate_series(1, 1000) g WHERE " + nested("", "g", "+g", 1000) + " > 0",
		"SELECT count(*) FROM generate_series(1, 1000) g WHERE " + nested("", "g > 0", " AND g > 0", 1000),
		"SELECT count(*) FROM generate_series(1, 1000) g WHERE " + nested("(SELECT ", "g > 0", ")", 100),
		"SELECT CASE g " + strings.Repeat("WHEN 0 THEN 1 ", 1000) + "END FROM generate_series(1, 1000) g",
		"SELECT " + nested("", "g", ", g", 1000) + " FROM generate_series(1, 1000) g",
		"SELECT " + nested("", "sum(g", "+g", 1000) + ") FROM generate_series(1, 1000) g",
		"SELECT g < ANY ('{0" + strings.Repeat(",0", 1000) + "}') FROM generate_series(1, 1000) g",
		"SELECT (" + nested("", "SELECT g WHERE g < 0", " UNION ALL SELECT g WHERE g < 0", 100) + ") FROM generate_series(1, 1000) g",
		"SELECT ('1e9999' || g)::numeric IS NULL FROM generate_series(1, 2) g",
		"SELECT to_char(now(), repeat('Month', 2000))",
		"SELECT (repeat('1', 9000) || g)::numeric IS NULL FROM generate_series(1, 10) g",
		"SELECT ('[' || repeat('0,', 2000) || g || ']')::jsonb IS NULL FROM generate_series(1, 20) g",
		"DO 'DECLARE v text := (SELECT s FROM wide); BEGIN PERFORM max(v) FROM generate_series(1, 100) i; END'",
		"DO 'DECLARE v int; BEGIN FOR i IN 1..1000 LOOP " + strings.Repeat("v := i;", 1000) + " END LOOP; END'",
		"DO 'BEGIN FOR i IN 1..2000 LOOP BEGIN PERFORM 1 / (i - i); EXCEPTION WHEN OTHERS THEN END; END LOOP; END'",
		"WITH RECURSIVE r AS (SELECT 1 UNION ALL SELECT * FROM r) SELECT count(*) FROM r",
		"WITH v AS (VALUES (1), (2), (3), (4)) SELECT count(*) FROM v a, v b, v c, v d, v e, v f, v g, v h, v i, v j, v k, v l, v m, v n",
	} {
		if _, err := db.runIn(&impatient{Tx: db.begin(txn.Serializable)}, sql); !errors.Is(err, errImpatient) {
			t.Errorf("%.200s: got %v", sql, err)
		}
	}
}

func TestLimits(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	db := newDatabase(t, `
		CREATE FUNCTION down(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN CASE WHEN n = 0 THEN 0 ELSE 1 + down(n - 1) END; END';
		CREATE FUNCTION hoard(n int, s text) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN CASE WHEN n > 0 THEN hoard(n - 1, s || n) END; END';
		CREATE FUNCTION pass(n int, s text) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN CASE WHEN n > 0 AND s > '''' THEN pass(n - 1, s) END; END';
		CREATE FUNCTION many(n int) RETURNS SETOF text LANGUAGE sql AS 'SELECT s FROM repeat(''x'', 1 << 20) s, generate_series(1, n)';
		CREATE FUNCTION tall(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN tall(n)`+strings.Repeat("+n", 1400)+`; END'`)
	// Each row counts as a megabyte, though they all share one string.
	const heavy = "(SELECT i, repeat('x', 1 << 20) s FROM generate_series(1, 600) i) t"
	for _, c := range []struct {
		sql  string
		want pgerr.Code
	}{
		{"SELECT down(1000)", ""},
		{"SELECT down(-1)", "54001"},
		{"SELECT tall(1)", "54001"},
		{"CREATE FUNCTION own(x int DEFAULT 1) RETURNS int LANGUAGE sql AS 'SELECT x'", ""},
		{"CREATE OR REPLACE FUNCTION own(x int DEFAULT own()) RETURNS int LANGUAGE sql AS 'SELECT x'", ""},
		{"SELECT own()", "54001"},
		{"SELECT FROM " + numbered("(SELECT 1 WHERE false) t%d, ", 63) + "(SELECT 1 n) t WHERE " + nested("", "n > 0", " AND n > 0", 9000), "54001"},
		{"SELECT " + strings.Repeat("(", 60) + "(random() > 0)" + strings.Repeat(" BETWEEN false AND true)", 60), ""},
		{"SELECT " + nested("(", "random() > 0", ", 1) < (true, 2)", 60), ""},
		{"SELECT " + nested("(", "random() > 0", ", 1) IN ((true, 1), (false, 2))", 60), ""},
		{"SELECT 1" + strings.Repeat(", 1", 2000), "54011"},
		{strings.Repeat("WITH RECURSIVE r AS (SELECT 1 UNION (", 40) + "SELECT 1" + strings.Repeat(")) SELECT * FROM r", 40), "54001"},
		{"DO '" + strings.Repeat("BEGIN ", 5000) + "'", "54000"},
		{"SELECT length(s) FROM " + heavy + " ORDER BY -i", "54000"},
		{"SELECT length(s) FROM " + heavy + " ORDER BY -i LIMIT 3", ""},
		{"SELECT length(s) FROM " + heavy, ""},
		// Large values in variables, in a row, in the state of groups, and in the results of functions.
		{"SELECT hoard(100, repeat('x', 1 << 20))", ""},
		{"SELECT hoard(1000, repeat('x', 1 << 20))", "54000"},
		{"SELECT pass(1000, repeat('x', 1 << 20))", ""},
		{"SELECT " + nested("", "s", ", s || 'y'", 600) + " FROM repeat('x', 1 << 20) s", "54000"},
		{"SELECT count(m) FROM (SELECT max(s) m FROM " + heavy + " GROUP BY i) g", "54000"},
		{"SELECT count(*) FROM many(300) a, LATERAL many(300 + 0 * length(a)) b", "54000"},
		// A few bytes of input that make a large part of a value.
		{"SELECT ('[' || repeat('0,', 20000000) || '0]')::jsonb", "54000"},
		{"SELECT ('{' || repeat('0,', 20000000) || '0}')::int[]", "54000"},
		{"SELECT ('{' || repeat('1e-16000,', 30000) || '0}')::numeric[]", "54000"},
		{"SELECT ('{' || repeat('a,', 1000) || 'a}')::char(1000000)[]", "54000"},
		{"SELECT 1" + strings.Repeat(", 'a'::char(10000000) IS NULL", 100), "54001"},
		{"SELECT to_jsonb(ARRAY[s, s])::text FROM repeat(chr(1), 60000000) s", "54000"},
		{"SELECT r::text FROM (SELECT to_jsonb(s) FROM repeat(chr(1), 60000000) s) r", "54000"},
		// A function that is bound late keeps, for each statement, the names that it can see.
		{"DO $$DECLARE " + numbered("v%d int; ", 5000) + "BEGIN EXECUTE ''; " + strings.Repeat("v1 := 1; ", 5000) + "END$$", "54001"},
		{"DO 'BEGIN " + strings.Repeat("NULL; ", 300_000) + "END'", "54001"},
		{"SELECT 'a' ~ repeat('(a?)', 10000)", "54000"},
		{"SELECT count(*) FROM regexp_matches(repeat('a', 200000), 'a|b' || repeat('()', 100), 'g')", "54000"},
		// A comparison of rows nests deeper than it is written.
		{"SELECT " + nested("("+strings.Repeat("1, ", 1000), "random() > 0", ") < ("+strings.Repeat("1, ", 1000)+"true)", 20), ""},
		{"SELECT btrim(repeat('é', 1 << 20), repeat('ü', 1 << 20))", "54000"},
		{"SELECT length(regexp_replace(repeat('some  words ', 20000), ' +', ' ', 'g'))", ""},
		{fmt.Sprintf("DO $$BEGIN FOR n IN 1..9 LOOP PERFORM length(s) FROM %s WHERE i < 100 ORDER BY -i; END LOOP; END$$", heavy), ""},
	} {
		if _, err := db.run(c.sql); codeOf(err) != c.want {
			t.Errorf("%.80s: got %v, want %q", c.sql, err, c.want)
		}
	}
	if held := db.engine.Used(); held != 0 {
		t.Errorf("%d bytes of the node's budget were not given back", held)
	}
}

// Each command once counted towards the size of the function that ran it, by the number of its arguments.
func TestExecuteDoesNotWearOutItsFunction(t *testing.T) {
	db := newDatabase(t, `CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
		EXECUTE repeat('SELECT $1;', 100) INTO n USING 7`+strings.Repeat(", 0", 4000)+`; RETURN n; END $$`)
	db.expect("SELECT sum(f()) FROM generate_series(1, 22)", "154")
}
