package nowait

import (
	"encoding/binary"
	"net"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// prepareUDP returns the size of the socket's buffer. A socket works without any of these options.
func prepareUDP(fd int) (buffer int) {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, wantedBuffer)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, wantedBuffer)
	// PROBE forbids fragments, and ignores ICMP about sizes, which anybody could forge.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
	doubled, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
	return doubled / 2
}

// messages are the arguments of sendmmsg and recvmmsg.
type messages struct {
	headers [udpBatch]struct {
		unix.Msghdr
		length uint32
	}
	vectors [udpBatch]unix.Iovec
}

func (m *messages) set(i int, data []byte) {
	m.vectors[i].Base = unsafe.SliceData(data)
	m.vectors[i].SetLen(len(data))
	m.headers[i].Iov = &m.vectors[i]
	m.headers[i].SetIovlen(1)
}

func (m *messages) call(trap, fd uintptr, count int) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&m.headers)), uintptr(count), 0, 0, 0)
	return int(n), errno
}

// newUDPReader returns a function that passes on up to udpBatch datagrams without waiting, and returns how many.
func newUDPReader(handle func([][]byte)) func(fd uintptr) int {
	m, buffers, batch := new(messages), new([udpBatch][maxUDP]byte), make([][]byte, udpBatch)
	for i := range buffers {
		m.set(i, buffers[i][:])
	}
	return func(fd uintptr) int {
		n, errno := m.call(unix.SYS_RECVMMSG, fd, udpBatch)
		if errno != 0 {
			return 0
		}
		for i := range n {
			batch[i] = buffers[i][:m.headers[i].length]
		}
		handle(batch[:n])
		return n
	}
}

func senderOn(conn *net.UDPConn, to netip.AddrPort) func([][]byte) {
	m := new(messages)
	name, size := socketAddress(to)
	for i := range m.headers {
		m.headers[i].Name, m.headers[i].Namelen = (*byte)(name), size
	}
	var rest [][]byte
	send := func(fd uintptr) {
		for len(rest) > 0 {
			count := min(len(rest), udpBatch)
			for i, datagram := range rest[:count] {
				m.set(i, datagram)
			}
			n, errno := m.call(unix.SYS_SENDMMSG, fd, count)
			if errno != 0 {
				n = 1 // The first is refused, perhaps for its size. The others may still go.
			}
			rest = rest[n:]
		}
	}
	raw, _ := conn.SyscallConn() // It fails only for a nil conn.
	return func(datagrams [][]byte) {
		rest = datagrams
		_ = raw.Control(send) // It fails only once the port is closed.
	}
}

func socketAddress(a netip.AddrPort) (unsafe.Pointer, uint32) {
	port := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, a.Port()))
	if a.Addr().Is4() {
		return unsafe.Pointer(&unix.RawSockaddrInet4{Family: unix.AF_INET, Port: port, Addr: a.Addr().As4()}), unix.SizeofSockaddrInet4
	}
	return unsafe.Pointer(&unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: port, Addr: a.Addr().As16()}), unix.SizeofSockaddrInet6
}
