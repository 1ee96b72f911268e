package datagram

import (
	"testing"
	"time"
)

func TestDurationsAreInOrder(t *testing.T) {
	for _, c := range []struct {
		shorter, longer time.Duration
		otherwise       string
	}{
		{groupLimit, lateAfter, "a segment is sent again before its parity has left"},
		{ackEvery, ackWithin, "a busy stream needs a timer for its acknowledgements"},
		{ackWithin, roundLength, "a round can end with nothing acknowledged"},
		{2 * lastProbe, settleAfter, "a stream is reported as blocked between two probes"},
	} {
		if c.shorter >= c.longer {
			t.Errorf("%v is not less than %v, so %s", c.shorter, c.longer, c.otherwise)
		}
	}
}
