package demo

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"tidewater/internal/harness/workload"
)

// metFaults reports whether anything was done to the lab, from the screen or from another terminal.
func (s *stage) metFaults(result *workload.Result) bool {
	return len(s.faults) > 0 || slices.ContainsFunc(result.Nodes, func(n workload.NodeResult) bool { return n.Lost != "" })
}

// summarize tells what the faults cost the clients. It leaves out the benchmark's verdict and each
// try's error, since both are what a fault is expected to cause.
func (s *stage) summarize(result *workload.Result, out io.Writer) {
	line := func(label, format string, args ...any) {
		fmt.Fprintf(out, "%-10s %s\n", label, fmt.Sprintf(format, args...))
	}
	fmt.Fprintf(out, "%.0f s of fares and top-ups, with faults\n", result.Seconds)
	const shown = 8
	for _, fault := range s.faults[:min(len(s.faults), shown)] {
		fmt.Fprintln(out, fault)
	}
	if more := len(s.faults) - shown; more > 0 {
		fmt.Fprintf(out, "        and %d more\n", more)
	}

	const row = "%-8v %9v %7v %8v %8v %8v\n"
	fmt.Fprintf(out, "\n"+row, "site", "requests", "failed", "floor", "median", "slowest")
	var requests, failed, moved, retried int64
	var unused []string
	for _, site := range result.Sites {
		count, lost := site.Requests.Count+site.Reads.Count, site.Requests.Failed+site.Reads.Failed
		fmt.Fprintf(out, row, site.Site, count, lost, site.Floor, site.Requests.P50, max(site.Requests.Max, site.Reads.Max))
		requests, failed, moved = requests+count, failed+lost, moved+site.Moved
		if nodes := lostNodes(result, site.Site); nodes > 0 {
			unused = append(unused, fmt.Sprintf("%d at %s", nodes, site.Site))
		}
	}
	fmt.Fprint(out, "Waits are in ms, from when a request was due.\n\n")
	for _, e := range result.Errors {
		retried += e.Count
	}

	if failed == 0 {
		line("requests", "all %d succeeded", requests)
	} else {
		line("requests", "%d of %d failed, since no node that their clients tried could commit in time", failed, requests)
	}
	if retried > 0 {
		line("retries", "%d tries were refused or lost their connection", retried)
	}
	if moved > 0 {
		line("", "%d requests went to another site while their own was away", moved)
	}
	if len(unused) > 0 {
		line("nodes", "clients did for a while without %s", strings.Join(unused, ", "))
	}
	line("audit", "%v", result.Audit)
}

func lostNodes(result *workload.Result, site string) (count int) {
	for _, n := range result.Nodes {
		if n.Lost != "" && strings.HasPrefix(n.Name, site+" ") {
			count++
		}
	}
	return count
}
