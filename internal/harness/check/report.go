package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"tidewater/internal/harness/check/history"
	"tidewater/internal/harness/check/judge"
)

// brokenError names the promises that a check found broken.
type brokenError struct {
	seed     uint64
	promises []string
	// outright says that slowness does not explain every case.
	outright bool
}

func (e *brokenError) Error() string {
	return fmt.Sprintf("the check with seed %d failed: %s", e.seed, strings.Join(e.promises, ", "))
}

// ReportFile judges a saved history again.
func ReportFile(path string, out io.Writer) error {
	h, err := history.Load(path)
	if err != nil {
		return err
	}
	return Report(h, out)
}

// Report judges h and writes the verdict to out. It returns an error if a promise was broken.
func Report(h *history.History, out io.Writer) error {
	verdict := judge.Judge(h)
	reportAnswers(h, out)
	reportPauses(h, out)
	reportAttacks(h, out)

	fmt.Fprintln(out)
	if h.NoFeed {
		fmt.Fprintln(out, "not judged: tidewater.changes, and the timestamps that the database gave")
	}
	var broken []string
	outright := false
	for _, promise := range history.Promises {
		finding := verdict.Broken[promise]
		if finding == nil {
			continue
		}
		broken, outright = append(broken, string(promise)), outright || finding.Slow < finding.Count
		fmt.Fprintf(out, "BROKEN: %s, %d times\n", promise, finding.Count)
		for _, example := range finding.Examples {
			fmt.Fprintf(out, "  %s\n", strings.ReplaceAll(example, "\n", "\n  "))
		}
	}
	if len(broken) > 0 {
		return &brokenError{seed: h.Seed, promises: broken, outright: outright}
	}
	fmt.Fprintf(out, "no violation of any of %d promises in %d transactions, %d commits and %d faults\n",
		len(history.Promises), len(h.Txns), verdict.Commits, len(h.Faults))
	return nil
}

// reportAnswers shows what the run exercised, so that a pass can be weighed.
func reportAnswers(h *history.History, out io.Writer) {
	endings := map[history.Form]map[string]int{}
	for i := range h.Txns {
		t := &h.Txns[i]
		ending := t.Code
		switch {
		case t.Replayed:
			ending = "committed by a replay"
		case t.Result == history.OK && len(t.Writes) > 0:
			ending = "committed"
		case t.Result == history.OK:
			ending = "answered"
		case t.Code == "":
			ending = "rolled back"
		}
		if endings[t.Form] == nil {
			endings[t.Form] = map[string]int{}
		}
		endings[t.Form][ending]++
	}
	fmt.Fprintln(out)
	for _, form := range slices.Sorted(maps.Keys(endings)) {
		var counts []string
		for _, ending := range slices.Sorted(maps.Keys(endings[form])) {
			counts = append(counts, fmt.Sprintf("%s: %d", ending, endings[form][ending]))
		}
		fmt.Fprintf(out, "%-12s %s\n", form, strings.Join(counts, ", "))
	}
	fmt.Fprintf(out, "%-12s answered: %d\n", "outcome", len(h.Outcomes))
}

// reportPauses lists every trial. The pause is the longest wait for a commit at a node that stayed
// up and in touch with the majority; a fault that leaves no such node has none.
func reportPauses(h *history.History, out io.Writer) {
	if len(h.Faults) == 0 {
		return
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nfault\tat\tlasted\tpause\tcontended\tload\tlimit\tfirst command")
	orDash := func(t history.Time) string {
		if t == 0 {
			return "-"
		}
		return history.Format(t)
	}
	for i, pause := range judge.Pauses(h) {
		f := h.Faults[i]
		lasted := f.Recovered
		if lasted != history.Never {
			lasted -= f.Begin
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", f.Kind, history.Format(f.Begin), history.Format(lasted),
			orDash(pause.Probes), orDash(pause.Contended), orDash(pause.Load), orDash(f.PauseLimit), strings.Join(f.Commands[:min(1, len(f.Commands))], ""))
	}
	table.Flush()
}

// reportAttacks shows how the other clients fared under each attack, and what the hostile one was told.
func reportAttacks(h *history.History, out io.Writer) {
	if len(h.Attacks) == 0 {
		return
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nattack\tothers' requests\tp99\tlongest\tp99 on hot rows\tlargest node\tits own answers")
	for _, a := range append([]history.Attack{{Name: "(none)", End: h.Attacks[0].Begin}}, h.Attacks...) {
		var answers []string
		for _, answer := range slices.Sorted(maps.Keys(a.Answers)) {
			answers = append(answers, fmt.Sprintf("%s: %d", answer, a.Answers[answer]))
		}
		waits, memory := judge.Bystanders(h, &a), "-"
		if a.Nodes.PeakMemory != 0 {
			memory = fmt.Sprintf("%d MiB", a.Nodes.PeakMemory>>20)
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\t%s\n", a.Name, waits.Count, history.Format(waits.P99), history.Format(waits.Max),
			history.Format(judge.Contenders(h, &a).P99), memory, strings.Join(answers, ", "))
	}
	table.Flush()
}
