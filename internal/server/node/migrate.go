package node

import (
	"context"
	"time"

	"tidewater/internal/sql/session"
)

// migrate keeps the catalog and the rows in the cluster's format. They fall behind with an upgrade, and with the restore of an old backup.
func (p *process) migrate(ctx context.Context, sql *session.Engine) {
	const every = time.Second
	for {
		select {
		case <-time.After(every):
		case <-ctx.Done():
			return
		}
		// The node may be unable to commit just now, which status reports. It tries again, and so do the others.
		_ = sql.Migrate(ctx, p.Gateway, p.board.Format())
	}
}
