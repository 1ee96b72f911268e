package reactor

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Every reliefEvery, a round whose work has taken over longWork is left to itself, and a new goroutine makes the next rounds.
const reliefEvery, longWork = 20 * time.Millisecond, 2 * time.Millisecond

// alarmID stands for the timerfd among the IDs of watched descriptors, which are positive.
const alarmID = 0

// Reactor works in rounds. Each calls the functions of the descriptors that have input and of the timers that
// are due, which must be quick, and then does the work that those have left, which need not be.
type Reactor struct {
	begin, work func()
	// The epoll set is itself watched by Go's poller, as file. So a reactor that waits holds no thread.
	epoll, alarm int
	file         *os.File
	raw          syscall.RawConn
	closing      chan struct{}
	goroutines   sync.WaitGroup

	mu      sync.Mutex
	phase   phase
	watched map[int32]func()
	lastID  int32
	timers  timerHeap
	// alarmAt is the time to which the alarm is set, or 0 if it has rung.
	alarmAt time.Duration
	// workBegan is when the phase became working. shift numbers the goroutine that makes the rounds.
	workBegan time.Duration
	shift     uint64
}

type phase uint8

const (
	waiting phase = iota
	calling
	working
	closed
)

// New returns a Reactor that runs until Close. It calls begin at the start of each round, and work at the end.
// A call of work that takes long may overlap later rounds.
func New(begin, work func()) (*Reactor, error) {
	r := &Reactor{begin: begin, work: work, watched: map[int32]func(){}, closing: make(chan struct{}), alarmAt: never}
	var err error
	if r.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if r.alarm, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC); err != nil {
		return nil, errors.Join(os.NewSyscallError("timerfd_create", err), unix.Close(r.epoll))
	}
	err = errors.Join(unix.SetNonblock(r.epoll, true), r.add(r.alarm, alarmID)) // The first tells NewFile to poll it.
	r.file = os.NewFile(uintptr(r.epoll), "epoll")
	if err == nil {
		r.raw, err = r.file.SyscallConn()
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	r.goroutines.Go(func() { r.run(0, false) })
	r.goroutines.Go(r.relieve)
	return r, nil
}

// Close returns once no function of the Reactor's users is running, or will be.
func (r *Reactor) Close() {
	if r == nil {
		return
	}
	r.mu.Lock()
	r.phase = closed
	r.mu.Unlock()
	close(r.closing)
	r.file.Close()
	r.goroutines.Wait()
	unix.Close(r.alarm)
}

func (r *Reactor) add(fd int, id int32) error {
	return os.NewSyscallError("epoll_ctl", syscall.EpollCtl(r.epoll, unix.EPOLL_CTL_ADD, fd, &syscall.EpollEvent{Events: unix.EPOLLIN, Fd: id}))
}

// Watch has ready called in each round in which a descriptor has input, and perhaps once more after stop. control gives
// the descriptor, as that of a syscall.RawConn does. Watch returns nil if it cannot be watched.
func (r *Reactor) Watch(control func(func(fd uintptr)) error, ready func()) (stop func()) {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	var id int32
	for id == alarmID || r.watched[id] != nil {
		r.lastID = r.lastID%(1<<31-1) + 1
		id = r.lastID
	}
	var err error
	if r.phase == closed || control(func(fd uintptr) { err = r.add(int(fd), id) }) != nil || err != nil {
		return nil
	}
	r.watched[id] = ready
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if delete(r.watched, id); r.phase != closed {
			// A descriptor that is closed has left the set by itself.
			_ = control(func(fd uintptr) { _ = syscall.EpollCtl(r.epoll, unix.EPOLL_CTL_DEL, int(fd), nil) })
		}
	}
}

// run makes rounds until its shift is over. If overdue, the first does not wait for input.
func (r *Reactor) run(shift uint64, overdue bool) {
	var events [64]unix.EpollEvent
	var calls []func()
	count := 0
	poll := func(epoll uintptr) bool {
		// With no time to wait, it cannot be interrupted.
		n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&events)), uintptr(len(events)), 0, 0, 0)
		count = max(int(n), 0)
		return count > 0 || overdue
	}
	for r.raw.Read(poll) == nil && r.enter(calling, shift) {
		r.begin()
		calls, overdue = r.collect(calls[:0], events[:count]), false
		for _, call := range calls {
			call()
		}
		clear(calls)
		r.enter(working, shift)
		if r.work(); !r.enter(waiting, shift) {
			return
		}
	}
}

// enter begins a phase, and reports false instead if the shift is over.
func (r *Reactor) enter(next phase, shift uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.phase == closed || r.shift != shift {
		return false
	}
	switch r.phase = next; next {
	case working:
		r.workBegan = clock()
	case waiting:
		r.setAlarm()
	}
	return true
}

// collect appends the functions of the descriptors that have input, and of the timers that are due.
func (r *Reactor) collect(calls []func(), events []unix.EpollEvent) []func() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, event := range events {
		if event.Fd == alarmID {
			r.alarmAt = 0
		} else if ready := r.watched[event.Fd]; ready != nil {
			calls = append(calls, ready)
		}
	}
	return r.timers.takeDue(calls, clock())
}

// relieve keeps slow work from holding up the sockets and timers, which carry the pings too.
func (r *Reactor) relieve() {
	ticker := time.NewTicker(reliefEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-r.closing:
			return
		}
		r.mu.Lock()
		if r.phase == working && clock() > r.workBegan+longWork {
			shift := r.shift + 1
			r.shift, r.phase = shift, calling
			r.goroutines.Go(func() { r.run(shift, true) })
		}
		r.mu.Unlock()
	}
}
