# A `READ ONLY` transaction committed what the arguments of an `EXECUTE` wrote

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` (endings.txt) in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** `BEGIN READ ONLY; EXECUTE echo (writes()); COMMIT` inserted a row.

**Cause.** Writes were refused only if the prepared statement itself might write. Its arguments are a query of their own.

**Fix.** That query is refused its writes too.

**Cost.** None.
