package fault

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// alarm wakes one goroutine at a set time. It is a timerfd, because an idle Go process rounds its
// own timers up to whole milliseconds.
type alarm struct {
	file *os.File
	raw  syscall.RawConn
	// at is how long after the start it is to ring, or never once it has. Setting the timerfd empties it, so nobody need read it.
	at atomic.Int64
	// arm sets the timerfd to spec, and rung is the test for wait. A closure for each call would be allocated.
	spec unix.ItimerSpec
	arm  func(fd uintptr)
	rung func(uintptr) bool
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	a := &alarm{file: os.NewFile(uintptr(fd), "timerfd")}
	a.at.Store(int64(never))
	a.arm = func(fd uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&a.spec)), 0, 0, 0)
	}
	a.rung = func(uintptr) bool {
		at := a.at.Load()
		return time.Duration(at) <= time.Since(started) && a.at.CompareAndSwap(at, int64(never))
	}
	a.raw, err = a.file.SyscallConn()
	return a, err
}

// set replaces the alarm's time, for one caller at a time. It can fail only once the alarm is closed, when nobody waits.
func (a *alarm) set(d time.Duration) {
	a.at.Store(int64(time.Since(started) + d))
	a.spec.Value = unix.NsecToTimespec(int64(max(d, 1))) // 0 would mean never
	_ = a.raw.Control(a.arm)
}

// wait returns true when the alarm rings, and false when it is closed.
func (a *alarm) wait() bool { return a.raw.Read(a.rung) == nil }

func (a *alarm) close() error { return a.file.Close() }
