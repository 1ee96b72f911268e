# In `SET`, a view with `FOR UPDATE` showed rows that the statement had already updated

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestLockingViewInSetSkipsTheRowsUpdatedSoFar` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `UPDATE t SET v = (SELECT v FROM locking WHERE n = t.n - 1)` got old values, where PostgreSQL 15 passes those rows over.
So it was with a locking subquery in `FROM`.

**Cause.** The view was hashed at the first row, and the hash served all the others.

**Fix.** A query in `SET` that locks the target is hashed anew at each run.

**Cost.** Such an `UPDATE` reads all of the view for each row. A subquery that names the table itself still goes by its key.
