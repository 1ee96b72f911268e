package drill

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/workload"
)

// Options say which trials Table runs.
type Options struct {
	// Cases holds the numbers of rows, and patterns such as kill-*. Without any, all are run.
	Cases []string
	// Trials is the number for each case, and First that of the first, from 1.
	Trials, First int
	// Calm, if not 0, is how long the cluster is first watched with no fault.
	Calm time.Duration
	// Explain prints what the nodes logged during each miss.
	Explain bool
	// JSON, if set, gets a line for each part of a trial.
	JSON io.Writer
}

// Cases returns the names that Options.Cases may match.
func Cases() (names []string) {
	for _, s := range allScenarios() {
		names = append(names, s.name)
	}
	return names
}

func (o *Options) scenarios() ([]scenario, error) {
	all := allScenarios()
	if len(o.Cases) == 0 {
		return all, nil
	}
	var chosen []scenario
	for _, pattern := range o.Cases {
		before := len(chosen)
		for _, s := range all {
			if matches, _ := path.Match(pattern, s.name); matches || pattern == strconv.Itoa(s.row.Number) {
				chosen = append(chosen, s)
			}
		}
		if len(chosen) == before {
			return nil, fmt.Errorf("no case matches %q; give a row from 1 to 7, or some of %s", pattern, strings.Join(Cases(), ", "))
		}
	}
	return chosen, nil
}

// Validate finds what would make Table fail before it began.
func (o *Options) Validate() error {
	_, err := o.scenarios()
	if err == nil && (o.Trials < 0 || o.First < 1) {
		return fmt.Errorf("cannot run %d trials from number %d; give 0 or more, from 1 or later", o.Trials, o.First)
	}
	return err
}

const tableRow = "%3v %-30v %5v %-26v %7v %7v %6v %-7v %5v %6v %7v %5v %6v %9v  %v\n"

// Table runs trials under the traffic, and prints each as it ends. It returns the records of the traffic, and
// the parts that were judged.
func Table(ctx context.Context, l *lab.Lab, traffic workload.RunOptions, o Options, out io.Writer) ([]*workload.Record, []*Part, error) {
	chosen, err := o.scenarios()
	if err != nil {
		return nil, nil, err
	}
	var parts []*Part
	run := func(t *trial, s scenario) error {
		s.script(t, s.name)
		t.lift()
		t.awaitCalm()
		if err := t.finish(); err != nil {
			return fmt.Errorf("trial %d of %s: %w", t.number+1, s.name, err)
		}
		parts = append(parts, t.parts...)
		return o.print(t, out)
	}
	records, err := beside(ctx, l, traffic, func(ctx context.Context, d *drill, plan workload.Plan) error {
		fmt.Fprintf(out, "%v\nWaits are in ms. A second's p99 is given above its floor. Again is in seconds.\n", plan)
		fmt.Fprintf(out, tableRow, "row", "case", "trial", "target", "longest", "before", "worst", "second", "again", "own", "late", "all", "epochs", "revisions", "verdict")
		t := d.newTrial(ctx, 0)
		t.wait(plan.Warmup)
		t.awaitCalm()
		if t.err == nil && o.Calm > 0 {
			t.err = run(t, scenario{noFault, "calm", func(t *trial, name string) {
				t.watch(noFault, name)
				t.wait(o.Calm)
			}})
		}
		// Round by round, so that a run which is cut short has some of each case.
		for i := 0; t.err == nil && i < o.Trials*len(chosen); i++ {
			t.err = run(d.newTrial(ctx, o.First-1+i/len(chosen)), chosen[i%len(chosen)])
		}
		return t.err
	})
	return records, parts, err
}

func (o *Options) print(t *trial, out io.Writer) error {
	for _, p := range t.parts {
		row, verdict := "-", "-"
		if p.Row != nil {
			row, verdict = strconv.Itoa(p.Row.Number), p.verdict()
		}
		fmt.Fprintf(out, tableRow, row, p.What, p.Trial, p.target(), ms(p.Longest), ms(p.Before), ms(p.Worst), p.WorstSite,
			seconds(p.Again), ms(p.Own), p.Everyone.Late, seconds(p.Everyone.Again), p.Epochs, p.Revisions, verdict)
		if o.Explain && len(p.Misses) > 0 {
			t.explain(p, out)
		}
		if o.JSON != nil {
			if err := json.NewEncoder(o.JSON).Encode(p); err != nil {
				return err
			}
		}
	}
	return nil
}

// explain prints the first node's line for each thing that was logged during a part, timed from its beginning.
func (d *drill) explain(p *Part, out io.Writer) {
	type entry struct {
		at   time.Duration
		text string
	}
	var entries []entry
	for _, n := range d.lab.Nodes {
		log, _ := os.ReadFile(n.Log) // Without it there is less to print.
		for line := range strings.Lines(string(log)) {
			stamp, text, _ := strings.Cut(strings.TrimPrefix(line, "time="), " ")
			if at, err := time.Parse(time.RFC3339, stamp); err == nil && at.Sub(d.start) >= p.Begin && at.Sub(d.start) < p.End {
				entries = append(entries, entry{at.Sub(d.start) - p.Begin, text})
			}
		}
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return int(a.at - b.at) })
	seen := map[string]bool{}
	for _, e := range entries {
		news := strings.Join(slices.DeleteFunc(strings.Fields(e.text), func(word string) bool { return strings.HasPrefix(word, "node=") }), " ")
		if !seen[news] {
			seen[news] = true
			fmt.Fprintf(out, "      %6s ms %s", ms(e.at), e.text)
		}
	}
}

// Summarize prints a line for each case, and returns how many parts missed their row.
func Summarize(parts []*Part, out io.Writer) (misses int) {
	judged := slices.DeleteFunc(slices.Clone(parts), func(p *Part) bool { return p.Row == nil })
	slices.SortStableFunc(judged, func(a, b *Part) int { return a.Row.Number - b.Row.Number })
	const line = "%3v %-30v %9v %17v %17v %17v\n"
	fmt.Fprintf(out, line, "row", "case", "met", "longest: mid, max", "worst: mid, max", "own: mid, max")
	for len(judged) > 0 {
		first := judged[0]
		var longest, worst, own []time.Duration
		met := 0
		judged = slices.DeleteFunc(judged, func(p *Part) bool {
			if p.What != first.What {
				return false
			}
			longest, worst, own = append(longest, p.Longest), append(worst, p.Worst), append(own, p.Own)
			if len(p.Misses) == 0 {
				met++
			}
			return true
		})
		misses += len(longest) - met
		fmt.Fprintf(out, line, first.Row.Number, first.What, fmt.Sprintf("%d of %d", met, len(longest)), spread(longest), spread(worst), spread(own))
	}
	return misses
}

func spread(waits []time.Duration) string {
	slices.Sort(waits)
	return ms(waits[len(waits)/2]) + ", " + ms(waits[len(waits)-1])
}
