package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

// A Plan says what traffic a run sends. All the processes of a split run are given the same plan,
// and its figures are those of the whole run.
type Plan struct {
	Workload Kind `json:"workload"`
	// Guarded has Peak run on accounts that are numeric, with a CHECK and a guard.
	Guarded bool `json:"guarded,omitempty"`
	// UUIDs has Peak name its requests by random keys, in place of ids that rise.
	UUIDs bool  `json:"uuids,omitempty"`
	Aging Aging `json:"aging,omitzero"`
	// Rate is in requests a second. Peak and Uniform send Reads for each on top, or a tenth of one if that is 0.
	Rate  float64 `json:"rate"`
	Reads float64 `json:"reads,omitempty"`
	// SurgeRate takes the place of Rate for the first SurgeFor of the measured time.
	//
	// It is off since the usual figures are for a steady rate. Set it to measure overload, as in journal/overload.md.
	SurgeRate float64       `json:"surge_rate,omitempty"`
	SurgeFor  time.Duration `json:"surge_for_ns,omitempty"`
	// Duration is the measured time, which follows the warm-up. With zero, the run lasts until its
	// context ends.
	Duration time.Duration `json:"duration_ns"`
	Warmup   time.Duration `json:"warmup_ns"`
	// Seed is drawn afresh if it is zero.
	Seed uint64 `json:"seed"`
	// RTT gives the floors. It delays nothing.
	RTT RTT `json:"rtt_ns"`
	// Connections defaults to enough for a wait of about 200 ms, or 300 with a Hedge.
	Connections int `json:"connections"`
	// StormClients adds a storm on the first StormCards fleet cards to any workload. Storm alone
	// defaults to 3,000 clients, and any storm to all the fleet cards.
	//
	// It is off since Ferrolink's peak has no storm. Set it to measure contention, as in journal/runs/contention.md and
	// journal/wait-queue.md.
	StormClients int   `json:"storm_clients"`
	StormCards   int64 `json:"storm_cards"`
	// StormForUpdate has the storm lock each card as it reads it.
	//
	// On one card that took 1 attempt in place of 2, at the same 11 commits a second (7c52fc8, journal/runs/contention.md). It is off so
	// that the storm tests retries; set it to test locks. See journal/wait-queue.md.
	StormForUpdate bool `json:"storm_for_update,omitempty"`
	// Loads run beside the workload.
	Loads []Load `json:"loads,omitempty"`
	// DropRefused fails a request that is refused with 53000, instead of retrying it.
	//
	// It is off since a real client retries. Set it to measure overload, so that what is offered stays at the rate. Its effect
	// alone was not measured. See journal/overload.md.
	DropRefused bool `json:"drop_refused"`
	// Stay keeps the requests of a lost site waiting there.
	//
	// It is off since clients would move. Set it to measure a slow site, or where each site has its own generator. There is no
	// gain to measure, and no journal entry; see docs/internals/workloads.md.
	Stay bool `json:"stay"`
	// Patience is how long a node may be silent, while others answer, before its clients leave it.
	Patience time.Duration `json:"patience_ns"`
	// Hedge, if not 0, has clients follow the recipe for a node that is lost or slow: they send a request again through
	// another node after this long, and avoid a node that is not ready.
	//
	// A silent node's clients then waited about 290 ms (9d6c37d), and not the 2 s of Patience. It is off, but for rough runs and
	// drills, since a client must be written to do it. Set it for any run with faults. See journal/hedging.md.
	Hedge time.Duration `json:"hedge_ns,omitempty"`
	// TroubleEvery, if not 0, makes the run a rough one. Its Troubles are then drawn, for someone else to make.
	TroubleEvery time.Duration `json:"trouble_every_ns,omitempty"`
	Troubles     []Trouble     `json:"troubles,omitempty"`
	// GiveUp is the wait after which a request is not tried again.
	GiveUp time.Duration `json:"give_up_ns"`
	// Sample makes the audit check the declines and reads of one card in so many. The default is 1,
	// 10 or 100, by the size of the run.
	Sample int64 `json:"sample"`
	// StockPgx sends all traffic through pgx's own calls, with a goroutine for each connection.
	//
	// It gains nothing, and is off since it takes more of the CPU. Set it to show that a figure needs no special
	// client. See journal/load-generator.md.
	StockPgx bool `json:"stock_pgx,omitempty"`
	// Parts is the number of equal parts into which the traffic is split.
	Parts int `json:"parts"`
}

// RunOptions gives one process its share of a Plan.
type RunOptions struct {
	Plan
	Targets Targets
	// Part, from 0 to Parts-1, is the part that this process sends.
	Part int
	// Site, if set, narrows that to one site's requests.
	Site string
	// StartAt is when the warm-up begins, if not as soon as the connections are open.
	StartAt time.Time
	// Metrics holds the servers' Prometheus URLs, from which their CPU, memory and disk are read.
	Metrics []string
	// Ready may hold, for a site, the URL of each of its Targets' readiness checks. They are asked if there is a Hedge.
	Ready Targets
	// HTTP, if set, fetches both.
	HTTP *http.Client

	// Command starts a process that calls Generate. Without one, RunAll uses this process alone.
	Command []string
	// Generators is how many RunAll starts. The default is as many as the rate and the limit on open files ask for.
	Generators int

	// OnStart, if set, is given the plan with its defaults filled in, before connecting.
	OnStart func(Plan)
	// OnClock, if set, is told when the warm-up began, as it does.
	OnClock func(start time.Time)
	// OnSettled, if set, is called for each open-loop request, from any goroutine. It holds up a client.
	OnSettled func(Settled)
	// OnSecond, if set, is called as each second ends. It does not hold up the traffic.
	OnSecond func(Second)
	// Quiesce is how long after the last try that was left in doubt Run returns at the earliest. Such
	// a try may still commit, and only an audit that begins after that would see it commit twice.
	Quiesce time.Duration

	// Generate sets these two. agreeOnStart returns the start, once all processes are ready for it.
	agreeOnStart func() (time.Time, error)
	onCounts     func(secondCounts)
}

// Defaults of a Plan.
const (
	DefaultPatience = 2 * time.Second
	DefaultGiveUp   = 30 * time.Second
	// DefaultHedge is that of a rough run.
	DefaultHedge = 200 * time.Millisecond
)

// LongestWork is the longest that a node works on a request, and so the Quiesce that is always enough.
const LongestWork = 10 * time.Second

const (
	maxWarmup = 10 * time.Second
	readShare = 0.1
)

// Split reports whether other processes send some of the run.
func (o *RunOptions) Split() bool { return o.Parts > 1 || o.Site != "" }

func (o *RunOptions) sends(site int) bool { return o.Site == "" || o.Site == Sites[site] }

// settle checks the options and fills in their defaults.
func (o *RunOptions) settle() (err error) {
	o.Workload = cmp.Or(o.Workload, Peak)
	if o.Workload == Storm {
		o.StormClients = cmp.Or(o.StormClients, 3000)
	}
	if o.TroubleEvery > 0 {
		o.Hedge = cmp.Or(o.Hedge, DefaultHedge)
	}
	if o.Hedge > 0 {
		o.Connections = cmp.Or(o.Connections, 60+int(o.busiestRate()/3))
	}
	if o.Workload.openLoop() {
		o.Connections = cmp.Or(o.Connections, 60+int(o.busiestRate()/5))
	} else {
		o.Rate, o.SurgeRate, o.SurgeFor, o.Connections = 0, 0, 0, 0
	}
	o.Loads = slices.Clone(o.Loads)
	for i := range o.Loads {
		if err := o.Loads[i].settle(); err != nil {
			return err
		}
		if slices.ContainsFunc(o.Loads[:i], func(l Load) bool { return l.Name == o.Loads[i].Name }) {
			return fmt.Errorf("%s is given twice, and could not be audited", o.Loads[i].Name)
		}
	}
	o.Parts = cmp.Or(o.Parts, 1)
	o.StormCards = cmp.Or(o.StormCards, fleetCards)
	o.Patience = cmp.Or(o.Patience, DefaultPatience)
	o.GiveUp = cmp.Or(o.GiveUp, DefaultGiveUp)
	o.Sample = cmp.Or(o.Sample, o.defaultSample())
	if err := o.validate(); err != nil {
		return err
	}
	for o.Seed == 0 {
		o.Seed = rand.Uint64N(1e15) // exact in JSON's numbers
	}
	if o.TroubleEvery > 0 {
		own, _ := siteIndex(cmp.Or(o.Site, Sites[0]))
		o.Troubles, err = o.DrawTroubles(len(o.Targets[own]))
	}
	return err
}

func (o *RunOptions) validate() error {
	if o.Site != "" {
		if _, err := siteIndex(o.Site); err != nil {
			return err
		}
	}
	for site, urls := range o.Targets {
		if o.sends(site) && len(urls) == 0 {
			return fmt.Errorf("no URL was given for %s; name the nodes with --url or --lab", Sites[site])
		}
		if checks := len(o.Ready[site]); checks != 0 && checks != len(urls) {
			return fmt.Errorf("%s has %d nodes and %d readiness checks; give --ready for each --url, in the same order", Sites[site], len(urls), checks)
		}
	}
	switch {
	case o.Hedge > 0 && o.Workload != Peak && o.Workload != Uniform:
		return errors.New("only the requests of peak, uniform and rough can be sent twice; leave out --hedge")
	case o.Workload == LoadsOnly && len(o.Loads) == 0:
		return errors.New("there is nothing to send; choose a workload, or give a load")
	case o.Workload.openLoop() && !(o.Rate > 0):
		return fmt.Errorf("the rate is %v; it must be above 0", o.Rate)
	case !(o.Reads >= 0):
		return fmt.Errorf("%v reads for each request; give a number above 0", o.Reads)
	case o.SurgeRate < 0 || (o.SurgeRate > 0) != (o.SurgeFor > 0):
		return fmt.Errorf("a surge of %v a second for %v: give both a rate and a length, or neither", o.SurgeRate, o.SurgeFor)
	case min(o.Duration, o.Warmup, o.Patience, o.GiveUp, o.Hedge, o.TroubleEvery) < 0 || min(o.Connections, o.Generators) < 0 || o.Sample < 0:
		return errors.New("durations, connections, generators and the sample must not be negative")
	case o.Warmup > maxWarmup:
		return fmt.Errorf("the warm-up is %v; the rules allow at most %v", o.Warmup, maxWarmup)
	case o.StormClients < 0 || o.StormClients%siteCount != 0:
		return fmt.Errorf("%d storm clients cannot be shared equally by three sites", o.StormClients)
	case o.StormCards < 1 || o.StormCards > fleetCards:
		return fmt.Errorf("a storm on %d cards: choose from 1 to %d", o.StormCards, fleetCards)
	case o.Part < 0 || o.Part >= o.Parts:
		return fmt.Errorf("there is no part %d of %d", o.Part+1, o.Parts)
	case o.Split() && (o.Seed == 0 || o.StartAt.IsZero() && o.agreeOnStart == nil):
		return errors.New("the processes of a split run need the same --seed and --start-at")
	}
	return cmp.Or(o.Aging.validate(o.Parts), o.Workload.validate())
}

// end is when the last request is due, since the run's start.
func (p *Plan) end() time.Duration {
	if p.Duration == 0 {
		return 1 << 62
	}
	return p.Warmup + p.Duration
}

// onFerrolink reports whether the run needs Ferrolink's tables.
func (p *Plan) onFerrolink() bool {
	return p.Workload != LoadsOnly || p.StormClients > 0 || slices.ContainsFunc(p.Loads, func(l Load) bool { return l.kind().onFerrolink })
}

// statementRate estimates how many statements the whole run sends in a second.
func (p *Plan) statementRate() float64 {
	const perClient, perTransaction = 10, 5
	rate := p.busiestRate() + perClient*float64(p.StormClients)
	for _, l := range p.Loads {
		rate += perTransaction*l.topRate() + perTransaction*perClient*float64(l.Clients)
	}
	return rate
}

// rateAt returns the rate at a time since the run's start.
func (p *Plan) rateAt(t time.Duration) float64 {
	if p.Warmup <= t && t < p.Warmup+p.SurgeFor {
		return p.SurgeRate
	}
	return p.Rate
}

func (p *Plan) reads() float64 { return cmp.Or(p.Reads, readShare) }

func (p *Plan) topRate() float64 { return max(p.Rate, p.SurgeRate) }

// busiestRate is the rate with the usual share of reads that needs as many connections and generators.
func (p *Plan) busiestRate() float64 { return p.topRate() * ((1 + p.reads()) / (1 + readShare)) }

// requests estimates how many requests the whole run sends.
func (p *Plan) requests() float64 {
	return (p.topRate()*(1+p.reads()) + 2*float64(p.StormClients)) * cmp.Or(p.Duration, time.Hour).Seconds()
}

func (p *Plan) defaultSample() int64 {
	sample := int64(1)
	for sample < 100 && p.requests() > 2e6*float64(sample) {
		sample *= 10
	}
	return sample
}

// connectionsAt shares out the connections by what each site is likely to have in flight.
func (p *Plan) connectionsAt(site int) int {
	if p.Connections == 0 {
		return 0
	}
	need := func(site int) float64 { return siteShares[site] * (p.RTT.Floor(site) + TargetMargin).Seconds() }
	return max(1, int(float64(p.Connections)/float64(p.Parts)*need(site)/(need(0)+need(1)+need(2))+0.5))
}
