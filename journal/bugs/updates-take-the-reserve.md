# On a nearly full disk, one role's updates had everybody's refused

- **Kind:** promise
- **State:** mended
- **Test:** `TestUpdatesOfOneRoleCannotTakeTheReserve` in `internal/txn`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** On disks of 400 MiB a role rewrote 20 MB of rows over and over. Within a minute another role got 53000 for an update of
one row.

**Cause.** A transaction that frees as much as it writes was counted against no share. But old versions stay until compaction, and for as
long as a snapshot holds them.

**Fix.** Such writes have a share of their own, which is renewed as often as a transaction may grow old.

**Cost.** During a shortage a role that has had its share may update only as much again at each node in 5 minutes, or 32 MiB if that is
more. On a small disk [it is less](small-disk-loses-its-reserve.md).
