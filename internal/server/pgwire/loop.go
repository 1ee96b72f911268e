package pgwire

import (
	"errors"
	"runtime"
	"slices"
	"time"

	"tidewater/internal/base/prefetch"
	"tidewater/internal/sql/session"
	"tidewater/internal/transport/nowait"
	"tidewater/internal/txn"
)

const (
	// With busyLoop calls on their way, a loop gets more than one request in a round, and stops waking for each.
	busyLoop = 48
	// Each loop in use has rounds of its own to pay for. So a node spreads its connections over one for each processorsPerLoop, and takes
	// on more only when those have fullLoop each: with a distant site to wait for, so many can keep a loop half busy.
	processorsPerLoop, leastProcessorsPerLoop = 8, 2
	fullLoop                                  = 2000
)

// loop serves, on one goroutine, the requests that have routes on the connections that are lent to it. It never waits for any of
// them. For whatever else comes, it gives the connection back with its input unhandled. See journal/clients-loop.md.
type loop struct {
	server *Server
	set    *nowait.Set
	batch  txn.Batch
	bell   chan struct{}
	// members counts its connections. The server's lock guards it.
	members int
	// due are the connections that a Poll or a Deliver has just named.
	due []*conn
	matcher
	// in and out stand in for each connection's buffers, which are not in the processor's cache.
	in  [maxLoopBytes]byte
	out []byte
}

// startLoops starts those that the server is to have. It does without if it must.
func (s *Server) startLoops() {
	for s.opts.Poller != nil && len(s.loops)*leastProcessorsPerLoop < runtime.GOMAXPROCS(0) {
		l := &loop{server: s, bell: make(chan struct{}, 1)}
		var err error
		if l.set, err = s.opts.Poller.NewSet(l.ring); err != nil {
			if !errors.Is(err, errors.ErrUnsupported) {
				s.opts.Logger.Warn("cannot make a loop for clients, so their requests will cost more CPU", "error", err)
			}
			return
		}
		l.batch = s.opts.Database.NewBatch(l.ring)
		s.loops = append(s.loops, l)
		s.looping.Go(l.run)
	}
}

// chooseLoop returns the one for a new connection.
func chooseLoop(loops []*loop) *loop {
	best := loops[0]
	for i, l := range loops {
		spare := l.members == 0 && i*processorsPerLoop >= len(loops)*leastProcessorsPerLoop
		if l.members < best.members && (!spare || best.members >= fullLoop) {
			best = l
		}
	}
	return best
}

// stopLoops follows the end of the last connection.
func (s *Server) stopLoops() {
	s.loopsStopped.Store(true)
	for _, l := range s.loops {
		l.ring()
	}
	s.looping.Wait()
}

func (l *loop) ring() {
	select {
	case l.bell <- struct{}{}:
	default:
	}
}

// run takes up answers and rows whenever they come. An idle loop does so with input too, and a busy one only once in a round.
func (l *loop) run() {
	timer := time.NewTimer(txn.Round)
	defer timer.Stop()
	for polls := true; !l.server.loopsStopped.Load(); {
		more := polls && l.set.Poll()
		l.takeInputs()
		l.batch.Submit()
		pending := l.batch.Deliver()
		l.visit((*loop).answer)
		l.batch.Submit() // Rows have led to requests, and an answer may have had one waiting behind it.
		switch {
		case more:
		case pending < busyLoop:
			l.set.Listen()
			<-l.bell
			polls = true
		default:
			if polls {
				timer.Reset(txn.Round)
			}
			select {
			case <-l.bell:
				polls = false
			case <-timer.C:
				polls = true
			}
		}
	}
}

// takeInputs serves the lent connections that have input. If the loop has one already, its input waits for the answer.
func (l *loop) takeInputs() {
	for _, c := range l.due {
		prefetch.Line(&c.loan.holder)
	}
	l.due = slices.DeleteFunc(l.due, func(c *conn) bool { return !c.loan.pass(nobody, theLoop) })
	l.visit((*loop).takeInput)
}

func (l *loop) takeInput(c *conn) {
	defer l.survive(c)
	l.serveNext(c)
}

// visit attends to the connections that are due. None of their memory is in the processor's cache, and each part leads to the
// next. So it asks for one part of several connections at a time.
func (l *loop) visit(attend func(*loop, *conn)) {
	const together = 8
	for conns := range slices.Chunk(l.due, together) {
		for _, c := range conns {
			prefetch.Whole(&c.served)
		}
		for _, c := range conns {
			c.loan.socket.Prefetch()
			prefetch.Slice(c.in)
			prefetch.Slice(c.loan.routes)
		}
		for stage := range session.CallStages {
			for _, c := range conns {
				c.session.PrefetchCall(stage)
			}
		}
		for _, c := range conns {
			attend(l, c)
		}
	}
	clear(l.due)
	l.due = l.due[:0]
}

// survive keeps a bug that one connection meets from ending the others.
func (l *loop) survive(c *conn) {
	if r := recover(); r != nil {
		c.logPanic(r)
		c.writeErr = errPanicked
		c.loan.giveBack(theLoop)
	}
}

var errPanicked = errors.New("the connection met a bug in its loop")

// serveNext starts the call of a connection's next request, or lets go of the connection.
func (l *loop) serveNext(c *conn) {
	if c.loan.recalled.Load() || c.writeErr != nil || c.loan.socket.Backlogged() {
		c.loan.giveBack(theLoop)
		return
	}
	input := c.in[c.taken:]
	if len(input) == 0 {
		n, err := c.read(l.in[:])
		if n == 0 && errors.Is(err, nowait.ErrNoInput) {
			c.loan.release()
			return
		}
		input, c.arrived = l.in[:n], time.Since(l.server.started)
		c.in, c.taken = append(c.in[:0], input...), 0
	}
	r, size := l.match(c.loan.routes, input)
	if r == nil || !c.session.StartCall(l.batch, &r.Shortcut, &l.arguments) {
		c.loan.misses++
		c.loan.giveBack(theLoop)
		return
	}
	c.loan.pattern, c.loan.requestBytes, c.loan.misses = r.pattern, size, 0
	c.phase.Add(1)
}

// answer is called when the fate of a connection's call has come.
func (l *loop) answer(c *conn) {
	defer l.survive(c)
	c.phase.Add(1)
	replies, own := c.loan.pattern.replies, c.out
	c.out = l.out[:0]
	answered, beforeResult := true, func() { c.out, replies = append(c.out, replies[0]...), replies[1:] }
	switch {
	case c.session.FinishCall(beforeResult):
		c.out = append(c.out, replies[0]...)
		c.flush()
	case c.session.FinishRefusal(beforeResult):
		c.out = appendReady(c.out, 'I')
		c.flush()
	default:
		answered = false
	}
	if c.out, l.out = own, c.out; !answered {
		c.loan.giveBack(theLoop)
		return
	}
	c.taken += c.loan.requestBytes
	c.noteAnswer()
	l.serveNext(c)
}
