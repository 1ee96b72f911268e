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

// load is what a process and the others on its four processors do, in processors. The machine's fifth is idle.
type load struct{ used, waited, others, stolen float64 }

// accounts returns /proc after the load has lasted for a time.
func (l load) accounts(lasted time.Duration) fstest.MapFS {
	ticks := float64(lasted / tick)
	file := func(format string, figures ...any) *fstest.MapFile {
		return &fstest.MapFile{Data: fmt.Appendf(nil, format, figures...)}
	}
	stat := "cpu  0\n"
	for _, cpu := range []int{0, 1, 2, 10} {
		stat += fmt.Sprintf("cpu%d %.0f 0 0 %.0f 0 0 0 %.0f 0 0\n", cpu, (l.used+l.others)*ticks/4, (4-l.used-l.others-l.stolen)*ticks/4, l.stolen*ticks/4)
	}
	return fstest.MapFS{
		"stat":                  file("%scpu3 0 0 0 %.0f 0 0 0 0 0 0\nintr 1\n", stat, ticks),
		"self/status":           file("Name:\ta) b\nCpus_allowed_list:\t0-2,10\nMems_allowed:\t1\n"),
		"self/stat":             file("7 (a) b) S 1 7 7 0 -1 0 0 0 0 0 %.0f 0 0 0\n", l.used*ticks),
		"self/task/7/schedstat": file("%.0f %.0f 7\n", l.used*float64(lasted), l.waited*float64(lasted)),
	}
}

// The first two were measured at peak, on machines whose network takes a third of the processors.
func TestOnlyOthersStarveAProcess(t *testing.T) {
	for _, c := range []struct {
		why string
		load
		want Supply
	}{
		{"its role fills what others leave", load{1.8, 1.9, 1.24, 0.04}, Tight},
		{"its host takes a sixth too", load{1.32, 1.4, 0.96, 0.68}, Tight},
		{"others take all that they can get", load{1.32, 1.4, 2.68, 0}, Starved},
		{"its host takes half of what runs", load{0.8, 0.2, 0, 1}, Starved},
	} {
		m := &Meter{Proc: c.accounts(0)}
		m.Supply(time.Minute, 4)
		m.Proc = c.accounts(idleLookEvery)
		if got := m.Supply(time.Minute+idleLookEvery, 4); got != c.want {
			t.Errorf("%s: the supply is %d, want %d", c.why, got, c.want)
		}
	}
}

// Otherwise the first node to notice a load that starves all alike would pass its roles to those that have yet to.
func TestIdleProcessNoticesWorkAtOnce(t *testing.T) {
	starving := load{0.5, 2, 3.5, 0}
	m := &Meter{Proc: starving.accounts(0)}
	began := time.Minute + time.Second
	if m.Supply(time.Minute, 4) != Unknown || m.Supply(began, 4) != Unknown {
		t.Fatal("the supply of an idle process is known")
	}
	for _, lasted := range []time.Duration{lookEvery, 2 * lookEvery} {
		m.Proc = starving.accounts(lasted)
		m.Supply(began+lasted, 4)
	}
	if m.supply != Starved {
		t.Errorf("the supply is %d, want %d", m.supply, Starved)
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
