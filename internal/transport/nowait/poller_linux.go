package nowait

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Poller watches sockets in the place of Go's poller, which wakes two threads for each that is ready.
//
// It has two epoll sets. Go's poller watches the prompt one, so its sockets hear of input at once.
// The patient set has the sockets whose requests take long anyway. While Poll is being called, nobody
// watches that, and its input wakes no thread until the next call takes all of it together.
type Poller struct {
	prompt, patient int
	// file is prompt as Go's poller knows it.
	file    *os.File
	watcher sync.WaitGroup
	// polled says that the patient set is left to Poll. Otherwise it is a member of the prompt one.
	polled atomic.Bool

	mu     sync.Mutex
	closed bool
	// sockets has each at its descriptor's number.
	sockets    []*socket
	lastSerial int32
	sets       []*Set
	events     [256]unix.EpollEvent
}

// An id is what a set tells of one of its members. That of a socket has its descriptor, which may be another's by then, and a serial
// number, which is not. The others have a negative number in the place of a descriptor.
type id struct{ fd, serial int32 }

var patientID = id{fd: -1}

func setID(index int) id { return id{fd: int32(-2 - index)} }

// socketOf returns nil if the socket has been closed. The caller holds mu.
func (p *Poller) socketOf(event *unix.EpollEvent) *socket {
	if s := p.sockets[event.Fd]; s != nil && s.id.serial == event.Pad {
		return s
	}
	return nil
}

// NewPoller returns a Poller that runs until Close.
func NewPoller() (*Poller, error) {
	p := new(Poller)
	var err error
	if p.prompt, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if p.patient, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_create1", err), unix.Close(p.prompt))
	}
	err = unix.SetNonblock(p.prompt, true) // which tells NewFile to poll it
	p.file = os.NewFile(uintptr(p.prompt), "epoll")
	raw, rawErr := p.file.SyscallConn()
	if err := errors.Join(err, rawErr, control(p.prompt, unix.EPOLL_CTL_ADD, p.patient, patientID, unix.EPOLLIN)); err != nil {
		p.Close()
		return nil, err
	}
	p.watcher.Go(func() {
		_ = raw.Read(func(uintptr) bool { // it fails only once the file is closed
			p.mu.Lock()
			defer p.mu.Unlock()
			p.drain(p.prompt)
			return false
		})
	})
	return p, nil
}

// Close ends the Poller. Its sockets must have been closed.
func (p *Poller) Close() {
	p.mu.Lock()
	closed := p.closed
	p.closed = true
	p.mu.Unlock()
	if !closed {
		p.file.Close()
		p.watcher.Wait()
		unix.Close(p.patient)
		for _, s := range p.sets {
			unix.Close(s.fd)
		}
	}
}

// Poll wakes the patient sockets that have input, and returns how many. From then on they hear of
// input only at a Poll, until Listen is called.
func (p *Poller) Poll() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.setPolled(true, 0)
	return p.drain(p.patient)
}

// Listen has all sockets hear of input at once, as they do at first.
func (p *Poller) Listen() {
	if p.polled.Load() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.setPolled(false, unix.EPOLLIN)
		// Linux wakes nobody for input that is already there, if it still has the set listed as ready.
		p.drain(p.patient)
	}
}

func (p *Poller) setPolled(polled bool, events uint32) {
	if p.polled.Swap(polled) != polled && !p.closed {
		_ = control(p.prompt, unix.EPOLL_CTL_MOD, p.patient, patientID, events) // changing a member needs no memory
	}
}

// drain passes a set's events to its sockets, and returns how many have input. The caller holds mu.
func (p *Poller) drain(set int) (inputs int) {
	nested := false
	for n := len(p.events); n == len(p.events) && !p.closed; {
		n = len(pollNow(set, p.events[:]))
		for _, event := range p.events[:n] {
			if event.Fd == patientID.fd {
				nested = true
			} else if event.Fd < 0 {
				p.sets[setID(0).fd-event.Fd].heard()
			} else if s := p.socketOf(&event); s != nil && s.notify(event.Events) {
				inputs++
			}
		}
	}
	if nested {
		inputs += p.drain(p.patient)
	}
	return inputs
}

// pollNow returns the events that a set has, as many as there is room for.
func pollNow(set int, room []unix.EpollEvent) []unix.EpollEvent {
	// With no time to wait, it cannot be interrupted.
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&room[0])), uintptr(len(room)), 0, 0, 0)
	return room[:max(int(n), 0)]
}

// Adopt takes a connection away from Go's poller, and returns one to use instead. If that cannot be
// done, it leaves it there. Unlike other connections, the result must not be closed during a call.
func (p *Poller) Adopt(conn net.Conn) net.Conn {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return Wrap(conn)
	}
	raw, err := tcp.SyscallConn()
	var fd int
	if err != nil || raw.Control(func(old uintptr) { fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) }) != nil || err != nil {
		return Wrap(conn)
	}
	s := newSocket(p, fd, conn)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastSerial++
	s.id = id{int32(fd), p.lastSerial}
	if p.closed || control(s.set, unix.EPOLL_CTL_ADD, fd, s.id, socketEvents) != nil {
		unix.Close(fd)
		return Wrap(conn)
	}
	p.sockets = append(p.sockets, make([]*socket, max(fd+1-len(p.sockets), 0))...)
	p.sockets[fd] = s
	conn.Close()
	return s
}

func (p *Poller) forget(s *socket) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sockets[s.id.fd] = nil
}

func control(set, op, fd int, member id, events uint32) error {
	return os.NewSyscallError("epoll_ctl", syscall.EpollCtl(set, op, fd, &syscall.EpollEvent{Events: events, Fd: member.fd, Pad: member.serial}))
}
