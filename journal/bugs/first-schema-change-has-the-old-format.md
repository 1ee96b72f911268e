# A cluster's first schema change went by the old format

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestFirstSchemaChangeGoesByTheClustersFormat` in `internal/sql/sqltest`
- **Found by:** a review of the fix of `upgrade finalize`, on real processes

**How it showed.** If `CREATE UNLOGGED TABLE` was the very first schema change of a cluster of format 10, the table was logged, and `FOR ALL TABLES` published it.

**Cause.** The first catalog got the cluster's format only as it was stored. The statement had by then gone by that of the empty catalog, which is the oldest.

**Fix.** The copy that the statement edits has the cluster's format from the start.

**Cost.** None.
