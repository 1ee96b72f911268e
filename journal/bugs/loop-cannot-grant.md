# A loop over a table could no longer grant on it, or create a table that refers to it

- **Kind:** promise
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A loop that made a table for each tenant, with a foreign key to the tenants, got 55006 if its query locked rows or called
a volatile function. So did `GRANT` in its body.

**Cause.** Since such a query [takes turns with the body](loop-runs-its-query-first.md), it is still under way at the schema change, and any
change to the definition of its tables counted as one that it cannot follow.

**Fix.** If neither the query nor its functions change rows, grants and foreign keys are left out of the comparison. `turns.txt` has the
cases.

**Cost.** None. [Other changes](loop-cannot-alter-what-its-functions-use.md) were allowed later.
