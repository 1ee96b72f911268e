# A restore stopped at a name that was `false` on both sides

- **Kind:** promise
- **State:** mended
- **Test:** `TestRestoreNeverChangesTheFateOfAName` in `internal/server/backup`
- **Found by:** a review of earlier fixes, on real processes. No release had it

**How it showed.** A new cluster had said `false` of a name that the backup had as `false` too. The restore asked for another new cluster.

**Cause.** It compared the two rows' bytes, and those now have [the name's owners](../owners-of-names.md).

**Fix.** If the cluster has forbidden the name for all roles, and the backup has no commit of it, the cluster's row stays.

**Cost.** None.
