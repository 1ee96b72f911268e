package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// A TRUNCATE changes the schema, and of two open transactions that do so only one commits. But each job of pg_restore begins
// with TRUNCATE ONLY of a table that it has just created, and does not retry. So that form only reads a table that is empty.
// Other forms do not look, since the read could conflict with writers whom a TRUNCATE simply overrules.
// Subscribers are told of it by a note, which has no options and stands first in its commit. Where that will not do, it is a TRUNCATE like others.

// NeedlessTruncate returns what carries out the statement if it has no row to remove, and reports whether it did. It returns nil if
// the statement is always a schema change. The transaction commits only if a true answer still holds then.
func (u *Unit) NeedlessTruncate(n *pg.TruncateStmt) func(*exec.Run) bool {
	if len(n.GetRelations()) != 1 || n.RestartSeqs || n.Relations[0].GetRangeVar().Inh {
		return nil
	}
	var t *exec.Table
	fail.IfTransient(fail.Try(func() { t = u.Find(n.Relations[0].GetRangeVar()) }))
	fires := func(g *catalog.Trigger) bool { return g.Fires(catalog.OnTruncate, nil, u.schema.at.Replica) }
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
		isSent := t.PublishesTruncate() && run.Catalog.Format >= wire.Format10
		if isSent && (run.Tx.Command() != txn.Outset || n.Behavior == pg.DropBehavior_DROP_CASCADE) {
			return false
		}
		run.AdmitWriter(t.Table)
		run.Get(keys.Emptied(t.ID), txn.ForUpdate) // So the scan is checked even if nothing is written.
		isEmpty := run.Scan(keys.Span{Table: t.ID}, txn.ScanOptions{Mode: txn.Guard, Expect: 1}, func(keys.Key, []byte) bool { return false })
		if isEmpty && isSent {
			run.Write(keys.Delete, keys.Redefinition{Table: t.ID, Kind: keys.FoundEmpty}.Key(), nil)
		}
		return isEmpty
	}
}
