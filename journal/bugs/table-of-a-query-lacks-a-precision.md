# A table that was made from a query lacked a precision or a length

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCornersDifferInSilenceNoMore` and `TestRecursivePathIsNotRoundedByItsTable` in `internal/sql/sqltest`
- **Found by:** testers of fixes, by comparison with PostgreSQL 15

**How it showed.** `CREATE TABLE AS` or a materialized view of `ARRAY[n]`, `coalesce(n, NULL)` or `CASE WHEN b OR true THEN n ELSE 0 END` gave a column without the precision of `n`. It then stored values that PostgreSQL rounds or refuses.

**Cause.** An array here has no modifier of its elements', and PostgreSQL takes a table's types from the plan, in which constants have been folded.

**Fix.** `plan/modifier.go` keeps that modifier beside the type, and only the columns of a new table heed it. So no expression computes anything else, and no format is needed.
A first fix made it part of the array's type. A function that assigned to such a field of a `record` then began to round, so a unique index took a duplicate, and some recursive queries were refused.

**Cost.** Tables that exist keep their columns. [Some cases are left](small-differences-from-postgres.md). A `WITH` query that is read twice keeps a folded modifier, which PostgreSQL's loses.
