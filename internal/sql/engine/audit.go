package engine

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/governor"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/plan"
	"tidewater/internal/txn"
)

// An audit tells which indexes, generated columns and checks are right under the meanings of a new format. journal/audits.md has the design.

// Owners runs tables' expressions as their owners would, since they may call any code of theirs.
type Owners interface {
	// Executor returns one that has begun in tx, and may only read. It is good until Release.
	Executor(tx txn.Tx, c *catalog.Catalog, t *catalog.Table) (*Executor, error)
	Release()
	// Reindex runs that statement.
	Reindex(ctx context.Context, c *catalog.Catalog, t *catalog.Table, index *catalog.Index) error
}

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

// table tests the claims that add makes of a table of the transaction's catalog.
func (a *auditor) table(c *catalog.Catalog, t *catalog.Table, add func(*plan.Audit)) {
	x := fail.Must(a.owners.Executor(a.tx, c, t))
	x.Govern(a.task)
	a.progress()
	audit := x.schema.NewAudit(t)
	audit.Progress = a.progress
	if add(audit); t.Partitioning == nil {
		a.watches = append(a.watches, audit.Run(x.run)...)
	}
}

// catchUp makes the verdicts hold at the commit.
func (a *auditor) catchUp() {
	if v := a.tx.Surveyor(); v != nil && len(a.watches) > 0 {
		fail.If(v.CatchUp(a.watches))
	}
}

// verdicts has the claims that have been made of the parts of some tables.
type verdicts struct {
	indexes map[uint32]*exec.Claim
	// A partitioned table is read by its own definition, so a column or a check is of it and all its partitions.
	columns map[familyColumn][]*exec.Claim
	checks  map[familyCheck][]*exec.Claim
}

type familyColumn struct {
	family  uint32
	ordinal int
}

type familyCheck struct {
	family     uint32
	name, expr string
}

func newVerdicts() *verdicts {
	return &verdicts{map[uint32]*exec.Claim{}, map[familyColumn][]*exec.Claim{}, map[familyCheck][]*exec.Claim{}}
}

func familyOf(t *catalog.Table) uint32 {
	if t.Bound != nil {
		return t.Bound.Of
	}
	return t.OID
}

func (v *verdicts) claimIndexes(audit *plan.Audit) {
	for _, index := range audit.Table.Indexes {
		if index.Stale {
			v.indexes[index.OID] = audit.Index(index)
		}
	}
}

func (v *verdicts) claimColumns(audit *plan.Audit) {
	for i, column := range audit.Table.Columns {
		if key := (familyColumn{familyOf(audit.Table.Table), i}); column.Stale {
			v.columns[key] = append(v.columns[key], audit.Column(i))
		}
	}
}

func (v *verdicts) claimChecks(audit *plan.Audit) {
	for _, check := range audit.Table.Checks {
		key := familyCheck{familyOf(audit.Table.Table), check.Name, check.Expr}
		if check.Doubted && !check.NotValid {
			v.checks[key] = append(v.checks[key], audit.Check(check))
		}
	}
}

func allHold(claims []*exec.Claim) bool {
	return !slices.ContainsFunc(claims, func(c *exec.Claim) bool { return !c.Holds() })
}

// trust ends the doubt in those indexes and columns of a table that have been found right.
func (v *verdicts) trust(t *catalog.Table) {
	for _, index := range t.Indexes {
		if claim := v.indexes[index.OID]; claim != nil && claim.Holds() {
			index.Stale = false
		}
	}
	for i := range t.Columns {
		if claims := v.columns[familyColumn{familyOf(t), i}]; claims != nil && allHold(claims) {
			t.Columns[i].Stale = false
		}
	}
}

// settleChecks leaves each check of a table as valid as it has been found.
func (v *verdicts) settleChecks(t *catalog.Table) {
	for i := range t.Checks {
		check := &t.Checks[i]
		check.NotValid = check.NotValid || !allHold(v.checks[familyCheck{familyOf(t), check.Name, check.Expr}])
		check.Doubted = false
	}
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
