# After two sites were spoiled, an epoch was ended a second time, although a watermark told of its successor

- **Kind:** lost data
- **State:** mended
- **Test:** `TestWatermarkOfAForgottenEpochIsHeeded`, `TestWatermarkInAnEmptiedFolderNeedsNoOperator` and `TestWatermarkOfAnotherClusterStopsNothing` in `internal/harness/sim`, and `TestOnlyVotesOfTheSameHistoryShowThatAnEpochHasEnded` in `internal/base/cluster`
- **Found by:** a developer who read the code

**How it showed.** In the simulator. Two sites begin an epoch without the third, and commit. One is put back from snapshots, and the other
loses all but the file `watermark`. The cluster ended the earlier epoch again, and served without those commits.

**Cause.** This is [two spoiled disks](two-spoiled-disks-lose-a-commit.md) with another sign that was not used. A segment of a later epoch
stopped the seal. A watermark did not, since it named no cluster or history, and one that was left in an emptied folder would have stopped
a sound cluster.

**Fix.** A watermark names the cluster and the generation of its last vote. If those are the revision's and its epoch is later, it stops a
seal as a segment would (`Voted.Follows`), and status says so. Any other is ignored, and keeps no node from joining.

**Cost.** Up to 18 bytes in the watermark, which so has room for 60 logs in its sector instead of 62, and a byte in each ping.

**Repair.** If the disks of two sites were ever spoiled at once, ask `tidewater.outcome` about what was acknowledged before.
