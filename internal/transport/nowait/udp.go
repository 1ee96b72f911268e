package nowait

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"

	"tidewater/internal/transport/reactor"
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
	conns  []*net.UDPConn
	turn   atomic.Uint32
	buffer int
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
		return raw.Control(func(fd uintptr) {
			in, out := prepareUDP(int(fd))
			granted, u.buffer = granted+in, min(in, out)
		})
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

// Buffer returns how many bytes each of the port's sockets holds, both coming in and going out.
func (u *UDP) Buffer() int { return u.buffer }

// Serve passes on all that arrives until ctx ends, and then closes the port. It calls handle from the reactor, or
// without one from several goroutines. handle must not keep the datagrams.
func (u *UDP) Serve(ctx context.Context, from *reactor.Reactor, handle func(datagrams [][]byte)) {
	var readers sync.WaitGroup
	defer readers.Wait()
	defer u.Close()
	shared := newUDPReader(handle) // The reactor reads one socket at a time, and so keeps these buffers warm.
	for _, conn := range u.conns {
		raw, _ := conn.SyscallConn() // It fails only for a nil conn.
		read := func(fd uintptr) {
			for i := 0; i < readsInARound && shared(fd) == udpBatch; i++ {
			}
		}
		// Control and Read fail only once the port is closed.
		if stop := from.Watch(raw.Control, func() { _ = raw.Control(read) }); stop != nil {
			defer stop()
			continue
		}
		readers.Go(func() {
			own := newUDPReader(handle)
			for try := func(fd uintptr) bool { return own(fd) > 0 }; raw.Read(try) == nil; {
			}
		})
	}
	<-ctx.Done()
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
