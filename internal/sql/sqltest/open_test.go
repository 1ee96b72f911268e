package sqltest

import (
	"fmt"
	"slices"
	"testing"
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
