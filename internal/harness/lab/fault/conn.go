package fault

import (
	"bytes"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewater/internal/transport/nowait"
)

const (
	// window is how many bytes a connection may have on their way before Write waits, as under TCP.
	window = 8 << 20
	// linger is how long a closed connection goes on trying to deliver what was written to it.
	linger = time.Minute
	// Under a bandwidth cap, connections take turns of this length, or of one packet if that is more.
	turn   = 2 * time.Millisecond
	packet = 1460
)

// conn is the dialer's end of a connection. It behaves as TCP does: whatever the link suffers, the
// peer gets a prefix of what was written, in order.
type conn struct {
	net.Conn
	raw       syscall.RawConn
	network   *Network
	out, back *link

	closed                      chan struct{}
	readDeadline, writeDeadline atomic.Pointer[time.Time]

	reading sync.Mutex
	reply   reply

	writing sync.Mutex // keeps the bytes of one Write together

	mu       sync.Mutex
	queue    bytes.Buffer
	parcels  []parcel // divide queue. Invariant: the courier knows of this conn if there are any
	broken   error    // why the socket took no more
	closedAt instant
	recovery recovery
}

// A parcel is some bytes that set out together. One without bytes stands for the end of the stream.
type parcel struct {
	size int
	sent instant
}

// reply is what the socket last gave. It is held here while it travels back along the link.
type reply struct {
	buffer [4096]byte
	data   []byte
	err    error
	sent   instant
}

func (c *conn) Write(p []byte) (written int, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	for written < len(p) {
		c.mu.Lock()
		room, idle, broken := window-c.queue.Len(), len(c.parcels) == 0, c.broken
		c.mu.Unlock()
		if broken != nil {
			return written, broken
		}
		if room == 0 {
			if err := c.pause(time.Millisecond, &c.writeDeadline); err != nil {
				return written, err
			}
			continue
		}
		if err := c.pause(0, &c.writeDeadline); err != nil {
			return written, err
		}

		bitRate := c.out.bitRate.Load()
		if idle && bitRate == 0 && c.out.clear() {
			n, err := c.Conn.Write(p[written:])
			return written + n, err
		}
		size, sent := min(len(p)-written, room), now()
		if bitRate > 0 {
			// With one turn reserved at a time, a heartbeat waits for a turn of each busy
			// connection, and not for all that they have to send.
			size = min(size, max(packet, int(float64(bitRate)/8*turn.Seconds())))
			var begin instant
			begin, sent = c.network.reserve(c.out, size, bitRate)
			if err := c.pause(begin.sub(now()), &c.writeDeadline); err != nil {
				return written, err
			}
		}
		c.mu.Lock()
		if c.closedAt == 0 {
			c.send(p[written:written+size], sent)
			written += size
		}
		c.mu.Unlock()
	}
	return written, nil
}

// WriteNow implements nowait.Writer.
func (c *conn) WriteNow(p []byte) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.broken != nil || c.closedAt != 0 || c.out.bitRate.Load() > 0 || c.queue.Len()+len(p) > window:
		return 0
	case len(c.parcels) == 0 && c.out.clear():
		return c.Conn.(nowait.Writer).WriteNow(p)
	}
	c.send(p, now())
	return len(p)
}

// send queues p. The caller holds mu.
func (c *conn) send(p []byte, sent instant) {
	c.queue.Write(p)
	sent = sent.add(c.recovery.wait(&c.out.noise, len(p), c.out.delay()+c.back.delay(), sent))
	if c.parcels = append(c.parcels, parcel{len(p), sent}); len(c.parcels) == 1 {
		c.network.post(c, sent.add(c.out.delay()))
	}
}

// Retransmissions implements nowait.Counter.
func (c *conn) Retransmissions() (packets, again int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.recovery.packets, c.recovery.resent
}

// deliver writes to the socket what is due, without blocking, and returns when to call it again.
func (c *conn) deliver() instant {
	c.mu.Lock()
	defer c.mu.Unlock()
	t, delay := now(), c.out.delay()
	if c.closedAt != 0 && t.sub(c.closedAt) > linger {
		return c.finish()
	}
	if c.out.cut.Load() {
		return t.add(recheck)
	}
	arrived := func(p parcel) bool { return p.sent.add(delay) <= t }

	due := 0
	for _, p := range c.parcels {
		if !arrived(p) {
			break
		}
		due += p.size
	}
	taken, err := c.writeNow(c.queue.Bytes()[:due])
	if err != nil {
		c.broken = &net.OpError{Op: "write", Net: "tcp", Addr: c.RemoteAddr(), Err: err}
		return c.finish()
	}
	c.queue.Next(taken)
	for len(c.parcels) > 0 && arrived(c.parcels[0]) {
		if c.parcels[0].size > taken {
			c.parcels[0].size -= taken
			return t.add(time.Millisecond) // the peer is not reading
		}
		taken -= c.parcels[0].size
		c.parcels = c.parcels[1:]
	}
	if len(c.parcels) == 0 {
		return c.finish()
	}
	return c.parcels[0].sent.add(delay)
}

// writeNow returns how much of p the socket had room for.
func (c *conn) writeNow(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	// Control, unlike Write, ignores the deadline, which is not for bytes that were already accepted.
	if err := c.raw.Control(func(fd uintptr) { n, err = nowait.Write(fd, p) }); err != nil {
		return 0, err
	}
	if err == syscall.EAGAIN {
		return 0, nil
	}
	return n, err
}

// finish takes the connection off the courier's hands. The caller holds mu.
func (c *conn) finish() instant {
	c.queue.Reset()
	c.parcels = c.parcels[:0]
	if c.closedAt != 0 {
		c.Conn.Close()
	}
	return never
}

// Read delays the peer's part of the handshake, and the news that it has gone. The peer writes
// only acknowledgements after the handshake, so this need be neither exact nor fast.
func (c *conn) Read(p []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	r := &c.reply
	if len(r.data) == 0 && r.err == nil {
		n, err := c.Conn.Read(r.buffer[:])
		if errors.Is(err, os.ErrDeadlineExceeded) {
			if closed := c.pause(0, &c.readDeadline); closed != nil {
				return 0, closed
			}
			return 0, err
		}
		r.data, r.err, r.sent = r.buffer[:n], err, now()
	}
	for c.back.remaining(r.sent) > 0 {
		if err := c.pause(min(c.back.remaining(r.sent), recheck), &c.readDeadline); err != nil {
			return 0, err
		}
	}
	if len(r.data) == 0 {
		return 0, r.err
	}
	n := copy(p, r.data)
	r.data = r.data[n:]
	return n, nil
}

// pause sleeps for d, and fails if the connection is closed or the deadline has passed.
func (c *conn) pause(d time.Duration, deadline *atomic.Pointer[time.Time]) error {
	if d > 0 {
		select {
		case <-c.closed:
		case <-time.After(d):
		}
	}
	select {
	case <-c.closed:
		return net.ErrClosed
	default:
	}
	if t := deadline.Load(); t != nil && !t.IsZero() && time.Until(*t) <= 0 {
		return os.ErrDeadlineExceeded
	}
	return nil
}

// Close returns at once. The end of the stream follows what was written along the link, so the
// peer does not see it through a cut.
func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closedAt != 0 {
		return net.ErrClosed
	}
	c.closedAt = now()
	close(c.closed)
	c.send(nil, c.closedAt)
	return c.Conn.SetDeadline(time.Unix(0, 1)) // wakes a Read or a Write that is in the socket
}

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.readDeadline.Store(&t)
	return c.Conn.SetReadDeadline(t)
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.writeDeadline.Store(&t)
	return c.Conn.SetWriteDeadline(t)
}
