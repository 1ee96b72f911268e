package node

import (
	"testing"
	"time"
)

func TestWaits(t *testing.T) {
	const ms = time.Millisecond
	var w waits
	w.observe(time.Hour)
	earlier := w.tally()
	for range 98 {
		w.observe(74*ms + 100*time.Microsecond)
	}
	w.observe(990 * ms)
	w.observe(1001 * ms)
	now := w.tally()
	if median, p99 := now.quantile(earlier, 0.5), now.quantile(earlier, 0.99); median != 74*ms+ms/2 || p99 < 975*ms || p99 > 1000*ms {
		t.Errorf("the median is %v, and p99 %v", median, p99)
	}
	if idle := now.quantile(now, 0.5); idle != 0 {
		t.Errorf("the median of no waits is %v", idle)
	}
	for bound, want := range map[time.Duration]uint64{70 * ms: 0, 80 * ms: 98, 1000 * ms: 99, 10000 * ms: 100} {
		if got := now.below(bound); got != want {
			t.Errorf("%d waits are below %v, not %d", got, bound, want)
		}
	}
}
