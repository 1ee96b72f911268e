package engine

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/governor"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// An audit tells which indexes, generated columns and checks are right under the meanings of a new format. journal/audits.md has the design.

// Owners runs tables' expressions as their owners would, since they may call any code of theirs.
type Owners interface {
	// Executor returns one that has begun in tx, and may only read. It is good until Release.
	Executor(tx txn.Tx, c *catalog.Catalog, t *catalog.Table, locale Locale) (*Executor, error)
	Release()
	// Reindex runs that statement.
	Reindex(ctx context.Context, c *catalog.Catalog, t *catalog.Table, index *catalog.Index) error
}

// Locale is a time zone and a style of intervals.
type Locale uint8

// The last two tell whether an expression depends on those.
const (
	OwnersLocale Locale = iota
	FarEast
	FarWest
)

// LongestStall is how long an audit or a rebuild may take over a few rows. Otherwise a function that never returns would hold up an upgrade for ever.
var LongestStall = time.Minute

var errStalled = errors.New("the expressions of a table do not return")

// auditor is the audit of one attempt.
type auditor struct {
	tx       txn.Tx
	owners   Owners
	task     *governor.Task
	progress func()
	watches  []txn.Watch
	// caughtUp says that the snapshot moves no more.
	caughtUp bool
}

// audited runs a transaction that may audit.
func audited(ctx context.Context, db txn.Database, owners Owners, work func(a *auditor) (commit bool)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := time.AfterFunc(LongestStall, func() { cancel(errStalled) })
	stall.Stop() // It runs only from an attempt's first table to its end.
	task, session := new(governor.Task), db.NewSession()
	defer session.Close()
	defer task.End()
	_, err := session.Run(task.Attach(ctx), txn.Options{Role: catalog.Founder, Bulk: true}, nil, func(tx txn.Tx) (_ []byte, commit bool, err error) {
		defer stall.Stop()
		defer owners.Release()
		defer fail.Catch(&err)
		return nil, work(&auditor{tx: tx, owners: owners, task: task, progress: func() { stall.Reset(LongestStall) }}), nil
	})
	if err != nil && context.Cause(ctx) == errStalled {
		return errStalled
	}
	return err
}

// meanings is a catalog, which need not be stored, under its own format and under the one before.
type meanings struct{ present, former *Schema }

// meaningsOf is for a catalog whose format has risen already.
func (e *Engine) meaningsOf(s *Schema) meanings {
	return meanings{s, e.unstored(s, s.Catalog, cmp.Or(s.Catalog.FormerFormat, s.Catalog.Format-1))}
}

func (e *Engine) unstored(like *Schema, c *catalog.Catalog, format wire.Format) *Schema {
	edited := catalog.Clone(c)
	edited.Format = format
	image := like.image.Next(edited)
	return e.newSchema(e.empty.Sharing(image.Catalog, like.Schema), rand.Text(), image)
}

// test returns a claim for each finding, and the watches that keep them true.
func (a *auditor) test(s *Schema, locale Locale, t *catalog.Table, findings []*finding) (claims []*exec.Claim, watches []txn.Watch) {
	if len(findings) == 0 {
		return nil, nil
	}
	x := fail.Must(a.owners.Executor(a.tx, s.Catalog, t, locale))
	x.use(s)
	x.Govern(a.task)
	a.progress()
	audit := x.schema.NewAudit(t)
	audit.Progress, audit.Checked = a.progress, a.caughtUp
	for _, f := range findings {
		claims = append(claims, f.claim(audit))
	}
	if t.Partitioning == nil {
		watches = audit.Run(x.run)
	}
	return claims, watches
}

// table completes some findings of a table. Those that disagree with its rows are tested further, to learn why.
func (a *auditor) table(m meanings, t *catalog.Table, findings []*finding) {
	claims, watches := a.test(m.present, OwnersLocale, t, findings)
	for i, f := range findings {
		f.table, f.present = t, claims[i]
	}
	findings = slices.DeleteFunc(slices.Clone(findings), func(f *finding) bool { return f.present.Holds() })
	claims, more := a.test(m.former, OwnersLocale, t, findings)
	a.watches = append(append(a.watches, watches...), more...)
	for i, f := range findings {
		f.former, f.bySession = claims[i], claims[i].Denied || asksSession(m.present.Catalog, t.Database, f.texts)
	}
	for _, locale := range []Locale{FarEast, FarWest} {
		findings = slices.DeleteFunc(findings, func(f *finding) bool { return f.bySession || f.former.Holds() })
		claims, _ = a.test(m.former, locale, t, findings)
		for i, f := range findings {
			f.bySession = claims[i].Outcome != f.former.Outcome
		}
	}
}

// catchUp makes the verdicts hold at the commit.
func (a *auditor) catchUp() {
	if v := a.tx.Surveyor(); v != nil && len(a.watches) > 0 {
		fail.If(v.CatchUp(a.watches))
	}
	a.caughtUp = true
}

func hasStaleIndex(t *catalog.Table) bool {
	return slices.ContainsFunc(t.Indexes, func(x *catalog.Index) bool { return x.Stale })
}

func hasStaleColumn(t *catalog.Table) bool {
	return slices.ContainsFunc(t.Columns, func(c catalog.Column) bool { return c.Stale })
}

func hasDoubtedCheck(t *catalog.Table) bool {
	return slices.ContainsFunc(t.Checks, func(k catalog.Check) bool { return k.Doubted })
}
