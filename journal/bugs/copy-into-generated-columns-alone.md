# The dump of a table whose columns are all generated did not load

- **Kind:** promise
- **State:** mended
- **Test:** `TestCopyLoadsATableWhoseColumnsAreAllGenerated` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** Its `COPY` got 428C9.

**Cause.** `COPY` carries none of those columns, and an empty list was taken for all.

**Fix.** It is taken as it is.

**Cost.** None.
