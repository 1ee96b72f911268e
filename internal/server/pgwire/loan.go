package pgwire

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/shortcut"
	"tidewater/internal/transport/nowait"
)

// A connection is not lent after maxMisses requests in a row that its loop could not start, since each such waits for a round in vain.
const maxMisses = 4

// holder says who may touch a connection, its buffers and its session.
type holder uint32

const (
	ownGoroutine holder = iota
	// nobody has a connection that is lent and has no request. Whoever changes that has it.
	nobody
	// theLoop has it from a request's arrival to its answer.
	theLoop
)

// loan is a connection's part in being served by a loop.
type loan struct {
	holder atomic.Uint32
	// recalled says that its goroutine has something to attend to. No further request is begun in the loop.
	recalled atomic.Bool
	// loop and socket are nil if it cannot be lent.
	loop   *loop
	socket nowait.Lendable
	// routes are valid for the session's version.
	routes  routes
	version uint64
	// routesRoom is where they lie while they are few.
	routesRoom [6]*route
	misses     int
	// pattern and requestBytes are of the request whose call is on its way, with which the connection's unhandled input begins.
	pattern      *pattern
	requestBytes int
	// reply is that request's, from when it is made until it is sent. It lies in the loop's memory.
	reply []byte
	// returned gets one signal for each loan.
	returned chan struct{}
	// enlist is called when it has input, and when its call is done.
	enlist func()
}

func (l *loan) pass(from, to holder) bool { return l.holder.CompareAndSwap(uint32(from), uint32(to)) }

// giveBack ends the loan, if the connection is with that holder.
func (l *loan) giveBack(from holder) {
	if l.pass(from, ownGoroutine) {
		l.returned <- struct{}{}
	}
}

// recall, which any goroutine may call, ends a loan as soon as it has no call on its way.
func (l *loan) recall() {
	l.recalled.Store(true)
	l.giveBack(nobody)
}

// release leaves the connection to nobody.
func (l *loan) release() {
	if l.holder.Store(uint32(nobody)); l.recalled.Load() {
		l.giveBack(nobody)
	}
}

// joinLoop chooses the loop to which the connection will be lent, if any. The caller holds the server's lock.
func (c *conn) joinLoop() {
	loops := c.server.loops
	if socket, ok := c.socket.(nowait.Lendable); ok && len(loops) > 0 {
		l := chooseLoop(loops)
		l.members++
		c.loan.loop, c.loan.socket, c.loan.returned = l, socket, make(chan struct{}, 1)
		c.loan.enlist = func() { l.due = append(l.due, c) }
	}
}

// mayLend reports whether the connection's next request is likely to be one for its loop.
func (c *conn) mayLend() bool {
	if len(c.loan.routes) == 0 || c.taken < len(c.in) || cap(c.in) > 2*maxLoopBytes {
		return false
	}
	if !c.server.opts.Shortcuts.Takes(shortcut.Loop, c.loan.misses < maxMisses) {
		return false
	}
	c.dropLapsedRoutes()
	return len(c.loan.routes) > 0 && (c.deadline.IsZero() || time.Now().Before(c.deadline))
}

// lend waits while the connection's loop serves it. It reports false if it is to wait for input itself. Otherwise it may now have
// input to handle, a wake to attend to, or a writeErr.
func (c *conn) lend() bool {
	l := &c.loan
	if !c.mayLend() {
		return false
	}
	if l.recalled.Swap(false) {
		return true
	}
	if !c.session.Lend(l.enlist) || !l.socket.Lend(l.loop.set, l.enlist) {
		return false
	}
	// The loop hears only of input that is yet to come, and TLS may have some in its own buffer.
	c.in, c.taken = slices.Grow(c.in[:0], smallBuffer), 0
	err := c.readMore()
	if errors.Is(err, nowait.ErrNoInput) {
		c.awaitReturn()
	}
	l.socket.Reclaim()
	c.session.Reclaim()
	if l.socket.Backlogged() && c.writeErr == nil {
		c.writeErr = c.writeBacklog()
	}
	return err == nil || errors.Is(err, nowait.ErrNoInput) // fill will meet any other error again.
}

func (c *conn) awaitReturn() {
	l := &c.loan
	if !c.deadline.IsZero() {
		defer time.AfterFunc(time.Until(c.deadline), l.recall).Stop()
	}
	if l.release(); l.socket.Readable() {
		l.giveBack(nobody)
	}
	<-l.returned
}

func (c *conn) writeBacklog() error {
	if err := c.extendWriteDeadline(); err != nil {
		return err
	}
	_, err := c.socket.Write(nil)
	return err
}
