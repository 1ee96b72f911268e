# `FOR UPDATE` returns a row that a function of the same query has changed

- **Kind:** wrong answer
- **State:** open
- **Test:** `TestForUpdateSkipsARowThatItsFunctionHasChanged` in `internal/sql/sqltest`

**How it showed.** In `SELECT n, v, f() FROM t FOR UPDATE`, where `f` updates a later row of `t`, that row comes with its old values. PostgreSQL 15 leaves it out.

**Cause.** The query reads its rows as they were when it began. Only `UPDATE` and `DELETE` ask whether [their statement has written a row since](identical-rewrite-passes.md).

**Fix.** None was tried. A scan that locks could ask the same, and skip the row.

**Cost.** None.
