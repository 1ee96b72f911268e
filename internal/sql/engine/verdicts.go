package engine

import (
	"log/slog"
	"slices"

	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/plan"
)

// finding is what an audit has learnt of an index, a generated column or a check.
type finding struct {
	name  string
	texts []string
	claim func(*plan.Audit) *exec.Claim
	// wasTrusted says that it was in use under the former format.
	wasTrusted bool

	table *catalog.Table
	// present and former are its claims under the two formats. former is nil if present held when it was first tested.
	present, former *exec.Claim
	// bySession says that the table's writers may compute something else than the session that stands in for them.
	bySession bool
}

// excused reports whether it disagrees with the rows only as it did before, and may be right for their writers.
func (f *finding) excused() bool {
	return !f.present.Holds() && f.wasTrusted && f.bySession && f.present.Outcome == f.former.Outcome
}

func (f *finding) stands() bool { return f.present.Holds() || f.excused() }

// unexplained reports whether only rows that came during the audit disagree.
func (f *finding) unexplained() bool { return !f.present.Holds() && f.former == nil }

// rebuildable reports whether the owner's session computes what the writers do.
func (f *finding) rebuildable() bool { return !f.bySession || f.former.Holds() }

func indexFinding(index *catalog.Index) *finding {
	f := &finding{name: index.Name, texts: []string{index.Where}, claim: func(a *plan.Audit) *exec.Claim { return a.Index(index) }}
	for _, column := range index.Columns {
		f.texts = append(f.texts, column.Expr)
	}
	return f
}

// verdicts has the findings of some tables.
type verdicts struct {
	all     []*finding
	indexes map[uint32]*finding
	// A partitioned table is read by its own definition, so a column or a check is of it and all its partitions.
	columns map[familyColumn][]*finding
	checks  map[familyCheck][]*finding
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
	return &verdicts{nil, map[uint32]*finding{}, map[familyColumn][]*finding{}, map[familyCheck][]*finding{}}
}

func familyOf(t *catalog.Table) uint32 {
	if t.Bound != nil {
		return t.Bound.Of
	}
	return t.OID
}

// addIndexes returns new findings for those in doubt. before is the table as it was before the doubt, or t if that is not known.
func (v *verdicts) addIndexes(t, before *catalog.Table) (added []*finding) {
	for _, index := range t.Indexes {
		if index.Stale {
			f := indexFinding(index)
			f.wasTrusted = slices.ContainsFunc(before.Indexes, func(x *catalog.Index) bool { return x.OID == index.OID && !x.Stale })
			v.indexes[index.OID], added = f, append(added, f)
		}
	}
	v.all = append(v.all, added...)
	return added
}

// addColumns is like addIndexes.
func (v *verdicts) addColumns(t, before *catalog.Table) (added []*finding) {
	for i, column := range t.Columns {
		if key := (familyColumn{familyOf(t), i}); column.Stale {
			f := &finding{name: column.Name, texts: []string{column.Generated}, wasTrusted: !before.Columns[i].Stale}
			f.claim = func(a *plan.Audit) *exec.Claim { return a.Column(i) }
			v.columns[key], added = append(v.columns[key], f), append(added, f)
		}
	}
	v.all = append(v.all, added...)
	return added
}

func (v *verdicts) addChecks(t *catalog.Table) (added []*finding) {
	for _, check := range t.Checks {
		if key := (familyCheck{familyOf(t), check.Name, check.Expr}); check.Doubted && !check.NotValid {
			f := &finding{name: check.Name, texts: []string{check.Expr}, wasTrusted: true}
			f.claim = func(a *plan.Audit) *exec.Claim { return a.Check(check) }
			v.checks[key], added = append(v.checks[key], f), append(added, f)
		}
	}
	v.all = append(v.all, added...)
	return added
}

func allStand(findings []*finding) bool {
	return !slices.ContainsFunc(findings, func(f *finding) bool { return !f.stands() })
}

// trust ends the doubt in those indexes and columns of a table that stand.
func (v *verdicts) trust(t *catalog.Table) {
	for _, index := range t.Indexes {
		if f := v.indexes[index.OID]; f != nil && f.stands() {
			index.Stale = false
		}
	}
	for i := range t.Columns {
		if findings := v.columns[familyColumn{familyOf(t), i}]; findings != nil && allStand(findings) {
			t.Columns[i].Stale = false
		}
	}
}

// settleChecks leaves each check of a table as valid as it has been found.
func (v *verdicts) settleChecks(t *catalog.Table) {
	for i := range t.Checks {
		check := &t.Checks[i]
		check.NotValid = check.NotValid || !allStand(v.checks[familyCheck{familyOf(t), check.Name, check.Expr}])
		check.Doubted = false
	}
}

func (v *verdicts) reportExcused(c *catalog.Catalog, logger *slog.Logger) {
	for _, f := range v.all {
		if f.excused() && c.Database(f.table.Database) != nil {
			logger.Warn("an expression depends on the session, and could not be confirmed in that of the table's owner; it is kept as it was",
				"table", nameOf(c, f.table, f.table.Name), "of", f.name)
		}
	}
}
