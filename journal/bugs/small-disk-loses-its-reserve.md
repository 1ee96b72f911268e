# On a small disk that is nearly full, one role's updates can have everybody's refused

- **Kind:** promise
- **State:** open
- **Test:** `TestUpdatesOfOneRoleLeaveASmallDiskItsReserve` in `internal/txn`

**How it showed.** On disks of 400 MiB a burst of one role's updates took over half of the reserve. Other roles then got 53000 for all but
deletions, until compaction had freed the old versions. Nothing was lost.

**Cause.** The reserve is at most a quarter of the disk. But a role may [always update](updates-take-the-reserve.md) 32 MiB at each node,
and the logs may grow to `history_mib`, however small the disk is. Under about 4 GiB the reserve has no room for those.

**Fix.** None yet. Left to try: make that least share, and the logs' limit, parts of the reserve. A smaller share alone would refuse a
modest role's updates sooner, and leave the logs as they are. Meanwhile, give each node 4 GiB beyond its rows.

**Cost.** None.
