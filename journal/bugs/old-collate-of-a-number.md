# After an upgrade, a table with `COLLATE` on a number in a check or an index took no writes

- **Kind:** promise
- **State:** mended
- **Test:** `TestOldCollationOfANumberDoesNotStopWrites` in `internal/sql/sqltest`
- **Found by:** a review of the change before its release

**How it showed.** Every `INSERT` got 42804, "collations are not supported by type integer".

**Cause.** 099e3b7 ignored `COLLATE`, on any type. The migration made each clause `COLLATE "default"`, which is now checked.

**Fix.** It drops the clause.

**Cost.** A view or a function's body with such a clause still gets 42804, as it would in PostgreSQL.
