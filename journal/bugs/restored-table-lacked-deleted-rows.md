# A table that was written to during its restore was given out as whole

- **Kind:** promise
- **State:** mended
- **Test:** `TestTableThatIsBeingRestoredTakesNoWrites` in `internal/sql/session`
- **Found by:** a review of the change before its release

**How it showed.** A superuser deleted from `restoring_…` while `restore --table` filled it. The command said `loaded 30059 rows`, and the table had 23,386.

**Cause.** Each batch checks the staging table's definition, which a write leaves as it is. Only the manual forbade one.

**Fix.** A statement that writes to a staging table gets 55006.

**Cost.** None.
