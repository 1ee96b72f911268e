package nowait

import (
	"errors"
	"io"
	"math"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	hangUpEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	socketEvents = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	// A client whose last request took longRequest will hardly notice that its next waits for a Poll.
	longRequest = 20 * time.Millisecond
	noDeadline  = math.MaxInt64
)

// origin makes times into numbers that keep to the monotonic clock.
var origin = time.Now()

// socket is a connection that a Poller watches.
//
// net.Conn's Read always tries the socket before it waits, and between requests that try always
// fails. This one forgets no event, so once a read has come up short it can wait without looking.
type socket struct {
	id     id
	fd     int
	hungUp atomic.Bool
	// onInput is set before isLent first is, and never changes.
	isLent  atomic.Bool
	onInput func()
	backlog atomic.Pointer[[]byte]
	// A lent socket needs nothing that follows out.ready.
	in, out       direction
	poller        *Poller
	local, remote net.Addr

	// These belong to the reader. set is the epoll set that has it, and readAt when it last got input.
	set    int
	readAt time.Duration
}

type direction struct {
	// ready says that a call may get further. bell tells who waits to look at that and the deadline again.
	ready    atomic.Bool
	deadline atomic.Int64
	bell     chan struct{}
}

func newSocket(p *Poller, fd int, was net.Conn) *socket {
	s := &socket{poller: p, fd: fd, set: p.prompt, local: was.LocalAddr(), remote: was.RemoteAddr()}
	for _, d := range []*direction{&s.in, &s.out} {
		d.bell = make(chan struct{}, 1)
		d.ready.Store(true)
		d.deadline.Store(noDeadline)
	}
	return s
}

// notify takes the socket's events, and reports whether they brought input.
func (s *socket) notify(events uint32) (input bool) {
	if events&hangUpEvents != 0 {
		s.hungUp.Store(true)
	}
	if events&(unix.EPOLLOUT|hangUpEvents) != 0 && !s.out.ready.Swap(true) {
		s.out.ring()
	}
	if input = events&(unix.EPOLLIN|hangUpEvents) != 0 && !s.in.ready.Swap(true); input && !s.lent() {
		s.in.ring()
	}
	return input
}

func (d *direction) ring() {
	select {
	case d.bell <- struct{}{}:
	default:
	}
}

// await returns once a call is worth making, and clears ready.
func (d *direction) await() error {
	for {
		deadline := time.Duration(d.deadline.Load())
		if deadline != noDeadline && deadline <= time.Since(origin) {
			return os.ErrDeadlineExceeded
		}
		if d.ready.Swap(false) {
			return nil
		}
		if deadline == noDeadline {
			<-d.bell
			continue
		}
		select {
		case <-d.bell:
		case <-time.After(deadline - time.Since(origin)):
		}
	}
}

func (d *direction) setDeadline(t time.Time) error {
	deadline := time.Duration(noDeadline)
	if !t.IsZero() {
		deadline = t.Sub(origin)
	}
	d.deadline.Store(int64(deadline))
	d.ring()
	return nil
}

func (s *socket) Read(p []byte) (int, error) {
	if len(p) > 0 && s.lent() {
		return s.readLent(p)
	}
	s.chooseSet()
	for len(p) > 0 {
		if err := s.in.await(); err != nil {
			return 0, err
		}
		if n, err := s.readOnce(p); err != unix.EAGAIN {
			s.readAt = time.Since(origin)
			return n, err
		}
	}
	return 0, nil
}

// readOnce follows the clearing of in.ready. It returns EAGAIN as it is.
func (s *socket) readOnce(p []byte) (int, error) {
	n, err := receive(s.fd, p)
	// The end of the stream may lie behind a short read, and its event has been and gone.
	if n == len(p) || s.hungUp.Load() || n == 0 && err != unix.EAGAIN {
		s.in.ready.Store(true)
	}
	switch {
	case n > 0 || err == unix.EAGAIN:
		return n, err
	case err == nil:
		return 0, io.EOF
	}
	return 0, os.NewSyscallError("read", err)
}

// chooseSet goes by how long the last input took to handle. A socket that cannot move stays.
func (s *socket) chooseSet() {
	p := s.poller
	switch polled := p.polled.Load() && s.readAt != 0; {
	case polled && time.Since(origin)-s.readAt >= longRequest:
		s.moveTo(p.patient)
	case polled || s.set != p.patient:
		s.moveTo(p.prompt)
	}
}

func (s *socket) moveTo(set int) bool {
	if set != s.set && control(set, unix.EPOLL_CTL_ADD, s.fd, s.id, socketEvents) == nil {
		_ = control(s.set, unix.EPOLL_CTL_DEL, s.fd, s.id, 0) // it is a member
		s.set = set
	}
	return s.set == set
}

func (s *socket) Write(p []byte) (int, error) {
	if s.lent() {
		return s.writeLent(p)
	}
	if backlog := s.backlog.Swap(nil); backlog != nil {
		if _, err := s.writeAll(*backlog); err != nil {
			return 0, err
		}
	}
	return s.writeAll(p)
}

func (s *socket) writeAll(p []byte) (written int, err error) {
	for written < len(p) {
		if err := s.out.await(); err != nil {
			return written, err
		}
		n, err := send(s.fd, p[written:])
		written += n
		if err == unix.EAGAIN {
			continue
		}
		s.out.ready.Store(true)
		if err != nil {
			return written, os.NewSyscallError("write", err)
		}
	}
	return written, nil
}

func (s *socket) Close() error {
	if s.fd < 0 {
		return net.ErrClosed
	}
	s.poller.forget(s)
	// A child that has been forked and has yet to exec shares the socket, and would keep it in the set.
	err := errors.Join(control(s.set, unix.EPOLL_CTL_DEL, s.fd, s.id, 0), unix.Close(s.fd))
	s.fd = -1
	return err
}

func (s *socket) descriptor() int                    { return s.fd }
func (s *socket) LocalAddr() net.Addr                { return s.local }
func (s *socket) RemoteAddr() net.Addr               { return s.remote }
func (s *socket) SetReadDeadline(t time.Time) error  { return s.in.setDeadline(t) }
func (s *socket) SetWriteDeadline(t time.Time) error { return s.out.setDeadline(t) }

func (s *socket) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

// Unhurried lets the next input of a connection from Adopt wait for a Poll, however quickly the last was
// handled. It is for the goroutine that reads.
func Unhurried(conn net.Conn) {
	if s, ok := conn.(*socket); ok {
		s.readAt -= longRequest
	}
}

// HungUp reports whether the peer of a connection from Adopt is known to have closed it.
func HungUp(conn net.Conn) bool {
	if s, ok := conn.(*socket); ok {
		return s.hungUp.Load()
	}
	return peekEnd(conn)
}
