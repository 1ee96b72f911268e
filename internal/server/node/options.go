// Package node wires the cores into a process: goroutines, sockets and files.
//
// node.go starts and restarts a process, and drain.go ends it in order. loop.go and machinery.go run its
// cores, and pacer.go batches the work of a busy gateway. pressure.go measures the load for admission
// control. http.go, metrics.go and figures.go are what operators see.
package node

import (
	"context"
	"log/slog"
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/config"
	"tidewater/internal/base/shortcut"
)

// Options say which node to run.
type Options struct {
	Cluster config.Cluster
	Name    string
	// Listen is a host on which to bind all three ports, or a host and a port to bind for peers, in place of those in Cluster.
	//
	// It lets a node run behind NAT or in a container, where the address that others dial is not its machine's. It is unset since
	// the two are mostly the same. There is nothing to measure, and no journal entry; see docs/operate/deploying.md.
	Listen string
	// DataDir holds all of the node's durable state.
	DataDir  string
	Machine  Machine
	Security Security
	Logger   *slog.Logger
	// SpotCheckAllUpTo is the rate of commits below which all are run again, and not one in a thousand. That multiplies their CPU,
	// so only a lab sets it. See journal/guards.md.
	SpotCheckAllUpTo int
	// Shortcuts are as usual but in a lab, where they can be forced so that a light load tests them. See journal/guards.md.
	Shortcuts shortcut.Modes
}

// Machine is everything outside the process that can fail. A production node gets RealMachine, and
// so has no way to inject a fault. The lab passes its own.
type Machine struct {
	Clock clock.Source
	// FS carries every access to DataDir, but for the audit log, on which nothing rests.
	FS vfs.FS
	// Dial connects to another node. After a handshake the other end writes only acknowledgements, so a
	// node's messages go through the few connections that it dialed, or as datagrams.
	Dial func(ctx context.Context, peer, address string) (net.Conn, error)
	// Path, if not nil, stands between the node and what sends its datagrams to a peer.
	Path func(peer string, send func([][]byte)) func([][]byte)
}

// RealMachine returns this machine's clocks, disks and network.
func RealMachine() Machine {
	return Machine{
		Clock: clock.System(),
		FS:    vfs.Default,
		Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	}
}
