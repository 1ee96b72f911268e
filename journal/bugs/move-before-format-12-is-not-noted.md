# A role that changes its name space before format 12 leaves no doubt behind

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestMoveBeforeTheUpgradeIsFinalizedLeavesADoubt` in `internal/sql/sqltest`
- **Found by:** a tester

**How it showed.** One of two gates moved to a new space, and then the upgrade was finalized. Their copies of a later request both committed, and the other was told `false` of a commit. 0.3.0 does the same. Names from before the move still meet, since their fates list the space's roles.

**Cause.** The catalog has the spaces that a role has left only from format 12.

**Fix.** None. Move roles after the upgrade is finalized, or all of a space together. A move that has been made can be noted afterwards: set the old space, and then the new one.

- To note the move in format 11 would change a released format. A node of 0.3.0 would drop the note at its next schema change, and note no move of its own.
- To refuse the move until then would stop a `REVOKE` that works in 0.3.0, and not one at a node of 0.3.0.
- To work it out while finalizing, from the fates' lists, would read every name in one transaction, and miss a space that had given none that day.

**Cost.** None.
