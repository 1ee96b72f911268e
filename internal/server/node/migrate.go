package node

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/server/admin"
)

// migrate keeps the catalog and the rows in the cluster's format. They fall behind with an upgrade, and with the restore of an old backup.
// That may read whole tables, so it is left to the first member that is alive.
func (p *process) migrate(ctx context.Context) {
	const every, complainEvery = time.Second, 30
	for failures := 0; ; {
		select {
		case <-time.After(every):
		case <-ctx.Done():
			return
		}
		view := p.board.View.Load()
		if view.Trouble == "" { // The first member may be of an earlier release. A try that fails is made again in a second.
			_ = p.sql.WatchRoles(ctx, p.Gateway)
		}
		first := slices.IndexFunc(view.Epoch.Members, func(m cluster.Member) bool {
			peer := view.Peer(m.ID)
			return m.ID == p.board.Self.Node || peer.Alive && peer.Status.Ready
		})
		if view.Trouble != "" || first < 0 || view.Epoch.Members[first].ID != p.board.Self.Node {
			continue
		}
		// A fail-over or an overload fails a few tries.
		p.migrating.Lock()
		err := p.sql.Migrate(ctx, p.Gateway, p.board.Format(), p.logger)
		p.migrating.Unlock()
		if err == nil {
			failures = 0
		} else if failures++; failures%complainEvery == 0 {
			p.logger.Warn("the catalog and the rows cannot be brought to the cluster's format; they are served as they are", "error", err)
		}
	}
}

// migrateNow ends each command that lets them fall behind, so that the operator's next statement goes by the cluster's format.
// If the command gives up, the first member does the work.
func (p *process) migrateNow(ctx context.Context) error {
	const tries = 3
	done := make(chan error, 1)
	go func() {
		p.migrating.Lock()
		defer p.migrating.Unlock()
		// The first member may be at the same work, and can make a step lose.
		for try := 1; ; try++ {
			if err := p.sql.MigrateNow(ctx, p.Gateway, p.board.Format(), p.logger); err == nil || try == tries || ctx.Err() != nil {
				done <- err
				return
			}
		}
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// migrateRestored does not fail a restore for tables that take long to audit. Meanwhile they are served in their own format.
func (p *process) migrateRestored(ctx context.Context) error {
	const patience = 15 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := p.migrateNow(ctx); !errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return err
	}
	return nil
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
			http.Error(w, "the catalog has yet to get the cluster's format, or its indexes and checks to be audited; run this again: "+err.Error(), http.StatusServiceUnavailable)
		}
	}
}
