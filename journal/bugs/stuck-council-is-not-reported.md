# The cluster needed a lost site, did not say so, and refused to abandon it

- **Kind:** hang
- **State:** mended
- **Test:** `TestStatusNamesWhatAStuckCouncilWaitsFor` and `TestStatusNamesAFullDiskThatTheCouncilNeeds` in `internal/harness/sim`
- **Found by:** the outside review of 0f3ed47

**How it showed.** West was lost, and a node each of east and central restarted together. The council had no majority that could vote. Status awaited nothing, and `member abandon` said that the cluster waits for no node.

**Cause.** `Awaited` looked at the council only if a log had lost its adjudicator or its quorum. And the log stopped although it had both, since each lane between the two sites had lost one of its ends.

**Fix.** It looks at the council in any case. Status names the site, and says whether commits go on meanwhile. It also names the full disks without which the council has no majority.
When no lane leaves home any more, the adjudicator's node opens one of its own (`voter.bridge`).

**Cost.** None.
