# An `UPDATE` that locked a free row for each of several workers found the same row for all

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/lockinginset.txt` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `UPDATE jobs … FROM workers, LATERAL (SELECT … FROM jobs … LIMIT 1 FOR UPDATE SKIP LOCKED)` updated one row, where
PostgreSQL updates one for each worker. A locking subquery in `WHERE`, or in the `SET` of a `WITH` query, also saw rows that PostgreSQL
skips.

**Cause.** Only [a subquery of `SET`](locking-subquery-sees-updated-rows.md) made the statement go row by row, and in a `WITH` query no lock
skipped a row of that query's table.

**Fix.** Any correlated subquery that locks the target's rows does so, also in a `DELETE` and in a `WITH` query.

**Cost.** Such a statement has a view, and fetches no keys in batches.
