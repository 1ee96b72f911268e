package workload

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/harness/workload/app"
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
	plan := Plan{Workload: Peak, Parts: 1, Sample: 100, Warmup: time.Second, Duration: time.Second, RTT: RTTOf([3]float64{70, 110, 150})}
	data := datasetFor(Peak, 10_000)
	t := tally{plan: &plan, measured: plan.window(), longest: make([]time.Duration, 1), ledger: newBookkeeper(&plan, data, 1, 1)}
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

func TestABacklogIsNotCommitted(t *testing.T) {
	const ms = time.Millisecond
	record := recordOf(
		sample{n: 100, wait: 100 * ms},
		sample{n: 300, wait: 5000 * ms},
		sample{20, 100 * ms, request{due: -50 * ms}},
		sample{7, 10 * ms, request{due: -50 * ms}},
		sample{9, 100 * ms, request{op: opRead}},
	)
	record.Servers = []ServerUsage{{CPUSeconds: 0.12}}
	r, err := Summarize(record)
	must(t, err)
	if r.CommitsPerSecond != 120 || r.OfferedPerSecond != 400 || r.CPUPerCommit != 1000 {
		t.Errorf("%v commits a second of %v offered, at %v µs each; want 120 of 400 at 1000", r.CommitsPerSecond, r.OfferedPerSecond, r.CPUPerCommit)
	}
}

func TestALoadsBacklogIsNotCommitted(t *testing.T) {
	for _, interrupted := range []bool{false, true} {
		r := &run{RunOptions: RunOptions{Plan: Plan{Workload: LoadsOnly, Parts: 1, Duration: time.Hour, Loads: []Load{{Name: "caps", Rate: 1}}}}}
		r.measured = r.window()
		l := &loadRun{Load: r.Loads[0], run: r, record: LoadRecord{Kinds: make([]kindFigures, 2)}}
		settleAfter := func(wait time.Duration) {
			r.clock.start.Store(new(time.Now().Add(-wait)))
			l.settle(0, arrival{}, app.Receipt{}, 1, true)
		}
		settleAfter(time.Second)
		if interrupted {
			r.measured.to.Store(int64(time.Minute))
			settleAfter(2 * time.Minute)
		} else {
			settleAfter(2 * time.Hour)
		}
		result, err := Summarize(&Record{Plan: r.Plan, Measured: time.Second, Loads: []LoadRecord{l.record}})
		must(t, err)
		if got := result.Loads[0]; got.CommitsPerSecond != 1 || got.OfferedPerSecond != 2 || got.Success != 1 || result.CommitsPerSecond != 1 {
			t.Errorf("interrupted %v: got %+v", interrupted, got)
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

// East's clients wait out central's cut, and east is itself cut off later.
func TestPauseCountsANodeUntilItIsLost(t *testing.T) {
	plan := Plan{Workload: Peak, Parts: 1, Sample: 100}
	east := tally{plan: &plan, measured: plan.window(), longest: make([]time.Duration, 2), ledger: newBookkeeper(&plan, datasetFor(Peak, 10_000), 1, 1)}
	stayed := request{card: 1, due: 20 * time.Second, tries: 1}
	east.add(&stayed, 1, true, 23*time.Second)
	left := request{card: 1, due: 110 * time.Second, tries: 2, node: 1}
	left.excuseUntil(114 * time.Second)
	east.add(&left, 1, true, 115*time.Second)

	record := recordOf()
	record.Nodes = []NodeResult{
		{Name: "east", LongestWait: millis(east.longest[0]), Lost: "at 114.0 s: cut off"},
		{Name: "west", LongestWait: millis(east.longest[1])},
	}
	if r, err := Summarize(record); err != nil || r.Pause != 3000 || r.Nodes[1].LongestWait != 1000 {
		t.Errorf("got %+v, %v", r, err)
	}
}

func TestOnlyAbsenceIsExcused(t *testing.T) {
	refusal := func(why string) error { return &pgconn.PgError{Code: cannotServe, Message: "it is " + why} }
	for _, c := range []struct {
		lostBy, err error
		excused     bool
	}{
		{nil, io.EOF, true},
		{nil, refusal("cut off"), true},
		{nil, refusal("catching up"), false},
		{nil, &pgconn.PgError{Code: overloaded}, false},
		{errors.New("silent"), net.ErrClosed, true},
		{refusal("catching up"), net.ErrClosed, false},
	} {
		n := new(node)
		if c.lostBy != nil {
			n.lost.Store(true)
			n.away.Store(showsAbsence(c.lostBy))
		}
		if n.wentAway(c.err) != c.excused {
			t.Errorf("%v at a node lost by %v: excused is %v", c.err, c.lostBy, !c.excused)
		}
	}
}

func TestAgainCountsFromTheLastBadSecond(t *testing.T) {
	r := Result{Plan: Plan{RTT: RTTOf([3]float64{70, 110, 150})}, Seconds: 12}
	// Each is east's p99 in a second, or 0 if nothing was answered anywhere.
	for i, p99 := range []Millis{80, 80, 0, 2000, 80, 80, 1500, 200, 80, 80, 80, 400} {
		s := Second{At: i + 1, Pause: p99}
		if p99 > 0 {
			s.Sites[0].Waits, s.Sites[1].Waits, s.Sites[2].Waits = Waits{Count: 100, P99: p99}, Waits{Count: 100}, Waits{Count: 100}
		}
		r.Series = append(r.Series, s)
	}
	faults := []Fault{{At: 0}, {At: 2 * time.Second}, {At: 10 * time.Second}}
	r.JudgeFaults(faults)
	want := []Recovery{
		{faults[0], 80, 80, "east", 1, Again{}, Again{}},
		{faults[1], 2000, 2000, "east", 4, Again{After: 5}, Again{After: 6}},
		{faults[2], 400, 400, "east", 12, Again{2, true}, Again{2, true}},
	}
	if !slices.Equal(r.Recoveries, want) {
		t.Errorf("got %+v\nwant %+v", r.Recoveries, want)
	}
}

func TestFloorRisesWhileASiteIsAway(t *testing.T) {
	var s Second
	s.Sites[0].Waits, s.Sites[2].Waits = Waits{Count: 100, P99: 185}, Waits{Count: 100, P99: 185}
	if _, onTarget := s.grades(RTTOf([3]float64{70, 110, 150})); !onTarget {
		t.Error("35 ms over the round trip from east to west missed the target, though central is away")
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
