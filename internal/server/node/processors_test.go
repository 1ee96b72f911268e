package node

import (
	"runtime"
	"testing"
	"time"
)

func TestWhenProcessorsAreBusy(t *testing.T) {
	for name, c := range map[string]struct {
		times     processorTimes
		was, want bool
	}{
		"half idle":                 {processorTimes{1, 3, 1.5, 3}, true, false},
		"filled by neighbours":      {processorTimes{1, 3, 2.9, 3}, false, true},
		"at a container's quota":    {processorTimes{1.9, 2, 2, 64}, false, true},
		"nearly busy":               {processorTimes{2.2, 3, 2.2, 3}, false, false},
		"eased by its long batches": {processorTimes{2.2, 3, 2.2, 3}, true, true},
	} {
		if got := c.times.busySince(processorTimes{}, c.was); got != c.want {
			t.Errorf("%s: busy is %v", name, got)
		}
	}
}

func TestProcessorTimesAreRead(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has them")
	}
	if got, err := readProcessorTimes(time.Second); err != nil || got.taken <= 0 || got.all < got.taken || got.allowed < 1 {
		t.Errorf("read %+v, %v", got, err)
	}
}
