package fault

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tidewater/internal/transport/nowait"
)

// alarm wakes one goroutine at a set time. It is a timerfd, because an idle Go process rounds its
// own timers up to whole milliseconds.
type alarm struct {
	file  *os.File
	raw   syscall.RawConn
	count [8]byte
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	a := &alarm{file: os.NewFile(uintptr(fd), "timerfd")}
	a.raw, err = a.file.SyscallConn()
	return a, err
}

// set replaces the alarm's time. It can fail only once the alarm is closed, when nobody waits.
func (a *alarm) set(d time.Duration) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(d, 1)))} // 0 would mean never
	_ = a.raw.Control(func(fd uintptr) {
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	})
}

// wait returns true when the alarm rings, and false when it is closed.
func (a *alarm) wait() bool {
	return a.raw.Read(func(fd uintptr) bool {
		_, err := nowait.Read(fd, a.count[:])
		return err != syscall.EAGAIN
	}) == nil
}

func (a *alarm) close() error { return a.file.Close() }
