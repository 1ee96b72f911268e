package cpuwait

import (
	"fmt"
	"os"
	"testing"
	"testing/fstest"
	"time"
)

func TestSupply(t *testing.T) {
	for _, c := range []struct {
		why string
		// These are processors, of three.
		used, waited, stolen float64
		want                 Supply
	}{
		{"idle", 0.01, 0.05, 0, Unknown},
		{"busy, and served", 1.5, 0.1, 0.1, Ample},
		{"other programs take its processors", 0.5, 2, 0, Starved},
		{"other guests take them", 1, 0, 1.5, Starved},
		{"its own threads wait for each other", 2.8, 4, 0, Tight},
		{"it waits, but for little", 0.1, 0.2, 0, Tight},
	} {
		proc := fstest.MapFS{}
		m, got := &Meter{Proc: proc}, Unknown
		for _, now := range []time.Duration{time.Minute, time.Minute + idleLookEvery} {
			for thread := range 2 {
				proc[fmt.Sprintf("self/task/%d/schedstat", thread)] = &fstest.MapFile{Data: fmt.Appendf(nil, "%.0f %.0f 7\n", c.used*float64(now)/2, c.waited*float64(now)/2)}
			}
			ticks := 100 * now.Seconds()
			proc["stat"] = &fstest.MapFile{Data: fmt.Appendf(nil, "cpu  %.0f 0 0 999 0 0 0 %.0f 0 0\ncpu0 1\n", c.used*ticks, c.stolen*ticks)}
			got = m.Supply(now, 3)
		}
		if got != c.want {
			t.Errorf("%s: the supply is %d, want %d", c.why, got, c.want)
		}
	}
}

func TestSupplyIsUnknownWithoutAccounts(t *testing.T) {
	m := &Meter{Proc: fstest.MapFS{"stat": {Data: []byte("cpu")}}}
	if m.Supply(0, 4) != Unknown || m.Supply(time.Minute, 4) != Unknown {
		t.Error("the supply is known")
	}
}

func BenchmarkLook(b *testing.B) {
	m := &Meter{Proc: os.DirFS("/proc")}
	for now := time.Minute; b.Loop(); now += time.Minute {
		m.Supply(now, 4)
	}
	b.ReportMetric(float64(len(m.threads)), "threads")
}
