package nowait

import (
	"net"

	"golang.org/x/sys/unix"
)

// Retransmissions returns how many packets with data a connection from Wrap has sent, and how many of them
// were sent again, if that is known.
func Retransmissions(conn net.Conn) (packets, again int, ok bool) {
	switch c := conn.(type) {
	case Counter:
		packets, again = c.Retransmissions()
		return packets, again, true
	case *Conn:
		_ = c.raw.Control(func(fd uintptr) { // it fails only once the connection is closed
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				packets, again, ok = int(info.Data_segs_out), int(info.Total_retrans), true
			}
		})
	}
	return packets, again, ok
}

// TolerateLoss gives a connection from Wrap BBR, or else a congestion control that never pauses by choice.
// One that the kernel lacks, or keeps for root, is passed over.
func TolerateLoss(conn net.Conn, tolerate bool) {
	names := []string{"cubic", "reno"}
	if tolerate {
		names = []string{"bbr"}
	}
	if c, ok := conn.(*Conn); ok {
		_ = c.raw.Control(func(fd uintptr) {
			for _, name := range names {
				if unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) == nil {
					return
				}
			}
		})
	}
}
