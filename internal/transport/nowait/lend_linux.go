package nowait

import (
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/base/prefetch"
)

// Set is an epoll set for lent connections. It belongs to one goroutine.
//
// A connection that is reclaimed stays in it until its goroutine reads, since most are lent again before that.
type Set struct {
	poller *Poller
	fd     int
	// id stands for it in the prompt set, which reports it once after each Listen.
	id        id
	wake      func()
	listening atomic.Bool

	events  [256]unix.EpollEvent
	sockets [256]*socket
}

// NewSet returns a Set that lasts as long as the Poller. wake must not block.
func (p *Poller) NewSet(wake func()) (*Set, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	s := &Set{poller: p, fd: fd, id: setID(len(p.sets)), wake: wake}
	if err := control(p.prompt, unix.EPOLL_CTL_ADD, fd, s.id, unix.EPOLLONESHOT); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	p.sets = append(p.sets, s)
	return s, nil
}

// Listen has wake called once, as soon as there is something for Poll. Otherwise the connections wake no thread.
func (s *Set) Listen() {
	if !s.listening.Swap(true) {
		_ = control(s.poller.prompt, unix.EPOLL_CTL_MOD, s.fd, s.id, unix.EPOLLIN|unix.EPOLLONESHOT) // changing a member needs no memory
	}
}

func (s *Set) heard() {
	s.listening.Store(false)
	s.wake()
}

// Poll passes on some of the events that have come, and reports whether there may be more.
func (s *Set) Poll() (more bool) {
	events := pollNow(s.fd, s.events[:])
	if len(events) == 0 {
		return false
	}
	s.poller.mu.Lock()
	for i := range events {
		if socket := s.poller.sockets[events[i].Fd]; socket != nil {
			socket.Prefetch()
		}
	}
	for i := range events {
		if s.sockets[i] = s.poller.socketOf(&events[i]); s.sockets[i] != nil && s.sockets[i].lent() {
			prefetch.Func(s.sockets[i].onInput)
		}
	}
	s.poller.mu.Unlock()
	for i, socket := range s.sockets[:len(events)] {
		if socket == nil {
			continue
		}
		socket.notify(events[i].Events)
		if socket.lent() && socket.Readable() {
			socket.onInput()
		}
	}
	clear(s.sockets[:len(events)])
	return len(events) == len(s.events)
}

// Lend implements Lendable.
func (s *socket) Lend(to *Set, onInput func()) bool {
	if !s.moveTo(to.fd) {
		return false
	}
	if s.onInput == nil {
		s.onInput = onInput
	}
	s.isLent.Store(true)
	return true
}

// Reclaim implements Lendable.
func (s *socket) Reclaim() {
	s.isLent.Store(false)
	s.readAt = time.Since(origin)
}

// Prefetch implements Lendable.
func (s *socket) Prefetch() {
	prefetch.Unread(s)
	prefetch.FieldsToWrite(s, &s.out.deadline)
}

// Readable implements Lendable.
func (s *socket) Readable() bool { return s.in.ready.Load() }

// Backlogged implements Lendable.
func (s *socket) Backlogged() bool { return s.backlog.Load() != nil }

func (s *socket) lent() bool { return s.isLent.Load() }

func (s *socket) readLent(p []byte) (int, error) {
	if !s.in.ready.Swap(false) {
		return 0, ErrNoInput
	}
	n, err := s.readOnce(p)
	if err == unix.EAGAIN {
		return 0, ErrNoInput
	}
	return n, err
}

func (s *socket) writeLent(p []byte) (int, error) {
	if earlier := s.backlog.Load(); earlier != nil {
		s.backlog.Store(new(slices.Concat(*earlier, p)))
		return len(p), nil
	}
	n, err := send(s.fd, p)
	if err != nil && err != unix.EAGAIN {
		return 0, os.NewSyscallError("write", err)
	}
	if n < len(p) {
		s.backlog.Store(new(slices.Clone(p[n:])))
	}
	return len(p), nil
}
