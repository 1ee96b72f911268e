package governor

import (
	"testing"
	"time"
)

func TestDurationsKeepTheirOrder(t *testing.T) {
	for why, pair := range map[string][2]time.Duration{
		"a task that waits often must still come to need a slot":   {resumeFree, slice},
		"the heap is looked at only when a slot is due":            {slice, checkHeapEvery},
		"ordinary slices must not take the slots of long calls":    {slice, maxSlice},
		"one long call must not put a new task behind all others":  {maxSlice, maxRank},
		"a page that waits behind a long slice is not yet stalled": {maxSlice, stalledAfter},
	} {
		if pair[0] >= pair[1] {
			t.Errorf("%v is not less than %v, but %s", pair[0], pair[1], why)
		}
	}
}
