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

// History remembers a node's last minutes, so that a console opened after a fault still shows it. It is
// safe for concurrent use, and its zero value is empty.
type History struct {
	mu      sync.Mutex
	last    *Report
	events  []Event
	samples []Sample
}

// Note records how a report differs from the one before.
func (h *History) Note(now time.Time, r *Report) {
	h.mu.Lock()
	defer h.mu.Unlock()
	last := h.last
	h.last = r
	if last == nil {
		h.events = []Event{{Time: now, Kind: "good", Text: fmt.Sprintf("%s has started", r.Node)}}
		return
	}
	for _, link := range r.Links {
		// A link that comes and goes with the site at its end is no news.
		before, name := last.link(link.Sites), fmt.Sprintf("the link between %s and %s", link.Sites[0], link.Sites[1])
		if link.State == "relayed" && before != "relayed" {
			h.events = append(h.events, Event{Time: now, Kind: "bad", Text: name + " is down"})
		} else if link.State == "up" && before == "relayed" {
			h.events = append(h.events, Event{Time: now, Kind: "good", Text: name + " is back"})
		}
	}
	for _, n := range r.Nodes {
		if before := last.Member(n.Name); before != nil && before.State != n.State && last.Epoch > 0 {
			h.noteState(now, n.Name, n.State)
		}
	}
	if r.Epoch != last.Epoch {
		h.events = append(h.events, Event{Time: now, Kind: "epoch", Text: fmt.Sprintf("epoch %d began: %s", r.Epoch, r.EpochReason)})
	}
	h.events = h.events[max(len(h.events)-maxEvents, 0):]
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
func (h *History) noteState(now time.Time, node cluster.NodeID, state State) {
	e := Event{Time: now, Kind: "bad", state: state}
	if state == Serving || state == Drained {
		e.Kind = "good"
	}
	if last := len(h.events) - 1; h.events[last].state == state && now.Sub(h.events[last].Time) < time.Second {
		e, h.events = h.events[last], h.events[:last]
	}
	e.nodes = slices.Sorted(slices.Values(append(e.nodes, string(node))))
	e.Text = fmt.Sprintf("%s: %s", strings.Join(e.nodes, ", "), state)
	h.events = append(h.events, e)
}

// Sample records a report's traffic.
func (h *History) Sample(now time.Time, r *Report) {
	sample := Sample{now, map[cluster.Site]Site{}}
	for _, site := range r.Sites {
		if site.NodesUp > 0 {
			sample.Sites[site.Name] = site
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.samples = append(h.samples[max(len(h.samples)+1-maxSamples, 0):], sample)
}

// Events returns the recent events, the newest last.
func (h *History) Events() []Event {
	h.mu.Lock()
	defer h.mu.Unlock()
	return append([]Event{}, h.events...)
}

// Samples returns the recent samples, the newest last.
func (h *History) Samples() []Sample {
	h.mu.Lock()
	defer h.mu.Unlock()
	return append([]Sample{}, h.samples...)
}
