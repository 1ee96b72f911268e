package workload

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/harness/workload/app"
)

// A database implements app.DB, on the nodes of some URLs.
type database struct {
	*session
	scans int
}

func newDatabase(from source, scans int) database { return database{from.session(), scans} }

// Scan implements app.DB.
func (db database) Scan(ctx context.Context, sql string, reset func(), row func(app.Row)) error {
	return db.queryAs(ctx, nil, sql, reset, func(values [][]byte) { row(values) })
}

// Each implements app.DB.
func (db database) Each(ctx context.Context, n int, do func(context.Context, app.DB, int) error) error {
	return inParallel(ctx, source{db.urls, db.snapshot}, db.scans, n, func(ctx context.Context, s *session, job int) error {
		return do(ctx, database{s, 1}, job)
	})
}

// holds reports whether a schema has been created.
func (s *session) holds(ctx context.Context, schema app.Schema) (bool, error) {
	err := s.retry(ctx, func(ctx context.Context, c *pgconn.PgConn) error { return c.Exec(ctx, schema.Probe).Close() })
	if sqlState(err) == undefinedTable {
		return false, nil
	}
	return err == nil, err
}

// A loadAudit is a load, and what its clients were told if there is a record of that.
type loadAudit struct {
	Load
	history      *app.History
	wrongAnswers []string
}

// recordedLoads gathers each load's history from the records of a run.
func recordedLoads(records []*Record) (audits []loadAudit) {
	for i, load := range records[0].Plan.Loads {
		tags := map[uint32]bool{}
		a := loadAudit{Load: load, history: &app.History{
			Opening: records[0].Loads[i].Opening, Ours: func(id int64) bool { return tags[tagOf(id)] },
		}}
		for _, record := range records {
			r := &record.Loads[i]
			tags[r.Tag] = true
			a.history.Receipts = append(a.history.Receipts, r.Receipts...)
			if r.WrongAnswer != "" {
				a.wrongAnswers = append(a.wrongAnswers, r.WrongAnswer)
			}
		}
		audits = append(audits, a)
	}
	return audits
}

// findLoads returns a load for each application whose tables exist.
func findLoads(ctx context.Context, s *session) (audits []loadAudit, err error) {
	var probes []string
	for _, kind := range loadKinds {
		load := Load{Name: kind.name}
		schema := load.app().Schema()
		if slices.Contains(probes, schema.Probe) {
			continue
		}
		probes = append(probes, schema.Probe)
		if loaded, err := s.holds(ctx, schema); err != nil {
			return nil, err
		} else if loaded {
			audits = append(audits, loadAudit{Load: load})
		}
	}
	return audits, nil
}

// read audits the load at one site, and says what it checked.
func (a loadAudit) read(ctx context.Context, from source, scans int, f *findings) (string, error) {
	report := func(clause, format string, args ...any) { f.add(a.Name+": "+clause, format, args...) }
	for _, wrong := range a.wrongAnswers {
		report(clauseAnswers, "%s", wrong)
	}
	db := newDatabase(from, scans)
	defer db.close()
	summary, err := a.app().Audit(ctx, db, a.history, report)
	return fmt.Sprintf("%s: %s", a.Name, summary), err
}
