package node

import (
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"tidewater/internal/server/status"
	"tidewater/internal/transport"
	"tidewater/internal/transport/datagram"
)

// waitBounds are the buckets of the exported histogram, in milliseconds. Each is the start of a slot.
var waitBounds = []time.Duration{5, 10, 20, 40, 60, 70, 80, 90, 100, 110, 120, 130, 150, 175, 200, 250, 350, 500, 1000, 2000, 5000, 10000}

// metrics are worked out when they are scraped, from counters that the cores keep anyway.
func (n *node) metrics() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collector{n}, syncTimes)
	return registry
}

// collector describes nothing in advance, since peers and sites come and go.
type collector struct{ *node }

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	s := scrape(metrics)
	s.gauge("disk_bytes", "Size of the data folder.", float64(folderSize(c.DataDir)))
	s.flag("ready", "Whether /readyz succeeds.", c.unready() == "")
	s.waits("commit_wait_seconds", "Time from the arrival of a request that tried to commit until its answer, errors included.", &c.commitWaits)
	s.waits("other_wait_seconds", "The same for all other requests: reads, statements within a transaction, and refusals.", &c.otherWaits)
	s.errors(c.errors)
	s.auditLog(c.audit)
	if keyring := c.tls.keyring; keyring != nil {
		s.gauge("certificate_expiry_timestamp_seconds", "When this node's certificate runs out.", float64(keyring.Expiry().Unix()))
	}
	if p := c.current.Load(); p != nil {
		s.process(p)
		s.comparison(p)
		s.background(p)
		s.space(c.node, p.board.View.Load())
		s.droppedDatagrams(p.mesh)
		s.report(status.New(c.Cluster.Name, p.board.View.Load()))
	}
}

type scrape chan<- prometheus.Metric

// gauge takes the name and the value of one label, or neither.
func (s scrape) gauge(name, help string, value float64, label ...string) {
	names, values := label[:len(label)/2], label[len(label)/2:]
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("tidewater_"+name, help, names, nil), prometheus.GaugeValue, value, values...)
}

func (s scrape) flag(name, help string, set bool, label ...string) {
	s.gauge(name, help, map[bool]float64{true: 1}[set], label...)
}

func (s scrape) counter(name, help string, count *atomic.Uint64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("tidewater_"+name+"_total", help, nil, nil), prometheus.CounterValue, float64(count.Load()))
}

func (s scrape) labelledCounter(name, help string, count uint64, label, value string) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("tidewater_"+name+"_total", help, []string{label}, nil), prometheus.CounterValue, float64(count), value)
}

func (s scrape) waits(name, help string, w *waits) {
	tally, buckets := w.tally(), map[float64]uint64{}
	for _, bound := range waitBounds {
		buckets[float64(bound)/1e3] = tally.below(bound * time.Millisecond)
	}
	desc := prometheus.NewDesc("tidewater_"+name, help, nil, nil)
	s <- prometheus.MustNewConstHistogram(desc, tally.count(), w.sum().Seconds(), buckets)
}

func (s scrape) process(p *process) {
	gateway, adjudicator := &p.Gateway.Counters, &p.Adjudicator.Counters
	s.counter("commits", "Requests of this node's clients that were decided and made durable.", &gateway.Commits)
	s.counter("refused", "Requests refused by admission control.", &gateway.Refused)
	s.counter("resubmitted", "Requests that the end of an epoch made void.", &gateway.Resubmitted)
	s.counter("unknown_outcomes", "Requests answered with 40003.", &gateway.Unknown)
	s.counter("calls", "Requests of this node's clients that went to the adjudicator with no attempt here.", &gateway.Calls)
	s.counter("calls_sent_back", "Those of them that the adjudicator did not decide.", &gateway.CallsSentBack)
	s.counter("fresh_reads", "Snapshots that were shown to be fresh by asking another site.", &gateway.FreshReads)
	s.counter("adjudicated", "Requests stamped by this node's adjudicator.", &adjudicator.Commits)
	s.counter("reruns", "Attempts made beside this node's adjudicator.", &adjudicator.Reruns)
	s.counter("reruns_postponed", "Reruns that were costly, and waited for others to go first.", &adjudicator.Postponed)
	s.counter("reruns_stopped", "Reruns that the watchdog stopped, for taking longer than their counted work.", &adjudicator.Stopped)
	s.counter("amended", "Attempts beside the adjudicator that only brought additions up to date, and so were no reruns.", &adjudicator.Commuted)
	s.counter("fetches", "Store reads that reruns had to wait for.", &adjudicator.Fetches)
	s.counter("typed_calls", "Calls, reads too, that a typed program ran to their end at this node's adjudicator.", &adjudicator.TypedCalls)
	s.counter("flat_calls", "Those of the typed calls that a flat program ran.", &adjudicator.FlatCalls)
	s.counter("fused_calls", "Those of the flat calls whose programs were fused, which is the cheapest way.", &adjudicator.FusedCalls)
	s.counter("ordinary_calls", "Calls that the adjudicator left to the ordinary engine.", &adjudicator.OrdinaryCalls)
	s.counter("unrun_calls", "Calls that this node's adjudicator sent back without running them.", &adjudicator.CallsSentBack)
	s.counter("adjudicated_in_parallel", "Requests that this node's adjudicator stamped while several of its threads were at work.", &adjudicator.InRounds)
	s.counter("attempts_spoiled", "Attempts of one of those threads that were in vain, since another had committed first.", &adjudicator.Spoiled)
	s.flag("row_table_cold", "1 while most calls at this node's adjudicator wait for rows from the stores.", adjudicator.Cold.Load())
	s.flag("row_table_warm", "1 at the adjudicator, and at each likely successor that has loaded the rows in use.", adjudicator.Rows.Warm.Load())
	s.counter("row_table_hits", "Keys that calls and reruns found in the adjudicator's table of rows.", &adjudicator.Rows.Hits)
	s.counter("row_table_misses", "Keys that were fetched from stores for the table of rows.", &adjudicator.Rows.Misses)
	s.counter("row_table_evictions", "Rows that left the table of rows to make room.", &adjudicator.Rows.Evicted)
	s.counter("row_table_scanned", "Rows that were read in the background for the table of rows and its filters.", &adjudicator.Rows.Scanned)
	s.counter("row_table_drops", "Times that the whole table of rows was given up.", &adjudicator.Rows.Dropped)
	s.gauge("row_table_rows", "Rows in the table of rows.", float64(adjudicator.Rows.Rows.Load()))
	s.gauge("row_table_filters", "Tables and indexes that have a filter for absent keys there.", float64(adjudicator.Rows.Filters.Load()))
	s.gauge("row_table_bytes", "Memory that the table of rows takes.", float64(adjudicator.Rows.Bytes.Load()))
	s.counter("conflicts", "Requests sent back to their gateways.", &adjudicator.Conflicts)
	s.counter("reservations", "Times that keys were kept for a client's retry, or for its FOR UPDATE.", &adjudicator.Reservations)
	s.counter("delayed_commits", "Times that a commit waited for a reservation.", &adjudicator.Delayed)
	s.counter("deadlocks", "Times that two clients each waited for rows of the other's.", &adjudicator.Deadlocks)
	s.counter("wounds", "Times that a transaction gave up its intents on keys to an older one.", &adjudicator.Wounds)
	s.gauge("waiting_transactions", "Transactions that wait in line at this node to begin.", float64(p.Gateway.Waiting()))
	s.gauge("admitted_share", "Share of the transactions that this node has lately not refused.", 1-float64(p.board.Load.Load().Refusing)/1000)
	s.gauge("in_flight", "Requests submitted and not yet decided.", float64(p.Gateway.InFlight()))
	memory, disk := p.Gateway.Reserved()
	s.gauge("reserved_memory_bytes", "Memory that this node's sessions and transactions have reserved.", float64(memory)+float64(p.sql.Used()))
	s.gauge("reserved_disk_bytes", "Room that this node's requests and scratch files have reserved.", float64(disk))
	s.gauge("connections", "Clients that are logged in.", float64(p.clients.Connections()))
	s.gauge("frontier_lag_seconds", "How far this node's frontier trails the cluster's time.", p.frontierLag().Seconds())
}

func (s scrape) report(r *status.Report) {
	s.gauge("epoch", "Number of the newest epoch known.", float64(r.Epoch))
	s.flag("healthy", "Whether this node sees nothing wrong with the cluster.", r.Health == status.Healthy)
	s.flag("available", "Whether any node within this one's reach commits.", r.Health != status.Unavailable)
	s.flag("survives_site_loss", "Whether commits would go on after the loss of any one site.", r.SurvivesSite)
	s.flag("survives_node_loss", "Whether commits would go on after the loss of any one node.", r.SurvivesNode)
	for _, n := range r.Nodes {
		s.flag("member_up", "Whether this node and a member hear each other.", n.Up, "member", string(n.Name))
	}
	self := r.Member(r.Node)
	if self == nil {
		return
	}
	for _, state := range status.States {
		s.flag("state", "This node's state, as the status command shows it.", self.State == state, "state", string(state))
	}
	s.gauge("clock_offset_seconds", "How far this node's clock is ahead of the median of all.", self.ClockOffset.Seconds())
	s.gauge("missing_buckets", "Buckets that this node should have on disk, and has yet to copy.", float64(self.BucketsAssigned-self.BucketsOnDisk))
	for _, site := range r.Sites {
		if site.Name == self.Site && site.Floor != 0 {
			s.gauge("floor_seconds", "Round trip to the nearest other site, which no commit can beat.", site.Floor.Seconds())
		}
	}
	for _, link := range r.Links {
		for i, end := range link.Sites {
			if end == self.Site {
				s.flag("link_up", "Whether the direct link from this node's site to another works.", link.State == "up", "to", string(link.Sites[1-i]))
				s.direction(&link.Directions[i])
			}
		}
	}
}

func (s scrape) direction(d *status.Direction) {
	to := []string{"to", string(d.To)}
	s.gauge("link_loss_ratio", "Share of the packets from this node's site to another that were lost, in the last seconds.", d.Loss/100, to...)
	s.gauge("link_bytes_per_second", "What this node's site sends straight to another, parity and headers included.", float64(d.Rate), to...)
	s.flag("link_direct", "Whether this node's site sends straight to another, and not through the third.", d.Route == "direct", to...)
	s.flag("link_datagrams", "Whether datagrams get through from this node's site to another.", d.Carrier == status.Datagrams, to...)
	s.flag("link_narrow", "Whether commits from this node's site to another have had to be slowed.", d.Narrow, to...)
}

func (s scrape) droppedDatagrams(mesh *transport.Mesh) {
	for _, reason := range datagram.Drops {
		s.labelledCounter("datagrams_dropped", "Datagrams that arrived and were ignored.", mesh.Dropped(reason), "reason", reason.String())
	}
}

func folderSize(dir string) (size int64) {
	// Files come and go during the walk, and those that have gone count as nothing.
	filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}
