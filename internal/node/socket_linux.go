package node

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// avoidBBR asks for a congestion control that never pauses by choice. Every ten seconds BBR holds a
// connection to four packets for 200 ms, to measure the empty path, and every commit waits for that.
func avoidBBR(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(fd uintptr) {
		for _, name := range []string{os.Getenv("TIDEWATER_CONGESTION"), "cubic", "reno"} {
			if unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) == nil {
				return
			}
		}
	})
}
