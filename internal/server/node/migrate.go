package node

import (
	"context"
	"log/slog"
	"time"

	"tidewater/internal/sql/session"
)

// migrate keeps the catalog and the rows in the cluster's format. They fall behind with an upgrade, and with the restore of an old backup.
func (p *process) migrate(ctx context.Context, sql *session.Engine, logger *slog.Logger) {
	const every, complainEvery = time.Second, 30
	for failures := 0; ; {
		select {
		case <-time.After(every):
		case <-ctx.Done():
			return
		}
		if p.board.View.Load().Trouble != "" {
			continue
		}
		// A fail-over or an overload fails a few tries. This node tries again, and so do the others.
		if err := sql.Migrate(ctx, p.Gateway, p.board.Format()); err == nil {
			failures = 0
		} else if failures++; failures%complainEvery == 0 {
			logger.Warn("the catalog and the rows cannot be brought to the cluster's format; they are served as they are", "error", err)
		}
	}
}
