//go:build !linux

package nowait

import (
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
)

// prepareUDP reports the buffer as granted, since only Linux spreads senders over several sockets.
func prepareUDP(fd int) (in, out int) {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, wantedBuffer) // It works with less.
	return wantedBuffer, 0
}

// newUDPReader returns a function that passes on a datagram without waiting, and returns how many there were.
func newUDPReader(handle func([][]byte)) func(fd uintptr) int {
	buffer := make([]byte, maxUDP)
	return func(fd uintptr) int {
		n, err := Read(fd, buffer)
		if err != nil {
			return 0
		}
		handle([][]byte{buffer[:n]})
		return 1
	}
}

func senderOn(conn *net.UDPConn, to netip.AddrPort) func([][]byte) {
	return func(datagrams [][]byte) {
		for _, datagram := range datagrams {
			_, _ = conn.WriteToUDPAddrPort(datagram, to) // It is lost, as on the way.
		}
	}
}
