package nowait

import (
	"net"

	"golang.org/x/sys/unix"
)

// Retransmissions returns how many packets with data a connection from Wrap has sent, how many of them
// were sent again, and their bytes.
func Retransmissions(conn net.Conn) (packets, again, bytes int) {
	if c, ok := conn.(*Conn); ok {
		_ = c.raw.Control(func(fd uintptr) { // it fails only once the connection is closed
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				packets, again, bytes = int(info.Data_segs_out), int(info.Total_retrans), int(info.Bytes_sent)
			}
		})
	}
	return packets, again, bytes
}

// Unsent returns how many bytes a connection from Wrap has yet to put on the wire.
func Unsent(conn net.Conn) (n int) {
	if c, ok := conn.(*Conn); ok {
		_ = c.raw.Control(func(fd uintptr) { n, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQNSD) })
	}
	return n
}
