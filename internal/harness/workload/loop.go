package workload

import (
	"errors"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
)

// A driver is a way to move a connection's bytes.
type driver uint8

const (
	// byGoroutine has a client's own goroutine drive pgx's codec.
	byGoroutine driver = iota
	byLoop
	byStockPgx
)

// driver returns the driver of clients that can wait on a goroutine only, or of those that can on a loop too.
func (p *Plan) driver(fitsLoop bool) driver {
	switch {
	case p.StockPgx:
		return byStockPgx
	case fitsLoop && canPoll:
		return byLoop
	}
	return byGoroutine
}

const (
	// A busy loop naps between its turns, so that each finds several things to do and no server pays for waking it.
	// An idle one is woken by an answer, or else after idleWait.
	busyNap  = 250 * time.Microsecond
	idleWait = time.Millisecond
	// turnSize bounds the answers that a turn reads and the requests that it sends, so that neither holds up the other.
	turnSize = 256
)

// errWouldBlock says that a polled socket has nothing more to read. It is temporary, so TLS can go on after it.
var errWouldBlock error = wouldBlock{}

type wouldBlock struct{}

func (wouldBlock) Error() string   { return "no more of the answer has come yet" }
func (wouldBlock) Timeout() bool   { return true }
func (wouldBlock) Temporary() bool { return true }

// A seatState says what a loop's client waits for.
type seatState uint8

const (
	// A client that is away belongs to a goroutine, and the loop must not touch it.
	away seatState = iota
	awaitingRequest
	awaitingAnswer
	awaitingAttempts
)

// A seat is a client's place in a loop.
type seat struct {
	*client
	index int32
	state seatState
	// unread says that the socket had news while no answer was awaited. The poller does not tell it twice.
	unread bool
}

// A loop does what client.serve does for all the open-loop clients of a site, on one goroutine. It takes the steps
// that need no waiting. A client that must pause or connect gets a goroutine until it is ready again.
type loop struct {
	*run
	site   int
	poller *poller
	seats  []seat
	// idle holds the seats that await a request, in the order in which they came to.
	idle     chan *seat
	visitors sync.WaitGroup
	// spare is the codec that serves one connection after another, and so stays in the processor's cache.
	spare *codec

	mu sync.Mutex
	// returned holds the seats whose goroutines are done, and closed those whose sockets were closed at this end.
	returned, closed []*seat
}

// newLoop takes over clients, which need not be connected.
func (r *run) newLoop(site int, clients []*client) (*loop, error) {
	p, err := newPoller()
	if err != nil {
		return nil, err
	}
	l := &loop{run: r, site: site, poller: p, seats: make([]seat, len(clients)), idle: make(chan *seat, len(clients))}
	for i, c := range clients {
		l.seats[i] = seat{client: c, index: int32(i)}
		if c.conn != nil {
			l.watch(&l.seats[i])
		}
	}
	return l, nil
}

// watch has the poller tell of a seat's connection, or closes one of which it cannot.
func (l *loop) watch(s *seat) {
	if l.poller.watch(s.conn.polled, s.index, func() { l.post(&l.closed, s) }) != nil {
		s.conn.close()
	}
}

func (l *loop) post(list *[]*seat, s *seat) {
	l.mu.Lock()
	defer l.mu.Unlock()
	*list = append(*list, s)
}

// work returns when the run is over.
func (l *loop) work() {
	for i := range l.seats {
		l.release(&l.seats[i])
	}
	for wait := time.Duration(0); l.ctx.Err() == nil || l.unsettled.Load() > 0; {
		answers := l.poller.poll(wait, l.notice)
		l.readPosts()
		l.arrivals.queueDue(l.clock.now())
		switch wait = 0; max(answers, l.sendQueued()) {
		case 0:
			wait = idleWait
		case turnSize:
		default:
			nap(busyNap)
		}
	}
	l.visitors.Wait()
}

func (l *loop) readPosts() {
	l.mu.Lock()
	returned, closed := l.returned, l.closed
	l.returned, l.closed = nil, nil
	l.mu.Unlock()
	for _, s := range returned {
		l.release(s)
	}
	for _, s := range closed {
		l.notice(s.index, true)
	}
}

// notice acts on news of a seat's socket. The end of a socket stays news after an answer that came just before it.
func (l *loop) notice(index int32, ended bool) {
	s := &l.seats[index]
	awaited := s.state == awaitingAnswer || s.state == awaitingAttempts
	if s.unread = ended || !awaited; awaited {
		l.receive(s)
	}
}

// sendQueued hands queued requests to idle clients, and returns how many.
func (l *loop) sendQueued() (handed int) {
	for ; handed < turnSize && len(l.idle) > 0; handed++ {
		r, ok := poll(l.queues[l.site])
		if !ok {
			break
		}
		if s := <-l.idle; s.take(r) {
			l.send(s, s.bindRequest(), awaitingAnswer)
		} else {
			l.release(s)
		}
	}
	return handed
}

func (l *loop) send(s *seat, bind *pgproto3.Bind, awaiting seatState) {
	s.state = awaiting
	l.lend(s.conn)
	err := s.conn.send(bind)
	l.reclaim(s.conn, err)
	if err != nil {
		l.finish(s, 0, err)
	} else if s.unread {
		s.unread = false
		l.receive(s)
	}
}

func (l *loop) receive(s *seat) {
	l.lend(s.conn)
	answer, err := s.conn.receive(nil)
	l.reclaim(s.conn, err)
	if !errors.Is(err, errWouldBlock) {
		l.finish(s, answer, err)
	}
}

func (l *loop) lend(c *conn) {
	if c.wire != nil {
		return
	}
	if c.wire, l.spare = l.spare, nil; c.wire == nil {
		c.wire = newCodec(nil)
	}
	c.wire.ReadWriter = c.socket
}

// reclaim takes a connection's codec, unless that may hold some of the connection's bytes.
func (l *loop) reclaim(c *conn, err error) {
	if err == nil && c.wire.ReadBufferLen() == 0 {
		l.spare, c.wire = c.wire, nil
	}
}

// finish goes on from the end of a statement, as client.try does.
func (l *loop) finish(s *seat, answer int64, err error) {
	switch {
	case s.state == awaitingAttempts:
		s.addAttempts(answer, err)
	case !s.land(answer, err):
		if s.DropRefused && sqlState(err) == overloaded {
			s.retryOrFail(err) // It does not pause, and a goroutine for each of a flood would take the servers' processors.
			break
		}
		l.sendAway(s, func() {
			s.retryOrFail(err)
			s.goHome()
		})
		return
	case s.sampleAttempts():
		l.send(s, s.conn.bindCall(opAttempts), awaitingAttempts)
		return
	}
	s.goHome()
	l.release(s)
}

// release puts a seat in line for a request, once its client is ready for one.
func (l *loop) release(s *seat) {
	if !s.ready() {
		l.sendAway(s, func() {})
		return
	}
	s.state = awaitingRequest
	l.idle <- s
}

// sendAway gives a client a goroutine, on which it does something that may wait, and gets ready.
func (l *loop) sendAway(s *seat, first func()) {
	s.state = away
	l.visitors.Go(func() {
		before := s.conn
		if first(); !s.getReady() {
			return
		}
		if s.conn != before {
			l.watch(s)
		}
		l.post(&l.returned, s)
	})
}
