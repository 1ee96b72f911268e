//go:build !linux

package fault

import (
	"math"
	"time"
)

// alarm wakes one goroutine at a set time.
type alarm struct {
	timer  *time.Timer
	closed chan struct{}
}

func newAlarm() (*alarm, error) {
	return &alarm{time.NewTimer(math.MaxInt64), make(chan struct{})}, nil
}

func (a *alarm) set(d time.Duration) { a.timer.Reset(d) }

func (a *alarm) wait() bool {
	select {
	case <-a.timer.C:
		return true
	case <-a.closed:
		return false
	}
}

func (a *alarm) close() error {
	close(a.closed)
	return nil
}
