package listen

import (
	"net"
	"sync"
	"sync/atomic"

	"tidewater/internal/transport/nowait"
)

// Guarded returns a listener that keeps at most limit connections that nobody has called Trust for. It is
// for protocols in which the client speaks first, so that a write shows that it has.
func Guarded(inner net.Listener, limit int) net.Listener {
	return &listener{inner, NewGuard(func() int { return limit })}
}

type listener struct {
	net.Listener
	guard *Guard
}

func (l *listener) Accept() (net.Conn, error) {
	l.guard.MakeRoom()
	inner, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: nowait.Wrap(inner), guard: l.guard}
	c.suspect()
	return c, nil
}

type conn struct {
	net.Conn
	guard   *Guard
	written atomic.Bool

	mu       sync.Mutex
	stranger *Stranger
	closed   bool
}

func (c *conn) suspect() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed {
		c.stranger = c.guard.Admit(c.RemoteAddr(), func() { c.Conn.Close() })
	}
}

func (c *conn) current() *Stranger {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stranger
}

// NetConn returns the connection underneath, as that of TLS does.
func (c *conn) NetConn() net.Conn { return c.Conn }

func (c *conn) Write(p []byte) (int, error) {
	if !c.written.Swap(true) {
		c.current().Spoke()
	}
	return c.Conn.Write(p)
}

func (c *conn) Close() error {
	c.mu.Lock()
	c.closed = true
	c.stranger.Release()
	c.mu.Unlock()
	return c.Conn.Close()
}

// guarded returns the connection of a Guarded listener that lies under c, or nil.
func guarded(c net.Conn) *conn {
	for {
		switch outer := c.(type) {
		case *conn:
			return outer
		case interface{ NetConn() net.Conn }:
			c = outer.NetConn()
		default:
			return nil
		}
	}
}

// Spoke is for a server that may take its time over a connection's first message before it writes.
func Spoke(c net.Conn) {
	if c := guarded(c); c != nil {
		c.current().Spoke()
	}
}

// Trust keeps a connection from being dropped, until distrust is called. It may be under TLS.
func Trust(outer net.Conn) (distrust func()) {
	c := guarded(outer)
	if c == nil {
		return func() {}
	}
	c.current().Trust()
	return func() {
		c.suspect()
		c.current().Spoke()
	}
}
