package store

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
)

// Pings take a third of a second to show that a node is silent, and never show that it is merely slow. A gate
// cannot wait for that. So a Client whose read is overdue probes that store and a few others of its site, and avoids the one that
// lags far behind the rest, until it has been prompt again for a while. Those few are the next ones by name, and are probed all
// the time. So each store is watched by as many nodes, and a site's probes grow only with its size.
//
// Stores are only ever compared with each other. When all are slow, the site is overloaded or this node is, and
// reading elsewhere would only spread that.

const (
	// A read inside a site takes well under a millisecond. After overdueAfter its store is probed.
	overdueAfter = 6 * time.Millisecond
	// Probes are probeEvery apart while there is cause, and patrolEvery otherwise.
	probeEvery, patrolEvery = 20 * time.Millisecond, 110 * time.Millisecond
	// patrolled is one more than the accusers that it takes to find a node sluggish.
	patrolled = 3
	// A probe is late once it has taken overdueAfter more than slowFactor times what the other stores usually take.
	slowFactor = 3
	// One prompt answer clears a store, unless it was cleared within relapseWithin. Then it takes relapseProbes in a row.
	relapseProbes, relapseWithin = 10, time.Second
	// Averages are over about so many probes, of which one counts for longestAnswer at most.
	averagedProbes, longestAnswer = 16, 60 * time.Millisecond

	// A late store is reported as slow, which costs it its roles, if its answers take slowAnswer on average and
	// accusingFactor times as long as those of every other.
	slowAnswer, accusingFactor = 4 * time.Millisecond, 4
	// At an average of verySlowAnswer, most of its last answers have taken longer than that.
	verySlowAnswer = longestAnswer * 2 / 3
)

// prober is the part of a Client that finds the late store.
type prober struct {
	// late is the store that is avoided, or nil. Any goroutine may read it.
	late atomic.Pointer[cluster.NodeID]
	// neighbours are this site's other nodes that answer pings, and have caught up. stores are those of them that are being probed.
	neighbours []cluster.NodeID
	stores     []*probedStore
	// probed is when the last probes were sent.
	probed time.Duration
}

type probedStore struct {
	node cluster.NodeID
	// unanswered are its probes that are still awaited, oldest first.
	unanswered []probe
	// answered is when the newest probe that it has answered in time was sent.
	answered time.Duration
	// usual is how long its answers have lately taken.
	usual time.Duration
	// owed counts the prompt answers that it must give to be used again. cleared is when it last had.
	owed    int
	cleared time.Duration
}

type probe struct {
	id   uint64
	sent time.Duration
	late bool
}

func (s *probedStore) note(took time.Duration) {
	s.usual += (min(took, longestAnswer) - s.usual) / averagedProbes
}

// Late returns the store of this site that the client avoids, or "". Any goroutine may call it.
func (c *Client) Late() cluster.NodeID {
	if late := c.late.Load(); late != nil {
		return *late
	}
	return ""
}

// Slow returns the late store if it is much slower than all others of the site, and otherwise "". On busy
// machines every store is late now and then.
func (c *Client) Slow() cluster.NodeID {
	late := c.probedStore(c.Late())
	comparable := func(s *probedStore) bool { return s != late && accusingFactor*s.usual > late.usual }
	if late == nil || late.usual < slowAnswer || slices.ContainsFunc(c.stores, comparable) {
		return ""
	}
	return late.node
}

func (c *Client) probedStore(node cluster.NodeID) *probedStore {
	if i := slices.IndexFunc(c.stores, func(s *probedStore) bool { return s.node == node }); i >= 0 {
		return c.stores[i]
	}
	return nil
}

// takeProbe reports whether a reply is to a probe that was still awaited. A wait for the frontier can make a store
// late, but not slow: the voter that feeds it may be to blame.
func (c *Client) takeProbe(from cluster.NodeID, m *getReply, now time.Duration) bool {
	s := c.probedStore(from)
	if s == nil {
		return false
	}
	i := slices.IndexFunc(s.unanswered, func(p probe) bool { return p.id == m.id })
	if i < 0 {
		return false
	}
	p := s.unanswered[i]
	s.note(max(now-p.sent-m.behind, 0))
	if s.unanswered = slices.Delete(s.unanswered, i, i+1); p.late {
		return true
	}
	s.answered = max(s.answered, p.sent)
	if s.owed > 0 {
		if s.owed--; s.owed == 0 {
			s.cleared = now
			c.late.Store(nil)
		}
	}
	return true
}

// probe judges the probes that have had their time, and sends the next. It returns when it is next due.
func (c *Client) probe(view *cluster.View, now time.Duration) time.Duration {
	due := c.nextProbes()
	if now >= due {
		c.sendProbes(view, now)
		due = now + probeEvery
	}
	for _, s := range c.stores {
		due = min(due, c.judge(s, view, now))
	}
	return due
}

func (c *Client) nextProbes() time.Duration {
	if c.Late() != "" {
		return c.probed + probeEvery
	}
	due := c.probed + patrolEvery
	near := func(r *request) bool { return slices.Contains(c.neighbours, r.to) }
	if i := slices.IndexFunc(c.sent, near); i >= 0 {
		due = min(due, max(c.sent[i].sent+overdueAfter, c.probed+probeEvery))
	}
	return due
}

// findNeighbours lists them by name, beginning with the one after this node.
func (c *Client) findNeighbours(view *cluster.View) {
	c.neighbours = c.neighbours[:0]
	for i := 1; i < len(view.Peers); i++ {
		if peer := &view.Peers[i]; peer.Site == view.Self().Site && peer.Alive && !peer.Quiet && peer.Status.Ready {
			c.neighbours = append(c.neighbours, peer.Node)
		}
	}
	if len(c.neighbours) > patrolled {
		slices.Sort(c.neighbours)
		next, _ := slices.BinarySearch(c.neighbours, view.Self().Node)
		c.neighbours = slices.Concat(c.neighbours[next:], c.neighbours[:next])
	}
}

// suspects reports whether there is cause to probe a store that is not patrolled.
func (c *Client) suspects(node cluster.NodeID, now time.Duration) bool {
	if s := c.probedStore(node); s != nil && (s.owed > 0 || s.answered == 0 || s.cleared != 0 && now < s.cleared+relapseWithin) {
		return true
	}
	return slices.ContainsFunc(c.sent, func(r *request) bool { return r.to == node && now >= r.sent+overdueAfter })
}

// sendProbes asks each store for nothing, as of this node's frontier. So a store that is behind is late too, as its reads are.
func (c *Client) sendProbes(view *cluster.View, now time.Duration) {
	var stores []*probedStore
	c.findNeighbours(view)
	for i, node := range c.neighbours {
		if i >= patrolled && !c.suspects(node, now) {
			continue
		}
		s := c.probedStore(node)
		if s == nil {
			s = &probedStore{node: node}
		}
		c.nextID++
		s.unanswered, stores = append(s.unanswered, probe{id: c.nextID, sent: now}), append(stores, s)
		c.env.Send(node, actor.Frontier, &getRequest{id: c.nextID, reply: c.part, at: c.board.Store.Load().Frontier})
	}
	c.stores, c.probed = stores, now
	if c.probedStore(c.Late()) == nil {
		c.late.Store(nil)
	}
}

// judge looks at a store's unanswered probes, and returns when it must do so again.
func (c *Client) judge(s *probedStore, view *cluster.View, now time.Duration) time.Duration {
	due, awaited := now+patrolEvery, s.unanswered[:0]
	for _, p := range s.unanswered {
		allowed, overtaken := c.compare(s, p.sent)
		if !p.late && overtaken && now >= p.sent+allowed {
			p.late = true
			c.avoid(s, view, now)
		}
		switch {
		case now < p.sent+allowed:
			due = min(due, p.sent+allowed)
		case now < p.sent+longestAnswer:
			due = min(due, now+probeEvery)
		default:
			s.note(now - p.sent)
			continue
		}
		awaited = append(awaited, p)
	}
	s.unanswered = awaited
	return due
}

// compare returns how long a store's probe may take, and whether all others have answered theirs.
func (c *Client) compare(s *probedStore, sent time.Duration) (allowed time.Duration, overtaken bool) {
	var usual time.Duration
	overtaken = true
	for _, other := range c.stores {
		if other != s {
			usual, overtaken = max(usual, other.usual), overtaken && other.answered >= sent
		}
	}
	return overdueAfter + slowFactor*usual, overtaken
}

// avoid makes a store the late one. There is only one, since two might have both copies of a row.
func (c *Client) avoid(s *probedStore, view *cluster.View, now time.Duration) {
	if s.owed > 1 || now < s.cleared+relapseWithin && s.cleared != 0 {
		s.owed = relapseProbes
	} else {
		s.owed = 1
	}
	if former := c.probedStore(c.Late()); former != s {
		if former != nil {
			former.owed = 0
		}
		c.late.Store(&s.node)
		c.withdrawFrom(view, s.node)
	}
}

// withdrawFrom gives the pieces that wait for a late store, or are about to be sent to it, to another, where that is better.
func (c *Client) withdrawFrom(view *cluster.View, late cluster.NodeID) {
	var withdrawn []piece
	withdraw := func(r *request) bool {
		stays := r.to != late || r.pieces[0].read.Scan != nil && !c.allNear(view, &r.pieces[0])
		if !stays {
			withdrawn = append(withdrawn, r.pieces...)
		}
		return !stays
	}
	c.sent, c.filling = slices.DeleteFunc(c.sent, withdraw), slices.DeleteFunc(c.filling, withdraw)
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
