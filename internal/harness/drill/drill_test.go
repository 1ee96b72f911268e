package drill

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/harness/workload"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func TestAPartIsJudgedByTheOtherNodesClients(t *testing.T) {
	const ms = time.Millisecond
	// Each site has one node that is well, and east has node 3 too, which is struck at 1 s.
	struck, rtt := []bool{false, false, false, true}, workload.RTT{70 * ms, 110 * ms, 150 * ms}
	for _, c := range []struct {
		name string
		// The requests that end at a node in a second of the part wait so long, or are missing.
		node, second int
		wait         time.Duration
		misses       []string
	}{
		{"an early pause", 0, 2, 290 * ms, nil},
		{"a long pause", 0, 1, 310 * ms, []string{"longest"}},
		{"slow for too long", 1, 3, 111 * ms, []string{"on target again"}},
		{"west has a higher floor", 2, 3, 149 * ms, nil},
		{"a site that answers nobody", 2, 4, 0, []string{"on target again"}},
		{"its own clients hedge", 3, 4, 590 * ms, nil},
		{"its own clients are stuck", 3, 1, 610 * ms, []string{"own clients"}},
	} {
		var requests []workload.Settled
		for end := time.Duration(0); end < 5*time.Second; end += 10 * ms {
			for node := range struck {
				wait, site := rtt.Floor(node%3)+5*ms, uint8(node%3)
				if node == c.node && int(end/time.Second) == c.second {
					wait = c.wait
				}
				if wait > 0 {
					requests = append(requests, workload.Settled{Due: end - wait, End: end, Succeeded: true, Origin: site, Site: site, Node: int16(node)})
				}
			}
		}
		row := *adjudicatorLost
		row.Everyone = false // That is the next test's.
		p := &Part{Row: &row, Begin: time.Second, End: 5 * time.Second}
		p.fill(requests, struck, rtt)
		if p.judge(400); !slices.Equal(p.Misses, c.misses) {
			t.Errorf("%s: missed %q, want %q: %v", c.name, p.Misses, c.misses, p)
		}
	}
}

func TestAPartIsJudgedByAllClientsToo(t *testing.T) {
	const ms = time.Millisecond
	struck, rtt := []bool{false, false, false, true}, workload.RTT{70 * ms, 110 * ms, 150 * ms}
	for _, c := range []struct {
		name string
		// The requests that end at the struck node within lasts of the fault wait so long.
		lasts, wait time.Duration
		fail        bool
		misses      []string
	}{
		{"a quarter of a second's requests are late", time.Second, 990 * ms, false, nil},
		{"one more is", time.Second + 10*ms, 310 * ms, false, []string{"all: late"}},
		{"one waits too long", 10 * ms, 1010 * ms, false, []string{"all: longest"}},
		{"one fails", 10 * ms, 80 * ms, true, []string{"all: failed", "all: longest"}},
		{"they are slow for five seconds", 5 * time.Second, 111 * ms, false, nil},
		{"or for six", 6 * time.Second, 111 * ms, false, []string{"all: on target again"}},
	} {
		var requests []workload.Settled
		for end := time.Duration(0); end < 9*time.Second; end += 10 * ms {
			for node := range struck {
				wait, site, hit := rtt.Floor(node%3)+5*ms, uint8(node%3), struck[node] && end >= time.Second && end < time.Second+c.lasts
				if hit {
					wait = c.wait
				}
				requests = append(requests, workload.Settled{Due: end - wait, End: end, Succeeded: !hit || !c.fail, Origin: site, Site: site, Node: int16(node)})
			}
		}
		p := &Part{Row: nodeReturns, Begin: time.Second, End: 9 * time.Second}
		p.fill(requests, struck, rtt)
		if p.judge(400); !slices.Equal(p.Misses, c.misses) {
			t.Errorf("%s: missed %q, want %q: %+v", c.name, p.Misses, c.misses, p.Everyone)
		}
	}
}

// Speed is not judged here: only that the troubles are made and undone, and that hedged requests pass the audit.
func TestRoughRunsByItselfOnALab(t *testing.T) {
	options := labtest.Options(2)
	options.RTT = []float64{7, 11, 15}
	l := labtest.Up(t, options)
	o, err := Traffic(l)
	must(t, err)
	must(t, workload.Init(t.Context(), workload.InitOptions{Targets: o.Targets, Cards: 5000}))
	o.Workload, o.Rate, o.TroubleEvery, o.Duration, o.Quiesce = workload.Peak, 300, 2*time.Second, 14*time.Second, workload.LongestWork
	o.Hedge = 60 * time.Millisecond
	var out strings.Builder
	records, err := Run(t.Context(), l, o, &out)
	must(t, err)
	_, err = workload.Audit(t.Context(), workload.AuditOptions{Targets: o.Targets, Records: records})
	must(t, err)
	r, err := workload.Summarize(records...)
	must(t, err)
	hedged := r.Sites[0].Hedged + r.Sites[1].Hedged + r.Sites[2].Hedged
	if r.Success != 1 || hedged == 0 || len(r.Recoveries) != 7 {
		t.Errorf("%.2f%% succeeded, %d were hedged, and %d troubles were judged:\n%s", 100*r.Success, hedged, len(r.Recoveries), &out)
	}
}

// A slow disk stands in for a slow machine, whose node is still starting when the next trouble is due.
func TestNextTroubleFindsItsTargetWhileANodeStarts(t *testing.T) {
	options := labtest.Options(2)
	options.RTT = []float64{7, 11, 15}
	l := labtest.Up(t, options)
	d := &drill{lab: l, start: time.Now()}

	first := d.newTrial(t.Context(), 0)
	first.watch(nil, "power loss", "east-1")
	first.inflict(workload.Trouble{Kind: workload.PowerLoss, Target: "east-1"})
	must(t, l.SlowDisk("east-1", 500*time.Millisecond))
	first.lift()
	must(t, first.err)
	time.Sleep(time.Second) // As in the rough test, between one trouble's end and the next one.

	next := d.newTrial(t.Context(), 0)
	target := next.node(adjudicator)
	must(t, next.err)
	t.Logf("%s adjudicates", target)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
