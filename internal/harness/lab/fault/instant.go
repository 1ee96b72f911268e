package fault

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// instant is true time, in nanoseconds since 1970. It follows the host's monotonic clock, so that it
// never jumps, yet means the same in every process.
type instant int64

func (t instant) add(d time.Duration) instant { return t + instant(d) }
func (t instant) sub(u instant) time.Duration { return time.Duration(t - u) }

var (
	// started is when this process started, and uptime what the host's monotonic clock said then. Go's own reading of
	// that clock is cheaper, but means nothing to another process.
	started, uptime = readHostClock()
	// booted is the instant at which the host's monotonic clock said 0. A step of its wall clock makes
	// processes disagree on that, so each takes it from its board.
	booted atomic.Int64
)

func init() { booted.Store(started.UnixNano() - int64(uptime)) }

func now() instant { return instant(booted.Load()).add(uptime + time.Since(started)) }

// readHostClock takes the closest of several pairs of readings, since the process may be preempted between two.
func readHostClock() (at time.Time, uptime time.Duration) {
	closest := time.Hour
	for range 10 {
		var reading unix.Timespec
		before := time.Now()
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading) // Every host has that clock.
		if apart := time.Since(before); apart < closest {
			closest, at, uptime = apart, before, time.Duration(reading.Nano())
		}
	}
	return at, uptime
}

// shareTime makes this process keep the time of the others that have the board open. If there are none, it sets the board's:
// the host may have restarted or slept since.
func (b *Board) shareTime() (err error) {
	users := int(b.users.Fd())
	changed := b.change(func() {
		if unix.Flock(users, unix.LOCK_EX|unix.LOCK_NB) == nil || b.booted.Load() == 0 {
			b.booted.Store(booted.Load())
		}
		booted.Store(b.booted.Load())
		err = unix.Flock(users, unix.LOCK_SH)
	})
	return errors.Join(changed, err)
}
