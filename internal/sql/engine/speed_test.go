package engine

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/types"
	"tidewater/internal/txn"
)

// replayTx answers reads from a recording and drops writes, so that what is timed is the engine alone.
type replayTx struct {
	txn.Tx
	values                   [][]byte
	gateway                  bool
	next, writes, prefetched int
}

func (r *replayTx) Get(key keys.Key, mode txn.ReadMode) ([]byte, error) {
	return r.GetColumns(key, mode, nil, txn.Present)
}

func (r *replayTx) GetColumns(key keys.Key, mode txn.ReadMode, _ *txn.Use, asOf txn.Command) ([]byte, error) {
	if r.next++; r.next > len(r.values) {
		value, err := r.Tx.Get(key, mode)
		r.values = append(r.values, value)
		return value, err
	}
	return r.values[r.next-1], nil
}

func (r *replayTx) Write(keys.Op, keys.Key, []byte) error { r.writes++; return nil }
func (r *replayTx) Prefetches() bool                      { return r.gateway }
func (r *replayTx) Prefetch(list []keys.Key) error        { r.prefetched += len(list); return nil }
func (r *replayTx) Updated(keys.ColumnMask)               {}
func (r *replayTx) Step(int) error                        { return nil }
func (r *replayTx) Rely([]keys.Definition)                {}

type lastValue struct{ types.Value }

func (s *lastValue) Row(values []types.Value) error { s.Value = values[0]; return nil }

// tap returns one whole attempt at charging a fare, as an adjudicator makes it or a gateway.
func tap(t testing.TB, gateway bool, partitions int) func() {
	db := newDatabase(t, partitionedFerrolink(t, partitions)+`
		INSERT INTO cards VALUES (7, 500); INSERT INTO accounts VALUES (3);
		INSERT INTO fares VALUES (2, 120); INSERT INTO gates VALUES (40, 2, 3)`)
	tx, x, q := &replayTx{Tx: db.begin(txn.Serializable), gateway: gateway}, db.engine.NewExecutor(), db.query("SELECT tap($1, $2, $3)")
	params, sink := []types.Value{types.NewInt(1 << 40), types.NewInt(7), types.NewInt(40)}, &lastValue{}
	return func() {
		tx.next, tx.writes, tx.prefetched = 0, 0, 0
		if err := x.Begin(tx, testEnv{}); err != nil {
			t.Fatal(err)
		}
		p, err := x.Plan(q)
		if err == nil {
			_, err = x.Run(p, params, sink)
		}
		if err != nil || sink.Int() != 380 || tx.writes != 3 {
			t.Fatalf("the tap left %d after %d writes, with error %v; want 380 after 3", sink.Int(), tx.writes, err)
		}
		if gateway != (tx.prefetched == 5) {
			t.Fatalf("the tap prefetched %d keys", tx.prefetched)
		}
	}
}

func TestFunctionOfPointStatementsDoesNotAllocate(t *testing.T) {
	for _, gateway := range []bool{false, true} {
		for _, partitions := range []int{0, 30} {
			if n := testing.AllocsPerRun(100, tap(t, gateway, partitions)); n != 0 {
				t.Errorf("an attempt on %d partitions makes %v allocations", partitions, n)
			}
		}
	}
}

func BenchmarkTap(b *testing.B) {
	for _, where := range []string{"adjudicator", "gateway"} {
		for _, partitions := range []int{0, 30, 1000} {
			b.Run(fmt.Sprintf("%s/partitions=%d", where, partitions), func(b *testing.B) {
				attempt := tap(b, where == "gateway", partitions)
				b.ReportAllocs()
				for b.Loop() {
					attempt()
				}
			})
		}
	}
}

// A client that puts its values in the text, as pgbench's simple mode does, pays this for each statement.
func BenchmarkParseAndPlan(b *testing.B) {
	db := newDatabase(b, "CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0), note char(84))")
	db.must("SELECT")
	b.ReportAllocs()
	for b.Loop() {
		if _, err := db.engine.Latest().Plan(db.query("UPDATE accounts SET balance = balance + -1234 WHERE id = 98765")); err != nil {
			b.Fatal(err)
		}
	}
}

// What a node spends on its first fare after a schema change, beside reading the catalog's row.
func BenchmarkSchemaChange(b *testing.B) {
	for name, c := range map[string]struct {
		change     string
		partitions int
	}{
		"elsewhere": {"CREATE TABLE other (id int)", 0}, "underfoot": {"ALTER TABLE cards ADD other int", 0},
		"partitions=30": {"DROP TABLE entries0", 30}, "partitions=1000": {"DROP TABLE entries0", 1000},
	} {
		b.Run(name, func(b *testing.B) {
			db := newDatabase(b, partitionedFerrolink(b, c.partitions))
			before, q := db.begin(txn.Serializable), db.query("SELECT tap($1, $2, $3)")
			db.must(c.change)
			after := db.begin(txn.Serializable)
			plan := func(e *Engine, tx txn.Tx) {
				x := e.NewExecutor()
				if err := x.Begin(tx, testEnv{}); err != nil {
					b.Fatal(err)
				}
				if _, err := x.Plan(q); err != nil {
					b.Fatal(err)
				}
			}
			for b.Loop() {
				b.StopTimer()
				e := New()
				q = NewQuery(q.Statement, nil)
				plan(e, before)
				b.StartTimer()
				plan(e, after)
			}
		})
	}
}

func ferrolink(t testing.TB) string {
	schema, err := os.ReadFile("../../harness/workload/schema.sql")
	if err != nil {
		t.Fatal(err)
	}
	return string(schema)
}

// partitionedFerrolink is ferrolink with so many partitions of the entries, if any.
func partitionedFerrolink(t testing.TB, partitions int) string {
	if partitions == 0 {
		return ferrolink(t)
	}
	const end = "PRIMARY KEY (card_id, request_id)\n)"
	schema := strings.Replace(ferrolink(t), end, end+" PARTITION BY RANGE (request_id)", 1)
	for i := range int64(partitions) {
		schema += fmt.Sprintf("CREATE TABLE entries%d PARTITION OF entries FOR VALUES FROM (%d) TO (%d);", i, i<<36, (i+1)<<36)
	}
	return schema
}

// Statements of many rows have no typed programs, but share their code for values.
func BenchmarkManyRows(b *testing.B) {
	db := newDatabase(b, `CREATE TABLE t (id int PRIMARY KEY, n numeric(12, 2), doc jsonb);
		INSERT INTO t SELECT g, g % 100 / 7.0, jsonb_build_object('a', g, 'colour', 'green') FROM generate_series(1, 1000) g`)
	for _, sql := range []string{"SELECT sum(n * 2) FROM t", "SELECT max(n / 3), min(n::int) FROM t", "SELECT n FROM t GROUP BY n", "UPDATE t SET n = n + 1"} {
		b.Run(sql, func(b *testing.B) {
			for b.Loop() {
				if _, err := db.runIn(db.begin(txn.Serializable), sql); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
