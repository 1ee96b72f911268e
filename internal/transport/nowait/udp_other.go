//go:build !linux

package nowait

import (
	"errors"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
)

// prepareUDP reports the buffer as granted, since only Linux spreads senders over several sockets.
func prepareUDP(fd int) (buffer int) {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, wantedBuffer) // It works with less.
	return wantedBuffer
}

func readUDP(conn *net.UDPConn, handle func([][]byte)) {
	for buffer := make([]byte, maxUDP); ; {
		if n, err := conn.Read(buffer); err == nil {
			handle([][]byte{buffer[:n]})
		} else if errors.Is(err, net.ErrClosed) {
			return
		}
	}
}

func senderOn(conn *net.UDPConn, to netip.AddrPort) func([][]byte) {
	return func(datagrams [][]byte) {
		for _, datagram := range datagrams {
			_, _ = conn.WriteToUDPAddrPort(datagram, to) // It is lost, as on the way.
		}
	}
}
