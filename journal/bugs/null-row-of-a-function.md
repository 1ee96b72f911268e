# A function that found no row gave `(,)`, and not NULL

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/rowvalues.txt` in `internal/sql/sqltest`
- **Found by:** the developers, whose pages admitted it at 0f3ed47

**How it showed.** `count(f(x))` counted it, and `coalesce` took it. A function that returns the row of a table with one column
gave that column's value, and no row.

**Cause.** A function's results were only their fields, and a `%ROWTYPE` variable had no state for NULL.

**Fix.** A frame says whether it has a row, and every record's own slot is NULL until something is assigned to it.

**Cost.** A trigger that returns a `%ROWTYPE` variable which it never set now skips the row, as in PostgreSQL.
