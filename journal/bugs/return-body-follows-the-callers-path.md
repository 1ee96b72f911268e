# A function that was written as RETURN read the table that its caller's search path led to

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts/bindings.txt` and `TestStoredQueriesShowIntervalsInTheSessionsStyle` in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** `RETURN (SELECT percent FROM rate)` gave another schema's rate.

**Cause.** Such a body was stored bare, like one in quotes.

**Fix.** It is stored as a view's query is. It follows renames, keeps what it names from being dropped, and is dumped as `RETURN`.
Both go by the session's `IntervalStyle`, which a view used to ignore.

**Cost.** None.

**Repair.** Earlier releases did not record how a body was written. Run `CREATE OR REPLACE FUNCTION` again for those that were written as `RETURN`.
