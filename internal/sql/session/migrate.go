package session

import (
	"context"

	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// Migrate stores the catalog and the rows in the cluster's format, unless they have it already.
func (e *Engine) Migrate(ctx context.Context, db txn.Database, to wire.Format) error {
	return e.sql.Migrate(ctx, db, to)
}

// MigrateNow is Migrate for a command that must not return before it has been done.
func (e *Engine) MigrateNow(ctx context.Context, db txn.Database, to wire.Format) error {
	return e.sql.MigrateNow(ctx, db, to)
}
