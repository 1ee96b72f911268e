# A locking subquery in `UPDATE … SET` returned rows that the statement had already updated

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It gave their old values, where PostgreSQL skips them. The cases are in `lockinginset.txt`.

**Cause.** An `UPDATE` that reads its own table computed all new rows before it wrote any.

**Fix.** If its `SET` locks rows of that table, it goes row by row, with a view that tells which have been written. As in PostgreSQL, the
outcome then depends on the order of rows, which is not promised.

**Cost.** Such a statement fetches no keys in batches.
