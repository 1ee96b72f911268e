package pgwire

import (
	"errors"
	"runtime"
	"time"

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
	// coming are those of them that are to be served next, and whose memory is being fetched.
	coming warming
	matcher
	// now is the time since the server started, as of the present step of a group. moment is the same for sessions.
	now    time.Duration
	moment session.Moment
	// in and out stand in for each connection's buffers, which are not in the processor's cache. outLeft is what a group's replies have left of out.
	in      [maxLoopBytes]byte
	out     [2 * largeBuffer]byte
	outLeft []byte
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
		l.visit(txn.Ending, (*loop).answer)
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
