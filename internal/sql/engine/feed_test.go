package engine

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"tidewater/internal/sql/parse"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// heapSink looks at the live heap at every thousandth row.
type heapSink struct {
	rows, bytes int
	highest     uint64
}

func (s *heapSink) Row(values []types.Value) error {
	if s.rows++; s.rows%1000 == 0 {
		s.highest = max(s.highest, liveHeap())
	}
	s.bytes += values[0].Size()
	return nil
}

func liveHeap() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

func TestFeedMakesRowsAsTheyAreTaken(t *testing.T) {
	var columns strings.Builder
	for i := range 1599 {
		fmt.Fprintf(&columns, ", a_column_that_takes_one_bit_and_has_a_long_name_%d int", i)
	}
	db := newDatabase(t, "CREATE TABLE wide (id int PRIMARY KEY"+columns.String()+")")
	db.must("INSERT INTO wide (id) SELECT generate_series(1, 8000)")
	db.must("INSERT INTO wide (id) VALUES (0)")

	x, statement, sink := db.engine.NewExecutor(), "SELECT new_row FROM tidewater.changes(0, 5)", new(heapSink)
	parsed, _ := parse.One(statement)
	if err := x.Begin(db.begin(txn.Serializable), testEnv{}); err != nil {
		t.Fatal(err)
	}
	plan, err := x.Plan(NewQuery(parsed, nil))
	if err != nil {
		t.Fatal(err)
	}
	before := liveHeap()
	if _, err := x.Run(plan, nil, sink); err != nil {
		t.Fatal(err)
	}
	if sink.rows != 8001 || sink.bytes < 1<<30 || sink.highest > before+16<<20 {
		t.Errorf("%d rows of %d MiB took the heap from %d to %d MiB", sink.rows, sink.bytes>>20, before>>20, sink.highest>>20)
	}
	db.expect(`SELECT key FROM tidewater.changes((SELECT commit_ts FROM tidewater.changes(0, 1) LIMIT 1), 5)`, `{"id": 0}`)
	if held := db.engine.Used(); held != 0 {
		t.Errorf("%d bytes of the node's budget were not given back", held)
	}
}

func TestFeedShowsARowThatIsTooLargeForJsonb(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE lists (id int PRIMARY KEY, a int[], b int[], c int[], d int[], n int)")
	db.must("INSERT INTO lists SELECT 1, l, l, l, l, 7 FROM (SELECT array_agg(0) l FROM generate_series(1, 1000000)) list")
	db.expect(`SELECT jsonb_typeof(new_row -> 'a'), jsonb_typeof(new_row -> 'd'), length(new_row ->> 'd'), new_row -> 'n'
		FROM tidewater.changes(0, 1)`, "array|string|2000001|7")
}

const wholeFeed = "SELECT table_name, op, key, new_row FROM tidewater.changes(0, 100)"

func TestFeedKeepsTheNamesThatACommitUsed(t *testing.T) {
	db := newDatabase(t, "CREATE SCHEMA s; CREATE TABLE t (id int PRIMARY KEY, a int, b int)")
	var want []string
	for _, step := range []struct{ sql, row string }{
		{"INSERT INTO t VALUES (1, 5, 500)", `t|insert|{"id": 1}|{"a": 5, "b": 500, "id": 1}`},
		{"ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a", ""},
		{"UPDATE t SET a = 6", `t|update|{"id": 1}|{"a": 6, "c": 5, "id": 1}`},
		{"ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME id TO k; DELETE FROM u", `u|delete|{"k": 1}|`},
		{"ALTER TABLE u SET SCHEMA s", ""},
		{"INSERT INTO s.u VALUES (2)", `s.u|insert|{"k": 2}|{"a": null, "c": null, "k": 2}`},
		{"ALTER SCHEMA s RENAME TO z", ""},
		{"DROP TABLE z.u", "z.u|delete|{}|"},
	} {
		if step.row == "" {
			db.expect(step.sql+"; "+wholeFeed, strings.Join(want, "\n"))
		} else {
			db.must(step.sql)
			want = append(want, step.row)
		}
		db.expect(wholeFeed, strings.Join(want, "\n"))
	}
}

func TestFeedShowsThatAllRowsHaveGone(t *testing.T) {
	db := newDatabase(t, "CREATE TABLE t (id int PRIMARY KEY, n int)")
	db.must("INSERT INTO t VALUES (1, 1); TRUNCATE t; INSERT INTO t VALUES (2, 2)")
	db.must("ALTER TABLE t ALTER id TYPE int USING id + 1")
	db.must("TRUNCATE t")
	db.expect("SELECT string_agg(op || key::text, ' ') FROM tidewater.changes(0, 100) WHERE table_name = 't'",
		`insert{"id": 1} delete{} insert{"id": 2} delete{} insert{"id": 3} delete{}`)
}
