# After a snapshot in one site and a disk with only `control` in another, the cluster stalled, and their own disks no longer helped

- **Kind:** lost data
- **State:** mended
- **Test:** `TestNoEpochEndsWhileTheLastOnesEndIsMissing`, `TestEitherSiteBringsBackTheLastEpochsEnd`, `TestNoEpochEndsWithoutItsStartThoughANodeIsAway` and `TestStoresThatAreManyEpochsBehindCatchUp` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator, under `spread`. Two sites begin an epoch without the third, and commit. One is put back from a snapshot
of its running node, and the other loses all but `control`. That epoch was cut at its start. No node served in the next, since no disk had
the end of the one before. If the right disks came back then, their commits lay above the cut.

**Cause.** This is [two spoiled disks](two-spoiled-disks-lose-a-commit.md), but with a sign that was not used: an epoch begins only once its
predecessor's end is in two sites, and now it is in none.

**Fix.** No epoch is sealed until some frontier within reach has got to its start, or the logs within reach could take one there
(`View.ReachesStart`). That stops no cluster that could go on: a successor commits only once a frontier has passed that start, and a
frontier gets there without a seal. So it does not matter that nodes list only 128 stretches of their logs, or that stores are damaged.
Status says what is missing, and the own disks of either site bring every commit back. Where the third site has that end there is no such
sign, and the other bug remains.

**Cost.** A second fail-over right after a first may wait for one more ping. If all stores are over 128 logs behind, the seal waits until
one has caught up.

**Repair.** If an earlier release has ended such an epoch, restore a backup.
