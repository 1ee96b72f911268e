package nowait

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestKeepaliveReachesTheSocket(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	conn := Wrap(dialed).(*Conn)
	defer conn.Close()
	if err := SetKeepalive(conn, Keepalive{Idle: time.Minute, Count: 1000, Unacknowledged: time.Second}); err != nil {
		t.Fatal(err)
	}
	for option, want := range map[int]int{unix.TCP_KEEPIDLE: 60, unix.TCP_KEEPINTVL: 15, unix.TCP_KEEPCNT: maxProbes, unix.TCP_USER_TIMEOUT: 1000} {
		var got int
		_ = conn.raw.Control(func(fd uintptr) { got, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, option) })
		if got != want {
			t.Errorf("option %d is %d (%v), want %d", option, got, err, want)
		}
	}
}
