package engine

import (
	"testing"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

func TestOnlyTheColumnsThatWereUsedConflict(t *testing.T) {
	const (
		setA = "UPDATE t SET a = a + 1 WHERE id = 1"
		setB = "UPDATE t SET b = b + 1 WHERE id = 1"
	)
	for _, c := range []struct {
		mine, theirs string
		want         pgerr.Code
	}{
		{"SELECT a FROM t WHERE id = 1", setB, ""},
		{"SELECT a FROM t WHERE id = 1", setA, "40001"},
		{"SELECT a FROM t WHERE id = 1", "UPDATE t SET b = 5", ""},
		{"SELECT a FROM t WHERE id = 1", "UPDATE t SET a = 1, b = 5, note = 'x', price = 1.0", ""},
		{"SELECT a FROM t WHERE id = 1", "UPDATE t SET a = NULL", "40001"},
		{"SELECT a FROM t WHERE id = 1", setA + "; " + setB, "40001"},
		{"SELECT a FROM t WHERE id = 1", "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET b = 9", ""},
		{"SELECT a FROM t WHERE id = 1", "UPDATE t SET id = 9 WHERE id = 1", "40001"},
		{"SELECT price FROM t WHERE id = 1", "UPDATE t SET price = 1.00", "40001"},
		{"SELECT note FROM t WHERE id = 1", "UPDATE t SET note = 'y'", "40001"},
		{"SELECT note FROM t WHERE id = 1", "UPDATE t SET note = 'X' || ''; UPDATE t SET b = 0", "40001"},
		{"SELECT note FROM t WHERE id = 1", "UPDATE t SET note = lower('X')", ""},
		{"SELECT * FROM t WHERE id = 1", setB, "40001"},
		{"SELECT t.id FROM t WHERE id = 1", setA + "; " + setB, ""},
		{"SELECT FROM t WHERE id = 1", "DELETE FROM t WHERE id = 1", "40001"},
		{"SELECT FROM t WHERE id = 3", "INSERT INTO t VALUES (3)", "40001"},
		{"SELECT a FROM t WHERE id = 1 AND b > 0", setB, "40001"},
		{"SELECT a FROM t WHERE id = 1; SELECT b FROM t WHERE id = 1", setA, "40001"},
		{"SELECT a FROM t WHERE code = 1", setB, ""},
		{"SELECT a FROM t WHERE code = 1", "UPDATE t SET code = 7 WHERE id = 1", "40001"},
		{"SELECT sum(a) FROM t", setB, ""},
		{"SELECT sum(a) FROM t", setA, "40001"},
		{"SELECT count(*) FROM t", setA, ""},
		{"SELECT count(*) FROM t", "INSERT INTO t VALUES (3)", "40001"},
		{"SELECT a FROM t ORDER BY b LIMIT 1", setB, "40001"},
		{"SELECT count(*) FROM t GROUP BY b", setB, "40001"},
		{"SELECT x.a FROM t x JOIN t y ON y.id = x.b", setB, "40001"},
		{"SELECT x.id FROM t x JOIN t y ON y.id = x.a", setB, ""},
		{"SELECT FROM log WHERE EXISTS (SELECT * FROM t WHERE id = 1)", setB, ""},
		{"SELECT EXISTS (SELECT * FROM t WHERE id = 1 AND b = 1)", setB, "40001"},
		{"INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING", setB, ""},
		{"INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING", "DELETE FROM t", "40001"},
		{"SELECT a FROM t WHERE id = 1 FOR UPDATE", setB, "40001"},
		{setA, setB, "40001"},
		{setA, "UPDATE t SET b = b", "40001"},
	} {
		db := newDatabase(t, `CREATE TABLE t (id int PRIMARY KEY, a int, b int, code int UNIQUE, note text, price numeric);
			INSERT INTO t VALUES (1, 1, 1, 1, 'x', 1.0), (2, 1, 2, 2, 'x', 1.0); CREATE TABLE log (n int); INSERT INTO log VALUES (0)`)
		tx := db.begin(txn.Serializable)
		if _, err := db.runIn(tx, c.mine+"; INSERT INTO log VALUES (1)"); err != nil {
			t.Fatalf("%s: %v", c.mine, err)
		}
		db.must(c.theirs)
		if err := tx.Commit(); codeOf(err) != c.want {
			t.Errorf("%s, beside %s: got %v, want %q", c.mine, c.theirs, err, c.want)
		}
	}
}
