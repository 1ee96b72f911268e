# A confirmed insert went to a table's old id after a TRUNCATE in the same statement

- **Kind:** lost data
- **State:** mended
- **Test:** `TestScripts` (nested.txt) in `internal/sql/sqltest`
- **Found by:** the outside review of 0f3ed47

**How it showed.** A deferred trigger inserted into a table that the trigger before it had truncated. In execute-loses-its-insert, an argument of
`EXECUTE` truncated the table.

**Cause.** The code had been compiled before the change, and was not known to be running.

**Fix.** Each deferred trigger and each `TRUNCATE` trigger is compiled for the schema as it is when its turn comes, and counts as running code, whose
definitions no function may change. `EXECUTE` takes its plan again after its arguments.

**Cost.** None.
