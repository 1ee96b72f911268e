package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/ddl"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// Mend sees to what a migration has left in doubt. It rebuilds the indexes that are set aside, and audits checks and generated columns.
// What only a user can mend it logs, and does not try again. With nothing to do it costs one local read. A node calls it only once at a time.
func (e *Engine) Mend(ctx context.Context, db txn.Database, owners Owners, logger *slog.Logger) error {
	s, err := e.peek(ctx, db)
	if err != nil {
		return err
	}
	if e.hopeless == nil || e.hopelessIn != s.Catalog.Format {
		e.hopeless, e.hopelessIn = map[keys.Table]bool{}, s.Catalog.Format
	}
	m := mender{e, ctx, db, owners, logger}
	// The indexes come first, since writes may be waiting for them.
	indexes := m.rebuildIndexes()
	return errors.Join(indexes, m.auditRows())
}

type mender struct {
	*Engine
	ctx    context.Context
	db     txn.Database
	owners Owners
	logger *slog.Logger
}

// rebuildIndexes tries each once, so that one which keeps failing holds up no other.
func (m mender) rebuildIndexes() (passing error) {
	tried := map[uint32]bool{}
	for {
		s, err := m.peek(m.ctx, m.db)
		if err != nil {
			return err
		}
		t, index := m.nextIndex(s.Catalog, tried)
		if index == nil {
			return passing
		}
		tried[index.OID] = true
		if err = m.refuseGuess(s, t, index); err == nil {
			err = m.owners.Reindex(m.ctx, s.Catalog, t, index)
		}
		switch {
		case err == nil:
		case m.ctx.Err() != nil:
			return err
		case mayPass(err):
			passing = err
		default:
			m.hopeless[index.ID] = true
			m.logger.Warn("an index is set aside, and could not be rebuilt; remove the cause and run REINDEX", "index", nameOf(s.Catalog, t, index.Name), "error", err)
		}
	}
}

func (m mender) nextIndex(c *catalog.Catalog, tried map[uint32]bool) (*catalog.Table, *catalog.Index) {
	for _, t := range c.Tables {
		for _, index := range t.Indexes {
			if index.Stale && index.Exists() && t.Partitioning == nil && !t.Temporary() && !m.hopeless[index.ID] && !tried[index.OID] {
				return t, index
			}
		}
	}
	return nil, nil
}

var errBySession = errors.New("its entries may depend on the settings, the role or the search_path of the table's writers")

// refuseGuess keeps an index from being rebuilt in a session that may compute other entries than its writers do.
func (m mender) refuseGuess(s *Schema, t *catalog.Table, index *catalog.Index) error {
	if !callsFunctions(s, t, index) {
		return nil
	}
	var f *finding
	err := audited(m.ctx, m.db, m.owners, func(a *auditor) bool {
		f = indexFinding(index)
		a.table(m.meaningsOf(s), t, []*finding{f})
		return false
	})
	if err == nil && !f.rebuildable() {
		return errBySession
	}
	return err
}

// callsFunctions is true of an index that does not compile.
func callsFunctions(s *Schema, t *catalog.Table, index *catalog.Index) bool {
	calls := true
	_ = fail.Try(func() { calls = s.In(Scope{Database: t.Database}, t.Owner).IndexCallsFunctions(t, index) })
	return calls
}

// mayPass reports whether an error is of the moment, and not of the rows.
func mayPass(err error) bool {
	return slices.Contains([]pgerr.Code{
		pgerr.SerializationFailure, pgerr.CompletionUnknown, pgerr.Overloaded, pgerr.CannotServe, pgerr.LockNotAvailable, pgerr.SnapshotTooOld, ddl.ErrOvertaken.Code,
	}, pgerr.From(err).Code)
}

func nameOf(c *catalog.Catalog, t *catalog.Table, name string) string {
	return fmt.Sprintf("%s.%s.%s", c.Database(t.Database).Name, t.Schema, name)
}

// auditedFamily is a table with its partitions, as they were at their audit.
type auditedFamily struct {
	format wire.Format
	tables []*catalog.Table
	found  *verdicts
}

// auditRows needs no watch. Whoever has written a row since the doubt began has tested its checks, and has generated its columns anew.
// So each table is read in a transaction of its own, which no writer or schema change can abort, and one more stores all the verdicts.
func (m mender) auditRows() error {
	s, err := m.peek(m.ctx, m.db)
	if err != nil {
		return err
	}
	var done []auditedFamily
	var known knownMeanings
	for _, t := range s.Catalog.Tables {
		if t.Bound != nil || m.hopeless[t.ID] || !slices.ContainsFunc(withPartitions(s.Catalog, t), isInDoubt) {
			continue
		}
		family, failure := m.auditFamily(t.OID, &known)
		switch {
		case failure == nil:
			done = append(done, family)
		case failure == errStalled:
			m.hopeless[t.ID] = true
			m.logger.Warn("a table's checks and generated columns could not be compared with its rows", "table", nameOf(s.Catalog, t, t.Name), "error", failure)
		default:
			err = failure
		}
	}
	if done == nil {
		return err
	}
	return errors.Join(err, m.storeVerdicts(done))
}

func isInDoubt(t *catalog.Table) bool { return hasDoubtedCheck(t) || hasStaleColumn(t) }

func withPartitions(c *catalog.Catalog, t *catalog.Table) []*catalog.Table {
	if t == nil {
		return nil
	}
	return append([]*catalog.Table{t}, c.PartitionsOf(t)...)
}

// knownMeanings spares each table a copy of the catalog.
type knownMeanings struct {
	of string
	meanings
}

func (m mender) auditFamily(oid uint32, known *knownMeanings) (family auditedFamily, err error) {
	err = audited(m.ctx, m.db, m.owners, func(a *auditor) bool {
		s := m.schemaOf(&exec.Run{Tx: a.tx}, false)
		if known.of != s.id {
			*known = knownMeanings{s.id, m.meaningsOf(s)}
		}
		family = auditedFamily{s.Catalog.Format, withPartitions(s.Catalog, s.Catalog.TableByOID(oid)), newVerdicts()}
		for _, t := range family.tables {
			a.table(known.meanings, t, append(family.found.addColumns(t, t), family.found.addChecks(t)...))
		}
		return false
	})
	return family, err
}

// storeVerdicts leaves out a table whose definition or format has changed since its audit. The next call of Mend has that.
func (m mender) storeVerdicts(done []auditedFamily) error {
	var c *catalog.Catalog
	var stored []auditedFamily
	err := audited(m.ctx, m.db, m.owners, func(a *auditor) bool {
		run := &exec.Run{Tx: a.tx}
		run.Get(keys.SchemaVersion, txn.Guard)
		old := m.schemaOf(run, false)
		c, stored = catalog.Clone(old.Catalog), nil
		for _, family := range done {
			if family.tables == nil || family.format != c.Format {
				continue
			}
			present := withPartitions(c, c.TableByOID(family.tables[0].OID))
			if !slices.EqualFunc(family.tables, present, func(a, b *catalog.Table) bool { return bytes.Equal(catalog.Encode(a), catalog.Encode(b)) }) {
				continue
			}
			for _, t := range present {
				family.found.trust(t)
				family.found.settleChecks(t)
			}
			stored = append(stored, family)
		}
		if _, alike := compare(old.image, old.image.Next(catalog.Clone(c))); alike {
			return false
		}
		revise(run, old, c)
		return true
	})
	for i := 0; i < len(stored) && err == nil; i++ {
		m.report(c, stored[i])
	}
	return err
}

func (m mender) report(c *catalog.Catalog, family auditedFamily) {
	t := family.tables[0]
	family.found.reportExcused(c, m.logger)
	for key, findings := range family.found.checks {
		if !allStand(findings) {
			m.logger.Warn("a check does not hold of all rows, and is now NOT VALID; mend the rows and run VALIDATE CONSTRAINT", "table", nameOf(c, t, t.Name), "constraint", key.name)
		}
	}
	for key, findings := range family.found.columns {
		if !allStand(findings) {
			m.hopeless[t.ID] = true
			m.logger.Warn("a generated column has stored other values than its expression gives; update it to DEFAULT, and alter it to the type that it has",
				"table", nameOf(c, t, t.Name), "column", t.Columns[key.ordinal].Name)
		}
	}
}
