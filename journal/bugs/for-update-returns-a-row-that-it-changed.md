# `FOR UPDATE` returned a row that a function of the same query had changed

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestForUpdateSkipsARowThatItsFunctionHasChanged` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** In `SELECT n, v, f() FROM t FOR UPDATE`, where `f` updates a later row of `t`, that row came with its old values.
PostgreSQL 15 leaves it out.

**Cause.** The query reads its rows as they were when it began. Only `UPDATE` and `DELETE` asked whether [their statement had written a row
since](identical-rewrite-passes.md).

**Fix.** A query that locks asks the same, after its select list's volatile functions and before its `LIMIT`. So, as in PostgreSQL, a row is
left out also if the function has written that very row. `ownwrites.txt` has the cases.

**Cost.** Where a statement's functions use tables, a locking query with `ORDER BY` and `LIMIT` sorts all its rows in memory.
