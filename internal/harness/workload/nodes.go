package workload

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	// dialsPerNode keeps a wave of new connections within a listener's backlog.
	dialsPerNode  = 256
	watchInterval = 50 * time.Millisecond
	probeInterval = 250 * time.Millisecond
	// A site that is back gets its requests again once this share of its clients have connected, or
	// else after returnLimit.
	returnShare = 0.9
	returnLimit = 5 * time.Second
)

// A node is one URL of one site.
type node struct {
	index  uint16
	site   int
	name   string
	config *pgconn.Config
	dials  chan struct{}

	// lost says that its clients have left it, and away that it was down or cut off when they last did.
	lost, away atomic.Bool
	// draining says that it has sent 57P01 since it was last back. It then answers what it has begun, and ends each connection itself.
	draining atomic.Bool
	// unready says that its readiness check has lately failed.
	unready atomic.Bool
	// newestAnswered is about when the youngest request that it has answered was sent.
	newestAnswered atomic.Int64
	// inFlight and answers count open-loop requests only, since a storm's may rightly wait for
	// their turn.
	inFlight, answers atomic.Int64

	mu    sync.Mutex
	conns map[*conn]struct{}
	// whyLost tells when and why the node was first lost, if ever.
	whyLost string
	// lostFor adds up the times for which it was lost, but for one that began at lostAt and goes on.
	lostFor, lostAt time.Duration
}

func (n *node) forget(c *conn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.conns, c)
}

func (n *node) connections() []*conn {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Collect(maps.Keys(n.conns))
}

func (n *node) connected() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.conns)
}

// result tells how the node looked to its clients until now.
func (n *node) result(now, longestWait time.Duration) NodeResult {
	n.mu.Lock()
	defer n.mu.Unlock()
	lostFor := n.lostFor
	if n.lost.Load() {
		lostFor += now - n.lostAt
	}
	return NodeResult{Name: n.name, LongestWait: millis(longestWait), Lost: n.whyLost, LostFor: millis(lostFor)}
}

// showsAbsence reports whether an error says that a node is down or cut off. One that has a wrong clock or is
// catching up is neither, and what its clients wait is a pause.
func showsAbsence(err error) bool {
	switch sqlState(err) {
	case "", shuttingDown:
		return true
	case cannotServe:
		return strings.Contains(err.Error(), "cut off")
	}
	return false
}

// wentAway reports whether a try ended with err because the node is down or cut off.
func (n *node) wentAway(err error) bool {
	if sqlState(err) == "" && n.lost.Load() {
		return n.away.Load() // The connection was closed at this end.
	}
	return showsAbsence(err)
}

func (n *node) disconnect() {
	for _, c := range n.connections() {
		c.close()
	}
}

// A roster tracks which nodes can serve, for all the clients of a process. A node is lost when it
// refuses connections, answers 57P03 or falls silent, and is back once it serves a fresh read.
type roster struct {
	plan   *Plan
	clock  *runClock
	nodes  []*node
	bySite [siteCount][]*node
	// serving counts each site's nodes that are not lost.
	serving [siteCount]atomic.Int32
	// returning is set from the loss of a site's last node until its clients have connected again.
	// Otherwise the first node to answer would get them all, and requests would wait for connections.
	returning [siteCount]atomic.Bool
	// returned is when that last ended, for a site that had been away.
	returned [siteCount]atomic.Int64
	// clients counts each site's.
	clients [siteCount]int
	// back is signalled when a node is lost, returns or changes its readiness, and when ctx ends.
	back *sync.Cond
	ctx  context.Context
}

func newRoster(ctx context.Context, o *RunOptions, clock *runClock) (*roster, error) {
	r := &roster{plan: &o.Plan, clock: clock, back: sync.NewCond(new(sync.Mutex)), ctx: ctx}
	for site, urls := range o.Targets {
		for _, url := range urls {
			config, err := pgconn.ParseConfig(url)
			if err != nil {
				return nil, err
			}
			n := &node{
				index: uint16(len(r.nodes)), site: site, config: config,
				name:  Sites[site] + " " + net.JoinHostPort(config.Host, strconv.Itoa(int(config.Port))),
				dials: make(chan struct{}, dialsPerNode), conns: map[*conn]struct{}{},
			}
			r.nodes, r.bySite[site] = append(r.nodes, n), append(r.bySite[site], n)
			r.serving[site].Add(1)
		}
	}
	context.AfterFunc(ctx, func() {
		r.wake()
		for _, n := range r.nodes {
			n.disconnect()
		}
	})
	return r, nil
}

func (r *roster) wake() {
	r.back.L.Lock()
	defer r.back.L.Unlock()
	r.back.Broadcast()
}

// home is the node that client number i of a site prefers.
func (r *roster) home(site, i int) *node { return r.bySite[site][i%len(r.bySite[site])] }

// pick returns a client's home, or else another node of its site. It waits while all are lost, and
// returns nil once the run is over.
func (r *roster) pick(site, i int) *node {
	r.back.L.Lock()
	defer r.back.L.Unlock()
	for r.ctx.Err() == nil {
		if home := r.home(site, i); !home.lost.Load() {
			return home
		}
		up := slices.DeleteFunc(slices.Clone(r.bySite[site]), func(n *node) bool { return n.lost.Load() })
		if len(up) > 0 && !r.returning[site].Load() {
			return up[i/len(r.bySite[site])%len(up)]
		}
		r.back.Wait()
	}
	return nil
}

// connect opens a connection for client number i of a site. If that fails it returns why, having
// taken note of it.
func (r *roster) connect(site, i int, g *greeting) (*conn, error) {
	n := r.pick(site, i)
	if n == nil {
		return nil, r.ctx.Err()
	}
	n.dials <- struct{}{}
	defer func() { <-n.dials }()
	if n.lost.Load() {
		return nil, fmt.Errorf("%s is lost", n.name)
	}
	c, err := dial(r.ctx, n, g)
	if err != nil {
		if state := sqlState(err); state == "" || state == cannotServe {
			r.lose(n, err)
		}
		return nil, err
	}
	n.mu.Lock()
	n.conns[c] = struct{}{}
	n.mu.Unlock()
	if n.lost.Load() || r.ctx.Err() != nil {
		c.close() // it missed the sweep
	}
	return c, nil
}

// lose sends a node's clients elsewhere. Their requests in flight are left in doubt, unless the node is draining.
func (r *roster) lose(n *node, why error) {
	if r.ctx.Err() != nil || n.lost.Swap(true) {
		return
	}
	n.away.Store(showsAbsence(why))
	if r.serving[n.site].Add(-1) == 0 && !r.returning[n.site].Swap(true) {
		go r.awaitReturn(n.site)
	}
	n.mu.Lock()
	n.lostAt = r.clock.now()
	if n.whyLost == "" {
		n.whyLost = fmt.Sprintf("at %.1f s: %s", r.clock.now().Seconds(), why)
	}
	n.mu.Unlock()
	go func() {
		if !n.draining.Load() {
			n.disconnect()
		}
		r.wake()
		for sleep(r.ctx, probeInterval) {
			if r.serves(n) {
				n.draining.Store(false)
				r.serving[n.site].Add(1)
				n.mu.Lock()
				n.lostFor += r.clock.now() - n.lostAt
				n.lost.Store(false)
				n.mu.Unlock()
				r.wake()
				return
			}
		}
	}()
}

// awaitReturn ends a lost site's time of returning.
func (r *roster) awaitReturn(site int) {
	for back := time.Duration(0); back < returnLimit && sleep(r.ctx, watchInterval); {
		back += watchInterval
		if r.serving[site].Load() == 0 {
			back = 0
			continue
		}
		connected := 0
		for _, n := range r.bySite[site] {
			connected += n.connected()
		}
		if float64(connected) >= returnShare*float64(r.clients[site]) {
			break
		}
	}
	if r.allAway(site) {
		r.returned[site].Store(int64(r.clock.now()))
	}
	r.returning[site].Store(false)
	r.wake()
}

// allAway reports whether a site that has been lost was down or cut off.
func (r *roster) allAway(site int) bool {
	return !slices.ContainsFunc(r.bySite[site], func(n *node) bool { return !n.away.Load() })
}

func (r *roster) takesRequests(site int) bool {
	return r.serving[site].Load() > 0 && !r.returning[site].Load() && !r.noneReady(site)
}

func (r *roster) serves(n *node) bool {
	ctx, cancel := context.WithTimeout(r.ctx, r.plan.Patience)
	defer cancel()
	probe := "SELECT balance FROM cards WHERE id = 1"
	if !r.plan.onFerrolink() {
		probe = r.plan.Loads[0].app().Schema().Probe
	}
	c, err := dial(ctx, n, &greeting{statements: []*pgproto3.Parse{{Name: "probe", Query: probe}}})
	if err != nil {
		return false
	}
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()
	_, err = c.execute(&pgproto3.Bind{PreparedStatement: "probe"}, nil)
	return err == nil
}

// route returns the site that serves a request of the given site: that one, unless it is lost.
// Then the other two take its requests in proportion to their own, by the salt.
func (r *roster) route(site int, salt uint64) int {
	if r.takesRequests(site) || r.plan.Stay {
		return site
	}
	a, b := (site+1)%siteCount, (site+2)%siteCount
	upA, upB := r.takesRequests(a), r.takesRequests(b)
	toA := float64(mix(salt)>>11)/(1<<53) < siteShares[a]/(siteShares[a]+siteShares[b])
	switch {
	case upA && (toA || !upB):
		return a
	case upB:
		return b
	}
	return site
}

// A silence tells a hung node from a pause of the whole cluster, in which there is nowhere better
// to go: it counts only the time during which a node owed answers and others gave some.
type silence struct {
	answers []int64
	// length is how long each node has been silent, and sinceAny how long all have.
	length   []time.Duration
	sinceAny time.Duration
}

// tick accounts for one watchInterval, and returns the nodes that have used up patience.
func (s *silence) tick(nodes []*node, patience time.Duration) (hung []*node) {
	if s.answers == nil {
		s.answers, s.length = make([]int64, len(nodes)), make([]time.Duration, len(nodes))
	}
	s.sinceAny += watchInterval
	for i, n := range nodes {
		if answers := n.answers.Load(); answers != s.answers[i] {
			s.answers[i], s.length[i], s.sinceAny = answers, 0, 0
		}
	}
	for i, n := range nodes {
		if n.inFlight.Load() == 0 {
			s.length[i] = 0
		} else if s.sinceAny <= 4*watchInterval {
			s.length[i] += watchInterval
		}
		if s.length[i] > patience {
			hung = append(hung, n)
		}
	}
	return hung
}

// closeStuck closes each connection whose statement has been in flight for a whole GiveUp. It looks
// once in that time, which spares every request a timer.
func (r *roster) closeStuck() {
	var before map[*conn]uint32
	for sleep(r.ctx, r.plan.GiveUp) {
		now := map[*conn]uint32{}
		for _, n := range r.nodes {
			for _, c := range n.connections() {
				if calls := c.calls.Load(); calls%2 == 1 {
					now[c] = calls
					if before[c] == calls {
						c.close()
					}
				}
			}
		}
		before = now
	}
}
