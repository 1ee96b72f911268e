package lab

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"tidewater/internal/base/config"
	"tidewater/internal/server/node"
)

// spotCheckAllUpTo is in commits a second at one node. It covers the usual load of `tidewater check`.
const spotCheckAllUpTo = 200

// NodeOptions returns what the process of one of the lab's nodes runs with. It differs from a
// production node in its Machine, its rate of spot checks and any Shortcuts. The lab must stay open while the process lives.
func (l *Lab) NodeOptions(name string, logger *slog.Logger) (node.Options, error) {
	cluster, err := config.Load(l.path(clusterFile))
	if err != nil {
		return node.Options{}, err
	}
	index := func(name string) int {
		return slices.IndexFunc(l.Nodes, func(n Node) bool { return n.Name == name })
	}
	self := index(name)
	if self < 0 {
		return node.Options{}, fmt.Errorf("this lab has no node %q", name)
	}
	disk, err := l.board.Disk(self, l.ledgerDir(l.Nodes[self]))
	if err != nil {
		return node.Options{}, err
	}
	network, err := l.board.Network(self)
	if err != nil {
		return node.Options{}, err
	}
	dial := func(ctx context.Context, peer, address string) (net.Conn, error) {
		if index(peer) < 0 {
			return nil, fmt.Errorf("this lab has no link to %q at %s", peer, address)
		}
		return network.Dial(ctx, index(peer), address)
	}
	path := func(peer string, send func([][]byte)) func([][]byte) {
		if index(peer) < 0 {
			return func([][]byte) {}
		}
		return network.Path(index(peer), send)
	}
	var security node.Security
	if l.Password != "" {
		security = node.Security{Certs: l.path(certsDir), PasswordFile: filepath.Join(l.path(certsDir), name+".password")}
		if err := os.WriteFile(security.PasswordFile, []byte(l.Password), 0o600); err != nil {
			return node.Options{}, err
		}
	}
	allUpTo := spotCheckAllUpTo
	if l.FewSpotChecks {
		allUpTo = 0
	}
	return node.Options{
		Security: security,
		Cluster:  cluster,
		Name:     name,
		DataDir:  l.Nodes[self].Data,
		Machine:  node.Machine{Clock: l.board.Clock(self), FS: disk, Dial: dial, Path: path},
		Logger:   logger,

		Shortcuts: l.Shortcuts, SpotCheckAllUpTo: allUpTo,
	}, nil
}

// Abandoned blocks until nobody is left to stop a node, and says why: its lab has been deleted, or it
// is tied to the process owner, which has ended. An owner of 0 is none.
func (l *Lab) Abandoned(owner int) error {
	for ; ; time.Sleep(time.Second) {
		if _, err := os.Stat(l.path(labFile)); os.IsNotExist(err) {
			return fmt.Errorf("the lab in %s has been deleted", l.dir)
		}
		if owner != 0 && syscall.Kill(owner, 0) != nil {
			return fmt.Errorf("process %d, which started this node, has ended", owner)
		}
	}
}
