package workload

import (
	"fmt"
	"io"
	"strings"
	"time"
)

// String says what a run is about to do.
func (p Plan) String() string {
	var what []string
	if p.Workload.openLoop() {
		what = append(what, fmt.Sprintf("%s at %.0f a second on %d connections", p.name(), p.Rate, p.Connections))
	}
	if p.TroubleEvery > 0 {
		what = append(what, fmt.Sprintf("rough, with a trouble every %v", p.TroubleEvery))
	}
	if p.Hedge > 0 {
		what = append(what, fmt.Sprintf("hedged after %v", p.Hedge))
	}
	if p.SurgeFor > 0 {
		what = append(what, fmt.Sprintf("surge to %.0f for %v", p.SurgeRate, p.SurgeFor))
	}
	if p.StormClients > 0 {
		what = append(what, fmt.Sprintf("storm of %d clients on %d cards", p.StormClients, p.StormCards))
		if p.StormForUpdate {
			what[len(what)-1] += " with FOR UPDATE"
		}
	}
	for _, l := range p.Loads {
		what = append(what, l.String())
	}
	if p.StockPgx {
		what = append(what, "through stock pgx")
	}
	if p.Parts > 1 {
		what = append(what, fmt.Sprintf("in %d parts", p.Parts))
	}
	return fmt.Sprintf("%s; seed %d", strings.Join(what, "; "), p.Seed)
}

// String is the second's line in a run's output.
func (s Second) String() string {
	var commits, failed, refused int64
	var sites strings.Builder
	for i, site := range s.Sites {
		commits, failed, refused = commits+site.Commits(), failed+site.Failed, refused+site.Refused
		fmt.Fprintf(&sites, " | %s %6d", Sites[i], site.Commits())
		if site.Count > 0 || site.StormCommits == 0 {
			fmt.Fprintf(&sites, " p50 %5v p99 %5v", site.P50, site.P99)
		}
	}
	if len(s.Loads) > 0 && commits+failed+refused == 0 {
		sites.Reset()
	}
	for _, l := range s.Loads {
		commits += l.Succeeded()
		fmt.Fprintf(&sites, " | %s %6d p50 %5v p99 %5v", l.Name, l.Succeeded(), l.P50, l.P99)
		if l.Failed+l.Refused > 0 {
			fmt.Fprintf(&sites, ", %d failed, %d refused", l.Failed, l.Refused)
		}
	}
	line := fmt.Sprintf("%4ds %7d commits%s", s.At, commits, sites.String())
	if failed+refused > 0 {
		line += fmt.Sprintf(" | %d failed, %d refused", failed, refused)
	}
	if s.Warmup {
		line += " | warm-up"
	}
	return line
}

const tableRow = "%-8v %-13v %10v %8v %7v %8v %8v %8v %8v\n"

// WriteTable prints the result for people.
func (r *Result) WriteTable(w io.Writer) {
	line := func(label, format string, args ...any) {
		fmt.Fprintf(w, "%-10s %s\n", label, fmt.Sprintf(format, args...))
	}
	if r.Plan.onFerrolink() {
		fmt.Fprintf(w, "%v; %d cards, %.0f s measured\n\n", r.Plan, r.Dataset.Cards, r.Seconds)
	} else {
		fmt.Fprintf(w, "%v; %.0f s measured\n\n", r.Plan, r.Seconds)
	}
	for i := range r.Loads {
		r.Loads[i].writeTable(w, r.Plan.RTT, line)
	}
	if r.Plan.Workload != LoadsOnly || r.Storm != nil {
		r.writeWaits(w)
	}
	r.describeTraffic(line)
	r.describeUsage(line)
	if r.Audit != nil {
		line("audit", "%v", r.Audit)
	}
	if r.Plan.Workload.openLoop() {
		line("verdict", "%s", r.Verdict())
		for _, miss := range r.Misses {
			line("", "%s", miss)
		}
	}
}

func (r *Result) writeWaits(w io.Writer) {
	fmt.Fprintf(w, tableRow, "site", "waits in ms", "count", "failed", "floor", "p50", "p99", "p99.9", "max")
	for i, s := range r.Sites {
		rows := s.rows()
		if r.Storm != nil {
			rows = append(rows, namedWaits{"storm", r.Storm.Waits[i]})
		}
		for _, row := range rows {
			if v := row.waits; v.Count > 0 {
				fmt.Fprintf(w, tableRow, s.Site, row.name, v.Count, v.Failed, s.Floor, v.P50, v.P99, v.P999, v.Max)
			}
		}
	}
	fmt.Fprintln(w)
}

// Verdict names the highest grade that the load reached.
func (r *Result) Verdict() string {
	switch {
	case r.OnTarget:
		return "on target"
	case r.Held:
		return "held, but not on target"
	}
	return "not held"
}

type lineWriter func(label, format string, args ...any)

func bySite(describe func(site int) string) string {
	var parts []string
	for site, name := range Sites {
		parts = append(parts, name+" "+describe(site))
	}
	return strings.Join(parts, ", ")
}

func (r *Result) describeTraffic(line lineWriter) {
	var declines, moved, hedged int64
	for _, s := range r.Sites {
		declines, moved, hedged = declines+s.Declined, moved+s.Moved, hedged+s.Hedged
	}
	line("commits", "%.1f a second, of %.1f offered; %.4f%% succeeded; %d were declines", r.CommitsPerSecond, r.OfferedPerSecond, 100*r.Success, declines)
	if r.Plan.Workload.openLoop() {
		line("attempts", "%.2f a commit, at most %d, in a sample of %d", r.Attempts.Mean(), r.Attempts.Max, r.Attempts.Transactions)
		line("shares", "of successes (and of requests): %s", bySite(func(i int) string {
			return fmt.Sprintf("%.1f%% (%.1f%%)", 100*r.Sites[i].SuccessShare, 100*r.Sites[i].RequestShare)
		}))
		line("pause", "%v ms", r.Pause)
		line("seconds", "of the measured time: held %v; on target %v", r.HeldFrom, r.OnTargetFrom)
		r.describeRecoveries(line)
	}
	if s := r.Shedding; s != nil {
		line("shed", "%d partitions with %d entries; the longest export took %v ms, and the longest schema change %v", s.Partitions, s.Entries, s.LongestExport, s.LongestChange)
	}
	if s := r.Storm; s != nil {
		line("storm", "%.1f commits a second; %.2f attempts each, at most %d; the unluckiest client committed %d",
			s.CommitsPerSecond, s.Attempts.Mean(), s.Attempts.Max, s.FewestCommits)
		line("", "shares: %s", bySite(func(i int) string { return fmt.Sprintf("%.1f%%", 100*s.Shares[i]) }))
	}
	for _, n := range r.Nodes {
		if n.Lost != "" {
			line("lost", "%s, for %v ms in all, first %s", n.Name, n.LostFor, strings.Join(strings.Fields(n.Lost), " "))
		}
	}
	if hedged > 0 {
		line("hedged", "%d requests were late, and were sent again through another node", hedged)
	}
	if moved > 0 {
		line("moved", "%d requests left a lost site", moved)
	}
	describeErrors(r.Errors, line)
}

func (r *Result) describeUsage(line lineWriter) {
	var cpu float64
	var memory, disk, growth int64
	for _, s := range r.Servers {
		cpu, memory = cpu+s.CPUSeconds, max(memory, s.PeakMemory)
		disk, growth = disk+s.PeakDisk, growth+s.LastDisk-s.FirstDisk
		if s.Error != "" {
			line("servers", "figures are incomplete: %s", s.Error)
		}
	}
	if len(r.Servers) > 0 {
		line("servers", "%.0f µs of CPU a commit (%.1f cores); peak memory %d MiB a node; peak disk %d MiB in all (%+d MiB)",
			r.CPUPerCommit, ratio(cpu, r.Seconds), memory>>20, disk>>20, growth>>20)
	}
	if !r.Plan.Workload.openLoop() {
		line("generator", "%.2f cores", r.GeneratorCores)
		return
	}
	line("generator", "%.2f cores; p99 from due to sent, in ms: %s", r.GeneratorCores,
		bySite(func(i int) string { return r.Sites[i].Queued.P99.String() }))
}

// ProgressBar returns a function for InitOptions.Progress. On a terminal it redraws one line;
// elsewhere it prints a line for each tenth.
func ProgressBar(w io.Writer, terminal bool) func(loaded, total int64) {
	const width = 30
	began, shown := time.Now(), int64(0)
	return func(loaded, total int64) {
		start, end, step := "", "\n", 10*loaded/total
		if terminal {
			start, step = "\r", 1000*loaded/total
			if loaded < total {
				end = ""
			}
		}
		if step == shown {
			return
		}
		shown = step
		fmt.Fprintf(w, "%s[%-*s] %3d%% %d of %d batches, %.0f s %s", start, width, strings.Repeat("=", int(width*loaded/total)),
			100*loaded/total, loaded, total, time.Since(began).Seconds(), end)
	}
}
