package commitlog

import (
	"testing"
	"time"
)

func TestDurationsAreInOrder(t *testing.T) {
	for _, c := range []struct {
		shorter, longer time.Duration
		otherwise       string
	}{
		{neighbourOverdue, lazyNews, "the third voter is called on no sooner than it would hear anyway"},
		{hedgeAfter, fetchTimeout, "the other neighbour is never asked first"},
		{heartbeatEvery, stallAfter, "a voter misses the log before a route has had to show that it is alive"},
		{spareLag, stuckAfter, "a disk is given up before its site counts as behind"},
	} {
		if c.shorter >= c.longer {
			t.Errorf("%v is not less than %v, so %s", c.shorter, c.longer, c.otherwise)
		}
	}
}
