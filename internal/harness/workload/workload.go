// Package workload loads, runs and audits Ferrolink, a fare system, against any database that
// speaks PostgreSQL. docs/internals/benchmarks.md states the rules that it follows.
//
// Init loads the tables. Run sends traffic and returns a Record of what it sent and was told.
// Audit checks every site against the records of a run, and Summarize turns them into a Result.
// A run may be split over processes, so both take several records.
//
// Other applications, such as TPC-C, run alone or beside Ferrolink. Each is a Load, and has a package below this one.
package workload

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater/internal/harness/workload/app"
)

// A Kind is one of the workloads.
type Kind string

// The workloads. HotRow is not Ferrolink: it changes one row from every site. LoadsOnly needs none of
// Ferrolink's tables, and sends nothing but a plan's Loads.
const (
	Peak      Kind = "peak"
	Uniform   Kind = "uniform"
	Storm     Kind = "storm"
	HotRow    Kind = "hotrow"
	LoadsOnly Kind = "none"
)

func (k Kind) validate() error {
	if !slices.Contains([]Kind{Peak, Uniform, Storm, HotRow, LoadsOnly}, k) {
		return fmt.Errorf("there is no workload %q; choose peak, uniform, storm, hotrow or a load\n%s", k, LoadsHelp)
	}
	return nil
}

// openLoop reports whether the workload sends requests at a rate.
func (k Kind) openLoop() bool { return k != Storm && k != LoadsOnly }

const siteCount = 3

// Sites names Ferrolink's sites. Whatever is kept for each site is in this order.
var Sites = [siteCount]string{"east", "central", "west"}

// siteShares holds the share of requests that each site sends.
var siteShares = [siteCount]float64{0.45, 0.35, 0.20}

func siteIndex(name string) (int, error) {
	i := slices.Index(Sites[:], name)
	if i < 0 {
		return 0, fmt.Errorf("there is no site %q; choose east, central or west", name)
	}
	return i, nil
}

// Targets holds the URLs of each site's nodes.
type Targets [siteCount][]string

// Add gives a site one more node.
func (t *Targets) Add(site, url string) error {
	i, err := siteIndex(site)
	if err == nil {
		t[i] = append(t[i], url)
	}
	return err
}

// ParseTargets reads arguments of the form SITE=URL. Bare URLs are dealt to the sites in turn
// until each has one, so that a single server can stand for all three.
func ParseTargets(args []string) (Targets, error) {
	var t Targets
	var bare []string
	for _, arg := range args {
		site, url, named := strings.Cut(arg, "=")
		if !named || strings.Contains(site, "://") {
			bare = append(bare, arg)
		} else if err := t.Add(site, url); err != nil {
			return t, err
		}
	}
	for i := 0; len(bare) > 0 && i < max(len(bare), siteCount); i++ {
		t[i%siteCount] = append(t[i%siteCount], bare[i%len(bare)])
	}
	return t, nil
}

// all returns each URL once.
func (t Targets) all() []string {
	urls := slices.Concat(t[:]...)
	slices.Sort(urls)
	return slices.Compact(urls)
}

// RTT holds the round trips east–central, central–west and east–west.
type RTT [siteCount]time.Duration

// RTTOf converts round trips in milliseconds.
func RTTOf(ms [siteCount]float64) (r RTT) {
	for i := range r {
		r[i] = time.Duration(ms[i] * float64(time.Millisecond))
	}
	return r
}

// Floor is the round trip from a site to the nearest other, which no commit can beat.
func (r RTT) Floor(site int) time.Duration {
	return min(r[site], r[(site+siteCount-1)%siteCount])
}

func mix(x uint64) uint64 { return app.Mix64(x) }
