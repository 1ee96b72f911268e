package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/pgerr"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
)

// lockTables compiles LOCK. Its locks exclude only those of other LOCK statements, and ACCESS SHARE, which
// is what any query would take, excludes nothing.
func (u *Unit) lockTables(n *pg.LockStmt) exec.Step {
	mode, anyOf := advisory.Mode(n.Mode), []catalog.Privileges{catalog.Update, catalog.Delete, catalog.Truncate}
	switch mode {
	case advisory.AccessShare:
		anyOf = []catalog.Privileges{catalog.Select}
	case advisory.RowExclusive:
		anyOf = append(anyOf, catalog.Insert)
	}
	var tables []catalog.Object
	for _, node := range n.Relations {
		name := node.GetRangeVar()
		in, found := u.Locate(name)
		if found && catalog.IsSystemSchema(in.Schema) {
			continue
		}
		o, found := u.schema.Catalog.Relation(in, name.Relname)
		if !found || u.findSequence(name) != nil {
			u.Table(name) // which says what is wrong
		}
		tables = append(tables, o)
	}
	if mode != advisory.AccessShare {
		u.Writes, u.Locks, u.Local = true, true, true
	}
	return func(f *exec.Frame) bool {
		for _, t := range tables {
			f.RequireAny(t, anyOf...)
			claim := advisory.Claim{Name: advisory.Name{Space: advisory.Relation, ID: int64(t.OID)}, Mode: mode}
			if mode != advisory.AccessShare && !f.Lock(claim, exec.ForTransaction, !n.Nowait) {
				fail.With(pgerr.LockNotAvailable, "could not obtain lock on relation %q", t.Name)
			}
		}
		return true
	}
}

func (u *Unit) notify(n *pg.NotifyStmt) exec.Step {
	u.Writes = true
	return func(f *exec.Frame) bool {
		f.Notify(n.Conditionname, n.Payload)
		return true
	}
}
