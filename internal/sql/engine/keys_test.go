package engine

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewater/internal/txn"
)

// warehouses has the keys of TPC-C, each of which begins with a column that very many rows share.
const warehouses = `
	CREATE TABLE district (w int, d int, next int, PRIMARY KEY (w, d));
	CREATE TABLE stock (w int, i int, quantity int, PRIMARY KEY (w, i));
	CREATE TABLE customer (w int, d int, c int, last text, first text, PRIMARY KEY (w, d, c));
	CREATE INDEX ON customer (w, d, last, first);
	CREATE TABLE orders (w int, d int, o int, c int, PRIMARY KEY (w, d, o));
	CREATE INDEX ON orders (w, d, c);
	CREATE TABLE line (w int, d int, o int, n int, i int, PRIMARY KEY (w, d, o, n));
	INSERT INTO district SELECT w, d, 101 FROM generate_series(1, 3) w, generate_series(1, 2) d;
	INSERT INTO stock SELECT w, i, i % 20 FROM generate_series(1, 3) w, generate_series(1, 500) i;
	INSERT INTO customer SELECT w, d, c, 'l' || c % 50, 'f' || c FROM district, generate_series(1, 100) c;
	INSERT INTO orders SELECT w, d, o, o % 25 FROM district, generate_series(1, 100) o;
	INSERT INTO line SELECT w, d, o, n, 2 * o + n FROM orders, generate_series(1, 2) n`

func TestCompositeKeysAreUsedWhole(t *testing.T) {
	db := newDatabase(t, warehouses)
	for _, c := range []struct {
		sql         string
		trips, rows int
	}{
		{"SELECT * FROM stock WHERE (w, i) IN ((3, 5), (1, 7), (3, 9), (1, 7))", 1, 3},
		{"SELECT * FROM stock WHERE (i, w) IN ((5, 3), (7, 1)) ORDER BY w, i FOR UPDATE", 1, 2},
		{"SELECT * FROM stock WHERE w = 1 AND i = 2 OR i = 3 AND w = 2 AND quantity > 0", 1, 2},
		{"SELECT * FROM stock WHERE w IN (1, 2) AND i IN (5, 6, 7)", 1, 6},
		{"SELECT * FROM stock WHERE w = ANY (ARRAY[1, 2]) AND (i = 5 OR i = 6)", 1, 4},
		{"SELECT * FROM stock WHERE (w, i) IN (VALUES (3, 5), (1, 7))", 1, 2},
		{"SELECT * FROM stock WHERE (w, i) IN (SELECT * FROM unnest(ARRAY[1, 2], ARRAY[5, 6]))", 1, 2},
		{"SELECT * FROM stock WHERE (w, i) IN (SELECT w, i FROM line WHERE (w, d, o) = (1, 1, 5))", 2, 4},
		{"DELETE FROM orders WHERE w = 1 AND (d, o) IN ((1, 5), (2, 6))", 1, 2},
		{"SELECT * FROM line WHERE w = 1 AND (d, o) IN ((1, 5), (2, 6))", 2, 4},
		{"UPDATE stock SET quantity = quantity - u.q FROM unnest(ARRAY[5, 6], ARRAY[1, 1]) u(i, q) WHERE w = 1 AND stock.i = u.i", 1, 2},
		{"UPDATE stock s SET quantity = 0 FROM unnest(ARRAY[1, 2], ARRAY[5, 6]) u(w, i) WHERE (s.w, s.i) = (u.w, u.i)", 1, 2},
		{"UPDATE stock s SET quantity = 0 FROM (VALUES (5), (6)) u(i) WHERE w = 1 AND s.i = u.i AND quantity < 99", 1, 2},
		{"UPDATE stock s SET quantity = 0 FROM (SELECT i, count(*) FROM unnest(ARRAY[5, 6]) i GROUP BY i) u WHERE w = 1 AND s.i = u.i", 1, 2},
		{"SELECT * FROM stock JOIN unnest(ARRAY[5, 6]) WITH ORDINALITY u(i, n) USING (i) WHERE w = 1 ORDER BY i", 1, 2},
		{"SELECT * FROM stock, generate_series(1, 2) n WHERE w = 1 AND i = (ARRAY[5, 6])[n]", 1, 2},
		{"WITH u AS (SELECT unnest(ARRAY[5, 6]) i) SELECT * FROM stock JOIN u USING (i) WHERE w = 1 AND quantity > 0", 1, 2},
		{"SELECT * FROM customer JOIN unnest(ARRAY[5, 6]) u(c) USING (c) WHERE w = 1 AND d = 1", 1, 2},
		{"SELECT * FROM customer WHERE w = 1 AND d = 1 AND last = 'l7' ORDER BY first", 2, 4},
		{"SELECT count(*) FROM customer WHERE w = 1 AND d = 1 AND last = 'l7' AND c > 0", 2, 4},
		{"SELECT * FROM customer WHERE w = 1 AND d = 1 AND last = 'l7' ORDER BY c", 2, 4},
		{"SELECT * FROM orders WHERE w = 1 AND d = 1 AND c = 3 ORDER BY o DESC LIMIT 1", 2, 2},
		{"SELECT max(o) FROM orders WHERE w = 1 AND d = 1 AND c = 3", 2, 2},
		{"SELECT min(o) FROM orders WHERE w = 1 AND d = 1", 1, 1},
		{"SELECT min(o), max(o) FROM orders WHERE w = 1 AND d = 1", 2, 2},
		{"SELECT * FROM orders WHERE w = 1 AND d = 1 ORDER BY o LIMIT 1 FOR UPDATE", 1, 1},
		{`SELECT count(DISTINCT s.i) FROM stock s, line l
			WHERE l.w = 1 AND d = 1 AND o >= 96 AND o < 101 AND s.w = 1 AND s.i = l.i AND quantity < 15`, 2, 20},
		{`SELECT count(DISTINCT s.i) FROM stock s JOIN line l USING (w, i) JOIN district t USING (w, d)
			WHERE w = 1 AND d = 1 AND o >= next - 5 AND o < next AND quantity < 15`, 3, 21},
		{"SELECT count(*) FROM stock WHERE w = 1 AND quantity < 15 AND i IN (SELECT i FROM line WHERE w = 1 AND d = 1 AND o > 95)", 2, 20},
	} {
		tx := db.begin(txn.Serializable)
		m := &meter{Tx: tx, fetched: map[string]bool{}}
		_, err := db.runIn(m, c.sql)
		tx.Rollback()
		if err != nil || m.trips != c.trips || m.rows != c.rows || m.wide > 0 {
			t.Errorf("%s: got %d trips, %d wide, %d rows and error %v, want %d trips and %d rows\n%s",
				c.sql, m.trips, m.wide, m.rows, err, c.trips, c.rows, db.must("EXPLAIN "+c.sql))
		}
	}
}

func TestExplainKeepsFiltersOutOfIndexConditions(t *testing.T) {
	db := newDatabase(t, warehouses)
	for condition, want := range map[string]string{
		"(w, i) IN ((3, 5), (1, 7))":        "Index Cond: ((w, i) IN ((3, 5), (1, 7)))",
		"(w, quantity) IN ((3, 5), (1, 7))": "Index Cond: (w = ANY (?))\n  Filter: ((w, quantity) IN ((3, 5), (1, 7)))",
		"(w, quantity) = (3, 5)":            "Index Cond: (w = 3)\n  Filter: ((w, quantity) = (3, 5))",
		"(w, i) > (2, 5)":                   "Index Cond: (w >= 2)\n  Filter: ((w, i) > (2, 5))",
	} {
		db.expect("EXPLAIN SELECT * FROM stock WHERE "+condition, "Index Scan using stock_pkey on stock\n  "+want)
	}
}

// The table without keys is read whole and sorted, and so says what is right.
func TestListsChangeNoResult(t *testing.T) {
	db := newDatabase(t, `CREATE TABLE plain AS SELECT a, b, c FROM generate_series(0, 3) a, generate_series(0, 3) b, generate_series(0, 3) c WHERE (a + 2 * b + c) % 5 > 0;
		CREATE TABLE keyed (a int, b int, c int, PRIMARY KEY (a, b, c));
		CREATE TABLE indexed (a int, b int, c int);
		CREATE UNIQUE INDEX ON indexed (c DESC, a, b DESC);
		CREATE INDEX ON indexed (b, b, a);
		INSERT INTO keyed SELECT * FROM plain;
		INSERT INTO indexed SELECT * FROM plain`)
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(options ...string) string { return options[random.IntN(len(options))] }
	list := func(width int) string {
		var rows []string
		for range 1 + random.IntN(6) {
			var row []string
			for range width {
				row = append(row, pick("0", "1", "2", "3", "0", "1", "2::bigint", "3", "NULL::int"))
			}
			rows = append(rows, "("+strings.Join(row, ", ")+")")
		}
		return strings.Join(rows, ", ")
	}
	term := func() string {
		columns := pick("a", "b", "c", "a, b", "b, a", "a, c", "b, c", "a, a", "a, b, c", "c, a, b", "a, 1")
		return fmt.Sprintf("(%s) IN (%s %s)", columns, pick("", "", "VALUES"), list(1+strings.Count(columns, ",")))
	}
	for range 400 {
		where := term() + pick("", " AND "+term(), " AND "+term()+" AND "+term(), " OR "+term(), " AND b > 1", " OR a = b AND b = 1", " OR a = 1")
		rest := where + " ORDER BY " + pick("a, b, c", "a DESC, b DESC, c DESC", "c DESC, a, b DESC", "c, a DESC, b") + pick("", " LIMIT 2")
		for _, query := range []string{"SELECT * FROM %s WHERE " + rest, "SELECT max(a), min(a) FROM %s WHERE " + where} {
			want := db.must(fmt.Sprintf(query, "plain"))
			db.expect(fmt.Sprintf(query, "keyed"), want)
			db.expect(fmt.Sprintf(query, "indexed"), want)
		}
	}
}
