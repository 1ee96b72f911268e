# A role that changed its name space before format 12 left no doubt behind

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestMoveBeforeTheUpgradeIsFinalizedLeavesADoubt` in `internal/sql/sqltest`
- **Found by:** a tester

**How it showed.** One of two gates moved to a new space, and then the upgrade was finalized. Their copies of a later request both committed, and the other was told `false` of a commit. 0.3.0 does the same.

**Cause.** The catalog has the spaces that a role has left only from format 12.

**Fix.** Until then they are in [a row beside the catalog](../owners-of-names.md#moves-before-format-12), which 0.3.0 never reads, and finalizing takes that in. Each upgraded node also compares the roles with that row once a second, and so notes the moves that nodes of 0.3.0 make.

**Cost.** One commit when the first node is upgraded, if any role has a space. Until format 12, a change of roles writes the row too, and a text that has been used costs a read of it.
A fate of format 11 does not tell whether it is older than such a change. So a role that gets a space then, while a login that is in another can take it, is in doubt with that other space's names until those of format 11 have expired.

Some moves leave no trace: one from before the first node was upgraded, one out of a space that nodes of 0.3.0 had set within the last second, and any in a backup of format 11. The catalog is then that of two spaces which never shared a role, and whose names must not meet.
Their later requests are strangers, as the manual of 0.3.0 says. Names from before the move still meet, since their fates list the space's roles.
