package e2e

import (
	"sync/atomic"
	"testing"

	"tidewater/internal/harness/lab"
)

// Writers at all sites count on one hot row, so most are run again beside an adjudicator. Nothing may commit while the
// table is locked, and no one-message transaction may fail.
func testLockedTableStandsStill(t *testing.T, l *lab.Lab) {
	const writers, rollups = 9, 4
	connect(t, l, "east").must(`CREATE TABLE barred ();
		CREATE TABLE barred_total (n int); INSERT INTO barred_total VALUES (0)`)
	var over atomic.Bool
	var acknowledged atomic.Int64
	together(t, writers+1, func(t *testing.T, i int) {
		c := connect(t, l, site(i))
		for i < writers && !over.Load() {
			if i%4 == 0 {
				c.must("BEGIN; INSERT INTO barred DEFAULT VALUES")
				if got := c.answer("COMMIT"); got != "COMMIT" && got != "ERROR 40001" {
					t.Fatalf("COMMIT gave %s", got)
				}
				continue
			}
			c.must("INSERT INTO barred DEFAULT VALUES; UPDATE barred_total SET n = n + 1")
			acknowledged.Add(1)
		}
		if i < writers {
			return
		}
		defer over.Store(true)
		for round := range rollups {
			before := acknowledged.Load()
			eventually(t, "the writers go on", func() bool { return acknowledged.Load() > before+writers })
			rollup, witness := connect(t, l, site(round)), connect(t, l, site(round+1))
			count := rollup.must("BEGIN; LOCK barred IN SHARE MODE; SELECT count(*) FROM barred")
			for range 3 {
				witness.expect(count, "SELECT count(*) FROM barred")
			}
			rollup.must("COMMIT")
		}
	})
	if total := connect(t, l, "west").number("SELECT n FROM barred_total"); total != acknowledged.Load() {
		t.Errorf("%d writes were acknowledged, and %d counted", acknowledged.Load(), total)
	}
}
