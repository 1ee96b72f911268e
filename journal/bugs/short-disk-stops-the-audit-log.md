# The audit log took no more lines on a short disk

- **Kind:** security
- **State:** mended
- **Test:** `TestLinesAreWrittenThoughOlderOnesCannotBeRetained` in `internal/base/audit`
- **Found by:** a review of an earlier fix, with a script on real processes

**How it showed.** With 28 MiB free at a rotation, an answered `DROP TABLE` was in no audit file. No release had this.

**Cause.** `file.rotate` gave up if `retain` could not write its copy of the older files, and the line was then dropped.

**Fix.** A rotation cannot fail. The copy takes at most half of what is free, in equal shares as before. If even that fails, the older file is replaced and its lines are counted.

**Cost.** A short disk keeps fewer old lines.
