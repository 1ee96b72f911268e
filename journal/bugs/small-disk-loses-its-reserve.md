# On a small disk that was nearly full, one role's updates had everybody's refused

- **Kind:** promise
- **State:** mended
- **Test:** `TestUpdatesOfOneRoleLeaveASmallDiskItsReserve` in `internal/txn`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** On disks of 400 MiB a burst of one role's updates took over half of the reserve. Other roles then got 53000 for all but
deletions, until compaction had freed the old versions. Nothing was lost.

**Cause.** The reserve is at most a quarter of the disk. But a role could [always update](updates-take-the-reserve.md) 32 MiB at each node,
and the logs could grow to `history_mib`, however small the disk was. Under about 4 GiB the reserve had no room for those.

**Fix.** Nodes tell each other the size of their reserve. The least share of a role is at most an eighth of it, over all nodes. A disk that
is down to its reserve trims its logs to an eighth of it, or to all but 1 GiB of it if that is more (`TestLogsLeaveASmallDiskItsReserve` in
`internal/storage/commitlog`). As ever, nothing is trimmed before stores in two sites have it on disk.

**Cost.** On a disk of under 8 GiB that is down to its reserve, the change feed reaches back less far than `history_mib`, and a role's
updates are refused sooner. A node's status has one more number, in format 7.
