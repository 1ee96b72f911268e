package plan

import (
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// Audit compiles the claims of an exec.Audit. One that does not compile is refuted.
type Audit struct {
	exec.Audit
	schema *Schema
}

// NewAudit returns one that has no claims yet.
func (s *Schema) NewAudit(def *catalog.Table) *Audit {
	return &Audit{exec.Audit{Table: exec.NewTable(def)}, s.seenBy(def.Owner)}
}

// Index claims that an index has just the entries of the rows.
func (a *Audit) Index(index *catalog.Index) *exec.Claim {
	return a.claim(func(u *Unit, c *exec.Claim) (reads slots) {
		c.Index, reads = u.indexWriter(a.Table, index, 0, 0)
		return reads
	})
}

// Column claims that each row has stored what a generated column's expression gives.
func (a *Audit) Column(ordinal int) *exec.Claim {
	return a.claim(func(u *Unit, c *exec.Claim) slots {
		e := u.generatedValue(a.Table, 0, ordinal)
		c.Test = func(f *exec.Frame) (types.Value, bool) {
			v := e.eval(f)
			return v, types.Identical(v, f.Slots[ordinal])
		}
		return e.refs.union(slots{ordinal})
	})
}

// Check claims that no row breaks a constraint.
func (a *Audit) Check(check catalog.Check) *exec.Claim {
	return a.claim(func(u *Unit, c *exec.Claim) slots {
		e := u.storedCondition(a.Table, 0, check.Expr, "check constraints")
		c.Test = func(f *exec.Frame) (types.Value, bool) {
			v := e.eval(f)
			return v, v.IsNull() || v.Bool()
		}
		return e.refs
	})
}

func (a *Audit) claim(compile func(*Unit, *exec.Claim) slots) *exec.Claim {
	u := unitWithRow(a.schema, a.Table)
	c := &exec.Claim{Layout: &u.Layout}
	if err := fail.Try(func() { a.Columns = append(a.Columns, compile(u, c)...) }); err != nil {
		c.Fail(1, nil, err)
	} else {
		a.Claims = append(a.Claims, c)
	}
	return c
}
