# A PL/pgSQL cursor called its query's functions for rows that were never fetched

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestCursorInAFunctionWritesOnlyForTheRowsThatAreFetched` and `TestCursorInAFunctionEndsWithIt` in `internal/sql/session`; `functioncursors.txt` of `TestScripts` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A function opened a cursor for `SELECT claim(id) FROM jobs`, where `claim` writes, and fetched one row. PostgreSQL claims one job, and Tidewater claimed all of them.
`OPEN` also raised the error of a row that was never fetched, and a cursor stayed open after a handler had rolled back the block that opened it.

**Cause.** `OPEN` ran the query to its end and kept the rows.

**Fix.** The query is a coroutine (`exec.OpenQuery`) with a frozen view, and makes a row when `FETCH`, `MOVE` or a `FOR` over the cursor comes to it. It is closed by
`CLOSE`, by a handler of the block that opened it, or when its function ends. A query that is not volatile and does not lock is still run at once, but its error waits for its row.

**Cost.** While such a cursor is open, each first update or delete of a key keeps its old value, within the statement's memory. To change the definition of something that its query uses gets 55006.

**Repair.** Nothing marks the rows. Reconcile the work of functions that left such a cursor before its last row against `tidewater.changes`.
