# A disk that came back with another epoch of the same number served rows that no other site had

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestStoreOfATwinEpochServesNothing`, `TestRevisionOfATwinEpochIsNotAdopted`, `TestSuccessorOfATwinEpochIsNotAdopted` and
  `TestTwinEpochsWaitForTheThirdSite` in `internal/harness/sim`
- **Found by:** a tester of a fix

**How it showed.** Central, which adjudicated, was killed, and east and west committed in epoch 2. East was then emptied and west put back from a snapshot, so the
cluster [went on without those commits](two-spoiled-disks-lose-a-commit.md), in an epoch 2 of its own. Then east was started on its own disks.

- Every read at east had the lost rows. Status said healthy, and nothing was logged. That was so in 3 runs of 3.
- Under `spread`, east's epoch 2 had a higher revision and fewer logs. Central and west adopted it, and all their nodes panicked in `Logs.enter`. They served
  again once east was emptied. That was so in 2 runs of 3, and in the third east served the lost rows.

**Cause.** An epoch was known by its number alone, both in [a store's checkpoint](store-beyond-the-cut-serves.md) and when
[a revision is adopted](forgotten-revision-undoes-an-epoch.md). Two sites that forget an epoch give its number out again.

**Fix.** An epoch names its founder, which is the boot of the process that proposed it. So do the past epochs of a revision, pings, and a store's checkpoint.
A node exits if its store's epoch has another founder than the cluster's of that number. No node adopts a revision that is, or remembers, a twin of its own
epoch. It exits if both other sites are in that revision's epoch. A disk whose epoch has a higher number than the cluster's stays up, and does not serve.

The check had [three gaps](lost-history-passes-the-check-of-twins.md).

**Cost.** A ping and a checkpoint are 8 bytes longer, and a revision 8 for each epoch that it names. A node of the twin epoch must be emptied, even if that had no commit.

**Repair.** Once the cluster has gone on after two sites were spoiled, never start a disk from before that. If one has been started, stop its node, keep a copy
of the data folder, and empty it. Restart any node that has panicked.
