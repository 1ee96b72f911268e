package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

const shownEvents = 5

// String lays the report out for a terminal, the verdict first.
func (r *Report) String() string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%s\n%s\n", r.Summary, r.Survives)
	for _, problem := range slices.Concat(r.Problems, r.Notes) {
		fmt.Fprintf(w, "  - %s\n", problem)
	}
	fmt.Fprintf(w, "\nCluster %s in epoch %d, as %s sees it. It has format %d.\n%s", r.Cluster, r.Epoch, r.Node, r.Format, r.upgrade())
	if !r.Verified.IsZero() {
		fmt.Fprintf(w, "Every copy has been compared since %s.\n", r.Verified.Format(time.RFC3339))
	}
	if r.Secrets != "" {
		fmt.Fprintln(w, r.Secrets)
	}

	fmt.Fprintln(w, "\nNODE\tSITE\tSTATE\tCLOCK OFFSET\tFRONTIER LAG\tROLES\tSTORES BUCKETS")
	for _, n := range r.Nodes {
		offset, lag := "-", "-"
		if n.Up {
			offset, lag = fmt.Sprintf("%+d ms", int(n.ClockOffset)), fmt.Sprintf("%.0f ms", n.FrontierLag)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", n.Name, n.Site, n.State, offset, lag, cmp.Or(strings.Join(n.Roles, ", "), "-"), cmp.Or(n.Stores, "-"))
	}

	fmt.Fprintln(w, "\nRANGE\tADJUDICATOR\tVOTERS OF ITS LOG")
	for _, owned := range r.Ranges {
		fmt.Fprintf(w, "%s\t%s\t%s\n", owned.Buckets, owned.Adjudicator, strings.Trim(fmt.Sprint(owned.Voters), "[]"))
	}

	if len(r.Ranges) == 1 && len(r.Ranges[0].Threads) > 0 {
		fmt.Fprintln(w, "\nTHREAD\tITS RANGE\tTRANSACTIONS/S\tBUSY")
		for i, thread := range r.Ranges[0].Threads {
			fmt.Fprintf(w, "%d\t%s\t%d\t%d%%\n", i+1, thread.Buckets, thread.PerSecond, thread.BusyPercent)
		}
	}

	fmt.Fprintln(w, "\nSITE\tNODES UP\tCOMMITS/S\tFLOOR\tMEDIAN WAIT\tP99 WAIT")
	known := func(m Millis) string {
		if m == 0 {
			return "-"
		}
		return fmt.Sprintf("%.0f ms", m)
	}
	for _, s := range r.Sites {
		fmt.Fprintf(w, "%s\t%d of %d\t%d\t%s\t%s\t%s\n", s.Name, s.NodesUp, s.Nodes, s.Commits, known(s.Floor), known(s.Median), known(s.P99))
	}

	fmt.Fprintln(w, "\nLINK\tROUND TRIP\tLOSS\tRATE\tROUTE\tCARRIER")
	for _, link := range r.Links {
		for _, d := range link.Directions {
			rate := fmt.Sprintf("%.1f Mbit/s", float64(d.Rate)*8/1e6)
			if d.Narrow {
				rate += ", full"
			}
			fmt.Fprintf(w, "%s to %s\t%s\t%.2f%%\t%s\t%s\t%s\n", d.From, d.To, known(link.RTT), d.Loss, rate, cmp.Or(d.Route, "-"), d.Carrier)
		}
	}

	fmt.Fprintln(w, "\nUTC\tRECENT EVENTS")
	for _, event := range r.Events[max(len(r.Events)-shownEvents, 0):] {
		fmt.Fprintf(w, "%s\t%s\n", event.Time.UTC().Format(time.DateTime), event.Text)
	}
	w.Flush()
	return text.String()
}
