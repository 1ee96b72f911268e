# No node passed `/readyz` while the only good disks were in a drained site

- **Kind:** promise
- **State:** mended
- **Test:** `TestSlowDiskStaysReadyIfTheGoodOneIsNot` in `internal/server/node`
- **Found by:** a review of [an earlier fix](readyz-passes-on-a-slow-disk.md), on real processes. No release had it

**How it showed.** West was drained, and the disks of the other two sites were slow. The cluster committed, but every node failed `/readyz`.

**Cause.** A node with a slow disk sent its clients away if any node could commit on a good one, even one that was sending its own away.

**Fix.** A node that is draining, stopping or slower than its neighbours does not count.

**Cost.** None.
