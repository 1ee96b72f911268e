package engine

import (
	"context"
	"crypto/rand"
	"strings"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/migrate"
	"tidewater/internal/txn"
)

// Migrate stores the catalog and the rows in the cluster's format, in one ordinary transaction. If they have
// that format already it costs one local read. Any number of nodes may call it at once.
func (e *Engine) Migrate(ctx context.Context, db txn.Database, to wire.Format) error {
	due := false
	err := db.Peek(ctx, func(tx txn.Tx) error {
		s, err := e.SchemaOf(tx)
		due = err == nil && s.needsMigration(to)
		return err
	})
	if !due {
		return err
	}
	return e.MigrateNow(ctx, db, to)
}

// MigrateNow is Migrate on a fresh snapshot. Once it has returned, every new statement at any node goes by the format.
func (e *Engine) MigrateNow(ctx context.Context, db txn.Database, to wire.Format) error {
	session := db.NewSession()
	defer session.Close()
	_, err := session.Run(ctx, txn.Options{}, nil, func(tx txn.Tx) (_ []byte, commit bool, err error) {
		defer fail.Catch(&err)
		return nil, e.migrate(&exec.Run{Tx: tx}, to), nil
	})
	return err
}

// needsMigration leaves alone a cluster without a catalog, so that a backup can be restored into it, and one in the midst of that.
func (s *Schema) needsMigration(to wire.Format) bool {
	return s.id != "" && !strings.HasPrefix(s.id, keys.Restoring) && s.Catalog.RowFormat < to
}

func (e *Engine) migrate(run *exec.Run, to wire.Format) (wrote bool) {
	run.Get(keys.SchemaVersion, txn.Guard)
	old := e.schemaOf(run, false)
	if !old.needsMigration(to) {
		return false
	}
	var changed []keys.Definition
	if migrate.Changes(old.Catalog, to) {
		changed = append(changed, catalog.Global) // This aborts the transactions that are under way.
	}
	if old.Catalog.Format < wire.Format11 && to >= wire.Format11 {
		changed = append(changed, catalog.NetChanges)
	}
	c := catalog.Clone(old.Catalog)
	migrate.Definitions(c, e.empty.Schema, to)
	run.Check(migrate.Rows(run.Tx, c, to))
	// The id begins as it did, since the last step of a restore knows by that whether it is being repeated.
	stem, _, _ := strings.Cut(old.id, "+")
	run.Check(catalog.Write(run.Tx, keys.Update, stem+"+"+rand.Text(), c, changed))
	return true
}
