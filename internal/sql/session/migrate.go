package session

import (
	"context"
	"log/slog"

	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// Migrate stores the catalog and the rows in the cluster's format, unless they have it already. It then mends what that has left in doubt.
// Calls of it and of MigrateNow must take turns.
func (e *Engine) Migrate(ctx context.Context, db txn.Database, to wire.Format, logger *slog.Logger) error {
	o := &owners{engine: e, db: db}
	if err := e.sql.Migrate(ctx, db, o, to, logger); err != nil {
		return err
	}
	return e.sql.Mend(ctx, db, o, logger)
}

// MigrateNow is Migrate for a command that must not return before it has been done.
func (e *Engine) MigrateNow(ctx context.Context, db txn.Database, to wire.Format, logger *slog.Logger) error {
	if err := e.sql.MigrateNow(ctx, db, &owners{engine: e, db: db}, to, logger); err != nil {
		return err
	}
	return e.Migrate(ctx, db, to, logger)
}

// WatchRoles notes the name spaces that roles leave at nodes of an earlier release. Every node calls it now and then.
func (e *Engine) WatchRoles(ctx context.Context, db txn.Database) error {
	return e.sql.WatchRoles(ctx, db)
}
