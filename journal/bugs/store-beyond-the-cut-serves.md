# A store that came back with commits beyond its epoch's cut served rows that no other site had

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestDiskBeyondTheCutStopsOrAgrees` in `internal/harness/sim`
- **Found by:** a tester of a fix

**How it showed.** Central and west alone had a commit, and central's store had flushed it. Central was emptied and west put back from a snapshot, so the cluster
[went on without it](two-spoiled-disks-lose-a-commit.md). Central was then started on its own disks, and [took up the new epoch](forgotten-revision-undoes-an-epoch.md).
From then on it read a row that east and west did not, and status said healthy.

**Cause.** A seal waits for a store that is beyond its cut, but only for one within reach. A store that came back later knew its frontier as a timestamp alone,
which then passed for one of the next epoch.

**Fix.** A store's checkpoint names the epoch whose logs last moved its frontier. A node that hears of a cut of that epoch below the frontier exits, and leaves the
store as it is: `isPastCut` in `frontier/follower.go`. A store that has applied nothing since an upgrade names no epoch, and is not judged.
One whose epoch the cluster has forgotten, and whose number it has given out again, [needed another fix](twin-epochs-are-not-told-apart.md).

**Cost.** The checkpoint is a few bytes longer. Such a node needs an operator, even if it got beyond the cut by no commit at all. The commits are not brought back.

**Repair.** If a site has ever been started on its own disks after the cluster went on with two spoiled sites, or without commits that an operator gave up, copy that
site's data folders, empty them, and start it again.
