package e2e

import (
	"testing"
	"time"

	"tidewater/internal/harness/lab"
)

// The writer's table is free after 6 s, and its row never. With a deadline for each it would wait 16 s.
func testTableAndRowShareADeadline(t *testing.T, l *lab.Lab) {
	table, row, writer := connect(t, l, "east"), connect(t, l, "central"), connect(t, l, "west")
	writer.must("CREATE TABLE kept_table (id int PRIMARY KEY); CREATE TABLE kept_row (id int PRIMARY KEY); INSERT INTO kept_row VALUES (1)")
	row.must("BEGIN; SELECT FROM kept_row FOR UPDATE")
	table.must("BEGIN; LOCK kept_table")
	together(t, 2, func(t *testing.T, i int) {
		if i == 0 {
			table.must("SELECT pg_sleep(6); ROLLBACK")
			return
		}
		began := time.Now()
		writer.expect("ERROR 55P03", "INSERT INTO kept_table VALUES (1); DELETE FROM kept_row")
		if took := time.Since(began); took > 14*time.Second {
			t.Errorf("the writer was answered after %v", took)
		}
	})
	row.must("ROLLBACK")
}
