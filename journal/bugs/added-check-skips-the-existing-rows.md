# The `CHECK` of a new column was not tested on the existing rows

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestScripts` in `internal/sql/sqltest`
- **Found by:** a tester of clients

**How it showed.** `ALTER TABLE email ADD active bool DEFAULT true CHECK (NOT active OR email IS NOT NULL)` passed, though a row had no `email`. The table's dump could not be restored.

**Cause.** The check was tried on a made-up table with only the new column, and no row was read if it passed. That relied on any other name being unknown there. But the table's own name meant its whole row.

**Fix.** The rows are left unread only if the check, compiled for the real table, reads no other column. `oddities.txt` has the cases.

**Cost.** None.

**Repair.** Drop such a constraint, and add it again.
