# A `WITH` query drew values and took advisory locks for rows that had not been read

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/ondemand.txt` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A subquery with `LIMIT 1` read a `WITH` query that calls `pg_try_advisory_lock`, and the connection was left with the
locks of all rows. Beside one that calls `nextval`, `currval` gave the last row's value for each.

**Cause.** Only a query that writes, or calls a function of the user, [made its rows on demand](read-with-query-runs-first.md).

**Fix.** So does one that calls `nextval`, an advisory lock or `pg_notify`.

**Cost.** A goroutine and 64 KiB for such a query, unless its one reader is the statement's own `FROM`.
