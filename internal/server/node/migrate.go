package node

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/server/admin"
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

// migrateNow ends each command that lets them fall behind, so that the operator's next statement goes by the cluster's format.
func (p *process) migrateNow(ctx context.Context) error {
	return p.sql.MigrateNow(ctx, p.Gateway, p.board.Format())
}

// finalize asks control for a format. Once the cluster has that, it answers only when the catalog has it too.
func finalize(p *process, w http.ResponseWriter, r *http.Request) {
	view := p.board.View.Load()
	switch request := admin.ReadFinalize(w, r, view); {
	case request == nil:
	case request.To > view.Epoch.ActiveFormat():
		p.loops[actor.Control].Post(actor.Control, request)
	default:
		if err := p.migrateNow(r.Context()); err != nil {
			http.Error(w, "the catalog has yet to get the cluster's format; run this again: "+err.Error(), http.StatusServiceUnavailable)
		}
	}
}
