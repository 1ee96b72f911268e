# After two sites were spoiled, an epoch was cut below commits of a store that could not be opened

- **Kind:** lost data
- **State:** mended
- **Test:** `TestStoreThatIsSetAsideStillShowsThatLogsAreOld` and `TestStoreThatIsSetAsideBesideOldLogsNeedsNoOperator` in `internal/harness/sim`, `TestStoreThatWasSetAsideTellsHowFarItGot` in `internal/storage/store`, and `TestOnlyARemnantOfTheSameHistoryCounts` in `internal/base/cluster`
- **Found by:** a developer who read the code

**How it showed.** In the simulator. Two sites commit without the third. One is put back from a snapshot. So is the other, but for its store,
which has flushed the commit and cannot be opened. The cluster served without that commit.

**Cause.** This is [two spoiled disks](two-spoiled-disks-lose-a-commit.md) with another sign that was not used. A store that is ahead of the
logs stops a seal, but one that could not be opened was set aside unread.

**Fix.** A start looks for checkpoints in the tables of every `store.damaged`, which needs no manifest (`store.ReadRemnant`). If the furthest
is of the revision's cluster and generation, it counts [as a header does](log-ends-below-what-a-header-knows.md): no log ends below it, unless
an operator abandons a site. To wait whenever a store was set aside would be no fix, since one bad site and a power loss leave that too.

**Cost.** While such a folder is kept, each start reads a few blocks of up to 256 of its files, and each ping is some 20 bytes longer.

**Repair.** If the disks of two sites were ever spoiled at once, ask `tidewater.outcome` about what was acknowledged before.
