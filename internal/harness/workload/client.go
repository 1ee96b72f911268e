package workload

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	// attemptsSample is the number of requests for each one whose attempts are asked for.
	attemptsSample = 100
	// refusedPause is the mean pause after a refusal.
	refusedPause = 50 * time.Millisecond
	// homingOdds spreads the return of a node's clients over so many requests each.
	homingOdds = 16
)

// A client has one connection to a node of its site.
type client struct {
	*run
	site, number int
	greeting     *greeting
	// work sends the client's traffic, and returns when the run is over. A loop does the work of its clients.
	work func()
	conn *conn
	// pooled says that it waits for its own node when that is lost, since the other nodes' pools have room.
	pooled bool

	// request is the open-loop request that it has taken last, at the time taken. latestDraw is the tank's at that time.
	request    request
	taken      time.Duration
	latestDraw int64
	flight     flight
}

// reconnect makes sure that the client has a connection, and reports false once the run is over.
func (c *client) reconnect() bool {
	for c.conn == nil || c.conn.closed.Load() {
		if c.pooled {
			c.roster.awaitBack(c.roster.home(c.site, c.number))
		}
		var err error
		if c.conn, err = c.roster.connect(c.site, c.number, c.greeting); err != nil && !c.pause() {
			return false
		}
	}
	return true
}

func (c *client) pause() bool { return sleep(c.ctx, refusedPause/2+rand.N(refusedPause)) }

// goHome now and then drops a connection to a stand-in, once the client's own node is back.
func (c *client) goHome() {
	if home := c.roster.home(c.site, c.number); c.conn.node != home && home.usable() && rand.N(homingOdds) == 0 {
		c.conn.close()
	}
}

// ready reports whether the client can take a request.
func (c *client) ready() bool {
	return c.conn != nil && !c.conn.closed.Load() && !c.roster.avoids(c.conn.node)
}

// getReady waits while the client's node is avoided, and connects. It reports false once the run is over.
func (c *client) getReady() bool {
	if c.conn != nil {
		c.roster.awaitUse(c.conn)
	}
	return c.reconnect() && c.ctx.Err() == nil
}

// serve sends the site's requests, one at a time, until the run is over. A loop takes the same steps.
func (c *client) serve() {
	for c.ready() || c.getReady() {
		r, ok := <-c.queues[c.site]
		if !ok {
			return
		}
		if c.take(r) {
			c.try()
			c.goHome()
		}
	}
}

// try sends the request once, and settles it or queues it again.
func (c *client) try() {
	answer, err := c.conn.execute(c.bindRequest(), nil)
	if !c.land(answer, err) {
		c.retryOrFail(err)
	} else if c.sampleAttempts() {
		c.addAttempts(c.conn.call(opAttempts))
	}
}

// take reports whether the client is to send a request now. If not, it has queued the request again or failed it.
func (c *client) take(r request) bool {
	n, now := c.conn.node, c.clock.now()
	switch {
	case !c.ready():
		c.enqueue(r)
		return false
	case now-r.due > c.GiveUp || r.hedged && c.hedges.answered(r.seq):
		c.fail(r)
		return false
	case c.roster.shuns(&r, n):
		c.enqueue(r)
		return false
	}
	if r.tries == 0 {
		r.sent, r.first = now, n.index
	}
	r.tries, r.node = r.tries+1, n.index
	r.excuseUntil(time.Duration(c.roster.returned[c.site].Load()))
	c.request, c.taken = r, now
	n.inFlight.Add(1)
	if c.mayHedge() {
		c.flight.begin(r, now)
	}
	if r.op == opDraw {
		c.latestDraw = c.tank.latestDraw()
	}
	return true
}

// mayHedge reports whether a second copy of the request may set out while it is in flight.
func (c *client) mayHedge() bool { return c.Hedge != 0 && !c.request.hedged }

func (c *client) bindRequest() *pgproto3.Bind {
	r := &c.request
	id, card, other := requestID(c.Aging.tagAt(c.tag, r.due), r.seq), int64(r.card), int64(r.other)
	switch r.op {
	case opTap:
		return c.conn.bindCall(r.op, id, card, other)
	case opTopUp, opTransfer:
		return c.conn.bindCall(r.op, id, card, other, int64(r.amount))
	case opInspect:
		return c.conn.bindCall(r.op, card, other)
	case opDraw:
		return c.conn.bindCall(r.op, 1)
	}
	return c.conn.bindCall(r.op, card)
}

// land ends the request's flight. If it succeeded, land settles it and reports true.
func (c *client) land(answer int64, err error) bool {
	r, n := &c.request, c.conn.node
	if c.mayHedge() {
		r.hedged = c.flight.end()
	}
	if r.op == opDraw {
		c.tank.add(answer, err, c.latestDraw)
	}
	if r.op == opRecent && err == nil {
		c.noteListing()
	}
	n.inFlight.Add(-1)
	if err == nil || sqlState(err) != "" {
		n.answers.Add(1)
	}
	if err == nil {
		n.newestAnswered.Store(max(int64(c.taken), n.newestAnswered.Load()))
		c.succeed(*r, answer)
	}
	return err == nil
}

// retryOrFail follows a try that ended with an error. It may pause.
func (c *client) retryOrFail(err error) {
	r := c.request
	if now := c.clock.now(); now-r.due < c.GiveUp && c.conn.node.wentAway(err) {
		r.excuseUntil(now)
	}
	if errors.Is(err, errNotSent) {
		r.tries--
	} else if inDoubt(err) {
		r.doubts++
	}
	if c.recover(err) {
		c.enqueue(r)
	} else {
		c.fail(r)
	}
}

func (r *request) excuseUntil(t time.Duration) { r.excused = max(r.excused, t-r.due) }

// recover acts on an error, and reports whether to try again.
func (c *client) recover(err error) bool {
	c.tallies[c.site].addError(err)
	if inDoubt(err) {
		c.lastDoubt.Store(int64(c.clock.now()))
	}
	return c.mayRetry(err, c.DropRefused)
}

// mayRetry leaves a node that cannot serve or pauses after a refusal, and reports whether to try again.
func (c *client) mayRetry(err error, dropRefused bool) bool {
	switch sqlState(err) {
	case cannotServe:
		c.roster.lose(c.conn.node, err)
		c.conn.close()
	case overloaded:
		return !dropRefused && c.pause()
	}
	return transient(err)
}

// sampleAttempts counts the attempts of a few of the requests that succeed. It reports whether the server must be
// asked for its own first, with the answer going to addAttempts.
func (c *client) sampleAttempts() (ask bool) {
	if r := &c.request; r.op.reads() || r.hedged || r.seq%attemptsSample != 0 || r.due < c.Warmup {
		return false
	}
	if !c.tellsAttempts {
		c.addAttempts(1, nil)
	}
	return c.tellsAttempts
}

// addAttempts adds the attempts that the server made to the client's own.
func (c *client) addAttempts(attempts int64, err error) {
	if err == nil {
		c.tallies[c.site].addAttempts(attempts + int64(c.request.tries) - 1)
	}
}
