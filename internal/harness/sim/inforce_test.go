package sim

import (
	"fmt"
	"testing"

	"tidewater/internal/base/pgerr"
)

// keeps reports whether an open transaction draws a value no greater than some, and commits. Its only error may be 40001.
func keeps(s *stage, drawer *terminal, upTo int64, write string) bool {
	code := drawer.tries("SELECT nextval('ids')")
	low := code == "" && drawer.integer() <= upTo
	if code == "" {
		code = drawer.tries("%s COMMIT", write)
	}
	s.expect(code == "" || code == pgerr.SerializationFailure, "it commits or conflicts, and does not get %s", code)
	drawer.does("ROLLBACK")
	return low && code == ""
}

func TestOpenTransactionKeepsNoValueThatAnotherHasPutAside(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		const write = "UPDATE seats SET n = n + 1 WHERE id = 1;"
		for _, cache := range []int{1, 50} {
			for _, change := range []string{"SELECT setval('ids', 1000)", "ALTER SEQUENCE ids RESTART 1001", "DROP SEQUENCE ids; CREATE SEQUENCE ids START 1001"} {
				for _, c := range []struct {
					replay, first, write string
					draws                int
				}{
					{"off", "SELECT 1 FROM seats", "", 0},
					{"off", "SELECT 1 FROM seats", "", 5},
					{"off", "SELECT setval('ids', 10)", write, 5},
					{"on", "SELECT 1 FROM seats", write, 5},
				} {
					east.does("DROP SEQUENCE IF EXISTS ids; CREATE SEQUENCE ids CACHE %d", cache)
					west.does("SET tidewater.replay = %s", c.replay)
					west.does("BEGIN; %s", c.first)
					for range c.draws {
						west.does("SELECT nextval('ids')")
					}
					east.does("%s", change)
					s.expect(!keeps(s, west, 1000, c.write), "CACHE %d, %v: no earlier value is kept after %s", cache, c, change)
				}
			}
		}
	})
}

func TestSnapshotsRowsAreNotAheadOfTheirSequence(t *testing.T) {
	withSeats(t, func(s *stage, east, _, west *terminal) {
		for _, job := range []string{"TRUNCATE jobs RESTART IDENTITY", "TRUNCATE jobs; SELECT setval('jobs_id_seq', 1, false)"} {
			east.does("DROP TABLE IF EXISTS jobs; CREATE TABLE jobs (id serial); INSERT INTO jobs SELECT FROM generate_series(1, 100)")
			west.does("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; SELECT 1 FROM seats")
			east.does("%s", job)
			got := fmt.Sprint(west.does("SELECT last_value FROM jobs_id_seq"), " ", west.does("SELECT max(id) FROM jobs"))
			s.expect(got == "100 100", "after %s, a dump has the sequence and the rows at 100, and not at %s", job, got)
			west.does("COMMIT")
		}
	})
}
