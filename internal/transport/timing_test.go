package transport

import (
	"testing"
	"time"
)

func TestDurationsAreInOrder(t *testing.T) {
	for _, c := range []struct {
		shorter, longer time.Duration
		otherwise       string
	}{
		{ackDelay, minResend, "a packet is sent again while its acknowledgement is being held back"},
		{maxResend, narrowResend, "a full link gets second copies as soon as any other"},
		{redialPause, dialTimeout, "a peer that refuses is dialled less often than one that is silent"},
	} {
		if c.shorter >= c.longer {
			t.Errorf("%v is not less than %v, so %s", c.shorter, c.longer, c.otherwise)
		}
	}
}
