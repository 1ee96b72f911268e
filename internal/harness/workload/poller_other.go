//go:build !linux

package workload

import (
	"errors"
	"net"
	"time"
)

// Without epoll there are no loops, and each client has a goroutine.
const canPoll = false

type (
	poller       struct{}
	polledSocket struct{ net.Conn }
)

func newPoller() (*poller, error)                         { return nil, errors.ErrUnsupported }
func (*poller) close()                                    {}
func (*poller) watch(*polledSocket, int32, func()) error  { return errors.ErrUnsupported }
func (*poller) poll(time.Duration, func(int32, bool)) int { return 0 }
func nap(d time.Duration)                                 { time.Sleep(d) }
