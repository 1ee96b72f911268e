package workload

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// ownURLs returns those of the sites whose requests this process sends.
func (o *RunOptions) ownURLs() []string {
	if site, err := siteIndex(o.Site); err == nil {
		return o.Targets[site]
	}
	return o.Targets.all()
}

// prepare does all that must be done before the clock starts.
func (r *run) prepare() (*Record, []*client, error) {
	if r.onFerrolink() {
		if err := r.survey(); err != nil {
			return nil, nil, err
		}
	}
	for i := range r.Loads {
		l, err := r.newLoadRun(i)
		if err != nil {
			return nil, nil, err
		}
		r.loads = append(r.loads, l)
	}
	var err error
	if r.roster, err = newRoster(r.ctx, &r.RunOptions, &r.clock); err != nil {
		return nil, nil, err
	}
	for site := range Sites {
		share := min(1, 2*siteShares[site]) / float64(r.Parts) // with room for a lost site's
		// When all sites fail, the last to be left and the first to be back get everyone's requests.
		r.queues[site] = make(chan request, 1000+int(r.topRate()/float64(r.Parts)*backlog.Seconds()))
		t := &r.tallies[site]
		t.plan, t.measured, t.longest = &r.Plan, r.measured, make([]time.Duration, len(r.roster.nodes))
		t.figures.Errors = map[string]ErrorCount{}
		t.ledger = newBookkeeper(&r.Plan, r.data, r.tag, share)
	}
	clients := r.clients()
	for _, c := range clients {
		r.roster.clients[c.site]++
	}
	if err := checkFileLimit(len(clients)); err != nil {
		return nil, nil, err
	}

	record := &Record{Plan: r.Plan, Dataset: r.data, Part: r.Part, Site: r.Site, Tag: r.tag, SharedClock: r.agreeOnStart != nil}
	if record.Openings, err = readOpenings(r.ctx, &r.RunOptions, r.data.spans()); err != nil {
		return nil, nil, err
	}
	if err := r.connectAll(clients); err != nil {
		return nil, nil, err
	}
	r.arrivals = r.newArrivals()
	return record, clients, r.makeLoops()
}

// makeLoops gives a loop to each site whose open-loop clients are to have one.
func (r *run) makeLoops() error {
	for site, clients := range r.openLoop {
		if len(clients) > 0 && r.driver(true) == byLoop {
			l, err := r.newLoop(site, clients)
			if err != nil {
				return err
			}
			r.loops = append(r.loops, l)
		}
	}
	return nil
}

func (r *run) closeLoops() {
	for _, l := range r.loops {
		l.poller.close()
	}
}

// survey learns what the database holds and can tell.
func (r *run) survey() (err error) {
	s := &session{urls: r.ownURLs()}
	defer s.close()
	if r.data, err = findDataset(r.ctx, s); err != nil {
		return err
	}
	if (r.Workload == Peak || r.Workload == Uniform) && r.data.Gates != datasetFor(r.Workload, r.data.Cards).Gates {
		return fmt.Errorf("the database has %d gates, which %s does not run on; load it with `tidewater workload init --drop --workload %[2]s`",
			r.data.Gates, r.Workload)
	}
	if r.Workload == Peak && (r.data.Guarded != r.Guarded || r.data.UUIDs != r.UUIDs) || r.data.Aged != r.Aged() {
		return fmt.Errorf("peak, guarded, uuids and aged have different tables; load them with `tidewater workload init --drop --workload %s`", r.name())
	}
	if r.Aged() {
		if err := r.chooseAgedTag(s); err != nil {
			return err
		}
	}
	r.tellsAttempts = s.query(r.ctx, statements[opAttempts].Query, nil, func([][]byte) {}) == nil
	if r.tank.Before, _, err = readTank(r.ctx, s); r.Workload != HotRow && sqlState(err) == undefinedTable {
		return nil
	}
	return err
}

// clients returns this process's clients, not yet connected. A process that sends one site's
// requests also has spare ones for any other site whose URLs it knows, in case its own is lost.
func (r *run) clients() (clients []*client) {
	ops := []op{opTap, opTopUp, opTransfer, opInspect, opRead}
	if r.Workload == HotRow {
		ops = []op{opDraw}
	}
	if r.Aged() {
		ops = append(ops, opRecent)
	}
	if r.tellsAttempts {
		ops = append(ops, opAttempts)
	}
	greeting, stormGreeting := r.greetingOf(r.driver(true), ops...), r.greetingOf(r.driver(false), stormOps...)
	own, _ := siteIndex(r.Site)
	for site, urls := range r.Targets {
		count := r.connectionsAt(site)
		if !r.sends(site) {
			count = r.connectionsAt(own) / 2
			if r.Stay || len(urls) == 0 {
				continue
			}
		}
		for i := range count {
			c := &client{run: r, site: site, number: r.Part*count + i, greeting: greeting, pooled: r.Hedge > 0}
			c.work = c.serve
			clients, r.openLoop[site] = append(clients, c), append(r.openLoop[site], c)
		}
		for i := r.Part; r.sends(site) && i < r.StormClients/siteCount; i += r.Parts {
			c := &client{run: r, site: site, number: i, greeting: stormGreeting}
			c.work = c.storm
			clients = append(clients, c)
			r.unsettled.Add(1)
		}
	}
	for _, l := range r.loads {
		clients = append(clients, l.clients()...)
	}
	return clients
}

// connectAll opens every client's connection. A node or a site may be down from the start, but if
// all are, or a server turns connections away, the run could not measure what was asked.
func (r *run) connectAll(clients []*client) error {
	var group errgroup.Group
	group.SetLimit(dialsPerNode * len(r.roster.nodes))
	var connected atomic.Int64
	for _, c := range clients {
		group.Go(func() (err error) {
			for tries := 0; c.conn == nil && r.roster.serving[c.site].Load() > 0 && r.ctx.Err() == nil; tries++ {
				c.conn, err = r.roster.connect(c.site, c.number, c.greeting)
				if err == nil {
					connected.Add(1)
				} else if !transient(err) || tries == 100 {
					return fmt.Errorf("opening %d connections: %w", len(clients), err)
				} else {
					c.pause()
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil || connected.Load() > 0 {
		return err
	}
	return errors.New("no node took a connection; check the URLs, and that the nodes are up")
}

// awaitStart starts the clock, at the agreed time if there is one.
func (r *run) awaitStart(ctx context.Context) (time.Time, error) {
	at, err := r.chooseStart()
	if err != nil {
		return at, err
	}
	now := time.Now()
	start := now.Add(at.Sub(now)) // This one has a reading of the monotonic clock.
	if start.After(now) && !sleep(ctx, start.Sub(now)) {
		return start, ctx.Err()
	}
	r.clock.start.Store(&start)
	return start, nil
}

func (r *run) chooseStart() (time.Time, error) {
	switch lead := time.Until(r.StartAt); {
	case r.agreeOnStart != nil:
		return r.agreeOnStart()
	case r.StartAt.IsZero():
		return time.Now(), nil
	case lead < 2*clockError:
		// Another process may have written before this one read the openings.
		return r.StartAt, fmt.Errorf("this process was ready %v too late for --start-at; choose a later time",
			(2*clockError - lead).Round(time.Millisecond))
	}
	return r.StartAt, nil
}
