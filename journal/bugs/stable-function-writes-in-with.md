# A `STABLE` or `IMMUTABLE` function could write, through a `WITH` query

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/ondemand.txt` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `WITH a AS (INSERT …) SELECT 1` in such a function inserted. PostgreSQL gives 0A000, since a call of it may be skipped or
repeated.

**Cause.** Only the outer statement was looked at.

**Fix.** It is refused like any other write.

**Cost.** An existing function of that kind fails until it is declared `VOLATILE`.
