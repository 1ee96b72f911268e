package datagram

import (
	"bufio"
	"io"
	"net"
	"sync"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

const (
	// Write waits while more than maxBacklog is unsent, so that its caller's next write is a larger one.
	maxBacklog = 64 << 10
	// maxFramed bounds what waits to be written to the connection.
	maxFramed = 256 << 10
	// headers are those of IPv4 and UDP, which links carry and charge for too.
	headers = 28
)

// Writer is the sending end of a stream. It is safe for concurrent use.
type Writer struct {
	endpoint *Endpoint
	conn     io.ReadWriteCloser
	send     func([][]byte)

	mu     sync.Mutex
	sender *sender
	alarm  alarm
	sealer sealer
	acks   opener
	// datagrams are those that the sender has made in this flush. They lie in sealed.
	datagrams     [][]byte
	sealed, plain []byte
	// framed waits for the connection.
	framed []byte
	// drained tells of a smaller backlog, and loaded of more in framed. Both tell of closed.
	drained, loaded sync.Cond
	closed          bool
}

// NewWriter returns the sending end of a stream, which takes over conn. Nothing is sent until Run is called.
func (e *Endpoint) NewWriter(conn io.ReadWriteCloser, terms Terms, policy Policy) (*Writer, error) {
	w := &Writer{endpoint: e, conn: conn, send: terms.Send, sealer: sealer{keys: terms.packetKeys()}, acks: opener{keys: terms.ackKeys()}}
	w.drained.L, w.loaded.L = &w.mu, &w.mu
	w.sender, w.alarm = newSender(w, policy, clock()), e.newAlarm(w.ring)
	w.sender.buffer = e.Buffer
	return w, e.register(w.acks.id, w)
}

// Run serves the connection until it fails or is closed, which ends the stream.
func (w *Writer) Run() error {
	var writing sync.WaitGroup
	writing.Go(w.writeConnection)
	w.ring()
	err := w.readConnection()

	w.endpoint.unregister(w.acks.id)
	w.mu.Lock()
	w.closed = true
	w.alarm.timer.Stop()
	w.mu.Unlock()
	w.drained.Broadcast()
	w.loaded.Broadcast()
	w.conn.Close()
	writing.Wait()
	return err
}

func (w *Writer) readConnection() error {
	for in := bufio.NewReader(w.conn); ; {
		var a ack
		if _, err := readFramed(in, &a); err != nil {
			return err
		}
		w.mu.Lock()
		ok := w.acknowledge(&a, false)
		w.mu.Unlock()
		if !ok {
			return errImpossible
		}
	}
}

func (w *Writer) writeConnection() {
	var batch []byte
	for {
		w.mu.Lock()
		for len(w.framed) == 0 && !w.closed {
			w.loaded.Wait()
		}
		batch, w.framed = w.framed, batch[:0]
		w.flush()
		closed := w.closed
		w.mu.Unlock()
		if closed {
			return
		}
		if _, err := w.conn.Write(batch); err != nil {
			w.conn.Close()
			return
		}
	}
}

func (w *Writer) Write(p []byte) (written int, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for written < len(p) && !w.closed {
		size := min(len(p)-written, 4*maxBacklog)
		w.sender.write(p[written : written+size])
		written += size
		for w.flush(); w.sender.backlog > maxBacklog && !w.closed; {
			w.drained.Wait()
		}
	}
	if w.closed {
		return written, net.ErrClosed
	}
	return written, nil
}

// WriteNow implements nowait.Writer.
func (w *Writer) WriteNow(p []byte) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed || w.sender.backlog > 0 {
		return 0
	}
	w.sender.write(p)
	w.flush()
	return len(p)
}

// Totals count what a stream has sent since it began.
type Totals struct {
	Carrier cluster.Carrier
	// Narrow says that the rate has lately been cut.
	Narrow bool
	// Answered says that the other end has been heard.
	Answered bool
	// Delayed says that the last answer came through a long queue, and Full that those of a whole round did.
	Delayed, Full bool
	// Queue is how long its packets have lately queued on the way, or 0 if it has sent too few to tell.
	Queue time.Duration
	// Of so many Datagrams, Lost did not arrive. Bytes are those of both carriers.
	Datagrams, Lost, Bytes int
	// Acknowledged counts the segments that have arrived in order, and Outstanding those that are written and have not.
	Acknowledged uint64
	Outstanding  int
}

// Totals returns the stream's, and its carrier of the moment.
func (w *Writer) Totals() Totals {
	w.mu.Lock()
	defer w.mu.Unlock()
	s, now := w.sender, clock()
	t := Totals{Carrier: s.route.settled(), Narrow: s.byDatagram() && s.control.narrow(now), Datagrams: s.progress.datagrams, Lost: s.progress.lost, Bytes: s.bytes}
	if s.byDatagram() && now < s.progress.sent+s.progress.rtt+fullSilence {
		t.Delayed, t.Full = s.queueing(), s.standing()
	}
	t.Acknowledged, t.Outstanding = s.base, len(s.segments)
	t.Answered = s.progress.sent != 0 && !w.closed
	if now < s.control.began+roundMemory {
		t.Queue = s.control.queue
	}
	return t
}

// GiveWay has the stream slow down for the sake of others, until it is called with no pressure. Only
// a Yielding one heeds Slowed and Rate.
func (w *Writer) GiveWay(pressure Pressure) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sender.control.heed(pressure, clock())
}

func (w *Writer) receiveDatagram(datagram []byte, _ time.Duration) Drop {
	w.mu.Lock()
	defer w.mu.Unlock()
	plain, drop := w.acks.open(datagram)
	if drop != notDropped {
		return drop
	}
	var a ack
	if wire.Decode(plain, &a) != nil || !w.acknowledge(&a, true) {
		return Malformed
	}
	return notDropped
}

func (w *Writer) acknowledge(a *ack, asDatagram bool) (ok bool) {
	defer w.flush()
	return w.sender.acknowledge(a, asDatagram, clock())
}

func (w *Writer) ring() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.alarm.at = never
	w.flush()
}

// flush lets the sender send, and passes on what it has. The caller holds mu.
func (w *Writer) flush() {
	if w.closed {
		return
	}
	now := clock()
	w.alarm.set(w.sender.flush(now), now)
	if len(w.datagrams) > 0 {
		w.send(w.datagrams)
		w.datagrams, w.sealed = w.datagrams[:0], w.sealed[:0]
	}
	if len(w.framed) > 0 {
		w.loaded.Signal()
	}
	if w.sender.backlog <= maxBacklog {
		w.drained.Broadcast()
	}
}

func (w *Writer) sendDatagram(p *packet) int {
	start := len(w.sealed)
	c := wire.Encoder(w.plain[:0]) // That of wire.Append would be allocated.
	p.Fields(&c)
	w.plain = c.Buffer()
	w.sealed = w.sealer.seal(w.sealed, w.plain)
	w.datagrams = append(w.datagrams, w.sealed[start:])
	return headers + len(w.sealed) - start
}

func (w *Writer) sendOnConnection(p *packet) int {
	start := len(w.framed)
	w.framed = appendFramed(w.framed, p)
	return len(w.framed) - start
}

func (w *Writer) connectionFull() bool { return len(w.framed) >= maxFramed }
