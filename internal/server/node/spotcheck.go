package node

import (
	"context"
	"runtime/debug"
)

// spotCheck runs a sample of the gateway's commits again, until ctx ends. A bug that it meets must not end a node that works.
func (n *node) spotCheck(ctx context.Context, p *process) {
	defer func() {
		if failure := recover(); failure != nil {
			n.Logger.Error("spot checks have met a bug, and stop until the node restarts", "panic", failure, "stack", string(debug.Stack()))
		}
	}()
	p.Gateway.SpotCheck(ctx, p.sql.NewPlainSQL(), n.SpotCheckAllUpTo)
}
