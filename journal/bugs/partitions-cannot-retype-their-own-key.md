# A column under a partitioned table's foreign key to itself could not be retyped

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`, with `alterations.txt`
- **Found by:** a comparison of schema changes with PostgreSQL 15, after 8a43593f

**How it showed.** Good rows got 23503.

**Cause.** The key was checked after each partition, while a scan of the table left out the partitions whose types differed from its own.

**Fix.** Keys are checked once the table and all its partitions have the new types.

**Cost.** None.
