# A disk that came back adopted an epoch that was cut below its checkpoint

- **Kind:** lost data
- **State:** mended
- **Test:** `TestDiskBeyondTheCutStopsOrAgrees` in `internal/harness/sim`
- **Found by:** a review of the change before its release

**How it showed.** As a broken invariant in the simulator. Two sites' disks were spoiled, so the cluster [went on without a commit](two-spoiled-disks-lose-a-commit.md).
One of the true disks then came back, and control replaced its revision, whose checkpoint told of that commit, with the cluster's. No wrong answer was seen:
in all twelve runs [the store](store-beyond-the-cut-serves.md) then stopped the node. It was the same with and without control's hold-off after a restart of all nodes.

**Cause.** Only the store was held against the cut. The older test brought back the adjudicator's disk, and so did not reach the invariant.

**Fix.** Control exits as the store does, and leaves its file as it is: `cutsBelowCheckpoint`. A generation that an operator has begun is exempt.

**Cost.** Such a node needs an operator even if its store is gone. The commits are not brought back.
