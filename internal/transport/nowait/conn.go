// Package nowait reads and writes sockets without telling Go's scheduler.
//
// The scheduler takes every system call for one that may block. It wakes its monitor thread, which
// then looks every 20 µs, and gives the caller's processor to a third thread if the call is still
// going on. A call on a non-blocking socket needs none of that, and in a virtual machine those
// wake-ups cost more than the call: see journal/wake-ups.md.
package nowait

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
)

// Writer is a connection that can be written without any risk of waiting.
type Writer interface {
	// WriteNow returns how much of p there was room for. It leaves errors for Write to find, and must
	// not be called during one.
	WriteNow(p []byte) int
}

// Counter is a connection that is no socket, and keeps its own counts for Retransmissions.
type Counter interface {
	Retransmissions() (packets, again int)
}

// Conn is a socket that still waits in Go's poller, under its deadlines, when it is not ready.
type Conn struct {
	net.Conn
	raw     syscall.RawConn
	in, out transfer
	// While it is lent, reads is how many more are worth making in the round.
	lent  atomic.Bool
	reads atomic.Int32
	// These make one call, without waiting.
	readOnce, writeOnce func(fd uintptr)
}

// transfer is the state of the call in one direction. A closure for each call would be allocated.
type transfer struct {
	sync.Mutex
	try  func(fd uintptr) (over bool)
	data []byte
	done int
	err  error
}

// Wrap returns conn as a *Conn if it is a socket, and otherwise as it is.
func Wrap(conn net.Conn) net.Conn {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return conn
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return conn
	}
	c := &Conn{Conn: conn, raw: raw}
	c.in.try, c.out.try = c.in.read, c.out.write
	c.readOnce = func(fd uintptr) { c.in.read(fd) }
	c.writeOnce = func(fd uintptr) { c.out.done, c.out.err = Write(fd, c.out.data) }
	return c
}

func (t *transfer) read(fd uintptr) bool {
	t.done, t.err = Read(fd, t.data)
	return t.err != syscall.EAGAIN
}

func (t *transfer) write(fd uintptr) bool {
	for t.err = nil; t.err == nil && t.done < len(t.data); {
		var n int
		n, t.err = Write(fd, t.data[t.done:])
		t.done += n
	}
	return t.err != syscall.EAGAIN
}

// run has poll call try until that is over.
func (t *transfer) run(name string, p []byte, poll func(func(uintptr) bool) error) (int, error) {
	t.Lock()
	defer t.Unlock()
	t.data, t.done = p, 0
	err := poll(t.try)
	t.data = nil
	if err == nil {
		err = os.NewSyscallError(name, t.err)
	}
	return t.done, err
}

func (c *Conn) Read(p []byte) (int, error) {
	if c.lent.Load() {
		return c.readNow(p)
	}
	n, err := c.in.run("read", p, c.raw.Read)
	if n == 0 && err == nil && len(p) > 0 {
		err = io.EOF
	}
	return n, err
}

func (c *Conn) Write(p []byte) (int, error) { return c.out.run("write", p, c.raw.Write) }

// WriteNow implements Writer.
func (c *Conn) WriteNow(p []byte) int {
	t := &c.out
	if !t.TryLock() {
		return 0
	}
	defer t.Unlock()
	t.data, t.done = p, 0
	_ = c.raw.Control(c.writeOnce)
	t.data = nil
	return t.done
}

// HasInput reports whether a connection has bytes that are yet to be read. It is for the goroutine that reads.
func HasInput(conn net.Conn) (has bool) {
	peek := func(fd int) {
		n, _, _ := syscall.Recvfrom(fd, make([]byte, 1), syscall.MSG_PEEK)
		has = n > 0
	}
	switch c := conn.(type) {
	case *Conn:
		_ = c.raw.Control(func(fd uintptr) { peek(int(fd)) }) // it fails only if we have closed it
	case interface{ descriptor() int }:
		peek(c.descriptor())
	}
	return has
}

// peekEnd reports whether the next read would find that the peer has closed the connection.
func peekEnd(conn net.Conn) (ended bool) {
	if c, ok := conn.(*Conn); ok {
		_ = c.raw.Control(func(fd uintptr) { // it fails only if we have closed it
			n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
			ended = n == 0 && err == nil || err == syscall.ECONNRESET
		})
	}
	return ended
}
