package nowait

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
)

// maxOverflow is about how much a TLS connection holds beyond what its socket takes.
const maxOverflow = 256 << 10

// TLSClient is tls.Client, but its result is a Writer if socket is. TLS cannot write a record in part, so the rest
// of one that the socket has no room for is kept, and written in the background.
func TLSClient(socket net.Conn, config *tls.Config) net.Conn {
	writer, ok := socket.(Writer)
	if !ok {
		return tls.Client(socket, config)
	}
	below := &overflow{Conn: socket, writer: writer}
	below.drained.L = &below.mu
	return &tlsConn{tls.Client(below, config), below}
}

type tlsConn struct {
	*tls.Conn
	below *overflow
}

func (c *tlsConn) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, maxOverflow) {
		if _, err = c.Conn.Write(piece); err == nil {
			err = c.below.wait()
		}
		if err != nil {
			break
		}
		written += len(piece)
	}
	return written, err
}

// WriteNow implements Writer.
func (c *tlsConn) WriteNow(p []byte) int {
	if len(p) > maxOverflow || !c.below.empty() {
		return 0
	}
	n, _ := c.Conn.Write(p) // The next Write fails too.
	return n
}

// overflow is a socket whose Write never waits.
type overflow struct {
	net.Conn
	writer Writer

	mu sync.Mutex
	// Invariant: a goroutine is draining rest unless that is nil.
	rest    []byte
	drained sync.Cond
	err     error
}

func (o *overflow) Write(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.err != nil:
		return 0, o.err
	case o.rest != nil:
		o.rest = append(o.rest, p...)
	default:
		if n := o.writer.WriteNow(p); n < len(p) {
			o.rest = slices.Clone(p[n:])
			go o.drain()
		}
	}
	return len(p), nil
}

func (o *overflow) drain() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.rest) > 0 && o.err == nil {
		rest := o.rest
		o.mu.Unlock()
		n, err := o.Conn.Write(rest)
		o.mu.Lock()
		o.rest, o.err = o.rest[n:], err
	}
	o.rest = nil
	o.drained.Broadcast()
}

func (o *overflow) empty() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.rest == nil
}

// wait returns once the socket has taken all, or has failed.
func (o *overflow) wait() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.rest != nil {
		o.drained.Wait()
	}
	return o.err
}
