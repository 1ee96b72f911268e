package node

import (
	"context"
	"time"

	"tidewater/internal/sql/session"
)

// dropAbandoned drops the temporary tables of nodes that have crashed and not returned.
func (p *process) dropAbandoned(ctx context.Context, sql *session.Engine) {
	for {
		select {
		case <-time.After(janitorPeriod):
		case <-ctx.Done():
			return
		}
		var present []string
		if view := p.board.View.Load(); view.Trouble == "" {
			present = append(present, string(p.board.Self.Node))
			for _, peer := range view.Peers[1:] {
				if peer.Alive {
					present = append(present, string(peer.Node))
				}
			}
		}
		sql.DropAbandoned(ctx, p.Gateway, present, int(abandonedAfter/janitorPeriod))
	}
}
