package store

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
)

// Pings take a third of a second to show that a node is silent, and never show that it is merely slow. A
// gate cannot wait for that. So a Client whose read is overdue probes every store of its site, and does
// without one that is late while another is prompt, until it has been prompt again for a while.
//
// It does without one at most, and only while the others are quick. Otherwise the site is overloaded, or
// this node is, and sending the reads elsewhere would only spread that.
const (
	// A read inside a site takes well under a millisecond. After overdueAfter its store is probed, and
	// the probe is given as long again.
	overdueAfter = 6 * time.Millisecond
	// The others count as quick while their answers take quickAnswer on average.
	quickAnswer = overdueAfter / 2
	// Probes are probeEvery apart while there is cause, and patrolEvery otherwise.
	probeEvery, patrolEvery = 20 * time.Millisecond, 110 * time.Millisecond
	// One prompt answer clears a store, but relapseProbes in a row are needed if it was late within relapseWithin before.
	relapseProbes, relapseWithin = 10, time.Second

	// A late store is reported as slow, which costs it its roles, if its answers take slowAnswer on average and
	// slowFactor times as long as those of every other. One answer counts for longestAnswer at most.
	slowAnswer, slowFactor = 4 * time.Millisecond, 4
	longestAnswer          = 60 * time.Millisecond
	// At an average of verySlowAnswer, most of its last answers have taken longer than that.
	verySlowAnswer = longestAnswer * 2 / 3
)

// prober is the part of a Client that finds the late store. Any goroutine may read late.
type prober struct {
	// late is the store that is done without, or nil. owed counts the prompt answers that would clear it.
	late atomic.Pointer[cluster.NodeID]
	owed int
	// cleared is the last one that was, at clearedAt.
	cleared   cluster.NodeID
	clearedAt time.Duration

	// unanswered are the probes that are still awaited. The last were sent at probed, and have yet to be judged if judging.
	unanswered []probe
	probed     time.Duration
	judging    bool
	// average is how long each store's answers have lately taken.
	average map[cluster.NodeID]time.Duration
	// silentSince has the stores that have answered nothing since they were probed, and when that was.
	silentSince map[cluster.NodeID]time.Duration
}

type probe struct {
	id   uint64
	node cluster.NodeID
	sent time.Duration
}

// Late returns the store of this site that the client does without, or "". Any goroutine may call it.
func (c *Client) Late() cluster.NodeID {
	if late := c.late.Load(); late != nil {
		return *late
	}
	return ""
}

// Slow returns the late store if it is much slower than all others of the site, and otherwise "". On busy
// machines every store is late now and then.
func (c *Client) Slow(view *cluster.View) cluster.NodeID {
	late := c.Late()
	comparable := func(peer cluster.Peer) bool {
		return peer.Node != late && probes(view, &peer) && slowFactor*c.average[peer.Node] > c.average[late]
	}
	if c.average[late] < slowAnswer || slices.ContainsFunc(view.Peers[1:], comparable) {
		return ""
	}
	return late
}

// probes reports whether a peer is one of those that are probed.
func probes(view *cluster.View, peer *cluster.Peer) bool {
	return peer.Site == view.Self().Site && peer.Alive && !peer.Quiet && peer.Status.Ready
}

// endProbes stops waiting for some probes, and reports whether there were any.
func (c *Client) endProbes(now time.Duration, ends func(probe) bool) bool {
	n := len(c.unanswered)
	c.unanswered = slices.DeleteFunc(c.unanswered, func(p probe) bool {
		if ends(p) {
			c.average[p.node] += (min(now-p.sent, longestAnswer) - c.average[p.node]) / 16
		}
		return ends(p)
	})
	return len(c.unanswered) < n
}

// silent returns the stores that have yet to answer the last probe.
func (c *Client) silent() (nodes []cluster.NodeID) {
	for _, p := range c.unanswered {
		if p.sent == c.probed {
			nodes = append(nodes, p.node)
		}
	}
	return nodes
}

// probe judges the probes that have had their time, and sends the next. It returns when it is next due.
func (c *Client) probe(view *cluster.View, now time.Duration) time.Duration {
	if c.judging {
		silent := c.silent()
		if len(silent) > 0 && now < c.probed+overdueAfter {
			return c.probed + overdueAfter
		}
		c.judging = false
		c.judgeProbes(view, silent, now)
	}
	due := c.probed + patrolEvery
	near := func(r *request) bool { return r.to != c.board.Self.Node && view.Peer(r.to).Site == view.Self().Site }
	if c.Late() != "" || len(c.silentSince) > 0 {
		due = c.probed + probeEvery
	} else if i := slices.IndexFunc(c.sent, near); i >= 0 {
		due = min(due, max(c.sent[i].sent+overdueAfter, c.probed+probeEvery))
	}
	if now < due {
		return due
	}
	c.endProbes(now, func(p probe) bool { return now > p.sent+longestAnswer })
	for _, peer := range view.Peers[1:] {
		if !probes(view, &peer) {
			delete(c.average, peer.Node)
			delete(c.silentSince, peer.Node)
		} else {
			if _, silent := c.silentSince[peer.Node]; !silent {
				c.silentSince[peer.Node] = now
			}
			c.nextID++
			c.unanswered, c.judging = append(c.unanswered, probe{c.nextID, peer.Node, now}), true
			c.env.Send(peer.Node, actor.Frontier, &getRequest{id: c.nextID, reply: c.part})
		}
	}
	if c.probed = now; !c.judging {
		c.late.Store(nil)
	}
	return now + overdueAfter
}

func (c *Client) judgeProbes(view *cluster.View, silent []cluster.NodeID, now time.Duration) {
	late := c.Late()
	suspect := late
	if suspect == "" && len(silent) == 1 {
		suspect = silent[0]
	}
	switch {
	case suspect == "":
	case !c.standsOut(view, suspect, now):
		c.late.Store(nil)
		c.owed = 0
	case len(silent) == 1 && silent[0] == late:
		c.owed = max(c.owed, c.penalty(late, now))
	case slices.Contains(silent, late):
	case late != "":
		if c.owed--; c.owed <= 0 {
			c.late.Store(nil)
			c.cleared, c.clearedAt = late, now
		}
	default:
		c.late.Store(&suspect)
		c.owed = c.penalty(suspect, now)
		c.withdrawFrom(view, suspect)
	}
}

// standsOut reports whether a late store differs from the others: they are quick, or it has answered nothing at
// all for much longer than they take.
func (c *Client) standsOut(view *cluster.View, node cluster.NodeID, now time.Duration) bool {
	var usual time.Duration
	for _, peer := range view.Peers[1:] {
		if peer.Node != node && probes(view, &peer) {
			usual = max(usual, c.average[peer.Node])
		}
	}
	since, silent := c.silentSince[node]
	return usual <= quickAnswer || silent && now > since+overdueAfter+slowFactor*usual
}

// penalty returns how many prompt answers a store owes for a late one.
func (c *Client) penalty(node cluster.NodeID, now time.Duration) int {
	if node == c.cleared && now < c.clearedAt+relapseWithin || c.owed > 1 {
		return relapseProbes
	}
	return 1
}

// withdrawFrom gives the pieces that wait for a late store to another, where that is better.
func (c *Client) withdrawFrom(view *cluster.View, late cluster.NodeID) {
	var withdrawn []piece
	c.sent = slices.DeleteFunc(c.sent, func(r *request) bool {
		stays := r.to != late || r.pieces[0].read.Scan != nil && !c.allNear(view, &r.pieces[0])
		if !stays {
			withdrawn = append(withdrawn, r.pieces...)
		}
		return !stays
	})
	for _, p := range withdrawn {
		c.route(view, p)
	}
}

// allNear reports whether this site has a prompt store for every bucket of a scan.
func (c *Client) allNear(view *cluster.View, p *piece) bool {
	for bucket := range p.buckets.Each() {
		if !c.Near(view, bucket, p.read.At) {
			return false
		}
	}
	return true
}
