//go:build !linux

package nowait

import "net"

// Retransmissions returns zeros, since only Linux is asked.
func Retransmissions(net.Conn) (packets, again, bytes int) { return 0, 0, 0 }

// Unsent returns 0 likewise.
func Unsent(net.Conn) int { return 0 }
