package engine

import (
	"fmt"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

// meter counts what a statement would cost in a cluster.
type meter struct {
	txn.Tx
	fetched map[string]bool
	// trips are requests to stores, wide those of them that go to every bucket, and rows are what is read.
	trips, wide, rows int
}

func (m *meter) Get(key keys.Key, mode txn.ReadMode) ([]byte, error) {
	return m.GetColumns(key, mode, nil, txn.Present)
}

func (m *meter) GetColumns(key keys.Key, mode txn.ReadMode, use *txn.Use, asOf txn.Command) ([]byte, error) {
	if key.Table() >= keys.FirstUserTable {
		if m.rows++; !m.fetched[string(key)] {
			m.fetched[string(key)] = true
			m.trips++
		}
	}
	return m.Tx.GetColumns(key, mode, use, asOf)
}

func (m *meter) Prefetch(list []keys.Key) error {
	known := len(m.fetched)
	for _, key := range list {
		m.fetched[string(key)] = true
	}
	if len(m.fetched) > known {
		m.trips++
	}
	return nil
}

func (m *meter) Scan(span keys.Span, opts txn.ScanOptions, visit func(keys.Key, []byte) (bool, error)) error {
	if m.trips++; !span.Narrow {
		m.wide++
	}
	return m.Tx.Scan(span, opts, func(key keys.Key, value []byte) (bool, error) {
		m.rows++
		return visit(key, value)
	})
}

const shop = `
	CREATE TABLE people (id int PRIMARY KEY, email text UNIQUE, age int, town int);
	CREATE INDEX ON people (age DESC);
	CREATE INDEX ON people (lower(email)) WHERE age > 90;
	CREATE TABLE orders (person int, n int, total int, PRIMARY KEY (person, n));
	CREATE TABLE towns (town int, name text);
	CREATE TABLE days (open boolean, day date, PRIMARY KEY (open, day));
	INSERT INTO days SELECT i % 2 = 0, date '2000-01-01' + i FROM generate_series(0, 999) i;
	INSERT INTO people SELECT i, 'p' || i, i % 100, i % 10 FROM generate_series(1, 1000) i;
	INSERT INTO orders SELECT p, n, p FROM generate_series(1, 1000) p, generate_series(1, 3) n;
	INSERT INTO towns SELECT i, 't' || i FROM generate_series(0, 9) i`

func TestStatementsReadLittle(t *testing.T) {
	db := newDatabase(t, shop+`;
		CREATE FUNCTION twice(n int) RETURNS int LANGUAGE sql AS 'SELECT 2 * n';
		-- Its reads are two steps deep. If b is 0, one key cannot be computed, and is not needed.
		CREATE FUNCTION visit(a int, b int) RETURNS void LANGUAGE plpgsql AS $$
		DECLARE friend int;
		BEGIN
			SELECT id + 200 INTO friend FROM people WHERE id = a;
			PERFORM FROM people WHERE id = greatest(a, b) + 1;
			IF b = 0 THEN RETURN; END IF;
			PERFORM FROM people WHERE id = 600 / b;
			UPDATE people SET town = 0 WHERE id = friend;
			INSERT INTO orders VALUES (friend, 9);
			INSERT INTO people VALUES (a + 2000, 'new' || a::text);
			UPDATE people SET town = 0 WHERE id = a;
		END $$;
		CREATE FUNCTION order_all(ids int[], last int) RETURNS void LANGUAGE plpgsql AS $$
		DECLARE who int;
		BEGIN
			FOR i IN 1 .. cardinality(ids) LOOP
				UPDATE people SET town = 0 WHERE id = ids[i];
				INSERT INTO orders VALUES (1, 10 + i);
			END LOOP;
			FOREACH who IN ARRAY ids LOOP
				PERFORM FROM orders WHERE person = who AND n = 1;
			END LOOP;
			FOR i IN REVERSE 2000000000 .. 1 BY 2 LOOP
				PERFORM FROM people WHERE id = i;
				EXIT WHEN i <= 2000000000 - last;
			END LOOP;
		END $$`)
	for _, c := range []struct{ sql, want string }{
		{"SELECT * FROM people WHERE id = 5", "1 trips, 0 wide, 1 rows"},
		{"SELECT * FROM people WHERE email = 'p5'", "2 trips, 0 wide, 2 rows"},
		{"SELECT * FROM people WHERE id IN (5, 9, 7, 5)", "1 trips, 0 wide, 3 rows"},
		{"SELECT * FROM people WHERE id = 5 OR id = 6 AND age > 0", "1 trips, 0 wide, 2 rows"},
		{"SELECT * FROM people WHERE id IN (SELECT n FROM orders WHERE person = 1)", "2 trips, 0 wide, 6 rows"},
		{"SELECT * FROM people WHERE age = 5", "2 trips, 0 wide, 20 rows"},
		{"SELECT * FROM people WHERE age IS NULL", "1 trips, 0 wide, 0 rows"},
		{"SELECT * FROM people WHERE email IS NULL AND age = 5", "2 trips, 0 wide, 20 rows"},
		{"SELECT * FROM people WHERE lower(email) = 'p95' AND age > 90", "2 trips, 0 wide, 2 rows"},
		{"SELECT * FROM people WHERE id > 10 AND id <= 20", "1 trips, 1 wide, 10 rows"},
		{"SELECT * FROM people ORDER BY age DESC LIMIT 4", "2 trips, 1 wide, 8 rows"},
		{"SELECT * FROM people WHERE email LIKE 'p12_'", "2 trips, 1 wide, 20 rows"},
		{"SELECT * FROM days WHERE NOT open AND day < timestamptz '2000-01-10 12:00'", "1 trips, 0 wide, 5 rows"},
		{"SELECT * FROM people WHERE 1 = 0", "0 trips, 0 wide, 0 rows"},
		{"SELECT max(id) FROM people", "1 trips, 1 wide, 1 rows"},
		{"SELECT * FROM orders WHERE person = 7 ORDER BY n DESC LIMIT 1", "1 trips, 0 wide, 1 rows"},
		{"SELECT * FROM orders WHERE (person, n) > (7, 2) ORDER BY person, n LIMIT 5", "1 trips, 1 wide, 5 rows"},
		{"SELECT person, sum(total) FROM orders GROUP BY person ORDER BY person LIMIT 2", "1 trips, 1 wide, 7 rows"},
		{"SELECT * FROM orders o JOIN people p ON p.id = o.person WHERE p.email = 'p5'", "3 trips, 0 wide, 5 rows"},
		{"SELECT * FROM orders o LEFT JOIN people p ON p.id = o.total", "6 trips, 1 wide, 6000 rows"},
		{"SELECT * FROM generate_series(1, 300) i JOIN people ON email = 'p' || i", "6 trips, 0 wide, 900 rows"},
		{"SELECT * FROM people p JOIN towns t USING (town) WHERE p.id = 5", "2 trips, 1 wide, 11 rows"},
		{"SELECT * FROM people p WHERE EXISTS (SELECT FROM towns t WHERE t.town = p.town)", "3 trips, 3 wide, 1012 rows"},
		{"SELECT count(n) FROM people p LEFT JOIN orders o ON o.person = p.id", "66 trips, 3 wide, 4003 rows"},
		{"SELECT (SELECT max(n) FROM orders WHERE person = p.id) FROM people p", "66 trips, 3 wide, 3877 rows"},
		{"SELECT count(n) FROM people p LEFT JOIN orders o ON o.person = p.town", "1001 trips, 1 wide, 3700 rows"},
		{"UPDATE people SET age = age + 1 WHERE id = 5", "1 trips, 0 wide, 1 rows"},
		{"INSERT INTO people SELECT i, 'q' || i FROM generate_series(2001, 3000) i", "4 trips, 0 wide, 2000 rows"},
		{"INSERT INTO people SELECT twice(i) FROM generate_series(2001, 3000) i", "4 trips, 0 wide, 1000 rows"},
		{"UPDATE people SET town = twice(town)", "1 trips, 1 wide, 1000 rows"},
		{"INSERT INTO people VALUES (2001, 'new')", "1 trips, 0 wide, 2 rows"},
		{"SELECT visit(5, 6)", "2 trips, 0 wide, 8 rows"},
		{"SELECT order_all(ARRAY[5, 9, 7, 3], 60)", "4 trips, 0 wide, 43 rows"},
		{"SELECT visit(5, 0)", "2 trips, 0 wide, 2 rows"},
		{"INSERT INTO towns SELECT generate_series(1, 100)", "0 trips, 0 wide, 0 rows"},
	} {
		tx := db.begin(txn.Serializable)
		m := &meter{Tx: tx, fetched: map[string]bool{}}
		_, err := db.runIn(m, c.sql)
		tx.Rollback()
		if got := fmt.Sprintf("%d trips, %d wide, %d rows", m.trips, m.wide, m.rows); err != nil || got != c.want {
			t.Errorf("%s: got %s and error %v, want %s\n%s", c.sql, got, err, c.want, db.must("EXPLAIN "+c.sql))
		}
	}
}

// Adding 0 hides the key from the planner, which then hashes the table.
func TestReadingAheadChangesNoResult(t *testing.T) {
	db := newDatabase(t, shop+"; DELETE FROM orders WHERE person % 7 = 0 OR (person + n) % 5 = 0")
	for _, sql := range []string{
		"SELECT p.id, n, total FROM people p LEFT JOIN orders o ON o.person%s = p.id AND n > p.id %% 3 ORDER BY 1, 2",
		"SELECT (SELECT n FROM orders WHERE person%s = i / 2 ORDER BY n DESC LIMIT 1) FROM generate_series(-5, 2100) i",
		"SELECT (SELECT total FROM orders WHERE person%s = i %% 900 AND n = 2) FROM generate_series(1, 2500) i",
	} {
		if db.must(fmt.Sprintf(sql, "")) != db.must(fmt.Sprintf(sql, " + 0")) {
			t.Errorf("%s: the results differ", sql)
		}
	}
}

func TestExplain(t *testing.T) {
	newDatabase(t, shop).expect("EXPLAIN SELECT name, count(*) FROM people p JOIN towns USING (town) LEFT JOIN orders o ON o.person = p.id "+
		"WHERE age = 5 AND email <> '' GROUP BY name ORDER BY 2", `Sort
  ->  HashAggregate
        ->  Hash Join
              ->  Nested Loop Left Join
                    ->  Index Scan using people_age_idx on people p
                          Index Cond: (age = 5)
                          Filter: (email <> '')
                    ->  Index Scan using orders_pkey on orders o
                          Index Cond: (o.person = p.id)
              ->  Hash
                    ->  Seq Scan on towns`)
}

// Under REPEATABLE READ, what aborts a transaction shows which of its reads were not Plain.
func TestWhichReadsAreChecked(t *testing.T) {
	const touchFive = "UPDATE people SET town = 0 WHERE id = 5"
	for _, c := range []struct {
		mine, theirs string
		want         pgerr.Code
	}{
		{"SELECT FROM people WHERE id = 5; DELETE FROM towns", touchFive, ""},
		{"SELECT FROM people WHERE id = 5 FOR UPDATE", touchFive, "40001"},
		{"SELECT FROM people WHERE email = 'p5' FOR UPDATE", touchFive, "40001"},
		{"SELECT FROM people WHERE id < 9 FOR UPDATE", touchFive, "40001"},
		{"SELECT FROM people WHERE town = 5 FOR UPDATE", touchFive, "40001"},
		{"SELECT FROM people WHERE town = 6 FOR UPDATE", touchFive, ""},
		{"SELECT FROM people ORDER BY town, id LIMIT 3 FOR UPDATE", touchFive, ""},
		{"SELECT FROM people ORDER BY id LIMIT 4 FOR UPDATE", touchFive, ""},
		{"SELECT FROM orders JOIN people p ON id = person WHERE id = 5 FOR UPDATE OF p", touchFive, "40001"},
		{"SELECT FROM orders o JOIN people ON id = person WHERE id = 5 FOR UPDATE OF o", touchFive, ""},
		{"INSERT INTO people VALUES (2001, 'new')", "INSERT INTO people VALUES (2002, 'new')", "40001"},
		{"INSERT INTO people VALUES (2001, NULL)", "INSERT INTO people VALUES (2002, NULL)", ""},
		{"INSERT INTO people VALUES (5) ON CONFLICT DO NOTHING; DELETE FROM towns", "DELETE FROM people WHERE id = 5", ""},
		{"INSERT INTO people VALUES (5) ON CONFLICT (id) DO UPDATE SET town = 1", "DELETE FROM people WHERE id = 5", "40001"},
		{"INSERT INTO people VALUES (2001) ON CONFLICT DO NOTHING", "INSERT INTO people VALUES (2001)", "40001"},
		{"ALTER TABLE towns ADD CHECK (town >= 0)", "INSERT INTO towns VALUES (-1)", "40001"},
		{"ALTER TABLE people ADD a int NOT NULL DEFAULT 1 CHECK (a > 0), ADD b text UNIQUE", touchFive, ""},
		{"ALTER TABLE people ADD a int DEFAULT 99 CHECK (a > town)", touchFive, "40001"},
		{"CREATE INDEX ON towns (name)", "INSERT INTO towns VALUES (11)", "40001"},
	} {
		db := newDatabase(t, shop)
		tx := db.begin(txn.RepeatableRead)
		if _, err := db.runIn(tx, c.mine); err != nil {
			t.Fatalf("%s: %v", c.mine, err)
		}
		db.must(c.theirs)
		if err := tx.Commit(); codeOf(err) != c.want {
			t.Errorf("%s, beside %s: got %v, want %q", c.mine, c.theirs, err, c.want)
		}
	}
}

func TestReadOnlyFollowsCalls(t *testing.T) {
	db := newDatabase(t, `CREATE TABLE t (id int PRIMARY KEY);
		CREATE FUNCTION reads(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN CASE WHEN n > 0 THEN reads(n - 1) END; END';
		CREATE FUNCTION ping(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN pong(n); END';
		CREATE FUNCTION pong(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM ping(n) FROM t FOR UPDATE; RETURN 1; END'`)
	for sql, want := range map[string]bool{
		"SELECT reads(id) FROM t": true, "SELECT (SELECT ping(1))": false, "EXPLAIN DELETE FROM t": true, "EXPLAIN ANALYZE DELETE FROM t": false,
		"WITH gone AS (DELETE FROM t) SELECT 1": false, "COPY t TO STDOUT": true, "DO 'BEGIN PERFORM ping(1); END'": false, "DROP TABLE t": false,
	} {
		db.must("SELECT")
		if p, err := db.engine.Latest().Plan(db.query(sql)); err != nil || p.ReadOnly != want {
			t.Errorf("%s: ReadOnly is not %v, with error %v", sql, want, err)
		}
	}
}
