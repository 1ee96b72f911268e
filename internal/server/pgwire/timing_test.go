package pgwire

import (
	"testing"
	"time"
)

func TestDurationsAreInOrder(t *testing.T) {
	for _, c := range []struct {
		shorter, longer time.Duration
		otherwise       string
	}{
		{100 * longestHash, defaultLoginTimeout, "a hundred clients that log in together time out"},
		{2 * orphanPeriod, defaultWriteTimeout, "a statement whose client has gone runs on until its write times out"},
	} {
		if c.shorter >= c.longer {
			t.Errorf("%v is not less than %v, so %s", c.shorter, c.longer, c.otherwise)
		}
	}
}
