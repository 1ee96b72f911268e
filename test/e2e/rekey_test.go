package e2e

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"tidewater/internal/harness/lab/labtest"
)

// The simulator's model cannot follow a table that has no key.
func TestWorkersBuildAPrimaryKeyBesideAWriter(t *testing.T) {
	const rows = 40_000
	l := labtest.Up(t, labtest.Options(1))
	east, central, west := connect(t, l, "east-1"), connect(t, l, "central-1"), connect(t, l, "west-1")
	east.must("CREATE TABLE loaded (id int, n int); CREATE INDEX ON loaded (n)")
	east.must("INSERT INTO loaded SELECT mod(i, %d), i FROM generate_series(0, %[1]d) i", rows)
	east.expect("ERROR 23505", "ALTER TABLE loaded ADD PRIMARY KEY (id)")
	east.must("DELETE FROM loaded WHERE n = %d", rows)

	var writing sync.WaitGroup
	var done atomic.Bool
	moved := 0
	writing.Go(func() {
		for ; !done.Load(); moved++ {
			if _, err := central.query("UPDATE loaded SET id = id + %d WHERE n = %d", rows, moved*7919%rows); err != nil {
				t.Error(err)
				return
			}
		}
	})
	_, err := east.query("ALTER TABLE loaded ADD PRIMARY KEY (id)")
	done.Store(true)
	if writing.Wait(); err != nil {
		t.Fatal(err)
	}
	want := fmt.Sprint(rows, "|", rows*(rows-1)/2+moved*rows)
	west.expect(want, "SELECT count(*), sum(id) FROM loaded")
	west.expect(want, "SELECT count(*), sum(id) FROM (SELECT id FROM loaded WHERE n >= 0 ORDER BY n) s")
	west.expect(fmt.Sprint(rows), "SELECT count(*) FILTER (WHERE op = 'insert') - count(*) FILTER (WHERE op = 'delete') FROM tidewater.changes(0, 1000000)")
}
