package sqltest

import (
	"fmt"
	"slices"
	"testing"

	"tidewater/internal/knownbug"
)

// lacks returns an error unless a line is in the answer.
func (c *client) lacks(sql, line string) error {
	if got := c.run(sql); !slices.Contains(got, line) {
		return fmt.Errorf("%s gave %q, want %s", sql, got, line)
	}
	return nil
}

func withTwoRows(t *testing.T) *client {
	c := tidewater(t)
	c.must("CREATE TABLE t (n int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0)")
	return c
}

func TestWithQueryWritesEachRowAsItIsRead(t *testing.T) {
	c := withTwoRows(t)
	c.must("CREATE FUNCTION remaining() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t'")
	knownbug.Always(t, "read-with-query-runs-first", c.lacks("WITH gone AS (DELETE FROM t RETURNING n) SELECT remaining() FROM gone UNION ALL SELECT 0 FROM gone", "| 1 |"))
}
