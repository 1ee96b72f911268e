package workload

import (
	"errors"
	"math/rand/v2"
	"time"
)

const (
	// attemptsSample is the number of requests for each one whose attempts are asked for.
	attemptsSample = 100
	// refusedPause is the mean pause after a refusal.
	refusedPause = 50 * time.Millisecond
	// homingOdds spreads the return of a node's clients over so many requests each.
	homingOdds = 16
)

// A client is a goroutine with one connection to a node of its site.
type client struct {
	*run
	site, number int
	greeting     *greeting
	// work sends the client's traffic, and returns when the run is over.
	work func()
	conn *conn
	// pooled says that it waits for its own node when that is lost, since the other nodes' pools have room.
	pooled bool
	flight flight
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

// serve sends the site's requests, one at a time, until its queue is closed.
func (c *client) serve() {
	for c.reconnect() {
		r, ok := <-c.queues[c.site]
		switch {
		case !ok:
			return
		case c.conn.closed.Load():
			c.enqueue(r)
		case c.roster.avoids(c.conn.node):
			c.enqueue(r)
			c.roster.awaitUse(c.conn)
		case r.bounces > 0 && r.node == c.conn.node.index:
			r.bounces--
			c.enqueue(r)
		default:
			c.try(r)
			c.goHome()
		}
	}
}

// try sends a request once, and settles it or queues it again.
func (c *client) try(r request) {
	n, now := c.conn.node, c.clock.now()
	if now-r.due > c.GiveUp || r.hedged && c.hedges.answered(r.seq) {
		c.fail(r)
		return
	}
	if r.tries == 0 {
		r.sent, r.first = now, n.index
	}
	r.tries, r.node = r.tries+1, n.index
	r.excuseUntil(time.Duration(c.roster.returned[c.site].Load()))
	n.inFlight.Add(1)
	answer, err := c.sendOpenToHedge(&r, now)
	n.inFlight.Add(-1)
	if err == nil || sqlState(err) != "" {
		n.answers.Add(1)
	}
	if err == nil {
		n.newestAnswered.Store(max(int64(now), n.newestAnswered.Load()))
		c.succeed(r, answer)
		c.sampleAttempts(r)
		return
	}

	if now := c.clock.now(); now-r.due < c.GiveUp && n.wentAway(err) {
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

// sendOpenToHedge is send, during which a second copy may set out.
func (c *client) sendOpenToHedge(r *request, now time.Duration) (int64, error) {
	if c.Hedge == 0 || r.hedged {
		return c.send(r)
	}
	c.flight.begin(*r, now)
	answer, err := c.send(r)
	r.hedged = c.flight.end()
	return answer, err
}

func (c *client) send(r *request) (int64, error) {
	id, card, other := requestID(c.tag, r.seq), int64(r.card), int64(r.other)
	switch r.op {
	case opTap:
		return c.conn.call(r.op, id, card, other)
	case opTopUp, opTransfer:
		return c.conn.call(r.op, id, card, other, int64(r.amount))
	case opInspect:
		return c.conn.call(r.op, card, other)
	case opDraw:
		return c.tank.draw(c.conn)
	}
	return c.conn.call(opRead, card)
}

// sampleAttempts adds the attempts that the server made to the client's own, for a few requests.
func (c *client) sampleAttempts(r request) {
	if r.op == opRead || r.hedged || r.seq%attemptsSample != 0 || r.due < c.Warmup {
		return
	}
	attempts := int64(1)
	if c.tellsAttempts {
		var err error
		if attempts, err = c.conn.call(opAttempts); err != nil {
			return
		}
	}
	c.tallies[c.site].addAttempts(attempts + int64(r.tries) - 1)
}
