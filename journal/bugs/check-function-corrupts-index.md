# An UPDATE undid what its check's function had written, and left the indexes wrong

- **Kind:** lost data
- **State:** mended
- **Test:** `TestScripts/callbacks.txt` in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** The function changed an indexed column of the row that was being checked. The statement then wrote the old
value back, and the index kept the new one.

**Cause.** The statement made sure that the row was unchanged after its triggers, but before its checks.

**Fix.** It does so after its checks too, and fails with 27000, as in PostgreSQL.

**Cost.** One more read of each row, if a table has checks and the statement calls a volatile function that uses tables.

**Repair.** If a check calls a function that writes its own table, create that table's indexes again.
