# After two sites were spoiled, an epoch was cut below commits of which `control` still told

- **Kind:** lost data
- **State:** mended
- **Test:** `TestNoEpochIsCutBelowItsCheckpoint` and `TestOperatorMayGiveUpWhatLiesBelowTheCheckpoint` in `internal/harness/sim`, and `TestReachesCheckpoint` in `internal/base/cluster`
- **Found by:** a tester of a fix

**How it showed.** On real processes, under the default placement. Two sites commit without the third, which then loses its vote. One is put
back from a snapshot of its running node, and the other loses all but `control`. The cluster served without those commits.

**Cause.** This is [two spoiled disks](two-spoiled-disks-lose-a-commit.md) with another sign that was not used. A revision that changes
voters notes the highest frontier, as the epoch's checkpoint. No right cut lies below a frontier, but a seal compared its cut only with the
frontiers of live stores, and [with the epoch's start](epoch-ends-though-its-start-is-missing.md).

**Fix.** No epoch is sealed until some frontier within reach has got to its checkpoint, or the logs within reach could take one there
(`View.ReachesCheckpoint`), and no cut below the checkpoint is proposed. That covers a gap that a new voter has skipped, too. It stops no
cluster that could go on safely, since a successor commits only once a frontier has passed the cut. Status says what is missing, and the own
disks of either site bring every commit back. An operator who abandons a site lifts the rule.

**Cost.** A fail-over right after a change of voters may wait until a node next lists its logs, for up to a second, if no frontier within
reach gets to the checkpoint first. To give up a damaged log's commits below the checkpoint now takes `member abandon` as well.

**Repair.** If the disks of two sites were ever spoiled at once, ask `tidewater.outcome` about what was acknowledged before.
