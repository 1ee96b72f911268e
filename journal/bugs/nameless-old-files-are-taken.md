# After an abandonment, an old store of an earlier format was taken, and so was an old log without its list of boots

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOldFileThatNamesNoProcessIsRefused`, `TestOldLogWithoutItsListIsRefusedBesideALaterControlFile` and `TestAbandonedStoreOfFormat4IsRefusedWithoutAControlFile` in `internal/harness/sim`; also `TestUpgradedDiskCanBeVouchedFor`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. The cluster had gone on without some disks. The store of one, written before format 6, was put among a
node's own files, whose `control` was lost or early. Or its log was, without `log/boots`. The node served, with commits that no longer
existed.

**Cause.** A file that named no process was taken to be of any, and so of the one that was [vouched
for](old-store-without-control-is-taken.md). A store of format 4 names no generation either, and was taken to be as late as the other files.

**Fix.** A process that is vouched for has listed itself, so a missing list speaks for none. Logs must list it, or one that `control` names,
or have a segment from after the vouch. A store that names no process is taken only if `control` says that a listed process found it so, or
if the logs too have just been upgraded and have no later segment. Without `control`, files of format 4 count as being from before every
abandonment.

**Cost.** A node must be emptied if it loses `log/boots` after a vouch and before it has begun another segment. So must one that has ever
been abandoned, or was added after an abandonment, if it loses `control` while it still has files of format 4.

**Repair.** If a part of such an old disk has been copied, stop its node and empty its data folder, and check the rows that were written
meanwhile.
