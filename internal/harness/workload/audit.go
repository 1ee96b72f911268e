package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// The clauses of the audit, which head its findings.
const (
	clauseMoney       = "money"
	clauseBalances    = "balances"
	clauseEntries     = "entries"
	clausePrices      = "prices"
	clauseAnswers     = "answers"
	clauseRides       = "rides"
	clauseInspections = "inspections"
	clauseHotRow      = "hot row"
	clauseSites       = "sites"
)

// DefaultScans is the number of queries that read one site at a time.
const DefaultScans = 16

// AuditOptions says which sites to audit, and against what.
type AuditOptions struct {
	// Targets may leave out a site that is gone.
	Targets Targets
	// Records are those of the latest run. Without any, the tables are checked against each other.
	Records []*Record
	// Scans is the number of queries in flight at each site.
	Scans int
}

// An AuditReport tells what was checked, and what was wrong.
type AuditReport struct {
	Sites []string `json:"sites"`
	// Cards and Entries were read at each site, and so many Answers were fitted to a balance.
	Cards   int64 `json:"cards"`
	Entries int64 `json:"entries"`
	Answers int64 `json:"answers"`
	// Exported are the Entries that were read from the files of dropped partitions.
	Exported int64 `json:"exported,omitempty"`
	// Loads says what was checked of each load.
	Loads    []string `json:"loads,omitempty"`
	Recorded bool     `json:"recorded"`
	Seconds  float64  `json:"seconds"`
	// NoSnapshot says why the reads shared none, if so.
	NoSnapshot string `json:"no_snapshot,omitempty"`
	// Findings holds the first few of each clause at each site.
	Findings []string `json:"findings,omitempty"`
}

// ErrAuditFailed is what Audit's error wraps if the data is wrong, rather than out of reach.
var ErrAuditFailed = errors.New("the audit failed")

func (r *AuditReport) String() string {
	if len(r.Findings) > 0 {
		return "failed:\n  " + strings.Join(r.Findings, "\n  ")
	}
	var checked []string
	if r.Cards > 0 {
		checked = append(checked, fmt.Sprintf("%d cards, %d entries", r.Cards, r.Entries))
		if r.Exported > 0 {
			checked[0] += fmt.Sprintf(" (%d of them exported)", r.Exported)
		}
		if r.Recorded {
			checked[0] += fmt.Sprintf(", %d answers", r.Answers)
		}
	}
	if checked = append(checked, r.Loads...); !r.Recorded {
		checked = append(checked, "no record of requests")
	}
	if r.NoSnapshot != "" {
		checked = append(checked, "no shared snapshot")
	}
	return fmt.Sprintf("passed at %s: %s (%.1f s)", strings.Join(r.Sites, ", "), strings.Join(checked, "; "), r.Seconds)
}

// Audit reads all the data at each site, and checks it by the fifth rule of measurement. If the data is wrong,
// it returns both the report and an error that lists the findings.
//
// A try that its client has given up may commit at any moment of the audit. So all reads, at all sites, share one snapshot,
// which has such a commit whole or not at all. Only if there is none to be had must the tables stand still.
//
// Rows are checked here and not by aggregates in SQL, so that the database does not mark its own work.
func Audit(ctx context.Context, o AuditOptions) (*AuditReport, error) {
	holder := &session{urls: o.Targets.all()}
	defer holder.close()
	snapshot, lack := exportSnapshot(ctx, holder)
	if lack == nil {
		report, err := auditAt(ctx, o, snapshot)
		if !lostSnapshot(err) {
			return report, err
		}
		lack = err
	}
	report, err := auditAt(ctx, o, "")
	if report != nil {
		report.NoSnapshot = lack.Error()
	}
	if errors.Is(err, ErrAuditFailed) {
		err = fmt.Errorf("%w\nits reads shared no snapshot, so a commit between them may be to blame: %s", err, report.NoSnapshot)
	}
	return report, err
}

func auditAt(ctx context.Context, o AuditOptions, snapshot string) (*AuditReport, error) {
	began := time.Now()
	want, err := expect(ctx, o)
	if err != nil {
		return nil, err
	}
	var audits []*siteAudit
	group, ctx := errgroup.WithContext(ctx)
	for site, urls := range o.Targets {
		if len(urls) == 0 || slices.ContainsFunc(o.Targets[:site], func(other []string) bool { return slices.Equal(urls, other) }) {
			continue
		}
		a := newSiteAudit(Sites[site], want)
		audits = append(audits, a)
		group.Go(func() error {
			if err := a.read(ctx, source{urls, snapshot}, max(1, cmp.Or(o.Scans, DefaultScans))); err != nil {
				return fmt.Errorf("auditing %s: %w", a.site, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if len(audits) == 0 {
		return nil, errNoURL
	}

	first := audits[0]
	report := &AuditReport{Cards: want.data.Cards, Entries: first.entries.Count, Exported: first.exported.Load(), Answers: first.answers, Loads: first.summaries, Recorded: want.recorded()}
	for _, a := range audits {
		if a.entries != first.entries || a.inspections != first.inspections {
			a.add(clauseSites, "its %d entries and %d inspections are not the %d and %d of %s",
				a.entries.Count, a.inspections.Count, first.entries.Count, first.inspections.Count, first.site)
		}
		if !slices.Equal(a.summaries, first.summaries) {
			a.add(clauseSites, "it has %q, and %s has %q", a.summaries, first.site, first.summaries)
		}
		report.Sites = append(report.Sites, a.site)
		report.Findings = append(report.Findings, a.list()...)
	}
	report.Seconds = time.Since(began).Seconds()
	if len(report.Findings) > 0 {
		return report, fmt.Errorf("%w:\n  %s", ErrAuditFailed, strings.Join(report.Findings, "\n  "))
	}
	return report, nil
}

// An expectation is what the records of a run say that every site must hold.
type expectation struct {
	// data is zero if Ferrolink is not to be audited.
	data    Dataset
	spans   spans
	loads   []loadAudit
	records []*Record
	sample  int64
	// slack is how far apart two records' clocks may be, in milliseconds.
	slack    int64
	tags     map[uint32]bool
	openings map[int]opening
	sums     []spanSums
	// doubts holds the terms of the requests in doubt. ran holds the time of those, and of the moves.
	doubts    map[int64]entry
	ran       map[int64]interval
	sightings map[int64][]observation
	listings  map[int64][]timedListing
}

// timeless returns the id under which ran knows a request. A move does not say in which period of an aged run it was due.
func (e *expectation) timeless(request int64) int64 {
	if !e.data.Aged || !e.tags[tagOf(request)] {
		return request
	}
	return periodOf(tagOf(request)).firstID() - request // which is negative, and so no earlier run's
}

func (e *expectation) recorded() bool { return len(e.records) > 0 }

func (e *expectation) sampled(card int64) bool { return e.recorded() && card%e.sample == 0 }

func expect(ctx context.Context, o AuditOptions) (*expectation, error) {
	if len(o.Records) > 0 {
		return expectRecords(o.Records)
	}
	s := &session{urls: o.Targets.all()}
	defer s.close()
	loads, err := findLoads(ctx, s)
	if err != nil {
		return nil, err
	}
	data, err := findDataset(ctx, s)
	if err == errNotLoaded && len(loads) > 0 {
		err = nil
	}
	return &expectation{data: data, spans: data.spans(), loads: loads}, err
}

func expectRecords(records []*Record) (*expectation, error) {
	if err := checkWhole(records); err != nil {
		return nil, err
	}
	e := &expectation{
		data: records[0].Dataset, spans: records[0].Dataset.spans(), records: records, sample: records[0].Plan.Sample,
		loads: recordedLoads(records), tags: map[uint32]bool{}, openings: map[int]opening{},
		doubts: map[int64]entry{}, ran: map[int64]interval{}, sightings: map[int64][]observation{}, listings: map[int64][]timedListing{},
	}
	e.sums = make([]spanSums, e.spans.count())
	if len(records) > 1 && records[0].SharedClock {
		e.slack = sharedClockError.Milliseconds()
	} else if len(records) > 1 {
		e.slack = 2 * clockError.Milliseconds()
	}
	for _, r := range records {
		during := func(s stretch) interval {
			start := r.Start.UnixMilli() + int64(s.Start)
			return interval{start, start + int64(s.Length)}
		}
		for tag := r.Tag; tag <= max(r.Tag, r.LastTag); tag += 1 << processBits {
			e.tags[tag] = true
		}
		for _, l := range r.Ledger.Listings {
			e.listings[int64(l.Card)] = append(e.listings[int64(l.Card)], timedListing{l, during(l.Ran)})
		}
		for span, o := range r.Openings {
			e.openings[span] = o
		}
		for span, s := range r.Ledger.Spans {
			e.sums[span].add(s)
		}
		for _, m := range r.Ledger.Moves {
			e.ran[e.timeless(requestID(r.Tag, m.Seq))] = during(m.Ran)
		}
		for _, d := range r.Ledger.Doubts {
			e.doubts[d.Terms.Request] = d.Terms
			e.ran[e.timeless(d.Terms.Request)] = interval{during(stretch{Start: d.Start}).start, math.MaxInt64 / 2}
		}
		for _, s := range r.Ledger.Sightings {
			e.sightings[int64(s.Card)] = append(e.sightings[int64(s.Card)], observation{during(s.Ran), s.Claim, s.Value})
		}
	}
	return e, nil
}

// findings collects what is wrong at one site.
type findings struct {
	site   string
	mu     sync.Mutex
	counts map[string]int
	lines  []string
}

const findingsShown = 3

func (f *findings) add(clause, format string, args ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.counts == nil {
		f.counts = map[string]int{}
	}
	if f.counts[clause]++; f.counts[clause] <= findingsShown {
		f.lines = append(f.lines, fmt.Sprintf("%s: %s: %s", f.site, clause, fmt.Sprintf(format, args...)))
	}
}

func (f *findings) list() []string {
	lines := slices.Clone(f.lines)
	for clause, n := range f.counts {
		if n > findingsShown {
			lines = append(lines, fmt.Sprintf("%s: %s: with %d more like these", f.site, clause, n-findingsShown))
		}
	}
	slices.Sort(lines)
	return lines
}
