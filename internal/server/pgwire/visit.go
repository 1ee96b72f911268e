package pgwire

import (
	"crypto/tls"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/prefetch"
	"tidewater/internal/transport/nowait"
	"tidewater/internal/txn"
)

// A read or a write of a socket runs so much of the kernel that it leaves none of our code in the processor's nearest cache, or in its
// predictors. So a loop takes a group of connections through each step together: all reads, then all calls; all replies, then all writes.
// The memory of the next group is fetched meanwhile, a little before each system call. See journal/cost-of-a-fare.md.

// groupSize connections are served together.
const groupSize = 16

// takeInputs serves the lent connections that have input. If the loop has one already, its input waits for the answer.
func (l *loop) takeInputs() {
	for _, c := range l.due {
		prefetch.Line(c)
	}
	l.due = slices.DeleteFunc(l.due, func(c *conn) bool { return !c.loan.pass(nobody, theLoop) })
	l.visit(txn.Starting, (*loop).serveNext)
}

// visit attends to the connections that are due, a group at a time.
func (l *loop) visit(step txn.CallStep, attend func(*loop, []*conn)) {
	rest := l.due
	for l.coming = warmingOf(rest, step); len(rest) > 0; {
		group := l.coming.finish()
		rest = rest[len(group):]
		l.coming = warmingOf(rest, step)
		attend(l, group)
	}
	clear(l.due)
	l.due = l.due[:0]
}

// serveNext starts the call of each connection's next request, or lets go of the connection.
func (l *loop) serveNext(group []*conn) {
	l.now = time.Since(l.server.started)
	if group = l.each(group, (*loop).read); len(group) > 0 {
		l.moment = l.server.opts.Engine.Now()
		l.each(group, (*loop).start)
	}
}

// answer is for connections whose calls' fates have come.
func (l *loop) answer(group []*conn) {
	l.outLeft, l.moment = l.out[:0], l.server.opts.Engine.Now()
	group = l.each(l.each(group, (*loop).reply), (*loop).write)
	l.now = time.Since(l.server.started)
	l.serveNext(l.each(group, (*loop).finish))
}

// each takes a step for each of a group, and returns those that go on. The others are no longer the loop's to touch.
func (l *loop) each(group []*conn, step func(*loop, *conn) (goesOn bool)) []*conn {
	left := group[:0]
	for _, c := range group {
		if l.try(c, step) {
			left = append(left, c)
		}
	}
	return left
}

// try keeps a bug that one connection meets from ending the others.
func (l *loop) try(c *conn, step func(*loop, *conn) bool) (goesOn bool) {
	defer func() {
		if r := recover(); r != nil {
			c.logPanic(r)
			c.writeErr, c.out = errPanicked, nil // That may be the loop's buffer.
			c.loan.giveBack(theLoop)
		}
	}()
	return step(l, c)
}

var errPanicked = errors.New("the connection met a bug in its loop")

// read goes on with a connection that has input.
func (l *loop) read(c *conn) bool {
	if c.loan.recalled.Load() || c.writeErr != nil || c.loan.socket.Backlogged() {
		c.loan.giveBack(theLoop)
		return false
	}
	if c.taken < len(c.in) {
		return true
	}
	l.coming.step()
	n, err := c.read(l.in[:])
	if n == 0 && errors.Is(err, nowait.ErrNoInput) {
		c.loan.release()
		return false
	}
	c.in, c.taken, c.arrived = append(c.in[:0], l.in[:n]...), 0, l.now
	return true
}

func (l *loop) start(c *conn) bool {
	r, size := l.match(c.loan.routes, c.in[c.taken:])
	if r == nil || !c.session.StartCall(l.batch, &r.Shortcut, &l.arguments, l.moment) {
		c.loan.misses++
		c.loan.giveBack(theLoop)
		return false
	}
	c.loan.pattern, c.loan.requestBytes, c.loan.misses = r.pattern, size, 0
	c.phase.Add(1)
	return true
}

// reply goes on with a connection whose call has a plain answer or was refused.
func (l *loop) reply(c *conn) (answered bool) {
	c.phase.Add(1)
	replies, own := c.loan.pattern.replies, c.out
	c.out = l.outLeft
	beforeResult := func() { c.out, replies = append(c.out, replies[0]...), replies[1:] }
	switch answered = true; {
	case c.session.FinishCall(l.moment, beforeResult):
		c.out = append(c.out, replies[0]...)
	case c.session.FinishRefusal(beforeResult):
		c.out = appendReady(c.out, 'I')
	default:
		answered = false
	}
	if c.out, c.loan.reply, l.outLeft = own, c.out, c.out[len(c.out):]; !answered {
		c.loan.giveBack(theLoop)
	}
	return answered
}

func (l *loop) write(c *conn) bool {
	l.coming.step()
	own := c.out
	c.out, c.loan.reply = c.loan.reply, nil
	c.flush()
	c.out = own
	return true
}

func (l *loop) finish(c *conn) bool {
	c.taken += c.loan.requestBytes
	c.noteAnswer(l.now)
	return true
}

// warming asks for the memory of a group. None of that is in the processor's cache, and each part leads to the next.
// So it asks for one part of every connection, and then for the next.
type warming struct {
	group []*conn
	call  txn.CallStep
	// done counts parts of connections.
	done int
}

const connParts = 3

// usualRequest is how many bytes of a connection's buffer are asked for.
const usualRequest = 64

func warmingOf(conns []*conn, step txn.CallStep) warming {
	return warming{group: conns[:min(len(conns), groupSize)], call: step}
}

// step does one connection's share of the work.
func (w *warming) step() {
	for end := min(w.done+connParts, connParts*len(w.group)); w.done < end; w.done++ {
		w.group[w.done%len(w.group)].prefetch(w.done/len(w.group), w.call)
	}
}

// finish does what is left, and returns the group.
func (w *warming) finish() []*conn {
	for w.done < connParts*len(w.group) {
		w.step()
	}
	return w.group
}

func (c *conn) prefetch(part int, step txn.CallStep) {
	switch prefetch.Unread(c); part {
	case 0:
		prefetch.FieldsToWrite(&c.loan, &c.recording.replies)
		if step == txn.Starting {
			prefetch.FieldsToWrite(&c.inRoom, &c.inRoom[usualRequest])
		}
	case 1:
		c.loan.socket.Prefetch()
		c.session.PrefetchCall(step)
	case 2:
		if stream, is := c.stream.(*tls.Conn); is {
			prefetch.Whole(stream)
		}
		c.session.PrefetchTransaction(step)
	}
}
