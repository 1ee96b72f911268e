package datagram

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"sync"
	"time"

	"tidewater/internal/base/poison"
	"tidewater/internal/base/wire"
)

const (
	// Read is woken at the end of a write, and in a long one for every wakeAt bytes.
	wakeAt = 16 << 10
	// Beyond maxUnread, datagrams are ignored and the connection is left unread. The sender then waits.
	maxUnread = 16 << 20
	// keptUnread bounds the memory that a stream keeps once all has been read.
	keptUnread = 256 << 10
)

// Reader is the receiving end of a stream.
type Reader struct {
	endpoint *Endpoint
	conn     io.ReadWriteCloser
	send     func([][]byte)
	// framed has the newest ack that is to go on the connection.
	framed chan []byte

	mu       sync.Mutex
	receiver *receiver
	alarm    alarm
	packets  opener
	sealer   sealer
	packet   packet
	// Each carrier is answered by itself, since either may work one way only.
	owesDatagram, owesConnection bool
	// unread is what Read has yet to return. changed tells of more of it, of less, and of err.
	unread  bytes.Buffer
	changed sync.Cond
	err     error
	// ready is set while the stream is lent, and news says that it is to be called.
	ready func()
	news  bool
}

// NewReader returns the receiving end of a stream, which takes over conn. Its owner must call Run.
func (e *Endpoint) NewReader(conn io.ReadWriteCloser, terms Terms) (*Reader, error) {
	r := &Reader{
		endpoint: e, conn: conn, send: terms.Send, framed: make(chan []byte, 1),
		receiver: newReceiver(), packets: opener{keys: terms.packetKeys()}, sealer: sealer{keys: terms.ackKeys()},
	}
	r.changed.L, r.alarm = &r.mu, e.newAlarm(r.ring)
	return r, e.register(r.packets.id, r)
}

// Run serves the connection until it fails or is closed. Read then returns why, after what has arrived.
func (r *Reader) Run() {
	var writing sync.WaitGroup
	writing.Go(func() {
		for framed := range r.framed {
			_, _ = r.conn.Write(framed) // The reading side finds out.
		}
	})
	r.fail(r.readConnection())
	r.endpoint.unregister(r.packets.id)
	close(r.framed)
	writing.Wait()
}

// Lend has whoever brings the stream more to read, or its end, call ready. Until reclaim, Read does not wait, and
// fails instead with os.ErrDeadlineExceeded.
func (r *Reader) Lend(ready func()) (reclaim func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ready = ready
	return func() { r.Lend(nil) }
}

func (r *Reader) unlockAndTell() {
	ready, news := r.ready, r.news
	r.news = false
	r.mu.Unlock()
	if news && ready != nil {
		ready()
	}
}

// Close ends the stream.
func (r *Reader) Close() { r.fail(io.ErrClosedPipe) }

func (r *Reader) fail(err error) {
	r.mu.Lock()
	if r.err == nil {
		r.err = err
	}
	r.alarm.timer.Stop()
	r.news = true
	r.unlockAndTell()
	r.changed.Broadcast()
	r.conn.Close()
}

func (r *Reader) readConnection() error {
	var p packet
	for in := bufio.NewReaderSize(r.conn, 16<<10); ; {
		size, err := readFramed(in, &p)
		if err != nil {
			return err
		}
		r.mu.Lock()
		for r.unread.Len() > maxUnread && r.err == nil {
			r.changed.Wait()
		}
		r.owesConnection = true
		ok := r.receive(&p, size, clock())
		r.unlockAndTell()
		if !ok {
			return errImpossible
		}
	}
}

func (r *Reader) receiveDatagram(datagram []byte, now time.Duration) Drop {
	r.mu.Lock()
	defer r.unlockAndTell()
	if r.unread.Len() > maxUnread {
		return notDropped // To the sender it is a loss like any other.
	}
	plain, drop := r.packets.open(datagram)
	if drop != notDropped {
		return drop
	}
	r.packet, r.owesDatagram = packet{}, true
	c := wire.Decoder(plain) // That of wire.Decode would be allocated.
	if r.packet.Fields(&c); c.End() != nil || !r.receive(&r.packet, headers+len(datagram), now) {
		return Malformed
	}
	return notDropped
}

// receive is called with mu held.
func (r *Reader) receive(p *packet, size int, now time.Duration) (ok bool) {
	if r.err != nil {
		return true
	}
	ok = r.receiver.receive(p, size, now)
	poison.Bytes(p.body) // It lies in the buffer of the next read.
	for _, segment := range r.receiver.ready {
		r.unread.Write(segment)
	}
	if r.unread.Len() > 0 && r.receiver.pushed || r.unread.Len() >= wakeAt {
		r.news = true
		r.changed.Broadcast()
	}
	r.receiver.ready, r.receiver.pushed = r.receiver.ready[:0], false
	r.answer(now)
	return ok
}

func (r *Reader) ring() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.alarm.at = never; r.err == nil {
		r.answer(clock())
	}
}

// answer sends an ack if one is due.
func (r *Reader) answer(now time.Duration) {
	if now < r.receiver.ackDue {
		r.alarm.set(r.receiver.ackDue, now)
		return
	}
	r.alarm.set(never, now)
	a := r.receiver.acknowledge(now)
	a.numbered, a.arrived, a.buffer = r.packets.numbered, r.packets.arrived, r.endpoint.Buffer
	if r.owesDatagram {
		r.send([][]byte{r.sealer.seal(nil, wire.Append(nil, &a))})
	}
	if r.owesConnection {
		select {
		case <-r.framed:
		default:
		}
		r.framed <- appendFramed(nil, &a)
	}
	r.owesDatagram, r.owesConnection = false, false
}

func (r *Reader) Read(p []byte) (n int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.unread.Len() == 0 {
		if r.err != nil {
			return 0, r.err
		} else if r.ready != nil {
			return 0, os.ErrDeadlineExceeded
		}
		r.changed.Wait()
	}
	if r.unread.Len() > maxUnread {
		r.changed.Broadcast()
	}
	n, err = r.unread.Read(p)
	if r.unread.Len() == 0 && r.unread.Cap() > keptUnread {
		r.unread = bytes.Buffer{}
	}
	return n, err
}
