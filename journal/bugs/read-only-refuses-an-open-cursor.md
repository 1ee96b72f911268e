# After `SET TRANSACTION READ ONLY`, a cursor whose function uses `EXECUTE` got 25006

- **Kind:** promise
- **State:** mended
- **Test:** `TestCursorThatOnlyReadsGoesOnInAReadOnlyTransaction` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** The cursor had been fetched from before, and its function only read. PostgreSQL 15 gives the next row.

**Cause.** A query that had begun could not be made read-only, so `fetch` refused to go on with one that might write.

**Fix.** Such a query always runs behind the wrapper that refuses writes, which asks at each whether the present fetch is read-only.

**Cost.** None.
