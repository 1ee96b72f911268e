package engine

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/ddl"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/migrate"
	"tidewater/internal/sql/plan"
	"tidewater/internal/txn"
)

// Expressions mean what the format of their transaction's catalog says. The transaction that raises that format first audits the indexes
// and generated columns under the new meanings, while all others go on under the old. So what is right is never set aside, and what is
// wrong is never trusted. Checks are left to Mend, since to doubt one costs its users nothing.

// A migration does without its audit once that has failed so often, and for so long. Busy tables or other schema changes can keep it from committing.
const (
	leastAudits   = 3
	auditPatience = 30 * time.Second
)

// failedAudits counts those of one migration that have not committed.
type failedAudits struct {
	count   int
	since   time.Time
	stalled bool
}

// tryAgain counts an audit that is about to begin, unless it is time to give up.
func (f *failedAudits) tryAgain() bool {
	if f.stalled || f.count >= leastAudits && time.Since(f.since) > auditPatience {
		return false
	}
	if f.count++; f.count == 1 {
		f.since = time.Now()
	}
	return true
}

// Migrate stores the catalog and the rows in the cluster's format, in one ordinary transaction. If they have
// that format already it costs one local read. Any number of nodes may call it at once, but a node only once at a time.
func (e *Engine) Migrate(ctx context.Context, db txn.Database, owners Owners, to wire.Format) error {
	s, err := e.peek(ctx, db)
	if err != nil || !s.needsMigration(to) {
		return err
	}
	return e.MigrateNow(ctx, db, owners, to)
}

func (e *Engine) peek(ctx context.Context, db txn.Database) (s *Schema, err error) {
	err = db.Peek(ctx, func(tx txn.Tx) (err error) {
		s, err = e.SchemaOf(tx)
		return err
	})
	return s, err
}

// MigrateNow is Migrate on a fresh snapshot. Once it has returned, every new statement at any node goes by the format.
func (e *Engine) MigrateNow(ctx context.Context, db txn.Database, owners Owners, to wire.Format) error {
	attempt := func(a *auditor) bool { return e.migrate(a, to) }
	err := audited(ctx, db, owners, attempt)
	if err == errStalled {
		e.audits.stalled = true
		err = audited(ctx, db, owners, attempt)
	}
	if err == nil {
		e.audits = failedAudits{}
	}
	return err
}

// needsMigration leaves alone a cluster without a catalog, so that a backup can be restored into it, and one in the midst of that.
func (s *Schema) needsMigration(to wire.Format) bool {
	return s.id != "" && !strings.HasPrefix(s.id, keys.Restoring) && s.Catalog.RowFormat < to
}

func (e *Engine) migrate(a *auditor, to wire.Format) (wrote bool) {
	run := &exec.Run{Tx: a.tx}
	run.Get(keys.SchemaVersion, txn.Guard)
	old := e.schemaOf(run, false)
	if !old.needsMigration(to) {
		return false
	}
	c := catalog.Clone(old.Catalog)
	migrate.Definitions(c, e.empty.Schema, to)
	run.Check(migrate.Rows(run.Tx, c, to))
	for _, progress := range migrate.OutdatedBuilds(c) {
		exec.Spoil(run, progress, ddl.ErrOvertaken)
	}
	var changed []keys.Definition
	if migrate.Changes(old.Catalog, to) {
		changed = append(changed, catalog.Global) // This aborts all transactions that are under way.
	}
	if old.Catalog.Format < wire.Format11 && to >= wire.Format11 {
		changed = append(changed, catalog.NetChanges)
	}
	revise(run, old, c, changed...)
	doubted := slices.DeleteFunc(slices.Clone(c.Tables), func(t *catalog.Table) bool { return !hasStaleIndex(t) && !hasStaleColumn(t) })
	if len(doubted) == 0 || !e.audits.tryAgain() {
		return true
	}
	raised, found := e.schemaOf(run, false), newVerdicts()
	for _, t := range doubted {
		a.table(c, t, func(audit *plan.Audit) {
			found.claimIndexes(audit)
			found.claimColumns(audit)
		})
	}
	a.catchUp()
	for _, t := range c.Tables {
		found.trust(t)
	}
	revise(run, raised, c)
	return true
}

// revise stores a catalog in the place of a schema's. That aborts those who rely on an object that differs, or on one of also.
// The format alone aborts nobody, although it is a part of catalog.Global.
func revise(run *exec.Run, old *Schema, c *catalog.Catalog, also ...keys.Definition) {
	image := old.image.Next(catalog.Clone(c))
	changed := slices.DeleteFunc(old.image.Digests.Changed(image.Digests), func(d keys.Definition) bool { return d == catalog.Global })
	// The id begins as it did, since the last step of a restore knows by that whether it is being repeated.
	stem, _, _ := strings.Cut(old.id, "+")
	fail.If(image.Write(run.Tx, keys.Update, stem+"+"+rand.Text(), append(changed, also...)))
}
