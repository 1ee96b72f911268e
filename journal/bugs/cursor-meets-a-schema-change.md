# After a schema change a cursor's function read a table that was gone, or the cursor failed for no reason

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestVolatileFunctionOfACursorReadsNoOldTable` and `TestCursorGoesOnAfterASchemaChangeThatLeavesItAlone` in `internal/sql/session`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** A volatile function that only reads still counted the old rows after a `TRUNCATE` between two fetches. And a cursor whose function writes got 55006 after any
schema change: a new temporary table, or another client's new table that a `FOR UPDATE` had moved the snapshot past.

**Cause.** A query kept the catalog with which it began. One that only reads never looked at the present one, and any other compared only their versions.

**Fix.** A query that writes, or calls a volatile function that uses tables, moves to the present catalog at each fetch. It gets 55006 only if a definition that it relies on
has changed, which is the rule for a function that changes the schema under its callers.

**Cost.** In that case PostgreSQL compiles the function again, and goes on.
