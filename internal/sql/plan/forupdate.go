package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
)

// resolveLocking knows two strengths of lock: FOR KEY SHARE is FOR SHARE, and FOR NO KEY UPDATE is FOR UPDATE.
func (u *Unit) resolveLocking(stmt *pg.SelectStmt, b *block) {
	for _, n := range stmt.LockingClause {
		clause := n.GetLockingClause()
		if b.grouped || len(b.distinctOn) > 0 || stmt.Larg != nil || len(b.scope.sets)+len(b.scope.windows) > 0 {
			fail.Unsupported("FOR UPDATE with aggregates, GROUP BY, DISTINCT, set operations, windows or set-returning functions")
		}
		var named slots
		for _, of := range clause.LockedRels {
			name := of.GetRangeVar().Relname
			switch r := b.scope.relation(name); {
			case r == nil:
				fail.With("42P01", "relation %q in FOR UPDATE clause not found in FROM clause", name)
			case b.scope.isShared(name):
				fail.With("42P09", "table reference %q is ambiguous", name)
			case r.oid == 0:
				fail.Unsupported("FOR UPDATE OF %q, which is no table or view,", name)
			default:
				named = named.union(r.slots)
				u.followLocked(of.GetRangeVar(), r)
			}
		}
		for _, it := range b.from.items {
			switch {
			case len(clause.LockedRels) > 0 && !it.slots.meets(named):
			case it.optional || it.full != nil:
				fail.Unsupported("FOR UPDATE of the nullable side of an outer join")
			case it.isSubquery:
				fail.Unsupported("FOR UPDATE of a subquery (write it inside the subquery)")
			case it.table != nil:
				b.lock(it, clause)
				u.Writes, u.Locks = true, true
				u.needToLock(it.table, it.views)
				outer := u.views
				u.views = slices.Concat(outer, it.views)
				b.from.where, u.views = append(b.from.where, u.rowFilter(it, "update")...), outer
			}
		}
	}
}

var lockModes = map[pg.LockClauseStrength]txn.ReadMode{
	pg.LockClauseStrength_LCS_FORKEYSHARE: txn.ForKeyShare, pg.LockClauseStrength_LCS_FORSHARE: txn.ForShare,
	pg.LockClauseStrength_LCS_FORNOKEYUPDATE: txn.ForNoKeyUpdate, pg.LockClauseStrength_LCS_FORUPDATE: txn.ForUpdate,
}

// lock has a table locked as a clause says. Of several clauses, the strongest and the least patient count.
func (b *block) lock(it *item, clause *pg.LockingClause) {
	if !it.lock.Mode.Locks() {
		b.locked, it.lock = append(b.locked, it), exec.Lock{Table: it.table, Row: it.row}
	}
	it.lock.Mode = it.lock.Mode.Stronger(lockModes[clause.Strength])
	switch clause.WaitPolicy {
	case pg.LockWaitPolicy_LockWaitSkip:
		it.lock.Policy = max(it.lock.Policy, txn.SkipLocked)
	case pg.LockWaitPolicy_LockWaitError:
		it.lock.Policy = txn.NoWait
	}
}
