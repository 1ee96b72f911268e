# After two sites were lost, an old store or log was taken if the node's control file was lost or early

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestOldStoreOrLogIsRefusedWithoutALaterControlFile` and `TestVouchedDiskNeedsNoLaterControlFile` in `internal/harness/sim`
- **Found by:** a developer, with the simulator

**How it showed.** In the simulator. Two sites were lost, and the third went on as the runbook says. The `store` or `log` of the emptied
site's old disk was then put among its node's files, and `control` was lost or from before the abandonment. The node served. With the store,
it read a commit that the cluster had gone on without.

**Cause.** Files were [compared with the disk that was vouched for](old-disk-of-an-emptied-site.md) only as the node started, by what
`control` said. When it learned of the abandonment from the others, one file of a later generation, or the list of boots, spoke for the
whole disk.

**Fix.** A node that learns of a vouch judges what it started with again. Its logs must have a segment of that generation, or list the
process that the vouch names. A store from before must have been written by a process that the logs list, or that `control` names beside
one. A store from before format 6, and logs without their list, name no process, and [have rules of their own](nameless-old-files-are-taken.md).

**Cost.** A vouched disk that has lost its `log`, and then its `control` before its store was written again, is refused and must be emptied.

**Repair.** If a part of such an old disk has been copied, stop its node and empty its data folder, and check the rows that were written
meanwhile.
