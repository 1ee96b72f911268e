package nowait

import (
	"io"
	"net"
	"os"
	"syscall"

	"tidewater/internal/transport/reactor"
)

// readsInARound keeps one busy socket from holding up a reactor's others.
const readsInARound = 8

// Under returns the Conn that lies under a connection's wrappers, or nil.
func Under(conn net.Conn) *Conn {
	if outer, wraps := conn.(interface{ NetConn() net.Conn }); wraps {
		return Under(outer.NetConn())
	}
	c, _ := conn.(*Conn)
	return c
}

// Lend has a reactor call ready while the socket has input. Until reclaim, Read does not wait, and fails instead
// with os.ErrDeadlineExceeded, after which TLS can go on. Lend returns nil if it cannot do that, or c is nil.
func (c *Conn) Lend(to *reactor.Reactor, ready func()) (reclaim func()) {
	if c == nil {
		return nil
	}
	stop := to.Watch(c.raw.Control, func() {
		c.reads.Store(readsInARound)
		ready()
	})
	if stop == nil {
		return nil
	}
	c.lent.Store(true)
	return func() {
		stop()
		c.lent.Store(false)
	}
}

// readNow is Read while the socket is lent.
func (c *Conn) readNow(p []byte) (int, error) {
	if c.reads.Load() <= 0 {
		return 0, os.ErrDeadlineExceeded
	}
	t := &c.in
	t.Lock()
	defer t.Unlock()
	t.data = p
	err := c.raw.Control(c.readOnce)
	t.data = nil
	if c.reads.Add(-1); t.done < len(p) {
		c.reads.Store(0) // Another call would find nothing.
	}
	switch {
	case err != nil:
		return 0, err
	case t.err == syscall.EAGAIN:
		return 0, os.ErrDeadlineExceeded
	case t.err == nil && t.done == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return t.done, os.NewSyscallError("read", t.err)
}
