package node

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/control"
	"tidewater/internal/transport"
)

// refuseMixedCluster fails if the data folder is from before format 9, and another node still runs such a release. This node
// could not talk to that one, and once it has converted its folder the old release cannot come back.
func (n *node) refuseMixedCluster(ctx context.Context) error {
	const timeout = 2 * time.Second
	stored := control.StoredFormat(n.fs, n.DataDir)
	if stored == 0 || stored >= wire.Format9 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	opts := transport.Options{Cluster: n.Cluster.Name, Dial: n.Machine.Dial, TLS: n.tls.peers}
	old := make([]string, len(n.Cluster.Nodes))
	var asking sync.WaitGroup
	for i, peer := range n.Cluster.Nodes {
		if peer.Name == n.Name {
			continue
		}
		asking.Go(func() {
			format, err := transport.AskOldestFormat(ctx, opts, cluster.NodeID(n.Name), cluster.NodeID(peer.Name), peer.Peer)
			if err == nil && format < wire.Format9 { // One that does not answer has been stopped, as it should be.
				old[i] = fmt.Sprintf("%s (format %d)", peer.Name, format)
			}
		})
	}
	asking.Wait()
	if old = slices.DeleteFunc(old, func(name string) bool { return name == "" }); len(old) == 0 {
		return nil
	}
	return fmt.Errorf("node %s speaks %v, and cannot run beside the earlier release at %s; nothing was changed, so that release can be started here again; "+
		"to upgrade, stop all nodes, and then start them all with the new release", n.Name, wire.Spoken, strings.Join(old, ", "))
}
