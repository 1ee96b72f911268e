package nowait

import (
	"cmp"
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// The defaults are those of Go's listeners, and the bounds are Linux's.
const (
	defaultProbeTime, maxProbeSeconds = 15 * time.Second, 32767
	defaultProbes, maxProbes          = 9, 127
)

// SetKeepalive changes a TCP connection that Wrap or Adopt has returned. It leaves any other alone.
func SetKeepalive(conn net.Conn, k Keepalive) (err error) {
	switch conn := conn.(type) {
	case *socket:
		return k.set(conn.fd)
	case *Conn:
		if _, isTCP := conn.Conn.(*net.TCPConn); isTCP {
			closed := conn.raw.Control(func(fd uintptr) { err = k.set(int(fd)) })
			return errors.Join(closed, err)
		}
	}
	return nil
}

func (k Keepalive) set(fd int) error {
	seconds := func(d time.Duration) int { return min(int(cmp.Or(d, defaultProbeTime)/time.Second), maxProbeSeconds) }
	return errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, seconds(k.Idle)),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, seconds(k.Interval)),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPCNT, min(cmp.Or(k.Count, defaultProbes), maxProbes)),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(k.Unacknowledged.Milliseconds())),
	)
}
