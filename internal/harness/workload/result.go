package workload

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// The limits of the third rule of measurement.
const (
	leastSuccess = 0.9999
	GateTime     = 300 * time.Millisecond
	TargetMargin = 40 * time.Millisecond
)

// A Result is what a run measured after its warm-up. A commit is a request that was answered, be it
// with a decline, a storm's top-up, or a load's transaction. Reads are not commits.
type Result struct {
	Plan    Plan      `json:"plan"`
	Dataset Dataset   `json:"dataset"`
	Start   time.Time `json:"start"`
	Seconds float64   `json:"seconds"`

	// CommitsPerSecond is of those that ended in the measured time, and OfferedPerSecond of the requests and
	// transactions that were due in it. They part as a backlog grows.
	CommitsPerSecond float64 `json:"commits_per_second"`
	OfferedPerSecond float64 `json:"offered_per_second"`
	// Success is the share of requests and reads that succeeded.
	Success  float64 `json:"success"`
	Held     bool    `json:"held"`
	OnTarget bool    `json:"on_target"`
	// Misses says why the load was not held, or not on target.
	Misses []string `json:"misses,omitempty"`
	// P99AboveFloor is that of the worst site: of the storm or the first load, if there were no other requests.
	P99AboveFloor Millis `json:"p99_above_floor_ms"`
	// Pause is the longest wait of a request, less any part of it up to when it left a node that was down or cut off.
	Pause Millis `json:"pause_ms"`
	// HeldFrom and OnTargetFrom take the whole measured time as one recovery. JudgeFaults adds more.
	HeldFrom     Again      `json:"held_from"`
	OnTargetFrom Again      `json:"on_target_from"`
	Recoveries   []Recovery `json:"recoveries,omitempty"`
	// Attempts is from a sample of the commits. It counts the server's, if that tells them.
	Attempts Attempts `json:"attempts"`

	Sites    [siteCount]SiteResult `json:"sites"`
	Storm    *StormResult          `json:"storm,omitempty"`
	Shedding *Shedding             `json:"shedding,omitempty"`
	Loads    []LoadResult          `json:"loads,omitempty"`
	Nodes    []NodeResult          `json:"nodes"`
	Errors   map[string]ErrorCount `json:"errors,omitempty"`

	Servers []ServerUsage `json:"servers,omitempty"`
	// CPUPerCommit is in microseconds, summed over the Servers.
	CPUPerCommit   float64 `json:"cpu_us_per_commit"`
	GeneratorCores float64 `json:"generator_cores"`

	Series []Second `json:"series"`
	// Audit is for the caller to fill in. Without one that passed, there is no result.
	Audit *AuditReport `json:"audit,omitempty"`
}

// A SiteResult covers the open-loop requests that a site served, or failed to.
type SiteResult struct {
	Site  string `json:"site"`
	Floor Millis `json:"floor_ms"`
	// Requests leaves out the Reads. Fleet and Chasing are parts of it.
	Requests Waits `json:"requests"`
	Fleet    Waits `json:"fleet"`
	Chasing  Waits `json:"chasing"`
	Reads    Waits `json:"reads"`
	// Recent is the part of an aged run's Reads that ask for a card's last entries.
	Recent Waits `json:"recent,omitzero"`
	// Queued is the part of the waits that passed in the generator, for want of a connection or a core.
	Queued   Waits `json:"queued"`
	Declined int64 `json:"declined"`
	// Moved counts the requests that came from a lost site.
	Moved        int64   `json:"moved"`
	RequestShare float64 `json:"request_share"`
	SuccessShare float64 `json:"success_share"`
	// Hedged counts those that were sent again while the first try was unanswered.
	Hedged int64 `json:"hedged,omitempty"`
}

// A StormResult covers the interactive top-ups.
type StormResult struct {
	CommitsPerSecond float64            `json:"commits_per_second"`
	Attempts         Attempts           `json:"attempts"`
	Waits            [siteCount]Waits   `json:"waits"`
	Shares           [siteCount]float64 `json:"shares"`
	// FewestCommits is that of the unluckiest client. It starved if that is 0.
	FewestCommits int64 `json:"fewest_commits"`
}

// A NodeResult tells how a node looked to its clients.
type NodeResult struct {
	Name string `json:"name"`
	// LongestWait is its part in the pause.
	LongestWait Millis `json:"longest_wait_ms"`
	// Lost tells when and why its clients first left it, if they did.
	Lost string `json:"lost,omitempty"`
	// LostFor is the longest that any one generator did without it, in all.
	LostFor Millis `json:"lost_for_ms,omitempty"`
}

// An ErrorCount covers the tries that ended with one SQLSTATE.
type ErrorCount struct {
	Count int64  `json:"count"`
	First string `json:"first"`
}

// Attempts counts the attempts that some transactions took.
type Attempts struct {
	Transactions int64 `json:"transactions"`
	Total        int64 `json:"total"`
	Max          int64 `json:"max"`
}

func (a *Attempts) add(attempts int64) { a.merge(Attempts{1, attempts, attempts}) }

func (a *Attempts) merge(b Attempts) {
	*a = Attempts{a.Transactions + b.Transactions, a.Total + b.Total, max(a.Max, b.Max)}
}

// Mean is the attempts for each transaction.
func (a Attempts) Mean() float64 { return ratio(a.Total, a.Transactions) }

// A Second covers the requests that were settled in one second of a run.
type Second struct {
	// At is when it ended, in seconds since the warm-up began.
	At     int                   `json:"at"`
	Warmup bool                  `json:"warmup,omitempty"`
	Sites  [siteCount]SiteSecond `json:"sites"`
	Loads  []LoadSecond          `json:"loads,omitempty"`
	// Pause is as in a Result.
	Pause Millis `json:"pause_ms,omitempty"`
}

// A SiteSecond is one site's part of a Second. Its Waits leave out reads and the storm.
type SiteSecond struct {
	Waits
	Reads        int64 `json:"reads"`
	StormCommits int64 `json:"storm_commits,omitempty"`
	Refused      int64 `json:"refused,omitempty"`
}

// Commits is the site's commits in that second.
func (s SiteSecond) Commits() int64 { return s.Succeeded() + s.StormCommits }

func (p *Plan) second(at int, counts secondCounts) Second {
	s := Second{At: at, Warmup: time.Duration(at)*time.Second <= p.Warmup}
	for site, f := range counts.Sites {
		s.Sites[site] = SiteSecond{f.Requests.waits(), f.Reads, f.StormCommits, f.Refused}
		s.Pause = max(s.Pause, millis(f.Pause))
	}
	for i, f := range counts.Loads {
		s.Loads = append(s.Loads, p.Loads[i].second(f))
	}
	return s
}

func ratio[N int64 | float64](a, b N) float64 {
	if b == 0 {
		return 0
	}
	return float64(a) / float64(b)
}

// Summarize adds up the records of one run, and judges it by the rules.
func Summarize(records ...*Record) (*Result, error) {
	if err := checkWhole(records); err != nil {
		return nil, err
	}
	r := &Result{Plan: records[0].Plan, Dataset: records[0].Dataset, Start: records[0].Start, Errors: map[string]ErrorCount{}}
	var figures [siteCount]siteFigures
	for _, record := range records {
		r.Seconds = max(r.Seconds, record.Measured.Seconds())
		r.GeneratorCores += ratio(record.GeneratorCPU.Seconds(), record.Measured.Seconds())
		r.addNodes(record)
		r.Shedding = cmp.Or(r.Shedding, record.Shedding)
		for site, f := range record.Figures {
			figures[site].merge(f)
			mergeErrors(r.Errors, f.Errors)
		}
	}
	r.addSeries(&figures)
	commits := r.addSites(&figures) + r.addStorm(&figures)
	for i := range r.Plan.Loads {
		commits += r.addLoad(i, records)
	}
	r.CommitsPerSecond = ratio(float64(commits), r.Seconds)
	for _, server := range r.Servers {
		r.CPUPerCommit += ratio(server.CPUSeconds*1e6, float64(commits))
	}
	for _, n := range r.Nodes {
		r.Pause = max(r.Pause, n.LongestWait)
	}
	r.judge()
	return r, nil
}

func (f *siteFigures) merge(other siteFigures) {
	for c, h := range other.Waits {
		f.Waits[c].merge(h)
	}
	f.Commits += other.Commits
	f.Declined += other.Declined
	f.Moved += other.Moved
	f.Hedged += other.Hedged
	f.Attempts.merge(other.Attempts)
	f.StormAttempts.merge(other.StormAttempts)
	f.StormCommits = append(f.StormCommits, other.StormCommits...)
	f.Seconds = mergeSeconds(f.Seconds, other.Seconds)
}

func mergeErrors(into, more map[string]ErrorCount) {
	for state, e := range more {
		into[state] = ErrorCount{into[state].Count + e.Count, cmp.Or(into[state].First, e.First)}
	}
}

// addNodes adds a record's nodes and servers, which other records may have seen too.
func (r *Result) addNodes(record *Record) {
	for _, n := range record.Nodes {
		if i := slices.IndexFunc(r.Nodes, func(known NodeResult) bool { return known.Name == n.Name }); i >= 0 {
			r.Nodes[i] = NodeResult{n.Name, max(n.LongestWait, r.Nodes[i].LongestWait), cmp.Or(r.Nodes[i].Lost, n.Lost), max(n.LostFor, r.Nodes[i].LostFor)}
		} else {
			r.Nodes = append(r.Nodes, n)
		}
	}
	for _, s := range record.Servers {
		if !slices.ContainsFunc(r.Servers, func(known ServerUsage) bool { return known.URL == s.URL }) {
			r.Servers = append(r.Servers, s)
		}
	}
}

func (r *Result) addSites(figures *[siteCount]siteFigures) (commits int64) {
	var requests, reads, succeeded, failed int64
	for site := range figures {
		f := &figures[site]
		s := SiteResult{
			Site: Sites[site], Floor: millis(r.Plan.RTT.Floor(site)), Declined: f.Declined, Moved: f.Moved, Hedged: f.Hedged,
			Requests: f.Waits[classRequests].waits(), Fleet: f.Waits[classFleet].waits(),
			Chasing: f.Waits[classChasing].waits(), Reads: f.Waits[classReads].waits(), Queued: f.Waits[classQueued].waits(),
			Recent: f.Waits[classRecent].waits(),
		}
		r.Sites[site] = s
		r.Attempts.merge(f.Attempts)
		requests, reads = requests+s.Requests.Count, reads+s.Reads.Count
		commits += f.Commits
		succeeded, failed = succeeded+s.Requests.Succeeded(), failed+s.Requests.Failed+s.Reads.Failed
	}
	for site := range r.Sites {
		s := &r.Sites[site]
		s.RequestShare, s.SuccessShare = ratio(s.Requests.Count, requests), ratio(s.Requests.Succeeded(), succeeded)
	}
	r.Success = ratio(requests+reads-failed, requests+reads)
	r.OfferedPerSecond += ratio(float64(requests), r.Seconds)
	return commits
}

func (r *Result) addStorm(figures *[siteCount]siteFigures) (commits int64) {
	if r.Plan.StormClients == 0 {
		return 0
	}
	s := new(StormResult)
	var clients []int64
	var begun int64
	for site := range figures {
		s.Waits[site] = figures[site].Waits[classStorm].waits()
		s.Attempts.merge(figures[site].StormAttempts)
		clients = append(clients, figures[site].StormCommits...)
		commits, begun = commits+s.Waits[site].Succeeded(), begun+s.Waits[site].Count
	}
	for site, w := range s.Waits {
		s.Shares[site] = ratio(w.Succeeded(), commits)
	}
	s.CommitsPerSecond, s.FewestCommits = ratio(float64(commits), r.Seconds), slices.Min(clients)
	r.Storm = s
	r.OfferedPerSecond += ratio(float64(begun), r.Seconds)
	if r.Plan.Workload == Storm {
		r.Success, r.Attempts = ratio(commits, begun), s.Attempts
	}
	return commits
}

func (r *Result) addSeries(figures *[siteCount]siteFigures) {
	for i := range figures[0].Seconds {
		second := [siteCount]secondFigures{figures[0].Seconds[i], figures[1].Seconds[i], figures[2].Seconds[i]}
		r.Series = append(r.Series, r.Plan.second(i+1, secondCounts{Sites: second}))
	}
}

// judge applies the third rule, which speaks of open-loop requests only.
func (r *Result) judge() {
	var above []Millis
	for site, s := range r.Sites {
		switch r.Plan.Workload {
		case Storm:
			s.Requests = r.Storm.Waits[site]
		case LoadsOnly:
			s.Requests = r.Loads[0].Sites[site]
		}
		above = append(above, s.Requests.P99-s.Floor)
	}
	r.P99AboveFloor = slices.Max(above)
	if r.Plan.Workload == LoadsOnly {
		r.Success, r.Attempts, r.Held = r.Loads[0].Success, r.Loads[0].Attempts, r.Loads[0].Held
	}
	if !r.Plan.Workload.openLoop() {
		return
	}
	r.JudgeFaults([]Fault{{At: r.Plan.Warmup}})
	r.HeldFrom, r.OnTargetFrom = r.Recoveries[0].Held, r.Recoveries[0].OnTarget
	r.JudgeFaults(r.Plan.troublesAsFaults())

	miss := func(missed bool, format string, args ...any) {
		if missed {
			r.Misses = append(r.Misses, fmt.Sprintf(format, args...))
		}
	}
	if r.Shedding != nil {
		miss(r.Shedding.Error != "", "partitions are no longer added and dropped: %s", r.Shedding.Error)
	}
	limit := millis(GateTime)
	miss(r.Success < leastSuccess, "%.3f%% of requests succeeded, under %.2f%%", 100*r.Success, 100*leastSuccess)
	for _, s := range r.Sites {
		miss(s.Requests.P99 >= limit, "%s: p99 is %v, not under %v ms", s.Site, s.Requests.P99, limit)
	}
	if r.Held = len(r.Misses) == 0; !r.Held {
		return
	}
	for _, s := range r.Sites {
		target := s.Floor + millis(TargetMargin)
		for _, row := range s.rows() {
			miss(row.waits.P99 > target, "%s: p99 of %s is %v, over %v ms", s.Site, row.name, row.waits.P99, target)
		}
		miss(s.Requests.P999 >= limit, "%s: p99.9 is %v, not under %v ms", s.Site, s.Requests.P999, limit)
	}
	r.OnTarget = len(r.Misses) == 0
}

type namedWaits struct {
	name  string
	waits Waits
}

// rows returns the sets of requests that are judged apart.
func (s SiteResult) rows() []namedWaits {
	return []namedWaits{{"requests", s.Requests}, {"fleet cards", s.Fleet}, {"chasing taps", s.Chasing}, {"reads", s.Reads}, {"last entries", s.Recent}}
}
