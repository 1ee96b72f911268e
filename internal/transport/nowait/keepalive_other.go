//go:build !linux

package nowait

import (
	"errors"
	"net"
)

// SetKeepalive changes a TCP connection that Wrap or Adopt has returned. It leaves any other alone.
func SetKeepalive(conn net.Conn, k Keepalive) (err error) {
	if wrapped, ok := conn.(*Conn); ok {
		if tcp, ok := wrapped.Conn.(*net.TCPConn); ok {
			err = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: k.Idle, Interval: k.Interval, Count: k.Count})
		}
	}
	if k.Unacknowledged != 0 {
		err = errors.Join(err, errors.New("only Linux has tcp_user_timeout"))
	}
	return err
}
