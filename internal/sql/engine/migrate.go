package engine

import (
	"bytes"
	"context"
	"crypto/rand"
	"log/slog"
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
	"tidewater/internal/txn"
)

// Expressions mean what the format of their transaction's catalog says. The transaction that raises that format first audits the indexes
// and generated columns under the new meanings, while all others go on under the old. So what is right is never set aside, and what is
// wrong is never trusted. Checks are left to Mend, since to doubt one costs its users nothing.

// A migration does without its audit once that has failed so often, and for so long. Busy tables or changes of functions can keep it from committing.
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
func (e *Engine) Migrate(ctx context.Context, db txn.Database, owners Owners, to wire.Format, logger *slog.Logger) error {
	s, err := e.peek(ctx, db)
	if err != nil || !s.needsMigration(to) {
		return err
	}
	return e.MigrateNow(ctx, db, owners, to, logger)
}

func (e *Engine) peek(ctx context.Context, db txn.Database) (s *Schema, err error) {
	err = db.Peek(ctx, func(tx txn.Tx) (err error) {
		s, err = e.SchemaOf(tx)
		return err
	})
	return s, err
}

// MigrateNow is Migrate on a fresh snapshot. Once it has returned, every new statement at any node goes by the format.
func (e *Engine) MigrateNow(ctx context.Context, db txn.Database, owners Owners, to wire.Format, logger *slog.Logger) error {
	for {
		var result migration
		err := audited(ctx, db, owners, func(a *auditor) bool {
			result = e.migrate(a, to)
			return result.stored != nil
		})
		switch {
		case err == errStalled && !e.audits.stalled:
			e.audits.stalled = true
		case err != nil:
			return err
		case !result.overtaken:
			if e.audits = (failedAudits{}); result.found != nil {
				result.found.reportExcused(result.stored, logger)
			}
			return nil
		}
	}
}

// migration is the result of an attempt.
type migration struct {
	stored *catalog.Catalog
	found  *verdicts
	// overtaken says that its audit must be made again.
	overtaken bool
}

// needsMigration leaves alone a cluster without a catalog, so that a backup can be restored into it, and one in the midst of that.
func (s *Schema) needsMigration(to wire.Format) bool {
	return s.id != "" && !strings.HasPrefix(s.id, keys.Restoring) && s.Catalog.RowFormat < to
}

// migrate reads the catalog for good only once the audit has caught up, so that most schema changes meanwhile do not abort it.
func (e *Engine) migrate(a *auditor, to wire.Format) migration {
	run := &exec.Run{Tx: a.tx}
	first := e.schemaOf(run, false)
	if !first.needsMigration(to) {
		return migration{}
	}
	c := e.raised(first, to)
	var found *verdicts
	if slices.ContainsFunc(c.Tables, isSetAside) && e.audits.tryAgain() {
		found = newVerdicts()
		e.auditChanged(a, found, e.empty, first, c)
		a.catchUp()
	}
	run.Get(keys.SchemaVersion, txn.Guard)
	old := e.schemaOf(run, false)
	if !old.needsMigration(to) {
		return migration{}
	}
	c = e.raised(old, to)
	if found != nil {
		if !bytes.Equal(encodedCode(first.Catalog), encodedCode(old.Catalog)) || slices.ContainsFunc(found.all, (*finding).unexplained) {
			return migration{overtaken: true}
		}
		e.auditChanged(a, found, first, old, c)
	}
	if old.Catalog.Format < wire.Format12 && to >= wire.Format12 {
		takeInRoleNote(run, c)
	}
	run.Check(migrate.Rows(run.Tx, c, to))
	for _, progress := range migrate.OutdatedBuilds(c) {
		exec.Spoil(run, progress, ddl.ErrOvertaken)
	}
	// What is trusted again may end up as it was. But its writers go by the old meanings, and must be aborted all the same.
	changed := changedObjects(old.image, old.image.Next(catalog.Clone(c)))
	if found != nil {
		for _, t := range c.Tables {
			found.trust(t)
		}
	}
	if migrate.Changes(old.Catalog, to) {
		changed = append(changed, catalog.Global) // This aborts all transactions that are under way.
	}
	if old.Catalog.Format < wire.Format11 && to >= wire.Format11 {
		changed = append(changed, catalog.NetChanges)
	}
	revise(run, old, c, changed...)
	return migration{stored: c, found: found}
}

func (e *Engine) raised(s *Schema, to wire.Format) *catalog.Catalog {
	c := catalog.Clone(s.Catalog)
	migrate.Definitions(c, e.empty.Schema, to)
	return c
}

func isSetAside(t *catalog.Table) bool { return hasStaleIndex(t) || hasStaleColumn(t) }

// auditChanged audits the tables that s has, and that since has not or has otherwise. raised is the catalog of s in the new format.
func (e *Engine) auditChanged(a *auditor, found *verdicts, since, s *Schema, raised *catalog.Catalog) {
	m := meanings{e.unstored(s, raised, raised.Format), s} // A step may have edited the functions too.
	for _, t := range raised.Tables {
		before, known := s.Catalog.TableByOID(t.OID), since.Catalog.TableByOID(t.OID)
		if isSetAside(t) && (known == nil || !bytes.Equal(catalog.Encode(known), catalog.Encode(before))) {
			a.table(m, t, append(found.addIndexes(t, before), found.addColumns(t, before)...))
		}
	}
}

// encodedCode encodes the definitions on which an audit rests, beside those of its tables.
func encodedCode(c *catalog.Catalog) []byte {
	return catalog.Encode(&catalog.Catalog{Format: c.Format, Functions: lasting(c.Functions), Views: lasting(c.Views), Enums: lasting(c.Enums)})
}

func lasting[T interface{ Temporary() bool }](objects []T) []T {
	return slices.DeleteFunc(slices.Clone(objects), T.Temporary)
}

// revise stores a catalog in the place of a schema's. That aborts those who rely on an object that differs, or on one of also.
func revise(run *exec.Run, old *Schema, c *catalog.Catalog, also ...keys.Definition) {
	image := old.image.Next(catalog.Clone(c))
	changed := append(changedObjects(old.image, image), also...)
	slices.Sort(changed)
	// The id begins as it did, since the last step of a restore knows by that whether it is being repeated.
	stem, _, _ := strings.Cut(old.id, "+")
	fail.If(image.Write(run.Tx, keys.Update, stem+"+"+rand.Text(), slices.Compact(changed)))
}

// changedObjects leaves out catalog.Global, of which the format is a part. That alone aborts nobody.
func changedObjects(old, next *catalog.Image) []keys.Definition {
	return slices.DeleteFunc(old.Digests.Changed(next.Digests), func(d keys.Definition) bool { return d == catalog.Global })
}
