# `RETURNING 1` needed `SELECT` on its table

- **Kind:** promise
- **State:** mended
- **Test:** `TestReturningNeedsSelectOnlyToReadTheRow` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A role that may only update a table got 42501 for `UPDATE t SET v = 5 RETURNING 1`.

**Cause.** Any `RETURNING` asked for the privilege.

**Fix.** It does only if it reads the row, as in PostgreSQL.

**Cost.** None.
