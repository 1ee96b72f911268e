# After an upgrade, a unique index took duplicates because no list named its function

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestUpgradeRebuildsJustTheIndexesThatAreWrong`, `TestUpgradeLeavesToTheUserWhatBreaksAConstraint` and `TestUpgradeTrustsNothingThatHasComeToDependOnTheClient` in `internal/sql/sqltest`, and `TestNoMomentLetsAnOldEntryPastAnAudit` in `internal/harness/sim`
- **Found by:** a tester of upgrades, on real processes

**How it showed.** A function of 0.2.0 caught the error of a pattern with `\y`. In format 11 the pattern worked, so the function gave another value: its index missed rows and took duplicates.
So did one that called a user's own `inet_client_addr`, and one that 0.1.0 had upgraded with a user's own `hashtext`.

**Cause.** Each format searched the functions' texts for what it was known to have changed. Each search missed something, and none was ever repeated.

**Fix.** Whenever a catalog's format rises, [all that was computed is compared with the rows](../audits.md). That covers what earlier upgrades missed, and a restored backup. The searches are gone.

**Cost.** Finalizing reads each table that has a check, a generated column, or an index with an expression or a predicate, and those indexes. Open transactions that write such a table get 40001.
