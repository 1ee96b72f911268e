package drill

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater/internal/harness/workload"
)

// timelineStep is fine enough to tell the steps of a fail-over apart. Requests that were due up to timelineLead before a fault can meet it.
const timelineStep, timelineLead = 25 * time.Millisecond, 250 * time.Millisecond

// timeline tells who was late in a part, by when their requests were due. It has a line for each step in which
// more than one in twenty of a site's requests were off target.
func (d *drill) timeline(p *Part) string {
	var out strings.Builder
	begin, struck := p.Begin-timelineLead, d.nodesOf(p.Targets)
	steps := make([][]workload.Settled, 1+(p.End-begin)/timelineStep)
	for _, r := range d.requests() {
		if r.Due >= begin && r.Due < p.End && r.Node >= 0 && !struck[r.Node] {
			step := (r.Due - begin) / timelineStep
			steps[step] = append(steps[step], r)
		}
	}
	for i, step := range steps {
		line, anyLate := "", false
		for site, name := range workload.Sites {
			all, late, longest := 0, 0, workload.Settled{}
			for _, r := range slices.DeleteFunc(slices.Clone(step), func(r workload.Settled) bool { return int(r.Site) != site }) {
				if all++; r.End-r.Due > d.rtt.Floor(site)+workload.TargetMargin {
					late++
				}
				if r.End-r.Due > longest.End-longest.Due {
					longest = r
				}
			}
			anyLate = anyLate || 20*late > all
			line += fmt.Sprintf("  %s %3d%% late, up to %4s at %-9s", name, 100*late/max(all, 1), ms(longest.End-longest.Due), d.lab.Nodes[longest.Node].Name)
		}
		if anyLate {
			fmt.Fprintf(&out, "      %6s ms due:%s\n", ms(time.Duration(i)*timelineStep-timelineLead), line)
		}
	}
	return out.String()
}
