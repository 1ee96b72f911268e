package workload

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const canPoll = true

// A poller tells which of many sockets have news. It tells each piece of news once.
type poller struct {
	fd     int
	events [turnSize]unix.EpollEvent
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{fd: fd}, os.NewSyscallError("epoll_create1", err)
}

func (p *poller) close() { unix.Close(p.fd) }

// watch takes a socket from Go's runtime, which would otherwise be woken for each answer too.
func (p *poller) watch(s *polledSocket, index int32, onClose func()) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	socket, ok := s.Conn.(syscall.Conn)
	if !ok {
		return fmt.Errorf("a %T cannot be polled", s.Conn)
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var failure error
	err = raw.Control(func(fd uintptr) { s.fd, failure = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(err, failure); err != nil {
		return err
	}
	s.onClose = onClose
	s.Conn.Close()
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, s.fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: index})
}

// poll calls notice for each socket that has news, and returns their number. It waits for the first if it may.
func (p *poller) poll(wait time.Duration, notice func(index int32, ended bool)) int {
	n, err := unix.EpollWait(p.fd, p.events[:], int(wait.Milliseconds()))
	if err != nil { // A signal came.
		return 0
	}
	for _, e := range p.events[:n] {
		notice(e.Fd, e.Events != unix.EPOLLIN)
	}
	return n
}

// nap sleeps in the kernel, since the runtime's timers round up to a millisecond and wake a second thread.
func nap(d time.Duration) {
	length := unix.NsecToTimespec(int64(d))
	unix.Nanosleep(&length, nil)
}

// A polledSocket is an ordinary one until a poller watches it. From then on it never blocks.
type polledSocket struct {
	net.Conn
	// mu keeps a Close from freeing the number of a file that is being read or written.
	mu sync.Mutex
	// onClose is set once the socket is watched. fd is then its file, or -1 if it is closed.
	onClose func()
	fd      int
}

func (s *polledSocket) Read(b []byte) (int, error) {
	n, err := s.transfer(net.Conn.Read, unix.SYS_RECVFROM, b)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

// Write fails if the socket is full, which it cannot be while one small request is in flight.
func (s *polledSocket) Write(b []byte) (int, error) {
	n, err := s.transfer(net.Conn.Write, unix.SYS_SENDTO, b)
	if n < len(b) && err == nil {
		return n, io.ErrShortWrite
	}
	return n, err
}

func (s *polledSocket) transfer(ordinary func(net.Conn, []byte) (int, error), call uintptr, b []byte) (int, error) {
	s.mu.Lock()
	if s.onClose == nil {
		s.mu.Unlock()
		return ordinary(s.Conn, b)
	}
	defer s.mu.Unlock()
	if s.fd < 0 {
		return 0, net.ErrClosed
	}
	n, _, errno := unix.RawSyscall6(call, uintptr(s.fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	switch errno {
	case 0:
		return int(n), nil
	case unix.EAGAIN:
		return 0, errWouldBlock
	}
	return 0, errno
}

func (s *polledSocket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.onClose == nil || s.fd < 0 {
		return s.Conn.Close()
	}
	err := unix.Close(s.fd)
	s.fd = -1
	s.onClose()
	return err
}
