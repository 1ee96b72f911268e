package workload

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

func TestPercentilesAreNeverLow(t *testing.T) {
	var odd, even, all histogram
	for ms := 1; ms < 1000; ms += 2 {
		odd.add(time.Duration(ms)*time.Millisecond, true)
		even.add(time.Duration(ms+1)*time.Millisecond, true)
	}
	all.merge(odd.take())
	all.merge(even.take())
	w := all.waits()
	for want, got := range map[Millis]Millis{500: w.P50, 990: w.P99, 999: w.P999, 1000: w.Max} {
		if got < want || got > want*1.008 {
			t.Errorf("got %v ms, want %v", got, want)
		}
	}
	if left := odd.waits(); left.Count != 0 {
		t.Errorf("take left %+v", left)
	}
}

// A sample is so many requests at west, whose floor is 110 ms. They failed if they have no wait.
type sample struct {
	n       int
	wait    time.Duration
	request request
}

func recordOf(samples ...sample) *Record {
	plan := Plan{Workload: Peak, Parts: 1, Sample: 100, Warmup: time.Second, RTT: RTTOf([3]float64{70, 110, 150})}
	data := datasetFor(Peak, 10_000)
	t := tally{plan: &plan, longest: make([]time.Duration, 1), ledger: newBookkeeper(&plan, data, 1, 1)}
	for _, s := range samples {
		r := s.request
		if r.due += plan.Warmup; r.card == 0 {
			r.card = 5001
		}
		for range s.n {
			t.add(&r, 1, s.wait > 0, r.due+s.wait)
		}
	}
	return &Record{Plan: plan, Dataset: data, Measured: time.Second, Figures: [siteCount]siteFigures{2: t.figures}}
}

func TestVerdicts(t *testing.T) {
	const ms = time.Millisecond
	usual := sample{n: 20_000, wait: 115 * ms}
	for _, c := range []struct {
		name    string
		unusual sample
		verdict string
	}{
		{"p99 within the margin", sample{n: 400, wait: 149 * ms}, "on target"},
		{"one failure in 10,000", sample{n: 2}, "on target"},
		{"a bad warm-up", sample{n: 5000, request: request{due: -ms}}, "on target"},
		{"p99 over the margin", sample{n: 400, wait: 151 * ms}, "held, but not on target"},
		{"a slow p99.9", sample{n: 40, wait: 300 * ms}, "held, but not on target"},
		{"slow fleet cards", sample{10, 151 * ms, request{card: 1}}, "held, but not on target"},
		{"slow chasing taps", sample{10, 151 * ms, request{chasing: true}}, "held, but not on target"},
		{"slow reads", sample{10, 151 * ms, request{op: opRead}}, "held, but not on target"},
		{"p99 at the gate's limit", sample{n: 400, wait: 300 * ms}, "not held"},
		{"more failures", sample{n: 3}, "not held"},
		{"failed reads", sample{n: 3, request: request{op: opRead}}, "not held"},
	} {
		r, err := Summarize(recordOf(usual, c.unusual))
		if err != nil {
			t.Fatal(err)
		}
		if r.Verdict() != c.verdict {
			t.Errorf("%s: %s %q, want %s", c.name, r.Verdict(), r.Misses, c.verdict)
		}
	}
}

func TestFailuresAreInfiniteWaits(t *testing.T) {
	r, err := Summarize(recordOf(sample{n: 98, wait: time.Millisecond}, sample{n: 2}))
	if err != nil {
		t.Fatal(err)
	}
	text, err := json.Marshal(r)
	if err != nil || !strings.Contains(string(text), `"p50_ms":1.0,"p99_ms":null`) {
		t.Errorf("got %s, %v", text, err)
	}
}

func TestSplitRunNeedsEachRecordOnce(t *testing.T) {
	part := func(part int, site string) *Record {
		r := recordOf(sample{n: 10, wait: time.Millisecond})
		r.Plan.Parts, r.Part, r.Site = 2, part, site
		return r
	}
	whole := []*Record{part(0, ""), part(1, "east"), part(1, "central"), part(1, "west")}
	if r, err := Summarize(whole...); err != nil || r.CommitsPerSecond != 40 {
		t.Errorf("the whole run: %+v, %v", r, err)
	}
	other := part(1, "west")
	other.Plan.Seed++
	for name, records := range map[string][]*Record{
		"one missing":        whole[:3],
		"one twice":          append(whole, whole[3]),
		"one of another run": append(whole[:3:3], other),
	} {
		if _, err := Summarize(records...); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func TestPauseLeavesOutLostNodes(t *testing.T) {
	record := recordOf()
	record.Nodes = []NodeResult{{Name: "a", LongestWait: 900, Lost: ""}, {Name: "b", LongestWait: 5000, Lost: "at 3.0 s: killed"}, {Name: "c", LongestWait: 1200, Lost: ""}}
	if r, err := Summarize(record); err != nil || r.Pause != 1200 {
		t.Errorf("got %+v, %v", r, err)
	}
}

func TestServerCPUOutlivesARestart(t *testing.T) {
	var u ServerUsage
	readings := []reading{{cpu: 100, memory: 5}, {cpu: 103, memory: 9}, {cpu: 1, memory: 2}}
	u.add(nil, readings[0])
	u.add(&readings[0], readings[1])
	u.add(&readings[1], readings[2])
	if u.CPUSeconds != 4 || u.PeakMemory != 9 {
		t.Errorf("got %+v", u)
	}
}
