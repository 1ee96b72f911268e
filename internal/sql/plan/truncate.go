package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// A TRUNCATE changes the schema, and of two open transactions that do so only one commits. But each job of pg_restore begins
// with TRUNCATE ONLY of a table that it has just created, and does not retry. So that form only reads a table that is empty.
// Other forms do not look, since the read could conflict with writers whom a TRUNCATE simply overrules.

// NeedlessTruncate returns a test of whether the statement has nothing to do, or nil if it always has. The
// transaction commits only if a true answer still holds then.
func (u *Unit) NeedlessTruncate(n *pg.TruncateStmt) func(*exec.Run) bool {
	if len(n.GetRelations()) != 1 || n.RestartSeqs || n.Relations[0].GetRangeVar().Inh {
		return nil
	}
	var t *exec.Table
	fail.IfTransient(fail.Try(func() { t = u.Find(n.Relations[0].GetRangeVar()) }))
	fires := func(g *catalog.Trigger) bool { return g.Fires(catalog.OnTruncate, nil) }
	if t == nil || t.Temporary() || t.Partitioning != nil || slices.ContainsFunc(t.Triggers, fires) {
		return nil
	}
	for _, referenced := range []*exec.Table{t, u.rootOf(t)} {
		for range u.schema.Catalog.References(referenced.Table) {
			return nil
		}
	}
	return func(run *exec.Run) bool {
		allowed := run.Catalog.AllowsOn(run.Role, catalog.Truncate, t.Object()) && !run.Revoked(catalog.Truncate, t.Object())
		if !allowed || run.Pending().Checks != nil || run.Pending().Passed != nil || run.Env.HasOpenQueryOf(t.OID) {
			return false
		}
		run.AdmitWriter(t.Table)
		run.Get(keys.Emptied(t.ID), txn.ForUpdate) // So the scan is checked even if nothing is written.
		return run.Scan(keys.Span{Table: t.ID}, txn.ScanOptions{Mode: txn.Guard, Expect: 1}, func(keys.Key, []byte) bool { return false })
	}
}
