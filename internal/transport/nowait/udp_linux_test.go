package nowait

import (
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTrainsResumeAfterARefusal(t *testing.T) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	raw, _ := conn.SyscallConn()
	if _ = raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 1) }); err != nil {
		t.Skip("this kernel hands over no trains:", err)
	}
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
	const sent = 10
	var arrived int
	send, read := senderOn(conn, conn.LocalAddr().(*net.UDPAddr).AddrPort()), newUDPReader(func(datagrams [][]byte) { arrived += len(datagrams) })
	// Without checksums the kernel refuses a train, as it does one whose datagrams are too large for the route.
	for i, step := range []struct{ noChecksums, messages int }{{0, 1}, {1, sent}, {0, 1}} {
		if _ = raw.Control(func(fd uintptr) {
			err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NO_CHECK, step.noChecksums)
		}); err != nil {
			t.Fatal(err)
		}
		send(append(slices.Repeat([][]byte{make([]byte, 100)}, sent-1), make([]byte, 99)))
		messages := 0
		if arrived = 0; raw.Read(func(fd uintptr) bool { messages += read(fd); return arrived == sent }) != nil || messages != step.messages {
			t.Fatalf("in step %d, %d datagrams came in %d messages, and not %d in %d", i, arrived, messages, sent, step.messages)
		}
	}
}
