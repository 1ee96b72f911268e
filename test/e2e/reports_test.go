package e2e

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater/internal/harness/lab/labtest"
)

// Transfers keep each kind's sum, so every snapshot has the same report.
func TestReportsInTheStoresAreExactThroughFaults(t *testing.T) {
	const rows, report = 30_000, "SELECT name, count(*), sum(amount) FROM entries JOIN kinds USING (kind) GROUP BY 1 ORDER BY 1"
	const want = "a|10000|1000000\nb|10000|1000000\nc|10000|1000000"
	l := labtest.Up(t, labtest.Options(3))
	east, west := connect(t, l, "east-1"), connect(t, l, "west-1")
	east.must(`CREATE TABLE entries (id int PRIMARY KEY, kind int, amount bigint) PARTITION BY RANGE (id);
		CREATE TABLE early PARTITION OF entries FOR VALUES FROM (0) TO (15000); CREATE TABLE late PARTITION OF entries DEFAULT;
		CREATE TABLE kinds (kind int PRIMARY KEY, name text); INSERT INTO kinds VALUES (0, 'a'), (1, 'b'), (2, 'c')`)
	for first := 0; first < rows; first += rows / 3 {
		east.must("INSERT INTO entries SELECT i, mod(i, 3), 100 FROM generate_series(%d, %d) i", first, first+rows/3-1)
	}
	var received int
	plan := east.must("EXPLAIN (ANALYZE, TIMING off) SELECT sum(amount) FROM early")
	if _, err := fmt.Sscanf(plan, "Aggregate (actual rows=1 loops=1)\n  ->  Parallel Seq Scan on early (actual rows=%d", &received); err != nil || received > rows/8 {
		t.Fatalf("the stores do not reduce the rows:\n%s", plan)
	}

	t.Log("a transaction sees its own writes, and is checked for the rows that only the stores have seen")
	east.must("BEGIN; UPDATE entries SET amount = 101 WHERE id = 14000")
	east.expect("3000001", "SELECT sum(amount) FROM entries")
	east.must("ROLLBACK; BEGIN ISOLATION LEVEL SERIALIZABLE")
	east.expect(want, report)
	const transfer = "UPDATE entries SET amount = amount + CASE WHEN id < 15000 THEN 7 ELSE -7 END WHERE id IN (%[1]d, %[1]d + 15000)"
	west.must(transfer, 14000)
	east.expect("ERROR 40001", "INSERT INTO kinds VALUES (3, 'd'); COMMIT")

	var writing sync.WaitGroup
	var done atomic.Bool
	defer writing.Wait()
	defer done.Store(true)
	writing.Go(func() {
		for i := 0; !done.Load(); i++ {
			_, _ = west.query(transfer, i*7919%15000) // It may fail, but not by halves.
		}
	})
	for _, fault := range []func(string) error{l.Pause, l.Resume, l.Kill, l.Start} {
		for _, node := range []string{"east-2", "east-3"} {
			var faulting sync.WaitGroup
			faulting.Go(func() {
				if err := fault(node); err != nil {
					t.Error(err)
				}
			})
			for range 3 {
				east.expect(want, report)
			}
			faulting.Wait()
		}
	}
}
