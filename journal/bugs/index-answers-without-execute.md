# A role without `EXECUTE` on a function searched and sorted by its results

- **Kind:** security
- **State:** mended
- **Test:** `TestScripts` (answered.txt) in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** With an index on `f(a)`, `WHERE f(a) = 1` and `ORDER BY f(a)` gave rows, and not 42501. So did a condition that a partial
index stood in for. The other way round, `DELETE` was refused for a function that only an index called.

**Cause.** The privilege was checked as a call was made, and an index had made it beforehand.

**Fix.** A statement needs `EXECUTE` on what it asks of an index. Removing an entry needs none, [if the table's owner has it](old-index-entry-calls-without-execute.md).
Any other call is still checked as it is
made, so one that no row reaches is not refused.

**Cost.** None.
