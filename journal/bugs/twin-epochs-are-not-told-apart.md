# A disk that comes back with another epoch of the same number serves rows that no other site has

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestStoreOfATwinEpochServesNothing` and `TestRevisionOfATwinEpochIsNotAdopted` in `internal/sim`
- **Found by:** a tester of a fix

**How it showed.** Central, which adjudicated, was killed, and east and west committed in epoch 2. East was then emptied and west put back from a snapshot, so the
cluster [went on without those commits](two-spoiled-disks-lose-a-commit.md), in an epoch 2 of its own. Then east was started on its own disks.

- Every read at east had the lost rows. Status said healthy, and nothing was logged. That was so in 3 runs of 3.
- Under `spread`, east's epoch 2 had a higher revision and fewer logs. Central and west adopted it, and all their nodes panicked in `Logs.enter`. They served
  again once east was emptied. That was so in 2 runs of 3, and in the third east served the lost rows.

**Cause.** An epoch is known by its number alone, both in [a store's checkpoint](store-beyond-the-cut-serves.md) and when
[a revision is adopted](forgotten-revision-undoes-an-epoch.md). Two sites that forget an epoch give its number out again.

**Fix.** None yet. An epoch needs a name that its twin cannot share.

**Cost.** None.

**Repair.** Once the cluster has gone on after two sites were spoiled, never start a disk from before that. If one has been started, stop its node, keep a copy
of the data folder, and empty it. Restart any node that has panicked.
