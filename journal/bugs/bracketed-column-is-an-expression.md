# A foreign key could not use a unique index on `((a))`

- **Kind:** promise
- **State:** mended
- **Test:** `TestScripts` (fullkeys.txt) in `internal/sql/sqltest`
- **Found by:** the developers or their reviewers, after 0f3ed47; which of them was not recorded

**How it showed.** It got 42830, and `ADD UNIQUE USING INDEX` got 42809.

**Cause.** A column in brackets was stored as an expression.

**Fix.** `CREATE INDEX` takes it for the column.

**Cost.** None. An index of an earlier release must be created again to serve.
