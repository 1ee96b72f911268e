package e2e

import (
	"errors"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater/internal/base/config"
	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/server/status"
)

// forwardPort does for TCP and UDP what NAT does, and counts the datagrams.
func forwardPort(t *testing.T, outer, inner string) *atomic.Int64 {
	listener, err1 := net.Listen("tcp", outer)
	port, err2 := net.ListenPacket("udp", outer)
	to, err3 := net.ResolveUDPAddr("udp", inner)
	check(t, errors.Join(err1, err2, err3))
	t.Cleanup(func() { listener.Close(); port.Close() })
	pipe := func(to, from net.Conn) { _, _ = io.Copy(to, from); to.Close() }
	go func() {
		for outside, err := listener.Accept(); err == nil; outside, err = listener.Accept() {
			if inside, err := net.Dial("tcp", inner); err != nil {
				outside.Close()
			} else {
				go pipe(inside, outside)
				go pipe(outside, inside)
			}
		}
	}()
	datagrams := new(atomic.Int64)
	go func() {
		for buffer := make([]byte, 1<<16); ; datagrams.Add(1) {
			n, _, err := port.ReadFrom(buffer)
			if err != nil {
				return
			}
			_, _ = port.WriteTo(buffer[:n], to) // The node may not have started.
		}
	}()
	return datagrams
}

func TestNodeListensBehindNAT(t *testing.T) {
	l := labtest.Prepare(t, labtest.Options(1))
	cluster, err := config.Load(filepath.Join(l.Dir(), "cluster.toml"))
	check(t, err)
	west, err := cluster.Node("west-1")
	check(t, err)
	inner := strings.Replace(west.Peer, "127.0.0.1", "127.0.0.2", 1)
	datagrams := forwardPort(t, west.Peer, inner)
	node := exec.CommandContext(t.Context(), labtest.Binary, "node", "--cluster", "cluster.toml", "--name", west.Name, "--data", "behind", "--listen", inner)
	node.Dir, node.Stderr = l.Dir(), t.Output()
	check(t, errors.Join(node.Start(), l.Start("east"), l.Start("central")))
	t.Cleanup(func() { _ = node.Wait() })
	eventually(t, "the cluster is healthy, uses datagrams, and knows the node's release", func() bool {
		report, err := operate(t, l, l.Nodes[0]).Status(t.Context())
		return err == nil && report.Health == status.Healthy && datagrams.Load() > 100 && report.Member("west-1").Release != ""
	})
	connect(t, l, "west").must("CREATE TABLE t (id int)")
}
