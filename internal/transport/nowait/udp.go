package nowait

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	// A datagram that finds its socket's buffer full is lost, and the reader may be kept from its processor for
	// tens of milliseconds. Without a sysctl Linux may grant a twentieth of wantedBuffer, so a port then has
	// several sockets, among which the kernel spreads the senders.
	wantedBuffer = 4 << 20
	maxSockets   = 16
	// Datagrams are read udpBatch at a time, and cut off after maxUDP bytes.
	udpBatch, maxUDP = 32, 1500
)

// UDP is a port for datagrams, which are never fragmented.
type UDP struct {
	conns []*net.UDPConn
	turn  atomic.Uint32
}

// ListenUDP opens a port.
func ListenUDP(address string) (*UDP, error) {
	// Sharing a port would not fail if another program of this user had it, and would take half of its datagrams.
	alone, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	address = alone.LocalAddr().String()
	alone.Close()

	u, granted := new(UDP), 0
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { granted += prepareUDP(int(fd)) })
	}}
	for granted < wantedBuffer && len(u.conns) < maxSockets {
		conn, err := config.ListenPacket(context.Background(), "udp", address)
		if err != nil {
			return nil, errors.Join(err, u.Close())
		}
		u.conns = append(u.conns, conn.(*net.UDPConn))
	}
	return u, nil
}

// Serve passes on all that arrives until Close, from one goroutine or several. handle must not keep the datagrams.
func (u *UDP) Serve(handle func(datagrams [][]byte)) {
	var readers sync.WaitGroup
	for _, conn := range u.conns {
		readers.Go(func() { readUDP(conn, handle) })
	}
	readers.Wait()
}

// Sender returns a function that sends datagrams to an address, and drops those that cannot go at once. It is
// not safe for concurrent use.
func (u *UDP) Sender(to netip.AddrPort) func(datagrams [][]byte) {
	conn := u.conns[int(u.turn.Add(1))%len(u.conns)]
	return senderOn(conn, netip.AddrPortFrom(to.Addr().Unmap(), to.Port()))
}

// Close closes the port.
func (u *UDP) Close() (err error) {
	for _, conn := range u.conns {
		err = errors.Join(err, conn.Close())
	}
	return err
}
