# After an upgrade, an index on a function with `COLLATE "C"` missed its rows and took duplicates

- **Kind:** wrong answer
- **State:** mended
- **Test:** `TestWhatAFunctionComputedWithoutItsCollationIsSetAside` in `internal/sql/sqltest`
- **Found by:** a review of the change before its release

**How it showed.** 099e3b7 built a unique index on `norm(s)`, whose body was `SELECT lower(t COLLATE "C")`. After the upgrade a search for `'Éa'` found nothing, and a second `'Éa'` was inserted.

**Cause.** That release ignored `COLLATE`. The migration rewrote the clauses in a table's own expressions, and did not look into the functions that they call.

**Fix.** What calls a function with a `COLLATE`, also through other functions and views, is set aside as after the upgrade to format 8.
To rewrite the bodies would need no operator, but the application's next `CREATE OR REPLACE` would bring the bug back.

**Cost.** Such a unique index refuses writes until it has been created again.
