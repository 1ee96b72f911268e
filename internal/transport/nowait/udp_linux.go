package nowait

import (
	"encoding/binary"
	"net"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// prepareUDP returns the sizes of the socket's buffers. A socket works without any of these options.
func prepareUDP(fd int) (in, out int) {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, wantedBuffer)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, wantedBuffer)
	// PROBE forbids fragments, and ignores ICMP about sizes, which anybody could forge.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
	_ = unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_GRO, 1)
	in, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
	out, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF)
	return in / 2, out / 2 // Linux doubles them for its own records.
}

// The kernel's work is mostly by the packet. So datagrams of one size go through it as one message, a train, which it
// or the network card cuts up, and it may hand over several that have arrived as one too. The last of a train may be shorter. On the wire nothing differs.
const (
	// These keep a train below the kernel's limits of 64 segments and 64 KiB.
	maxTrain, maxTrainBytes = 40, 64 << 10
	// maxSent bounds the datagrams of one sendmmsg.
	maxSent = 4 * maxTrain
)

// messages are the arguments of sendmmsg and recvmmsg.
type messages struct {
	headers [udpBatch]struct {
		unix.Msghdr
		length uint32
	}
	// Each of controls has the size of a train's datagrams, in 16 bits for sending and 32 for receiving.
	controls [udpBatch]struct {
		unix.Cmsghdr
		size [8]byte
	}
	vectors [maxSent]unix.Iovec
}

// set makes message i of some buffers, with the vectors from first on.
func (m *messages) set(i, first int, buffers ...[]byte) {
	for j, data := range buffers {
		m.vectors[first+j].Base = unsafe.SliceData(data)
		m.vectors[first+j].SetLen(len(data))
	}
	m.headers[i].Iov, m.headers[i].Control = &m.vectors[first], (*byte)(unsafe.Pointer(&m.controls[i]))
	m.headers[i].SetIovlen(len(buffers))
	m.headers[i].SetControllen(0)
}

func (m *messages) call(trap, fd uintptr, count int) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&m.headers)), uintptr(count), 0, 0, 0)
	return int(n), errno
}

// newUDPReader returns a function that passes on the datagrams of up to udpBatch messages without waiting, and returns how many messages.
func newUDPReader(handle func([][]byte)) func(fd uintptr) int {
	m, buffers, used := new(messages), new([udpBatch][maxTrainBytes]byte), udpBatch
	var batch [][]byte
	for i := range buffers {
		m.set(i, i, buffers[i][:])
	}
	return func(fd uintptr) int {
		for i := range used {
			m.headers[i].SetControllen(unix.CmsgSpace(4))
		}
		n, errno := m.call(unix.SYS_RECVMMSG, fd, udpBatch)
		if used, batch = max(n, 0), batch[:0]; errno != 0 {
			return 0
		}
		for i := range n {
			data, size := buffers[i][:m.headers[i].length], maxTrainBytes
			if c := &m.controls[i]; m.headers[i].Controllen > 0 && c.Level == unix.SOL_UDP && c.Type == unix.UDP_GRO {
				size = max(int(binary.NativeEndian.Uint32(c.size[:])), 1)
			}
			for first := true; first || len(data) > 0; first = false {
				batch = append(batch, data[:min(len(data), size, maxUDP)])
				data = data[min(len(data), size):]
			}
		}
		handle(batch)
		return n
	}
}

// udpSender sends to one address.
type udpSender struct {
	messages
	// longest is maxTrain, or 1 for a kernel that knows no trains, and would send each as one datagram.
	longest int
	rest    [][]byte
}

func senderOn(conn *net.UDPConn, to netip.AddrPort) func([][]byte) {
	s := &udpSender{longest: maxTrain}
	name, size := socketAddress(to)
	for i := range s.headers {
		s.headers[i].Name, s.headers[i].Namelen = (*byte)(name), size
	}
	raw, _ := conn.SyscallConn() // It fails only for a nil conn.
	_ = raw.Control(func(fd uintptr) {
		if _, err := unix.GetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT); err != nil {
			s.longest = 1
		}
	})
	send := s.send
	return func(datagrams [][]byte) {
		s.rest = datagrams
		_ = raw.Control(send) // It fails only once the port is closed.
	}
}

func (s *udpSender) send(fd uintptr) {
	for longest := s.longest; len(s.rest) > 0; {
		n, errno := s.call(unix.SYS_SENDMMSG, fd, s.fill(longest))
		if errno != 0 && errno != unix.EAGAIN && errno != unix.ENOBUFS && s.headers[0].Iovlen > 1 {
			longest = 1 // The card may make no checksums. But the route may only be gone for a moment, so the next send tries again.
			continue
		} else if errno != 0 {
			n = 1 // The first is refused, perhaps for its size. The others may still go.
		}
		for i := range n {
			s.rest = s.rest[s.headers[i].Iovlen:]
		}
	}
}

// fill makes messages of the next datagrams, and returns how many.
func (s *udpSender) fill(longest int) (count int) {
	next := s.rest[:min(len(s.rest), maxSent)]
	for first := 0; first < len(next) && count < udpBatch; count++ {
		size, end := len(next[first]), first+1
		for size <= maxUDP && end < min(len(next), first+longest) && len(next[end-1]) == size && 0 < len(next[end]) && len(next[end]) <= size {
			end++
		}
		if s.set(count, first, next[first:end]...); end > first+1 {
			c := &s.controls[count]
			c.Level, c.Type = unix.SOL_UDP, unix.UDP_SEGMENT
			c.SetLen(unix.CmsgLen(2))
			binary.NativeEndian.PutUint16(c.size[:], uint16(size))
			s.headers[count].SetControllen(unix.CmsgSpace(2))
		}
		first = end
	}
	return count
}

func socketAddress(a netip.AddrPort) (unsafe.Pointer, uint32) {
	port := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, a.Port()))
	if a.Addr().Is4() {
		return unsafe.Pointer(&unix.RawSockaddrInet4{Family: unix.AF_INET, Port: port, Addr: a.Addr().As4()}), unix.SizeofSockaddrInet4
	}
	return unsafe.Pointer(&unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: port, Addr: a.Addr().As16()}), unix.SizeofSockaddrInet6
}
