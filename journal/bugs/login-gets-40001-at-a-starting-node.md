# A login got 40001 at a node that was starting

- **Kind:** promise
- **State:** mended
- **Test:** `TestLookThatLosesItsSnapshotIsNoConflict` in `internal/txn`
- **Found by:** a tester

**How it showed.** After all nodes had restarted, a role's login was refused with `snapshot is no longer kept`. A pool takes that for a conflict, and not for a node to avoid.

**Cause.** A login reads the catalog at its node's own frontier, which was older than anything that its neighbour's store had. The error was that of a transaction.

**Fix.** Every such look gives 57P03 then.

**Cost.** None.
