//go:build !linux

package nowait

import "net"

// Retransmissions knows only of a Counter, since only Linux is asked.
func Retransmissions(conn net.Conn) (packets, again int, ok bool) {
	c, ok := conn.(Counter)
	if ok {
		packets, again = c.Retransmissions()
	}
	return packets, again, ok
}

// TolerateLoss leaves the congestion control as it is.
func TolerateLoss(net.Conn, bool) {}
