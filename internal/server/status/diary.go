package status

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater/internal/base/cluster"
)

const (
	maxEvents = 40
	// maxSamples is two minutes, at one a second.
	maxSamples = 120
)

// Event is a change that a node has noticed.
type Event struct {
	Time time.Time `json:"time"`
	// Kind is epoch, good or bad.
	Kind string `json:"kind"`
	Text string `json:"text"`

	// These are set if nodes have changed their state.
	nodes []string
	state State
}

// Sample is each site that was within reach at one time.
type Sample struct {
	Time  time.Time             `json:"time"`
	Sites map[cluster.Site]Site `json:"sites"`
}

// Diary remembers a node's last minutes, so that a console opened after a fault still shows it. It is
// safe for concurrent use, and its zero value is empty.
type Diary struct {
	mu      sync.Mutex
	last    *Report
	events  []Event
	samples []Sample
}

// Note records how a report differs from the one before.
func (d *Diary) Note(now time.Time, r *Report) {
	d.mu.Lock()
	defer d.mu.Unlock()
	last := d.last
	d.last = r
	if last == nil {
		d.events = []Event{{Time: now, Kind: "good", Text: fmt.Sprintf("%s has started", r.Node)}}
		return
	}
	for _, link := range r.Links {
		// A link that comes and goes with the site at its end is no news.
		before, name := last.link(link.Sites), fmt.Sprintf("the link between %s and %s", link.Sites[0], link.Sites[1])
		if link.State == "relayed" && before != "relayed" {
			d.events = append(d.events, Event{Time: now, Kind: "bad", Text: name + " is down"})
		} else if link.State == "up" && before == "relayed" {
			d.events = append(d.events, Event{Time: now, Kind: "good", Text: name + " is back"})
		}
	}
	for _, n := range r.Nodes {
		if before := last.Member(n.Name); before != nil && before.State != n.State && last.Epoch > 0 {
			d.noteState(now, n.Name, n.State)
		}
	}
	if r.Epoch != last.Epoch {
		d.events = append(d.events, Event{Time: now, Kind: "epoch", Text: fmt.Sprintf("epoch %d began: %s", r.Epoch, r.EpochReason)})
	}
	d.events = d.events[max(len(d.events)-maxEvents, 0):]
}

func (r *Report) link(ends [2]cluster.Site) (state string) {
	for _, link := range r.Links {
		if link.Sites == ends {
			return link.State
		}
	}
	return ""
}

// noteState makes one event of nodes that change together, as those of a site do.
func (d *Diary) noteState(now time.Time, node cluster.NodeID, state State) {
	e := Event{Time: now, Kind: "bad", state: state}
	if state == Serving || state == Drained {
		e.Kind = "good"
	}
	if last := len(d.events) - 1; d.events[last].state == state && now.Sub(d.events[last].Time) < time.Second {
		e, d.events = d.events[last], d.events[:last]
	}
	e.nodes = slices.Sorted(slices.Values(append(e.nodes, string(node))))
	e.Text = fmt.Sprintf("%s: %s", strings.Join(e.nodes, ", "), state)
	d.events = append(d.events, e)
}

// Sample records a report's traffic.
func (d *Diary) Sample(now time.Time, r *Report) {
	sample := Sample{now, map[cluster.Site]Site{}}
	for _, site := range r.Sites {
		if site.NodesUp > 0 {
			sample.Sites[site.Name] = site
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.samples = append(d.samples[max(len(d.samples)+1-maxSamples, 0):], sample)
}

// Events returns the recent events, the newest last.
func (d *Diary) Events() []Event {
	d.mu.Lock()
	defer d.mu.Unlock()
	return append([]Event{}, d.events...)
}

// Samples returns the recent samples, the newest last.
func (d *Diary) Samples() []Sample {
	d.mu.Lock()
	defer d.mu.Unlock()
	return append([]Sample{}, d.samples...)
}
