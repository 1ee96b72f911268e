package drill

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater/internal/harness/lab"
	"tidewater/internal/harness/workload"
	"tidewater/internal/server/status"
)

// never is the wait of a request that failed, and the p99 of a site that answered nobody.
const never = time.Hour

// A Row holds the limits on what the clients of the nodes that a fault has not struck may feel. 0 is no limit.
type Row struct {
	Number  int           `json:"number"`
	Longest time.Duration `json:"longest_ns,omitempty"`
	// Again is the time in which they must be on target again, and Throughout says that they must never be off it.
	Again      time.Duration `json:"again_ns,omitempty"`
	Throughout bool          `json:"throughout,omitempty"`
	// Own limits the wait of the struck node's own clients.
	Own time.Duration `json:"own_ns,omitempty"`
	// Everyone also holds all clients together to the limits of everyone.go.
	Everyone bool `json:"everyone,omitempty"`
	// Steady allows no change of site, and one of roles.
	Steady bool `json:"steady,omitempty"`
}

// A Part is a stretch of a trial, and what the clients felt in it.
type Part struct {
	// Row is nil if nothing is promised.
	Row     *Row     `json:"row,omitempty"`
	What    string   `json:"what"`
	Trial   int      `json:"trial"`
	Targets []string `json:"targets"`
	// Gap is the time between two faults.
	Gap time.Duration `json:"gap_ns,omitempty"`
	// Begin and End are since the load's start.
	Begin time.Duration `json:"begin_ns"`
	End   time.Duration `json:"end_ns"`

	// Longest is the longest wait of the other nodes' clients, and Own of the targets'.
	Longest time.Duration `json:"longest_ns"`
	Own     time.Duration `json:"own_ns"`
	// Worst is how far the others' p99 was above the floor, in the worst second at the worst site. Before is the same
	// for the second before the part.
	Worst     time.Duration `json:"worst_ns"`
	WorstSite string        `json:"worst_site"`
	Before    time.Duration `json:"before_ns"`
	// Again is the end of the last second in which they were not on target, or never if that was the part's last.
	Again time.Duration `json:"again_ns"`
	// Everyone counts the targets' own clients too.
	Everyone Everyone `json:"everyone"`

	// Epochs counts the hand-offs, and Revisions those and all other changes of roles.
	Epochs    int `json:"epochs"`
	Revisions int `json:"revisions"`
	// Moved says that the adjudicators ended at another site.
	Moved bool `json:"moved,omitempty"`
	// Misses says which limits were passed.
	Misses []string `json:"misses,omitempty"`

	opening *status.Report
}

func (p *Part) end(now time.Duration, closing *status.Report) {
	p.End, p.Moved = now, homeOf(closing) != homeOf(p.opening)
	p.Epochs, p.Revisions = int(closing.Epoch)-int(p.opening.Epoch), int(closing.Revision)-int(p.opening.Revision)
}

// waitsBySite holds one second's waits.
type waitsBySite [len(workload.Sites)][]time.Duration

func (p *Part) measure(d *drill) {
	p.fill(d.requests(), d.nodesOf(p.Targets), d.rtt)
	p.judge(d.rate)
}

// fill works out the figures. A request counts in the second in which it ended, and seconds count from the part's
// beginning. One that outlasted the part counts as far as it had waited by then.
func (p *Part) fill(requests []workload.Settled, struck []bool, rtt workload.RTT) {
	var lost [len(workload.Sites)]bool
	for site, name := range lab.Sites {
		lost[site] = slices.Contains(p.Targets, name)
	}
	others := make([]waitsBySite, 1+(p.End-p.Begin)/time.Second) // the first is that before
	all := make([]waitsBySite, len(others))
	for _, r := range requests {
		own := lost[r.Origin] || r.Node >= 0 && struck[r.Node]
		wait := r.End - r.Due
		if !r.Succeeded {
			wait = never
		}
		if second := int((r.End - p.Begin + time.Second) / time.Second); r.End >= p.Begin-time.Second && second < len(all) {
			all[second][r.Site] = append(all[second][r.Site], wait)
			if !own {
				others[second][r.Site] = append(others[second][r.Site], wait)
			}
		}
		if r.End < p.Begin || r.Due >= p.End {
			continue
		}
		if wait -= max(0, r.End-p.End); own {
			p.Own = max(p.Own, wait)
		} else {
			p.Longest = max(p.Longest, wait)
		}
		p.Everyone.count(wait, r.Succeeded)
	}

	for site, waits := range others[0] {
		if slices.Sort(waits); !lost[site] {
			p.Before = max(p.Before, permille(waits, 990)-rtt.Floor(site))
		}
	}
	p.Worst, p.WorstSite, p.Again = reviewSeconds(others[1:], rtt, lost)
	_, _, p.Everyone.Again = reviewSeconds(all[1:], rtt, lost)
}

// reviewSeconds returns a Part's Worst, WorstSite and Again.
func reviewSeconds(seconds []waitsBySite, rtt workload.RTT, lost [len(workload.Sites)]bool) (worst time.Duration, worstSite string, again time.Duration) {
	for i, second := range seconds {
		for site, waits := range second {
			if lost[site] {
				continue
			}
			slices.Sort(waits)
			above := permille(waits, 990) - floor(rtt, site, lost)
			if above > worst {
				worst, worstSite = above, lab.Sites[site]
			}
			if above > workload.TargetMargin || permille(waits, 999) >= workload.GateTime {
				again = time.Duration(i+1) * time.Second
			}
		}
	}
	if again > 0 && again == time.Duration(len(seconds))*time.Second {
		again = never
	}
	return worst, worstSite, again
}

func permille(sorted []time.Duration, rank int) time.Duration {
	if len(sorted) == 0 {
		return never
	}
	return sorted[(len(sorted)*rank+999)/1000-1]
}

// floor is the round trip from a site to the nearest other that is not lost.
func floor(rtt workload.RTT, site int, lost [len(workload.Sites)]bool) time.Duration {
	next, previous := (site+1)%len(lost), (site+len(lost)-1)%len(lost)
	switch {
	case lost[next] && !lost[previous]:
		return rtt[previous]
	case lost[previous] && !lost[next]:
		return rtt[site]
	}
	return rtt.Floor(site)
}

// judge holds the part to its row, under a load of rate requests a second.
func (p *Part) judge(rate float64) {
	row := cmp.Or(p.Row, new(Row))
	miss := func(missed bool, what string) {
		if missed {
			p.Misses = append(p.Misses, what)
		}
	}
	miss(row.Longest > 0 && p.Longest > row.Longest, "longest")
	miss(row.Throughout && p.Again > 0, "worst second")
	miss(row.Again > 0 && p.Again > row.Again, "on target again")
	miss(row.Own > 0 && p.Own > row.Own, "own clients")
	miss(row.Steady && (p.Moved || p.Revisions > 1), "changes")
	if row.Everyone {
		p.Misses = append(p.Misses, p.Everyone.misses(rate)...)
	}
}

func ms(d time.Duration) string {
	if d > never/2 {
		return "never"
	}
	return fmt.Sprint(d.Round(time.Millisecond).Milliseconds())
}

func seconds(d time.Duration) string {
	if d == never {
		return "never"
	}
	return fmt.Sprint(d.Seconds())
}

func (p *Part) String() string {
	return fmt.Sprintf("at %.0f s, %s: other nodes' clients waited at most %s ms, their worst p99 was %s ms above the floor (%s), "+
		"and their last second off target ended at: %s; its own waited at most %s ms; %d epochs, %d revisions",
		p.Begin.Seconds(), p.What, ms(p.Longest), ms(p.Worst), p.WorstSite, seconds(p.Again), ms(p.Own), p.Epochs, p.Revisions)
}

func (p *Part) target() string {
	if p.Gap > 0 {
		return strings.Join(p.Targets, fmt.Sprintf(", %v, ", p.Gap))
	}
	return strings.Join(p.Targets, ", ")
}

func (p *Part) verdict() string {
	if len(p.Misses) == 0 {
		return "ok"
	}
	return "MISS: " + strings.Join(p.Misses, ", ")
}
