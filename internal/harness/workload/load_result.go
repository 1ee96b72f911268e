package workload

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// A LoadResult is what a run measured of one Load. A commit is a transaction that ended as its application meant it to.
type LoadResult struct {
	Load Load `json:"load"`
	// These two are as in a Result.
	CommitsPerSecond float64 `json:"commits_per_second"`
	OfferedPerSecond float64 `json:"offered_per_second"`
	// Success is the share of transactions that committed, and Retried the share that were sent more than once.
	Success  float64  `json:"success"`
	Retried  float64  `json:"retried"`
	Attempts Attempts `json:"attempts"`
	// Held is by the third rule of measurement, over all kinds of transaction together.
	Held   bool                  `json:"held"`
	Sites  [siteCount]Waits      `json:"sites"`
	Kinds  []KindResult          `json:"kinds"`
	Surge  *SurgeResult          `json:"surge,omitempty"`
	Errors map[string]ErrorCount `json:"errors,omitempty"`
}

// A KindResult covers one kind of transaction.
type KindResult struct {
	Name     string           `json:"name"`
	Sites    [siteCount]Waits `json:"sites"`
	Retried  int64            `json:"retried"`
	Attempts Attempts         `json:"attempts"`
}

// A SurgeResult tells how a load fared during its surge, and afterwards.
type SurgeResult struct {
	// MeanCommits and LeastCommits are of the surge's seconds.
	MeanCommits  float64 `json:"mean_commits"`
	LeastCommits int64   `json:"least_commits"`
	// NormalAfter counts the seconds from the surge's end to the last in which a transaction failed or was refused,
	// or p99 was over GateTime and over twice that of the warm-up's last second.
	NormalAfter int `json:"normal_after_s"`
}

// A LoadSecond is one load's part of a Second.
type LoadSecond struct {
	Name string `json:"name"`
	Waits
	Refused int64 `json:"refused,omitempty"`
}

func (l Load) second(f secondFigures) LoadSecond {
	return LoadSecond{l.Name, f.Requests.waits(), f.Refused}
}

// addLoad adds up the records of load i, and returns its commits. The series must have been made.
func (r *Result) addLoad(i int, records []*Record) (commits int64) {
	load := r.Plan.Loads[i]
	result := LoadResult{Load: load, Errors: map[string]ErrorCount{}, Held: true}
	var sites [siteCount]histogram
	var retried, succeeded, count int64
	for k, name := range load.app().Mix().Kinds {
		kind := KindResult{Name: name}
		var waits [siteCount]histogram
		for _, record := range records {
			f := &record.Loads[i].Kinds[k]
			kind.Retried += f.Retried
			kind.Attempts.merge(f.Attempts)
			for site := range waits {
				waits[site].merge(f.Waits[site])
			}
		}
		for site := range waits {
			kind.Sites[site] = waits[site].waits()
			sites[site].merge(waits[site])
		}
		retried += kind.Retried
		result.Attempts.merge(kind.Attempts)
		result.Kinds = append(result.Kinds, kind)
	}
	for site := range sites {
		w := sites[site].waits()
		result.Sites[site], result.Held = w, result.Held && w.P99 < millis(GateTime)
		succeeded, count = succeeded+w.Succeeded(), count+w.Count
	}
	result.Success, result.Retried = ratio(succeeded, count), ratio(retried, count)
	result.Held = result.Held && result.Success >= leastSuccess

	var seconds []secondFigures
	for _, record := range records {
		mergeErrors(result.Errors, record.Loads[i].Errors)
		seconds = mergeSeconds(seconds, record.Loads[i].Seconds)
		commits += record.Loads[i].Commits
	}
	result.CommitsPerSecond, result.OfferedPerSecond = ratio(float64(commits), r.Seconds), ratio(float64(count), r.Seconds)
	r.OfferedPerSecond += result.OfferedPerSecond
	for at := range r.Series {
		r.Series[at].Loads = append(r.Series[at].Loads, load.second(seconds[at]))
	}
	if load.SurgeFor > 0 {
		result.Surge = r.judgeSurge(i)
	}
	r.Loads = append(r.Loads, result)
	return commits
}

func (r *Result) judgeSurge(load int) *SurgeResult {
	s, limit := new(SurgeResult), millis(GateTime)
	calm := int((r.Plan.Warmup + r.Plan.Loads[load].SurgeFor) / time.Second)
	var commits []int64
	var total int64
	for _, second := range r.Series {
		switch l := second.Loads[load]; {
		case second.Warmup:
			limit = max(millis(GateTime), 2*l.P99)
		case second.At <= calm:
			commits, total = append(commits, l.Succeeded()), total+l.Succeeded()
		case l.Failed+l.Refused > 0 || l.P99 > limit && r.measured(second):
			s.NormalAfter = second.At - calm
		}
	}
	if len(commits) > 0 {
		s.MeanCommits, s.LeastCommits = ratio(total, int64(len(commits))), slices.Min(commits)
	}
	return s
}

// measured reports whether a second lies within the measured time. Those after it have only the slowest requests.
func (r *Result) measured(s Second) bool {
	return !s.Warmup && float64(s.At) <= r.Plan.Warmup.Seconds()+r.Seconds
}

func (l *LoadResult) writeTable(w io.Writer, rtt RTT, line lineWriter) {
	fmt.Fprintf(w, tableRow, "site", l.Load.Name, "count", "failed", "floor", "p50", "p99", "p99.9", "max")
	for site, name := range Sites {
		for _, kind := range l.Kinds {
			if v := kind.Sites[site]; v.Count > 0 {
				fmt.Fprintf(w, tableRow, name, kind.Name, v.Count, v.Failed, millis(rtt.Floor(site)), v.P50, v.P99, v.P999, v.Max)
			}
		}
	}
	fmt.Fprintln(w)
	verdict := "not held"
	if l.Held {
		verdict = "held"
	}
	line(l.Load.Name, "%.1f commits a second, of %.1f offered; %.4f%% succeeded; %.1f%% were retried, up to %d attempts; %s",
		l.CommitsPerSecond, l.OfferedPerSecond, 100*l.Success, 100*l.Retried, l.Attempts.Max, verdict)
	if s := l.Surge; s != nil {
		line("surge", "%.0f commits a second, and %d in the worst; normal %d s after it", s.MeanCommits, s.LeastCommits, s.NormalAfter)
	}
	describeErrors(l.Errors, line)
	fmt.Fprintln(w)
}

func describeErrors(errors map[string]ErrorCount, line lineWriter) {
	for _, state := range slices.Sorted(maps.Keys(errors)) {
		line("errors", "%d of %s, first: %s", errors[state].Count, state, errors[state].First)
	}
}
