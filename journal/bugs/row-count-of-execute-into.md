# `ROW_COUNT` was 1 after an `EXECUTE … INTO` that had changed three rows

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/rowvalues.txt` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** In a function with `EXECUTE`, a plain `SELECT … INTO` also computed a second row, and an assignment to a record
changed `ROW_COUNT`. It was 0 after `CREATE TABLE AS`, and NULL before the first statement.

**Cause.** Every `INTO` stopped after two rows, and reported one.

**Fix.** As in PostgreSQL, `EXECUTE` runs to the end, `STRICT` stops at the second row, and any other query at the first.

**Cost.** `EXECUTE … INTO` holds all its rows in the statement's memory.
